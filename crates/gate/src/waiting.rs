//! A reader that waits for a change. It keeps its connection and a seat among those who wait, but no busy seat, no memory for bodies and no scan.

use crate::{Allotment, Caller, Gate, Pages, Start};
use oncekv_service::{Request, Response, Service};
use oncekv_types::{Error, Point, Scan, Span};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, sleep_until};

/// After a refusal for overload.
const TRY_AGAIN: Duration = Duration::from_millis(250);

/// A scan that has found no change, and will be made again once there is one.
#[derive(Clone)]
pub struct Wait {
    pub gate: Arc<Gate>,
    pub service: Arc<dyn Service>,
    pub caller: Caller,
    pub values: bool,
    pub limit: Option<u64>,
    pub until: Instant,
    pub seat: Allotment,
}

impl Wait {
    /// The pages of a scan since the point, which may yet be empty. `None` if the wait is over: its time has passed, its client
    /// has left, the node is stopping, or the store has refused. The next request then gets that status, or goes to another node.
    ///
    /// It also gives what `before` returned just before that scan began.
    pub async fn next_scan<T>(&self, span: &Span, since: &Point, before: impl Fn() -> T) -> Option<(Pages, T)> {
        self.caller.link.give_up_seat();
        // Every look at a token takes its lock.
        let draining = self.gate.draining.child_token();
        // These end a scan too, which takes seconds if a leader is cut off. The reader's point stays good.
        tokio::select! {
            biased;
            () = sleep_until(self.until) => None,
            () = draining.cancelled() => None,
            () = self.caller.link.left.cancelled() => None,
            scanned = self.scan_after_change(span, since, before) => scanned,
        }
    }

    async fn scan_after_change<T>(&self, span: &Span, since: &Point, before: impl Fn() -> T) -> Option<(Pages, T)> {
        loop {
            let woken = tokio::select! {
                biased;
                woken = self.until_change(span, since) => woken,
                () = sleep(self.gate.limits.rescan_every.max(TRY_AGAIN)) => Ok(()),
            };
            let noted = before();
            let scanned = match woken {
                // Boxed, so that a reader doesn't carry its state about while it waits.
                Ok(()) => Box::pin(self.scan(span, since)).await,
                Err(error) => Err(error),
            };
            match scanned {
                Err(Error::Overloaded(_)) => sleep(TRY_AGAIN).await,
                scanned => return scanned.ok().zip(Some(noted)),
            }
        }
    }

    async fn until_change(&self, span: &Span, since: &Point) -> Result<(), Error> {
        let request = || Request::AwaitChange { span: span.clone(), since: since.clone() };
        while self.service.call(request()).await? != Response::Changed {}
        Ok(())
    }

    async fn scan(&self, span: &Span, since: &Point) -> Result<Pages, Error> {
        self.caller.renew_time();
        let start = Start::Changes(Scan::of(span.clone()), Some(since.clone()));
        Ok(self.gate.scan(&self.service, &self.caller, start, self.values, self.limit).await?.patient_until(self.until))
    }
}
