//! Values and kept versions go once they are due by true time, under a rule that is in force, and not before.

use super::{
    PREFIX,
    client::{Client, Exchange},
    copies::{await_newest_format, once},
    large::url,
    rules::{destroy_all, scan_versions, set_rule},
};
use crate::{ms, secs};
use bytes::Bytes;
use futures_util::future::{join, join3};
use http::Request;
use serde_json::json;
use std::{cell::RefCell, ops::Range, time::Duration};

const LIVES_S: [u64; 6] = [1, 2, 4, 8, 15, 3600];
const NEVER: Duration = secs(1 << 40);
/// From the end of the faults.
const GOES_WITHIN: Duration = secs(60);

/// From when a call was sent until it was answered.
type During = Range<Duration>;

#[derive(Debug)]
struct Rule {
    set: During,
    expire: Option<Duration>,
    keep_for: Option<Duration>,
}

#[derive(Debug)]
struct Value {
    key: String,
    version: String,
    put: During,
    own_life: Option<Duration>,
    /// By a put, or by its expiry.
    replaced: Option<During>,
    /// It was as this record has it until then, at least.
    seen_at: Duration,
}

#[derive(Default)]
struct Model {
    rules: Vec<Rule>,
    values: Vec<Value>,
}

impl Model {
    /// Each rule, with the time in which it may have been in force.
    fn reigns(&self) -> impl Iterator<Item = (usize, During)> {
        let end = |at: usize| self.rules.get(at + 1).map_or(NEVER, |next| next.set.end);
        self.rules.iter().enumerate().map(move |(at, rule)| (at, rule.set.start..end(at)))
    }

    /// The call that began this rule's unbroken run of expiries.
    fn first_expiry(&self, at: usize) -> Option<&During> {
        self.rules[..=at].iter().rev().take_while(|rule| rule.expire.is_some()).last().map(|rule| &rule.set)
    }

    /// Whether a rule that was in force at some time `within` had it `due` by then.
    fn allows(&self, within: &During, due: impl Fn(usize) -> Option<Duration>) -> bool {
        self.reigns().any(|(at, reign)| {
            due(at).is_some_and(|due| due.max(reign.start).max(within.start) <= reign.end.min(within.end))
        })
    }

    fn may_expire(&self, value: &Value, within: &During) -> bool {
        let by_rule = |at| {
            self.first_expiry(at).filter(|first| first.start < value.put.end)?;
            Some(value.put.start + least(self.rules[at].expire?))
        };
        value.own_life.map_or_else(|| self.allows(within, by_rule), |life| value.put.start + least(life) <= within.end)
    }

    /// By when the last rule has it due, or with `None`, perhaps never.
    fn surely_due(&self, value: &Value) -> Option<Duration> {
        let (at, rule) = (self.rules.len() - 1, self.rules.last()?);
        let by_rule = || self.first_expiry(at).filter(|first| first.end <= value.put.start).and(rule.expire);
        match &value.replaced {
            Some(replaced) => Some(replaced.end + rule.keep_for?),
            None => Some(value.put.end + value.own_life.or_else(by_rule)?),
        }
    }

    fn check(&mut self, scan: &During, lines: &[serde_json::Value]) {
        let mut values = std::mem::take(&mut self.values);
        values.retain_mut(|value| {
            if scan.start < value.seen_at.max(value.put.end) {
                return true;
            }
            let (line, within) = (lines.iter().find(|it| it["version"] == *value.version), value.seen_at..scan.end);
            let is_current = line.is_some_and(|line| line["replaced"].is_null());
            if !is_current && value.replaced.as_ref().is_none_or(|replaced| scan.end < replaced.start) {
                let is_due = self.may_expire(value, &within);
                assert!(is_due, "expired early: {value:?} went in {within:?}, under {:?}", self.rules);
                value.replaced = Some(within.clone());
            }
            let due = |at: usize| Some(value.replaced.as_ref()?.start + least(self.rules[at].keep_for?));
            let is_right = line.is_some() || self.allows(&within, due);
            assert!(is_right, "expired early: the kept {value:?} went in {within:?}, under {:?}", self.rules);
            value.seen_at = scan.start;
            line.is_some()
        });
        self.values = values;
    }
}

/// Monotonic clocks here are up to 3% fast, and are all that there is to go by after a leap.
fn least(life: Duration) -> Duration {
    life * 97 / 100
}

struct Run {
    client: Client,
    prefix: String,
    model: RefCell<Model>,
}

