//! Keeps the large values of the scans that have no keep-alive of their own, however many those are.
//!
//! Scans that began at about the same time share one, which covers all keys. Nobody joins a cohort later, so its
//! keep-alive ends with the last of them, even while a crowd goes on.

use crate::{calls::Store, cover::Cover, keep_alive::AGAIN_AFTER, layout, scans::SCAN_KEEP_ALIVE_S};
use oncekv_types::{Attributes, Condition, Error};
use std::{collections::HashMap, sync::Mutex, time::Duration};
use tokio::time::Instant;

const COHORT_S: u64 = 10;
/// A cursor can be forged, so a node renews only so many at a time. That is three hours' worth.
const MOST_COHORTS: usize = 1024;

/// Names the scans that began at about one time. It is only a name, so a wrong clock loses no value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Cohort(pub u64);

impl Cohort {
    pub fn now() -> Self {
        Self(oncekv_runtime::unix_time().as_secs() / COHORT_S)
    }
}

/// When this node last renewed each cohort's keep-alive.
#[derive(Default)]
pub(crate) struct Cohorts(Mutex<HashMap<Cohort, Instant>>);

impl Cohorts {
    /// However many of its scans ask, this writes once in a few seconds.
    pub async fn renew(&self, store: &Store, cohort: Cohort) -> Result<(), Error> {
        if self.is_due(cohort) {
            let key = layout::cohort_keep_alive(cohort);
            store.renew(&key, &Cover::everything(), Attributes::new(), Condition::default()).await?;
        }
        Ok(())
    }

    fn is_due(&self, cohort: Cohort) -> bool {
        let mut renewed = self.0.lock().expect("no holder panics");
        let is_due = match renewed.get(&cohort) {
            Some(when) => when.elapsed() >= AGAIN_AFTER,
            None => {
                renewed.retain(|_, when| when.elapsed() < Duration::from_secs(SCAN_KEEP_ALIVE_S.into()));
                renewed.len() < MOST_COHORTS
            }
        };
        if is_due {
            renewed.insert(cohort, Instant::now());
        }
        is_due
    }
}
