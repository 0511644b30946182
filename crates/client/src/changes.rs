//! Scans of what has changed since a point. Whoever applies all that one gives has the keys as of one point in the commit order.

use crate::{Error, Record, Scan, Scanner};
use bytes::Bytes;
use oncekv_api::ScanLine;
use std::{pin::Pin, time::Duration};
use tokio::time::Instant;

/// The longest that one request waits. A proxy, and this client too, takes a much longer silence for a failure.
const WAIT_AT_ONCE: Duration = Duration::from_secs(20);

impl Scan {
    /// Gives only the keys that have changed since a [`Scanner::point`] or a [`Changes::point`], each as it is now. Some may
    /// be repeats. Set the other options first, with the same prefix and bounds as that point's scan had.
    /// Since `"now"`, nothing has changed, so that gives just the current point.
    ///
    /// It fails with an error that [`Error::is_point_gone`] once the cluster no longer knows all those changes.
    pub fn since(self, point: &str) -> ChangeScan {
        self.with("since", point).changes()
    }

    /// The point of a scan since `"now"`. Format 4 gives none.
    #[doc(hidden)]
    pub async fn current_point(self) -> Result<Option<String>, Error> {
        let mut changes = self.since(oncekv_api::SINCE_NOW).await?;
        // A node of release 0.5.0 gives the keys of batches that are under way.
        while changes.next().await?.is_some() {}
        Ok(changes.point().map(String::from))
    }

    /// For a scan that [resumes](crate::Client::resume) from a [`Changes::cursor`]. Any other then gives each key as a change.
    pub fn changes(self) -> ChangeScan {
        ChangeScan { scan: self, wait: Duration::ZERO }
    }
}

/// A scan of changes. `await` it.
#[must_use = "a scan begins when it is awaited"]
pub struct ChangeScan {
    scan: Scan,
    wait: Duration,
}

impl ChangeScan {
    /// If nothing has changed, [`Changes::next`] waits this long for a change.
    pub fn wait(self, at_most: Duration) -> Self {
        Self { wait: at_most, ..self }
    }

    /// Does without the deletes that the cluster has forgotten. Then only a forced recovery ends the point, however old it is.
    pub fn may_miss_deletes(self) -> Self {
        Self { scan: self.scan.with("may_miss_deletes", true), ..self }
    }

    async fn begin(&self, waited: Duration) -> Result<Scanner, Error> {
        match self.wait.saturating_sub(waited).min(WAIT_AT_ONCE) {
            Duration::ZERO => self.scan.clone().await,
            wait => self.scan.clone().with("wait", format!("{}ms", wait.as_micros().div_ceil(1000))).await,
        }
    }
}

impl IntoFuture for ChangeScan {
    type Output = Result<Changes, Error>;
    type IntoFuture = Pin<Box<dyn Future<Output = Self::Output> + Send>>;

    fn into_future(self) -> Self::IntoFuture {
        Box::pin(async move {
            let began = Instant::now();
            Ok(Changes { scanner: self.begin(Duration::ZERO).await?, began, unanswered: Some(self) })
        })
    }
}

/// What has become of one key.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "nearly all are records")]
pub enum Change {
    /// Its latest record, and its value if values were asked for.
    Stored(Record, Option<Bytes>),
    /// It has no value now. It may have had none at the earlier point either.
    Deleted(String),
}

/// A scan of changes under way. They come in the order of their keys.
pub struct Changes {
    scanner: Scanner,
    began: Instant,
    /// Until a change has come.
    unanswered: Option<ChangeScan>,
}

impl Changes {
    /// The next change. After an error, or if this future is dropped unfinished, scan again since the same point.
    pub async fn next(&mut self) -> Result<Option<Change>, Error> {
        loop {
            let line = self.scanner.next_line().await?;
            let unanswered = self.unanswered.take().filter(|it| self.began.elapsed() < it.wait);
            match (line, unanswered.zip(self.scanner.point())) {
                (Some((ScanLine::Record(record), value)), _) => return Ok(Some(Change::Stored(record, value))),
                (Some((ScanLine::Deleted { key, .. }, _)), _) => return Ok(Some(Change::Deleted(key))),
                (Some(_), _) => return Err(Error::protocol("a scan of changes gave a subfolder")),
                (None, None) => return Ok(None),
                (None, Some((ChangeScan { scan, wait }, point))) => {
                    let again = scan.since(point).wait(wait);
                    self.scanner = again.begin(self.began.elapsed()).await?;
                    self.unanswered = Some(again);
                }
            }
        }
    }

    /// The scan below it, whose [`Scanner::next_bytes`] gives a value that is streamed.
    pub fn scanner(&mut self) -> &mut Scanner {
        &mut self.scanner
    }

    /// As [`Scanner::cursor`]. Resume it with [`Scan::changes`].
    pub fn cursor(&self) -> Option<&str> {
        self.scanner.cursor()
    }

    /// As [`Scanner::point`].
    pub fn point(&self) -> Option<&str> {
        self.scanner.point()
    }
}
