//! Passes the node's [`Outlook`] on to the front ends.

use crate::Gate;
use http::{HeaderMap, header};
use oncekv_types::{Certainty, Clocks, ClusterTime, Encryption, Error, Format, Moment, Outlook, timeouts::OPEN_WITHIN};
use std::time::{Duration, SystemTime};
use tokio::{sync::watch, time::timeout};

impl Gate {
    /// Call it once. Until then the outlook is the default.
    pub fn follow(&self, outlook: watch::Receiver<Outlook>) {
        self.outlook.set(outlook).expect("a gate has one node");
    }

    fn outlook(&self) -> Outlook {
        self.outlook.get().map(|outlook| outlook.borrow().clone()).unwrap_or_default()
    }

    /// Call it before a request does anything that depends on [`Self::format`].
    pub async fn await_format(&self) -> Result<(), Error> {
        let is_known = |outlook: &Outlook| outlook.certainty != Certainty::Unknown;
        let Some(mut outlook) = self.outlook.get().filter(|it| !is_known(&it.borrow())).cloned() else { return Ok(()) };
        let in_turn = async {
            let _turn = self.awaits_format.lock().await;
            outlook.wait_for(is_known).await.is_ok()
        };
        let waited = Box::pin(timeout(OPEN_WITHIN, in_turn)).await;
        if waited == Ok(true) { Ok(()) } else { Err(Error::Unavailable) }
    }

    pub fn format(&self) -> Format {
        self.outlook().format
    }

    /// See [`Outlook::missing`]. `None` if no node is.
    pub fn missing(&self) -> Option<http::HeaderValue> {
        Some(self.outlook().missing)
            .filter(|it| !it.is_empty())
            .and_then(|it| http::HeaderValue::from_maybe_shared(it).ok())
    }

    pub fn encryption(&self) -> Encryption {
        self.outlook().encryption
    }

    /// For a request that is refused without that format. Only a node that is sure may say that it is not active.
    pub fn is_active(&self, wanted: Format) -> Result<bool, Error> {
        let Outlook { format, certainty, .. } = self.outlook();
        match certainty {
            Certainty::Confirmed => Ok(format >= wanted),
            Certainty::Presumed if format >= wanted => Ok(true),
            Certainty::Presumed | Certainty::Unknown => Err(Error::Unavailable),
        }
    }

    /// What a request's date is compared with, so that one node's wrong clock refuses no writes.
    pub fn time_of_day(&self) -> SystemTime {
        corrected_time(&self.outlook())
    }

    /// The same time, for what must not go by a guess.
    pub fn clocks(&self) -> Clocks {
        let outlook = self.outlook();
        let unix_ms =
            corrected_time(&outlook).duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        Clocks { unix_ms, doubt_ms: outlook.clock_doubt_ms }
    }

    /// At this moment of the node's. All nodes have the same, whatever their clocks say.
    pub fn cluster_time(&self, now: Moment) -> ClusterTime {
        ClusterTime(self.outlook().cluster_lead_ms + now.0.as_millis() as u64)
    }

    /// hyper would date an answer by this node's clock, and SDKs set the time that they sign with by that.
    pub(crate) fn correct_date(&self, headers: &mut HeaderMap) {
        if self.outlook().clock_correction_seconds != 0 {
            let date = httpdate::fmt_http_date(self.time_of_day());
            headers.insert(header::DATE, date.try_into().expect("a date is plain text"));
        }
    }
}

fn corrected_time(outlook: &Outlook) -> SystemTime {
    let (own, seconds) = (oncekv_runtime::time_of_day(), outlook.clock_correction_seconds);
    let correction = Duration::from_secs(seconds.unsigned_abs());
    if seconds < 0 { own - correction } else { own + correction }
}
