//! What a process has last read of the source, for the changes that must not be copied on an older view.
//!
//! Nobody waits for such a read while a range of the source is down. To hold up all other ranges' saves would risk far more.

use super::link::Site;
use anyhow::Result;
use std::{
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};
use tokio::time::{Instant, sleep};

/// Longer than a failover takes.
const ANSWERS_WITHIN: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Latest<T> {
    /// With the time at which its read began.
    last: Mutex<Option<(T, Instant)>>,
    reading: tokio::sync::Mutex<()>,
    is_down: AtomicBool,
}

impl<T: Clone> Latest<T> {
    fn last(&self) -> MutexGuard<'_, Option<(T, Instant)>> {
        self.last.lock().expect("nothing panics under this lock")
    }

    pub fn get(&self) -> Option<T> {
        self.last().as_ref().map(|(value, _)| value.clone())
    }

    pub fn is_down(&self) -> bool {
        self.is_down.load(SeqCst)
    }

    fn is_from(&self, time: Instant) -> bool {
        self.last().as_ref().is_some_and(|&(_, began)| began >= time)
    }

    /// Makes sure of a read that began at this time or later, unless a range is down.
    pub async fn catch_up(&self, source: &Site, time: Instant, read: impl Future<Output = Result<T>>) -> Result<()> {
        let is_needless = || self.is_from(time) || self.is_down();
        if is_needless() {
            return Ok(());
        }
        let _turn = self.reading.lock().await;
        if is_needless() { Ok(()) } else { self.read(source, read).await }
    }

    /// The same in any case. Only this finds that the range is back.
    pub async fn refresh(&self, source: &Site, time: Instant, read: impl Future<Output = Result<T>>) -> Result<()> {
        let _turn = self.reading.lock().await;
        if self.is_from(time) { Ok(()) } else { self.read(source, read).await }
    }

    async fn read(&self, source: &Site, read: impl Future<Output = Result<T>>) -> Result<()> {
        let began = Instant::now();
        let outage = async {
            sleep(ANSWERS_WITHIN).await;
            while !source.has_range_down().await {
                sleep(ANSWERS_WITHIN).await;
            }
        };
        let value = tokio::select! {
            result = read => match result {
                Err(_) if source.has_range_down().await => None,
                result => Some(result.inspect_err(|_| self.is_down.store(false, SeqCst))?),
            },
            () = outage => None,
        };
        self.is_down.store(value.is_none(), SeqCst);
        if let Some(value) = value {
            *self.last() = Some((value, began));
        }
        Ok(())
    }
}
