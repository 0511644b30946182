//! `rm`. A folder goes key by key, so an `rm -r` that was interrupted can simply be run again.
//!
//! Each key goes only if it still has the version that was listed. So a request that a paused node carries out late,
//! after it was sent again elsewhere, can't delete what has been written since.

use super::folder_prefix;
use crate::{
    connect::Cluster,
    output::{counted, progress, say},
};
use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use oncekv_client::{Client, Entry};
use serde_json::json;

const REQUEST_KEYS: usize = 250;
const AT_ONCE: usize = 4;
/// Keys are listed this many at a time, since an open scan would keep the space of the deleted values.
const BATCH_KEYS: usize = 20_000;

#[derive(clap::Args)]
pub struct Options {
    #[arg(required_unless_present = "all")]
    key: Option<String>,
    /// Also delete the keys in this folder: `rm -r a` deletes `a` and `a/b`, but not `ab`
    #[arg(short, long)]
    recursive: bool,
    /// Delete every key that begins with this text
    #[arg(long, conflicts_with = "recursive")]
    prefix: bool,
    /// Delete every key in the store
    #[arg(long, conflicts_with_all = ["key", "recursive", "prefix", "if_version"])]
    all: bool,
    /// Only if the key still has this version
    #[arg(long, value_name = "VERSION", conflicts_with_all = ["recursive", "prefix"])]
    if_version: Option<String>,
}

impl Options {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let (client, key) = (&cluster.client, &self.key.unwrap_or_default());
        // As when a script's variable is not set.
        ensure!(self.all || !key.is_empty(), "the name is empty; `rm --all` deletes every key");
        if !self.recursive && !self.prefix && !self.all {
            match &self.if_version {
                Some(version) => client.delete(key).if_version(version.trim_matches('"')).await?,
                None => client.delete(key).exactly_once().await?,
            }
            return if cluster.json { say(json!({ "key": key, "deleted": true })) } else { Ok(()) };
        }
        let prefix = if self.recursive { folder_prefix(key) } else { key.clone() };
        let mut removal = Removal::default();
        // First, since an access key for the folder does not cover this one, and a refusal must change nothing.
        if prefix != *key {
            let own = delete_span(client, key, &format!("{key}\0")).await;
            removal = own.with_context(|| format!("the key {key:?} itself (`rm -r {prefix}` leaves it out)"))?;
        }
        let rest = delete_span(client, &prefix, "").await?;
        let (deleted, skipped) = (removal.deleted + rest.deleted, [removal.skipped, rest.skipped].concat());
        let left: String = skipped.iter().map(|key| format!("\nKept {key:?}: it was written meanwhile")).collect();
        let report = json!({ "deleted": deleted, "skipped": skipped });
        cluster.report(report, format_args!("Deleted {}{left}", counted(deleted, "key")))
    }
}

#[derive(Default)]
pub struct Removal {
    pub deleted: u64,
    /// Keys that were written after they were listed.
    pub skipped: Vec<String>,
}

/// Deletes the keys that begin with `prefix` and, unless it is empty, come before `end`.
pub async fn delete_span(client: &Client, prefix: &str, end: &str) -> Result<Removal> {
    let (bar, mut start) = (progress("{spinner} deleted {human_pos} keys in {elapsed}"), String::new());
    let mut skipped = Vec::new();
    loop {
        let (mut scanner, mut keys) = (client.scan(prefix).start(&start).end(end).await?, Vec::new());
        while keys.len() < BATCH_KEYS
            && let Some(Entry::Key(record, _)) = scanner.next().await?
        {
            keys.push(record);
        }
        drop(scanner);
        let Some(last) = keys.last() else { return Ok(Removal { deleted: bar.position(), skipped }) };
        start = format!("{}\0", last.key);
        let delete = async |keys| {
            client.delete_listed(keys).await.inspect(|skipped| bar.inc((<[_]>::len(keys) - skipped.len()) as u64))
        };
        let done = stream::iter(keys.chunks(REQUEST_KEYS)).map(delete).buffer_unordered(AT_ONCE).try_concat().await;
        skipped.extend(done.with_context(|| format!("stopped after {}", counted(bar.position(), "key")))?);
    }
}
