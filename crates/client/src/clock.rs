//! Dates each attempt that has an idempotency key, so that a node refuses one which was held until its receipt had gone.
//!
//! The date is by the cluster's clock, which comes with routes and with that refusal. So ours may be wrong.

use crate::{
    identity::ASK,
    payload::Payload,
    routes::Url,
    setback::{Doubt, Setback},
    transport::{Call, Transport},
};
use http::{HeaderMap, HeaderValue};
use oncekv_api::{IDEMPOTENCY_KEY, NOW};
use oncekv_types::Brief;
use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, SystemTime},
};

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

    /// After an attempt that may have been applied, all have its date, since its receipt is the one that they must meet.
    pub fn date_for(&self, call: &Call, doubt: Option<Doubt>) -> Option<HeaderValue> {
        call.headers.contains_key(IDEMPOTENCY_KEY).then(|| {
            let date = self.now() - doubt.map_or(Duration::ZERO, |doubt| doubt.age());
            httpdate::fmt_http_date(date.max(SystemTime::UNIX_EPOCH)).try_into().expect("a date is plain text")
        })
    }
}

impl Transport {
    /// A stream may not give its bytes a second time, so its first attempt must not be refused for our clock.
    pub async fn set_clock_for(self: &Arc<Self>, url: &Url, call: &Call) -> Result<(), Setback> {
        if matches!(call.body, Payload::Streamed { .. }) && self.clock.reading().is_none() {
            match self.ask(url, ASK).await {
                Err(Setback::InDoubt(why) | Setback::Gateway(why)) => return Err(Setback::Unreachable(why)),
                Err(Setback::Final(_)) | Ok(_) => {}
                Err(setback) => return Err(setback),
            }
            // A node that tells no time looks at no date.
            self.clock.reading().get_or_insert((SystemTime::now(), SystemTime::now()));
        }
        Ok(())
    }
}
