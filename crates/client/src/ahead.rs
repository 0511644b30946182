//! Keeps an answer moving while its reader is busy, since a node closes a connection that takes nothing for a minute.
//!
//! Each second it takes a share of the room that is left. So the pace falls as the room fills, until it is the reader's own.

use crate::transport::Arriving;
use bytes::Bytes;
use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::{sync::Mutex, time::sleep};

const ROOM_BYTES: i64 = 32 << 20;
/// At first that is 100 KB a second, and after ten minutes of no reading still 16.
const SHARE: i64 = 320;

#[derive(Clone)]
pub(crate) struct Ahead(Arc<Mutex<State>>);

struct State {
    body: Arriving,
    early: VecDeque<Bytes>,
    early_bytes: i64,
    /// What is yet to be taken from the connection, to keep up the pace.
    due_bytes: i64,
}

impl Ahead {
    /// It reads nothing ahead until it is told to.
    pub fn new(body: Arriving) -> Self {
        Self(Arc::new(Mutex::new(State { body, early: VecDeque::new(), early_bytes: 0, due_bytes: 0 })))
    }

    pub fn keep_moving(&self) {
        tokio::spawn(keep_moving(Arc::downgrade(&self.0)));
    }

    pub async fn next_chunk(&self) -> Result<Option<Bytes>, String> {
        let mut state = self.0.lock().await;
        if let Some(chunk) = state.early.pop_front() {
            state.early_bytes -= chunk.len() as i64;
            return Ok(Some(chunk));
        }
        state.due_bytes = -ROOM_BYTES / SHARE;
        state.body.next_chunk().await
    }
}

async fn keep_moving(state: Weak<Mutex<State>>) -> Option<()> {
    loop {
        sleep(Duration::from_secs(1)).await;
        let mut state = state.upgrade()?.lock_owned().await;
        state.due_bytes += (ROOM_BYTES - state.early_bytes).max(0) / SHARE;
        while state.due_bytes > 0 {
            // The reader will meet the same end, or the same failure.
            let chunk = state.body.next_chunk().await.ok()??;
            state.due_bytes -= chunk.len() as i64;
            state.early_bytes += chunk.len() as i64;
            state.early.push_back(chunk);
        }
    }
}
