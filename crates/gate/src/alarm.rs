//! A timer for deadlines that are seldom reached, and that mostly move later.
//!
//! Setting and clearing one of the runtime's timers takes a lock that all threads share. So this one stays set from one
//! request to the next, and is moved later only when it rings.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::Mutex,
    task::{Context, Poll, ready},
};
use tokio::time::{Instant, Sleep, sleep_until};

/// Only one may wait for it at a time.
#[derive(Default)]
pub(crate) struct Alarm(Mutex<Option<Pin<Box<Sleep>>>>);

impl Alarm {
    pub fn poll_until(&self, cx: &mut Context<'_>, end: Instant) -> Poll<()> {
        let mut timer = self.0.lock().expect("nothing panics under this lock");
        let timer = timer.get_or_insert_with(|| Box::pin(sleep_until(end)));
        if timer.deadline() < end {
            ready!(timer.as_mut().poll(cx));
        }
        if timer.deadline() != end {
            timer.as_mut().reset(end);
        }
        timer.as_mut().poll(cx)
    }

    pub async fn until(&self, end: Instant) {
        poll_fn(|cx| self.poll_until(cx, end)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;
    use std::time::Duration;

    #[tokio::test(start_paused = true)]
    async fn it_rings_at_the_last_deadline_given_whether_earlier_or_later() {
        for (first_s, then_s) in [(1, 5), (5, 1), (5, 5)] {
            let (alarm, began) = (Alarm::default(), Instant::now());
            assert!(alarm.until(began + Duration::from_secs(first_s)).now_or_never().is_none());
            alarm.until(began + Duration::from_secs(then_s)).await;
            assert_eq!(began.elapsed().as_secs(), then_s);
        }
    }
}
