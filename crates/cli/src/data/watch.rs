//! `watch`. Each point that it prints follows all the changes up to that point, so it can be started again from there.

use crate::{
    connect::Cluster,
    output::{printable, warn},
};
use anyhow::{Context, Result};
use oncekv_api::ScanLine;
use oncekv_client::{Change, ChangeScan, Error};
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
        let scan = || cluster.client.scan(&self.prefix);
        let first = self.since.as_ref().map_or_else(|| scan().changes(), |point| scan().since(point));
        let mut point = show(first, cluster.json).await?;
        if self.once {
            return Ok(());
        }
        loop {
            match show(scan().since(&point).wait(QUIET), cluster.json).await {
                Err(error) if matches!(error.downcast_ref(), Some(Error::Unavailable(_) | Error::ScanBroken(_))) => {
                    warn(format_args!("trying again: {error}"));
                    tokio::time::sleep(TRY_AGAIN).await;
                }
                shown => point = shown?,
            }
        }
    }
}

/// Prints one scan, and returns its point.
async fn show(scan: ChangeScan, json: bool) -> Result<String> {
    let (mut changes, mut count, mut out) = (scan.await?, 0, BufWriter::with_capacity(64 << 10, io::stdout()));
    let mut print = |verb: &str, name: &str, line: ScanLine| match json {
        true => writeln!(out, "{}", serde_json::to_string(&line)?),
        false => writeln!(out, "{verb:6} {}", printable(name)),
    };
    while let Some(change) = changes.next().await? {
        count += 1;
        match change {
            Change::Stored(record, _) => print("put", &record.key.clone(), ScanLine::Record(record)),
            Change::Deleted(key) => print("delete", &key.clone(), ScanLine::Deleted { key, deleted: true }),
        }?;
    }
    let point = changes.point().context("`watch` needs format 5; run `oncekv finish-upgrade`")?;
    print("point", point, ScanLine::End { done: true, count, cursor: None, point: Some(point.into()) })?;
    out.flush()?;
    Ok(point.into())
}
