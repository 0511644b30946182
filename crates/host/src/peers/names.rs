//! Turns peers' names into addresses, so that a slow or dead name server costs no link that has worked before.
//!
//! Each connection asks again, since a peer may have moved. But it waits for the answer only briefly if there has been
//! an earlier one, and an answer that comes late serves the next connection.

use crate::config::Address;
use anyhow::{Result, anyhow};
use futures_util::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use parking_lot::Mutex;
use std::{collections::BTreeMap, io, net::SocketAddr, sync::Arc, time::Duration};
use tokio::{
    net::lookup_host,
    time::{Instant, timeout_at},
};

const PATIENCE: Duration = Duration::from_millis(250);

type LookUp = Shared<BoxFuture<'static, Result<Vec<SocketAddr>, String>>>;

#[derive(Default)]
struct Name {
    last_answer: Option<Vec<SocketAddr>>,
    /// With when it began. All who need the name share it.
    under_way: Option<(Instant, LookUp)>,
}

#[derive(Clone, Default)]
pub struct Names(Arc<Mutex<BTreeMap<Address, Name>>>);

impl Names {
    pub async fn resolve(&self, address: &Address) -> Result<Vec<SocketAddr>> {
        let name = address.to_string();
        self.resolve_by(address, async move { Ok(lookup_host(name).await?.collect()) }.boxed()).await
    }

    async fn resolve_by(
        &self,
        address: &Address,
        look_up: BoxFuture<'static, io::Result<Vec<SocketAddr>>>,
    ) -> Result<Vec<SocketAddr>> {
        let (last_answer, (began, answer)) = {
            let mut names = self.0.lock();
            let name = names.entry(address.clone()).or_default();
            let under_way =
                name.under_way.get_or_insert_with(|| (Instant::now(), self.begin(address.clone(), look_up)));
            (name.last_answer.clone(), under_way.clone())
        };
        match last_answer {
            Some(last) => Ok(timeout_at(began + PATIENCE, answer).await.ok().and_then(Result::ok).unwrap_or(last)),
            None => answer.await.map_err(|error| anyhow!(error)),
        }
    }

    fn begin(&self, address: Address, look_up: BoxFuture<'static, io::Result<Vec<SocketAddr>>>) -> LookUp {
        let names = self.clone();
        let noted = look_up.map(move |answer| {
            let mut names = names.0.lock();
            let name = names.entry(address).or_default();
            *name = Name { last_answer: answer.as_ref().ok().cloned().or(name.last_answer.take()), under_way: None };
            answer.map_err(|error| error.to_string())
        });
        let shared = noted.boxed().shared();
        tokio::spawn(shared.clone());
        shared
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::sleep;

    #[tokio::test(start_paused = true)]
    async fn only_the_first_look_up_is_waited_for_and_a_late_answer_is_kept() {
        let (names, address) = (Names::default(), "kv1.test:1".parse().unwrap());
        let at = |host: u8| vec![SocketAddr::from(([127, 0, 0, host], 1))];
        let resolve = async |after_s, answer: io::Result<_>| {
            let (began, look_up) = (Instant::now(), sleep(Duration::from_secs(after_s)).map(|()| answer).boxed());
            (names.resolve_by(&address, look_up).await.ok(), began.elapsed().as_secs())
        };
        let failure = || Err(io::Error::other("no name server answers"));
        assert_eq!(resolve(0, failure()).await, (None, 0));
        assert_eq!(resolve(6, Ok(at(1))).await, (Some(at(1)), 6));
        assert_eq!(resolve(6, Ok(at(2))).await, (Some(at(1)), 0));
        sleep(Duration::from_secs(6)).await;
        assert_eq!(resolve(0, failure()).await, (Some(at(2)), 0));
        assert_eq!(resolve(0, Ok(at(3))).await, (Some(at(3)), 0));
    }
}
