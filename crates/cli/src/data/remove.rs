//! `rm`. A folder goes key by key, so an `rm -r` that was interrupted can simply be run again.

use super::folder_prefix;
use crate::{
    connect::Cluster,
    output::{counted, progress, say},
};
use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use oncekv_client::{Client, Entry, Error};
use serde_json::json;
use std::time::Duration;

const REQUEST_KEYS: usize = 250;
const AT_ONCE: usize = 4;
/// Keys are listed this many at a time, since an open scan would keep the space of the deleted values.
const BATCH_KEYS: usize = 20_000;
const ATTEMPTS: usize = 5;
const PAUSE: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Options {
    key: String,
    /// Also delete the keys in this folder: `rm -r a` deletes `a` and `a/b`, but not `ab`
    #[arg(short, long)]
    recursive: bool,
    /// Delete every key that begins with this text, which may be empty
    #[arg(long, conflicts_with = "recursive")]
    prefix: bool,
    /// Only if the key still has this version
    #[arg(long, value_name = "VERSION", conflicts_with_all = ["recursive", "prefix"])]
    if_version: Option<String>,
}

impl Options {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let (client, key) = (&cluster.client, &self.key);
        if !self.recursive && !self.prefix {
            match &self.if_version {
                Some(version) => client.delete(key).if_version(version.trim_matches('"')).await?,
                None => client.delete(key).exactly_once().await?,
            }
            return if cluster.json { say(json!({ "key": key, "deleted": true })) } else { Ok(()) };
        }
        ensure!(self.prefix || !key.is_empty(), "the folder's name is empty; `rm --prefix ''` deletes every key");
        let prefix = if self.prefix { key.clone() } else { folder_prefix(key) };
        let mut deleted = delete_span(client, &prefix, "").await?;
        if prefix != *key {
            deleted += delete_span(client, key, &format!("{key}\0")).await?;
        }
        cluster.report(json!({ "deleted": deleted }), format_args!("Deleted {}", counted(deleted, "key")))
    }
}

/// Deletes the keys that begin with `prefix` and, unless it is empty, come before `end`.
pub async fn delete_span(client: &Client, prefix: &str, end: &str) -> Result<u64> {
    let (bar, mut start) = (progress("{spinner} deleted {human_pos} keys in {elapsed}"), String::new());
    loop {
        let (mut scanner, mut keys) = (client.scan(prefix).start(&start).end(end).await?, Vec::new());
        while keys.len() < BATCH_KEYS
            && let Some(Entry::Key(record, _)) = scanner.next().await?
        {
            keys.push(record.key);
        }
        drop(scanner);
        let Some(last) = keys.last() else { return Ok(bar.position()) };
        start = format!("{last}\0");
        let done = stream::iter(keys.chunks(REQUEST_KEYS)).map(Ok).try_for_each_concurrent(AT_ONCE, async |keys| {
            delete(client, keys).await.map(|()| bar.inc(keys.len() as u64))
        });
        done.await.with_context(|| format!("stopped after {}", counted(bar.position(), "key")))?;
    }
}

/// With no idempotency key: each would leave a record where a key was, and the whole folder is meant to go anyway.
async fn delete(client: &Client, keys: &[String]) -> Result<(), Error> {
    for _ in 1..ATTEMPTS {
        match client.delete_many(keys).await {
            Err(Error::OutcomeUnknown(_)) => tokio::time::sleep(PAUSE).await,
            answer => return answer,
        }
    }
    client.delete_many(keys).await
}
