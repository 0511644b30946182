//! `mv`. Each key has exactly one of its names at every moment, so an `mv -r` that was interrupted can simply be run again.

use super::folder_prefix;
use crate::{bad_command_line, connect::Cluster, output::counted};
use anyhow::{Context, Result, bail, ensure};
use oncekv_client::{Client, Entry, Error, MAX_BATCH_OPERATIONS, Operation, Scan};
use serde_json::json;

#[derive(clap::Args)]
pub struct Options {
    from: String,
    /// The new name. One key can also be moved into a folder, whose name ends with `/`
    to: String,
    /// Also move the keys in this folder, up to 1,000 at one moment: `mv -r a b` moves `a` to `b`, and `a/c` to `b/c`
    #[arg(short, long)]
    recursive: bool,
    /// Replace a key that has the new name already
    #[arg(short, long)]
    force: bool,
    /// Only if the key still has this version
    #[arg(long, value_name = "VERSION", conflicts_with = "recursive")]
    if_version: Option<String>,
}

impl Options {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        // As when a script's variable is not set.
        ensure!(!self.from.is_empty() && !self.to.is_empty(), bad_command_line("a name is empty"));
        let mut moved = 0;
        let outcome = match self.recursive {
            true => self.move_folder(&cluster.client, &mut moved).await,
            false => self.move_key(&cluster.client, &mut moved).await,
        };
        match moved {
            0 => outcome?,
            _ => outcome.with_context(|| format!("{} moved, and then", counted(moved, "key")))?,
        }
        let hint = if self.recursive { "" } else { "; `mv -r` moves a folder" };
        ensure!(moved > 0, "there is no key {:?}{hint}", self.from);
        cluster.report(json!({ "moved": moved }), format_args!("Moved {}", counted(moved, "key")))
    }

    async fn move_key(&self, client: &Client, moved: &mut u64) -> Result<()> {
        let name = self.from.rsplit('/').next().filter(|_| self.to.ends_with('/')).unwrap_or_default();
        self.move_all(client, vec![(self.from.clone(), format!("{}{name}", self.to))], moved).await
    }

    async fn move_folder(&self, client: &Client, moved: &mut u64) -> Result<()> {
        let (from, to) = (folder_prefix(&self.from), folder_prefix(&self.to));
        ensure!(!to.starts_with(&from), bad_command_line(format!("{from:?} can't be moved into itself")));
        if let Some(last) = from.strip_prefix(&to) {
            let inner = format!("{from}{last}");
            ensure!(
                first_keys(client.scan(&inner)).await?.is_empty(),
                "{inner:?} would take the place of {from:?}; move it first"
            );
            // A second run would take it for the folder's own key, and move it again.
            let inner = &inner[..inner.len() - 1];
            ensure!(
                from == self.from || first_keys(client.scan(inner).end(&format!("{inner}\0"))).await?.is_empty(),
                "{inner:?} would take the place of {:?}; move it first",
                self.from
            );
        }
        let (mut pairs, mut done) = (Vec::new(), None::<String>);
        if from != self.from {
            let own = first_keys(client.scan(&self.from).end(&format!("{}\0", self.from))).await;
            let own = own.with_context(|| format!("the key {:?} itself (`mv -r {from}` leaves it out)", self.from))?;
            pairs.extend(own.into_iter().map(|own| (own, to[..to.len() - 1].to_string())));
        }
        loop {
            let keys = first_keys(client.scan(&from).start(done.as_ref().unwrap_or(&from))).await?;
            // A key that has the last name again is a new one, and must not replace the one that has moved.
            pairs.extend(
                keys.iter()
                    .filter(|&key| Some(key) != done.as_ref())
                    .map(|key| (key.clone(), format!("{to}{}", &key[from.len()..]))),
            );
            self.move_all(client, std::mem::take(&mut pairs), moved).await?;
            let Some(last) = keys.get(MAX_BATCH_OPERATIONS - 1) else { return Ok(()) };
            done = Some(last.clone());
        }
    }

    /// In one batch, if that can take them. It passes over the keys that have gone meanwhile.
    async fn move_all(&self, client: &Client, mut pairs: Vec<(String, String)>, moved: &mut u64) -> Result<()> {
        let mut most = MAX_BATCH_OPERATIONS;
        while !pairs.is_empty() {
            let count = most.min(pairs.len());
            match client.batch(pairs[..count].iter().map(|(from, to)| self.operation(from, to))).await {
                Ok(_) => *moved += pairs.drain(..count).len() as u64,
                Err(Error::BatchFailed { key, current: None }) => pairs.retain(|(from, _)| *from != key),
                Err(Error::BatchFailed { key, .. }) if key == self.from => bail!("{key:?} has another version"),
                Err(Error::BatchFailed { key, .. }) => bail!("{key:?} exists; --force replaces it"),
                Err(Error::Refused { status: 413, .. }) if count > 1 => most = count / 2,
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    fn operation(&self, from: &str, to: &str) -> Operation {
        let rename = Operation::rename(from, to);
        let rename = if self.force { rename } else { rename.if_absent() };
        self.if_version.iter().fold(rename, |rename, version| rename.if_source_version(version))
    }
}

async fn first_keys(scan: Scan) -> Result<Vec<String>> {
    let mut scanner = scan.limit(MAX_BATCH_OPERATIONS as u64).await?;
    let mut keys = Vec::new();
    while let Some(entry) = scanner.next().await? {
        if let Entry::Key(record, _) = entry {
            keys.push(record.key);
        }
    }
    Ok(keys)
}
