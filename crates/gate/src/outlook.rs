//! Passes the node's [`Outlook`] on to the front ends.

use crate::Gate;
use http::{HeaderMap, header};
use oncekv_types::{Format, Outlook};
use std::time::{Duration, SystemTime};
use tokio::sync::watch;

impl Gate {
    /// Call it once. Until then the outlook is the default.
    pub fn follow(&self, outlook: watch::Receiver<Outlook>) {
        self.outlook.set(outlook).expect("a gate has one node");
    }

    fn outlook(&self) -> Outlook {
        self.outlook.get().map(|outlook| *outlook.borrow()).unwrap_or_default()
    }

    pub fn format(&self) -> Format {
        self.outlook().format
    }

    /// What a request's date is compared with, so that one node's wrong clock refuses no writes.
    pub fn time_of_day(&self) -> SystemTime {
        let seconds = self.outlook().clock_correction_seconds;
        let correction = Duration::from_secs(seconds.unsigned_abs());
        let own = oncekv_runtime::time_of_day();
        if seconds < 0 { own - correction } else { own + correction }
    }

    /// hyper would date an answer by this node's clock, and SDKs set the time that they sign with by that.
    pub(crate) fn correct_date(&self, headers: &mut HeaderMap) {
        if self.outlook().clock_correction_seconds != 0 {
            let date = httpdate::fmt_http_date(self.time_of_day());
            headers.insert(header::DATE, date.try_into().expect("a date is plain text"));
        }
    }
}
