//! `versions`: lists what a rule has kept of a key, and brings one back.

use crate::{connect::Cluster, output::table};
use anyhow::{Result, bail, ensure};
use oncekv_client::{Error, Operation, Record};
use serde_json::json;

#[derive(clap::Args)]
pub struct Options {
    key: String,
    /// Make this version's value the current one again, as a new version
    #[arg(long, value_name = "VERSION")]
    restore: Option<String>,
}

impl Options {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let key = &self.key;
        if let Some(old) = &self.restore {
            let version = match cluster.client.batch([Operation::copy_version(key, old, key)]).await {
                Err(Error::BatchFailed { .. }) => bail!("{key:?} has no value with the version {old:?}"),
                versions => versions?.into_iter().flatten().collect::<String>(),
            };
            return cluster.report(json!({ "key": key, "version": version }), &version);
        }
        let versions = cluster.client.versions(key).await?;
        ensure!(!versions.is_empty(), "{key:?} was not found");
        cluster.report(
            json!({ "versions": versions }),
            table(["VERSION", "MODIFIED", "STATE", "SIZE"], 3, versions.iter().map(row)),
        )
    }
}

fn row(record: &Record) -> [String; 4] {
    let (state, size) = match record.replaced {
        _ if record.deleted => ("deleted", String::new()),
        Some(_) => ("kept", record.size.to_string()),
        None => ("current", record.size.to_string()),
    };
    [record.version.clone(), record.modified.clone(), state.into(), size]
}