/// It leaves no key behind.
pub(super) async fn change_lives(client: Client) {
    if !await_newest_format(&client).await {
        return;
    }
    let run = Run { client, prefix: format!("{PREFIX}expiry/"), model: RefCell::default() };
    let client = &run.client;
    run.set_rule(None, None).await;
    let change = async {
        while client.goes_on(ms(100)..secs(8)).await {
            run.set_rule(run.draw_life(75), run.draw_life(60)).await;
            client.hit("expiry: a rule was changed");
            run.look().await;
        }
    };
    let write = async |writer: u32| {
        while client.goes_on(ms(50)..secs(2)).await {
            let number = client.dice().pick(&[0, 1, client.serial(), client.serial()]);
            run.put(format!("{}{writer}-{number}", run.prefix)).await;
        }
    };
    let watch = async {
        while client.goes_on(ms(300)..secs(1)).await {
            run.look().await;
        }
    };
    join3(change, join(write(0), write(1)), watch).await;
    run.see_the_due_go().await;
    destroy_all(client, &run.prefix).await;
}

impl Run {
    fn draw_life(&self, percent: u32) -> Option<Duration> {
        self.client.chance(percent).then(|| secs(self.client.dice().pick(&LIVES_S)))
    }

    async fn set_rule(&self, expire: Option<Duration>, keep_for: Option<Duration>) {
        self.model.borrow_mut().rules.push(Rule { set: self.client.now()..NEVER, expire, keep_for });
        let rule = json!({ "history": { "for": keep_for.map(text) }, "expire": expire.map(text) });
        set_rule(&self.client, &self.prefix, rule.to_string()).await;
        self.model.borrow_mut().rules.last_mut().expect("it was just added").set.end = self.client.now();
    }

    async fn put(&self, key: String) {
        let (client, own_life, sent) = (&self.client, self.draw_life(25), self.client.now());
        let is_current =
            |value: &&mut Value| value.key == key && value.replaced.as_ref().is_none_or(|it| it.end == NEVER);
        for old in self.model.borrow_mut().values.iter_mut().filter(is_current) {
            // It may have expired since it was last seen.
            old.replaced = Some(old.seen_at..NEVER);
        }
        let head = own_life.iter().fold(Request::put(url(&key)), |head, &it| head.header("oncekv-expires", text(it)));
        let version = once(client, head, client.fresh_body(50)).await.etag().expect("a put with no condition succeeds");
        let values = &mut self.model.borrow_mut().values;
        values.iter_mut().filter(is_current).flat_map(|old| &mut old.replaced).for_each(|it| it.end = client.now());
        values.push(Value { key, version, put: sent..client.now(), own_life, replaced: None, seen_at: sent });
    }

    async fn look(&self) {
        let (sent, lines) = (self.client.now(), scan_versions(&self.client, &self.prefix).await);
        let mut model = self.model.borrow_mut();
        let before = model.values.len();
        model.check(&(sent..self.client.now()), &lines);
        if lines.iter().any(|line| line["deleted"] == true) {
            self.client.hit("expiry: a value went");
        }
        if model.values.len() < before {
            self.client.hit("expiry: a kept version went");
        }
    }

    async fn see_the_due_go(&self) {
        let (client, began) = (&self.client, self.client.now());
        let is_timely = settle_clocks(client).await;
        let deadline = client.now() + GOES_WITHIN;
        loop {
            self.look().await;
            {
                let model = self.model.borrow();
                let is_due = |value: &&Value| model.surely_due(value).is_some_and(|due| due < began + secs(5));
                let Some(left) = model.values.iter().find(is_due).filter(|_| is_timely) else { return };
                assert!(client.now() < deadline, "expired late: {left:?} is still there, under {:?}", model.rules);
            }
            client.sleep(secs(1)).await;
        }
    }
}

/// Does as `status` says once the cluster is whole. False if several clocks have been wrong, and may have dated things ahead.
pub(super) async fn settle_clocks(client: &Client) -> bool {
    if client.ask(|cluster| cluster.machines.iter().filter(|it| it.wall_skew_ms != 0).count() > 1).await {
        return false;
    }
    let status = client.insist_on(&Exchange::http(Request::get("/v1/status"), Bytes::new())).await;
    if status.is_some_and(|status| status.text().contains("expiry_lag_seconds")) {
        let accept = async |url| client.insist_on(&Exchange::http(Request::post(url), Bytes::new())).await;
        if accept("/v1/accept-clocks").await.is_some_and(|answer| answer.text().contains("clocks_leapt")) {
            client.hit("expiry: a leap was accepted");
            accept("/v1/accept-clocks?early=true").await;
        }
    }
    true
}

fn text(life: Duration) -> String {
    format!("{}s", life.as_secs())
}
