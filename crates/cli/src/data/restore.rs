//! `restore`. It replaces no value unless told to, and a damaged file changes nothing.

use super::{
    archive::{self, BUFFER_BYTES, Saved},
    transfer::{Meter, Uploads},
};
use crate::{connect::Cluster, output::counted};
use anyhow::{Context, Result, ensure};
use oncekv_client::{Client, Error};
use oncekv_types::Key;
use std::{
    fs::File,
    io::{self, BufReader, Read, Seek},
    path::PathBuf,
};

#[derive(clap::Args)]
pub struct Options {
    /// The tar archive to read; `-` for standard input
    #[arg(default_value = "-")]
    file: PathBuf,
    /// Only the keys that begin with this
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    /// Put this in place of --prefix, or in front of each key
    #[arg(long, value_name = "PREFIX")]
    into: Option<String>,
    /// Replace the value that a key has. Otherwise it stays, and the command fails at the end if it is another
    #[arg(long, conflicts_with = "keep_existing")]
    overwrite: bool,
    /// Skip a key that has a value, and don't fail for it
    #[arg(long)]
    keep_existing: bool,
}

/// What to do about a key that has a value.
#[derive(Clone, Copy, PartialEq)]
enum Existing {
    Compare,
    Keep,
    Overwrite,
}

impl Options {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let source: Box<dyn Read> = match self.file.as_os_str() == "-" {
            true => Box::new(io::stdin()),
            false => Box::new(self.open_checked().await.context(self.file.display().to_string())?),
        };
        let existing = match (self.overwrite, self.keep_existing) {
            (true, _) => Existing::Overwrite,
            (_, true) => Existing::Keep,
            _ => Existing::Compare,
        };
        let mut uploads = Uploads::new();
        let store = async |saved: Saved| {
            let Some(key) = self.target(&saved.key)? else { return Ok(()) };
            let (size, saved) = (saved.value.len(), Saved { key: key.clone(), ..saved });
            uploads.start(key, size, put(cluster.client.clone(), saved, existing)).await
        };
        archive::read(BufReader::with_capacity(BUFFER_BYTES, source), store).await?;
        let totals = uploads.finish().await?;
        cluster.report(totals, format_args!("Restored {totals}"))?;
        ensure!(
            totals.skipped == 0 || self.keep_existing,
            "{} had a value other than the archive's, and kept it; choose --overwrite or --keep-existing",
            counted(totals.skipped, "key")
        );
        Ok(())
    }

    /// Reads a file through once first, so that a damaged one changes nothing. A pipe can't be read twice.
    async fn open_checked(&self) -> Result<File> {
        let mut file = File::open(&self.file)?;
        if file.metadata()?.is_file() {
            let mut meter = Meter::new();
            let check = async |saved: Saved| {
                meter.count(saved.value.len());
                self.target(&saved.key).map(drop)
            };
            archive::read(BufReader::with_capacity(BUFFER_BYTES, &file), check)
                .await
                .context("nothing was restored")?;
            file.rewind()?;
        }
        Ok(file)
    }

    fn target(&self, key: &str) -> Result<Option<String>> {
        let Some(rest) = key.strip_prefix(&self.prefix) else { return Ok(None) };
        let target = format!("{}{rest}", self.into.as_ref().unwrap_or(&self.prefix));
        Key::user(&target).with_context(|| format!("{target:?}"))?;
        Ok(Some(target))
    }
}

/// Says whether the key now has the saved value.
async fn put(client: Client, saved: Saved, existing: Existing) -> Result<bool, Error> {
    let put = client.put(&saved.key, saved.value.clone()).attributes(&saved.attributes).restoring();
    let put = if existing == Existing::Overwrite { put.exactly_once() } else { put.if_absent() };
    match put.await {
        Err(Error::ConditionFailed { .. }) if existing == Existing::Keep => Ok(false),
        // As after a restore that was interrupted.
        Err(Error::ConditionFailed { .. }) => Ok(client.get(&saved.key).await?.is_some_and(|object| {
            let kept = |(name, text)| object.attributes.get(name) == Some(text);
            object.value == saved.value && saved.attributes.iter().all(kept)
        })),
        answer => answer.map(|_| true),
    }
}
