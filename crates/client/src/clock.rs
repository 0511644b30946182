//! Dates each attempt that has an idempotency key, so that a node refuses one which was held until its receipt had gone.
//!
//! The date is by the cluster's clock, which comes with routes and with that refusal. So ours may be wrong.
//!
//! Invariant: no attempt has a later date than one that is in doubt. Both of our clocks may have stood still since that one, as a
//! suspended virtual machine's do, and a node can tell that only by the date.

use crate::{
    Error,
    identity::ASK,
    payload::Payload,
    transport::{Call, Transport},
    watch::LOOK_EVERY,
};
use http::{HeaderMap, HeaderValue, Method};
use oncekv_api::NOW;
use oncekv_types::{Brief, timeouts::CLIENT_REPEATS_FOR};
use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, SystemTime},
};
use tokio::time::{Instant, sleep};

/// When an attempt began that may have taken effect. It goes by two clocks: the steady one stands still while the
/// machine sleeps, and the other can be set back.
#[derive(Clone, Copy)]
pub(crate) struct Doubt {
    began: (Instant, SystemTime),
    /// That of the latest such attempt.
    date: SystemTime,
}

impl Doubt {
    fn age(&self) -> Duration {
        self.began.0.elapsed().max(self.began.1.elapsed().unwrap_or_default())
    }

    pub fn date(&self) -> HeaderValue {
        httpdate::fmt_http_date(self.date.max(SystemTime::UNIX_EPOCH)).try_into().expect("a date is plain text")
    }
}

/// What the cluster's clock showed, and what ours did then.
#[derive(Default)]
pub(crate) struct Clock(Mutex<Option<(SystemTime, SystemTime)>>);

impl Clock {
    fn reading(&self) -> MutexGuard<'_, Option<(SystemTime, SystemTime)>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub fn note_answer(&self, headers: &HeaderMap) {
        if let Some(theirs) = headers.get(NOW).and_then(|now| httpdate::parse_http_date(now.to_str().ok()?).ok()) {
            *self.reading() = Some((theirs, SystemTime::now()));
        }
    }

    pub fn now(&self) -> SystemTime {
        let reading = *self.reading();
        reading.map_or_else(SystemTime::now, |(theirs, ours)| theirs + ours.elapsed().unwrap_or(Duration::ZERO))
    }

    /// For an attempt before which none can have been applied.
    pub fn first_attempt(&self) -> Brief {
        let unix_ms = self.now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        Brief { unix_ms: unix_ms.max(1), is_again: false }
    }

    /// What holds once the next attempt has been sent. An earlier one's receipt is the one that it must meet.
    pub fn next_doubt(&self, earlier: Option<Doubt>) -> Doubt {
        match earlier {
            // Our clock may have been ahead.
            Some(doubt) => Doubt { date: doubt.date.min(self.now() - doubt.age()), ..doubt },
            None => Doubt { began: (Instant::now(), SystemTime::now()), date: self.now() },
        }
    }

    /// Ends once the store may soon forget the attempt, so that another could take effect a second time.
    pub async fn until_too_old(&self, doubt: Option<Doubt>) {
        let Some(doubt) = doubt else { return std::future::pending().await };
        while doubt.age().max(self.now().duration_since(doubt.date).unwrap_or_default()) < CLIENT_REPEATS_FOR {
            sleep(LOOK_EVERY).await;
        }
    }
}

impl Transport {
    /// A stream may not give its bytes a second time, so its first attempt must not be refused for our clock.
    pub async fn set_clock_for(self: &Arc<Self>, call: &Call) -> Result<(), Error> {
        if matches!(call.body, Payload::Streamed { .. }) && self.clock.reading().is_none() {
            let ask = Call::new(Method::GET, ASK.into());
            if let Err(error @ Error::Unavailable(_)) = Box::pin(self.fetch(&ask)).await {
                return Err(error);
            }
            // A token may be refused the time, and still write.
            self.clock.reading().get_or_insert((SystemTime::now(), SystemTime::now()));
        }
        Ok(())
    }
}
