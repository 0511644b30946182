//! A source and its target, and the commands of their operator. Each may be killed, and is then given again.

use super::{
    super::client::{Client, Exchange},
    folders::prefix,
    link::Link,
};
use crate::{checks::RECOVERY, ms, secs};
use bytes::Bytes;
use futures_util::future::{Either, select};
use oncekv_copy::{Error, Mirror, Options, Pace, Result, Site, Until};
use std::{pin::pin, time::Duration};

pub(super) struct Pair {
    pub source: Client,
    pub target: Client,
}

fn site(client: &Client, name: &'static str) -> Site<Link> {
    Site::new(Link(client.clone()), &prefix(), name)
}

/// `None` if it has not ended by then, and has been dropped.
pub(super) async fn before<T>(end: impl Future, work: impl Future<Output = T>) -> Option<T> {
    match select(pin!(work), pin!(end)).await {
        Either::Left((result, _)) => Some(result),
        Either::Right(_) => None,
    }
}

/// Until it ends in a way that no repeat would change.
pub(super) async fn repeat<T>(client: &Client, name: &str, command: impl AsyncFn() -> Result<T>) -> Result<T> {
    let (mut calm_tries, mut deadline) = (0, None);
    loop {
        let is_killed = !client.is_calm() && client.chance(30);
        let life = if is_killed { client.dice().spread(ms(20)..secs(5)) } else { 2 * RECOVERY };
        tracing::info!("sites: {name}, for up to {life:?}");
        let ending = before(client.sleep(life), command()).await;
        let problem = ending.as_ref().map(|ending| ending.as_ref().err().cloned());
        tracing::info!("sites: {name} ends with {problem:?}");
        if let Some(ending) = ending.filter(|ending| !ending.as_ref().is_err_and(Error::may_pass)) {
            return ending;
        }
        if client.is_calm() {
            calm_tries += 1;
            let is_late = client.now() > *deadline.get_or_insert(client.now() + RECOVERY);
            assert!(!is_late, "no progress: {name} has ended {calm_tries} times, last with {problem:?}");
        }
        client.think(ms(20)..secs(1)).await;
    }
}

impl Pair {
    pub fn turn(&mut self) {
        std::mem::swap(&mut self.source, &mut self.target);
    }

    pub fn target_site(&self) -> Site<Link> {
        site(&self.target, "the target")
    }

    /// A new process.
    pub fn mirror(&self) -> Mirror<Link> {
        let options = {
            let dice = &mut self.source.dice();
            let pace = Pace { budget: dice.pick(&[ms(300), secs(10)]), look: ms(100), ..Pace::default() };
            Options { jobs: dice.pick(&[1, 16]), pace, ..Options::default() }
        };
        Mirror::new(site(&self.source, "the source"), self.target_site(), options, |event| tracing::trace!("{event:?}"))
    }

    pub async fn command<T>(&self, name: &str, command: impl AsyncFn(Mirror<Link>) -> Result<T>) -> Result<T> {
        repeat(&self.source, name, async || command(self.mirror()).await).await
    }

    /// Gives a moment whose writes the target has.
    pub async fn catch_up(&self) -> Result<Duration> {
        let once = async |mirror: Mirror<Link>| {
            let began = self.source.now();
            mirror.run(Until::CaughtUp).await?;
            let _or_the_next_waits = mirror.leave().await;
            Ok(began)
        };
        self.command("mirror --once", once).await
    }

    /// The rules within the prefix.
    pub async fn rules(client: &Client) -> serde_json::Value {
        let answer = client.insist_on(&Exchange::http(http::Request::get("/v1/rules"), Bytes::new())).await;
        let mut all: serde_json::Value = answer.expect("no progress: the rules").text().parse().expect("it is JSON");
        all["rules"].take()
    }
}
