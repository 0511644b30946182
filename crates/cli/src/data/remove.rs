//! `rm`. The cluster deletes a folder in steps, so an `rm -r` that was interrupted can simply be run again.

use super::folder_prefix;
use crate::{
    bad_command_line,
    connect::Cluster,
    output::{counted, say},
};
use anyhow::{Context, Result, ensure};
use oncekv_command::transfer::finish_deletion;
use serde_json::json;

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
    /// Destroy just this version, for good. If it is the newest, the one before becomes current
    #[arg(long, conflicts_with_all = ["recursive", "prefix", "all", "if_version"])]
    version: Option<String>,
}

impl Options {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let (client, key) = (&cluster.client, &self.key.unwrap_or_default());
        // As when a script's variable is not set.
        ensure!(self.all || !key.is_empty(), bad_command_line("the name is empty; `rm --all` deletes every key"));
        if !self.recursive && !self.prefix && !self.all {
            match (&self.version, &self.if_version) {
                (Some(version), _) => client.delete_version(key, version).await?,
                (None, Some(version)) => client.delete(key).if_version(version.trim_matches('"')).await?,
                (None, None) => client.delete(key).exactly_once().await?,
            }
            return if cluster.json { say(json!({ "key": key, "deleted": true })) } else { Ok(()) };
        }
        let prefix = if self.recursive { folder_prefix(key) } else { key.clone() };
        let mut deleted = 0;
        // First, since an access key for the folder does not cover this one, and a refusal must change nothing.
        if prefix != *key {
            let own = client.delete_prefix(key).end(&format!("{key}\0")).await;
            deleted += own.with_context(|| format!("the key {key:?} itself (`rm -r {prefix}` leaves it out)"))?;
        }
        let rest = if self.all { client.delete_all() } else { client.delete_prefix(&prefix) };
        let deleted = finish_deletion(rest, deleted).await?;
        cluster.report(json!({ "deleted": deleted }), format_args!("Deleted {}", counted(deleted, "key")))
    }
}
