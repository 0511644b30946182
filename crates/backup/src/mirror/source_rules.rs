//! Keeps values from overtaking the rules that were set before them.
//!
//! Invariant: a key isn't changed at the target while the source keeps more of its versions by a rule that has yet to be
//! [copied](super::records).

use super::{latest::Latest, link::Site, records::Records};
use crate::rules::{Policy, Table};
use anyhow::Result;
use std::{
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::time::Instant;

/// A pass waits this long before it begins anew. If it did that at once, each try could meet a newer rule.
const COPIED_WITHIN: Duration = Duration::from_secs(10);
const LOOKS_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct SourceRules {
    latest: Latest<Arc<Table>>,
    /// The target has all of these that it is going to get, or at least keeps as much.
    copied: Mutex<Arc<Table>>,
}

async fn read(source: &Site) -> Result<Arc<Table>> {
    Ok(Records::read(source).await?.rules.into())
}

impl SourceRules {
    pub fn latest(&self) -> Arc<Table> {
        self.latest.get().unwrap_or_else(|| self.copied())
    }

    fn copied(&self) -> Arc<Table> {
        self.copied.lock().expect("nothing panics under this lock").clone()
    }

    pub fn note_copied(&self, rules: Arc<Table>) {
        *self.copied.lock().expect("nothing panics under this lock") = rules;
    }

    pub async fn refresh(&self, source: &Site) -> Result<()> {
        self.latest.refresh(source, Instant::now(), read(source)).await
    }

    /// Waits a while for the rules of keys whose values at the target had left them at the source by this time. Gives those that must wait on.
    pub async fn hold_up(&self, source: &Site, time: Instant, mut keys: Vec<String>) -> Result<Vec<String>> {
        self.latest.catch_up(source, time, read(source)).await?;
        let (latest, deadline) = (self.latest(), Instant::now() + COPIED_WITHIN);
        loop {
            let copied = self.copied();
            // No rule is copied while the system range is down.
            let may_wait = latest != copied && !self.latest.is_down();
            // A rule that has been taken back since is never copied.
            let present = self.latest();
            let waits_for = |rules: &Table, key: &str| Policy::of(&copied, key).drops_more(&Policy::of(rules, key));
            keys.retain(|key| may_wait && waits_for(&latest, key) && waits_for(&present, key));
            if keys.is_empty() || Instant::now() >= deadline {
                return Ok(keys);
            }
            tokio::time::sleep(LOOKS_EVERY).await;
        }
    }
}
