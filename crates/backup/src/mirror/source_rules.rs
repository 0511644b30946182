//! Keeps values from overtaking the rules that were set before them.
//!
//! Invariant: a key isn't changed at the target while the source keeps more of its versions by a rule that has yet to be
//! [copied](super::records).

use super::{latest::Latest, link::Site, records::Records};
use crate::rules::{Policy, Table};
use anyhow::Result;
use std::sync::{Arc, Mutex};
use tokio::time::Instant;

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

    /// Tells whether a key must wait, if the target's value had left it at the source by this time.
    pub async fn hold_up(&self, source: &Site, time: Instant) -> Result<impl Fn(&str) -> bool + use<>> {
        self.latest.catch_up(source, time, read(source)).await?;
        let (latest, copied) = (self.latest(), self.copied());
        // No rule is copied while the system range is down.
        let may_wait = latest != copied && !self.latest.is_down();
        Ok(move |key: &str| may_wait && Policy::of(&copied, key).drops_more(&Policy::of(&latest, key)))
    }
}
