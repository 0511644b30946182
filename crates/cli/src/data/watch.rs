//! `watch`. Each point that it prints follows all the changes up to that point, so it can be started again from there.

use crate::{
    connect::Cluster,
    output::{printable, warn},
};
use anyhow::{Context, Result};
use oncekv_api::ScanLine;
use oncekv_client::{Change, Error, Scan};
use std::{
    io::{self, BufWriter, Write},
    time::Duration,
};

/// With no change for this long it prints a new point, so that the last one that it printed never grows old.
const QUIET: Duration = Duration::from_secs(600);
const TRY_AGAIN: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Options {
    /// All keys if it is left out
    #[arg(default_value = "", hide_default_value = true)]
    prefix: String,
    /// Begin after a point that was printed earlier, or `now`. Otherwise it first lists every key
    #[arg(long, value_name = "POINT")]
    since: Option<String>,
    /// End after the first point, without waiting for a change
    #[arg(long)]
    once: bool,
}

impl Options {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let scan = cluster.client.scan(&self.prefix).read_ahead();
        let mut watch = Watch { scan, json: cluster.json, since: self.since, begun_at: None, last_key: None };
        let (mut wait, mut has_begun) = (Duration::ZERO, false);
        loop {
            match watch.show(wait).await {
                Ok(true) if self.once => return Ok(()),
                Ok(has_point) => wait = if has_point { QUIET } else { Duration::ZERO },
                Err(error) => {
                    match error.downcast_ref() {
                        Some(Error::ScanBroken(_)) => {}
                        Some(Error::Unavailable(_)) if has_begun && !self.once => {}
                        _ => return Err(error),
                    }
                    warn(format_args!("trying again: {error}"));
                    tokio::time::sleep(TRY_AGAIN).await;
                }
            }
            has_begun = true;
        }
    }
}

/// A scan that breaks off goes on after its last key, or a slow reader might get the same keys for ever. Its lines are then of
/// several moments, so the changes since it began must follow before any point does.
struct Watch {
    scan: Scan,
    json: bool,
    /// `None` until every key has been listed.
    since: Option<String>,
    /// A point from before the lines of the scan under way.
    begun_at: Option<String>,
    last_key: Option<String>,
}

fn require(point: Option<&str>) -> Result<String> {
    Ok(point.context("`watch` needs format 5; run `oncekv finish-upgrade`")?.into())
}

impl Watch {
    /// Prints one scan, or the rest of one. Returns whether that ended with a point.
    async fn show(&mut self, wait: Duration) -> Result<bool> {
        // A scan of changes can begin again, so it needs no such point until it has broken off once.
        if self.begun_at.is_none() && (self.since.is_none() || self.last_key.is_some()) {
            let now = self.scan.clone().current_point().await?;
            (self.begun_at, self.last_key) = (Some(require(now.as_deref())?), None);
        }
        let (scan, shown) = (self.scan.clone(), self.last_key.clone());
        let mut changes = match &self.since {
            Some(point) => scan.since(point).wait(wait).await?,
            None => shown.as_deref().into_iter().fold(scan, Scan::start).changes().await?,
        };
        let (mut count, mut out) = (0, BufWriter::with_capacity(64 << 10, io::stdout()));
        let mut print = |verb: &str, name: &str, line: ScanLine| match self.json {
            true => writeln!(out, "{}", serde_json::to_string(&line)?),
            false => writeln!(out, "{verb:6} {}", printable(name)),
        };
        while let Some(change) = changes.next().await? {
            let (verb, key, line) = match change {
                Change::Stored(record, _) => ("put", record.key.clone(), ScanLine::Record(record)),
                Change::Deleted(key) => ("delete", key.clone(), ScanLine::Deleted { key, deleted: true }),
            };
            if Some(&key) > shown.as_ref() {
                print(verb, &key, line)?;
                (count, self.last_key) = (count + 1, Some(key));
            }
        }
        (self.since, self.last_key) = (self.begun_at.take(), None);
        if shown.is_none() {
            let point = self.since.insert(require(changes.point())?);
            print("point", point, ScanLine::End { done: true, count, cursor: None, point: Some(point.clone()) })?;
        }
        out.flush()?;
        Ok(shown.is_none())
    }
}
