//! Has a client's saves of one document take turns, so that each can go as edits to the last.
//!
//! Saves overlap when the store is slow. If they then sent their values, an overload would make each save dearer, and so outlast its cause.

use bytes::Bytes;
use std::{
    collections::{HashMap, hash_map::Entry},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};
use tokio::sync::{Mutex as Queue, OwnedMutexGuard};

/// A key with more saves under way is better served by sending them side by side.
const MOST_IN_LINE: usize = 6;

#[derive(Default)]
pub(crate) struct Lines(Mutex<HashMap<Box<str>, Line>>);

struct Line {
    queue: Arc<Queue<()>>,
    saves: usize,
    last_value: Bytes,
}

/// A save's place in its key's line. Dropping it lets the next go.
pub(crate) struct Turn<'a> {
    lines: &'a Lines,
    key: Box<str>,
    _first: Option<OwnedMutexGuard<()>>,
}

impl Lines {
    fn lines(&self) -> MutexGuard<'_, HashMap<Box<str>, Line>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    /// Waits for the key's earlier saves, if the value resembles the last of them, and for no longer than `patience`.
    pub async fn join(&self, key: &str, value: &Bytes, patience: Duration) -> Option<Turn<'_>> {
        let last = self.lines().get(key).map(|line| line.last_value.clone());
        if last.is_some_and(|last| !oncekv_codec::resembles(&last, value)) {
            return None;
        }
        let queue = {
            let mut lines = self.lines();
            let new = || Line { queue: Arc::default(), saves: 0, last_value: Bytes::new() };
            let line = Some(lines.entry(key.into()).or_insert_with(new)).filter(|line| line.saves < MOST_IN_LINE)?;
            (line.saves, line.last_value) = (line.saves + 1, value.clone());
            line.queue.clone()
        };
        let mut turn = Turn { lines: self, key: key.into(), _first: None };
        turn._first = match queue.clone().try_lock_owned() {
            Ok(first) => Some(first),
            Err(_) => Box::pin(tokio::time::timeout(patience, queue.lock_owned())).await.ok(),
        };
        Some(turn)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        if let Entry::Occupied(mut line) = self.lines.lines().entry(std::mem::take(&mut self.key)) {
            line.get_mut().saves -= 1;
            if line.get().saves == 0 {
                line.remove();
            }
        }
    }
}
