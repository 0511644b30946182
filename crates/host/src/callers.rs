//! Those who wait for the node's answers. One that has waited too long is let go, whatever the node's loop is doing.
//!
//! A timer for each would take the lock that all of the runtime's threads share, twice.

use oncekv_node::{RequestId, TICK};
use oncekv_service::Answer;
use oncekv_types::timeouts::HOST_ANSWERS_WITHIN;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::{collections::VecDeque, convert::Infallible};
use tokio::{
    sync::oneshot::{Receiver, Sender, channel},
    time::{Instant, sleep},
};

#[derive(Default)]
pub struct Callers(Mutex<State>);

#[derive(Default)]
struct State {
    waiting: FxHashMap<RequestId, Sender<Answer>>,
    calls: u64,
    is_closed: bool,
}

impl Callers {
    pub fn add(&self) -> (RequestId, Receiver<Answer>) {
        let ((reply, answer), mut state) = (channel(), self.0.lock());
        let id = RequestId(state.calls);
        state.calls += 1;
        if !state.is_closed {
            state.waiting.insert(id, reply);
        }
        (id, answer)
    }

    /// `None` for each that has been let go.
    pub fn take(&self, ids: impl Iterator<Item = RequestId>) -> Vec<Option<Sender<Answer>>> {
        let mut state = None;
        ids.map(|id| state.get_or_insert_with(|| self.0.lock()).waiting.remove(&id)).collect()
    }

    /// Lets all go, and any who come later.
    pub fn close(&self) {
        let mut state = self.0.lock();
        state.is_closed = true;
        state.waiting.clear();
    }

    pub async fn keep_time(&self) -> Infallible {
        let mut calls_by = VecDeque::new();
        loop {
            let calls = self.0.lock().calls;
            calls_by.push_back((Instant::now(), calls));
            while let Some((_, calls)) = calls_by.pop_front_if(|(at, _)| at.elapsed() >= HOST_ANSWERS_WITHIN) {
                self.0.lock().waiting.retain(|id, _| id.0 >= calls);
            }
            sleep(TICK).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_caller_that_gets_no_answer_is_let_go_just_after_its_time() {
        let callers = Callers::default();
        let wait = async {
            sleep(HOST_ANSWERS_WITHIN / 2 + TICK / 2).await;
            let (began, (_, answer)) = (Instant::now(), callers.add());
            answer.await.unwrap_err();
            began.elapsed()
        };
        let waited = tokio::select! { never = callers.keep_time() => match never {}, waited = wait => waited };
        assert!((HOST_ANSWERS_WITHIN..=HOST_ANSWERS_WITHIN + 2 * TICK).contains(&waited), "{waited:?}");
    }
}
