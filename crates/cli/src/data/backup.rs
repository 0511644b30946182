//! `backup` and `restore`. A backup is one scan, so it is one point in the commit order; its file appears only whole.

use super::{
    archive::{self, Saved},
    transfer::{Meter, Totals, Uploads},
};
use crate::{connect::Cluster, output::warn};
use anyhow::{Context, Result, ensure};
use oncekv_client::{Client, Entry};
use oncekv_types::Key;
use std::{
    fs::File,
    io::{self, BufReader, BufWriter, IsTerminal, Read, Seek, Write},
    path::{self, PathBuf},
    time::SystemTime,
};

const BUFFER_BYTES: usize = 128 << 10;

#[derive(clap::Args)]
pub struct Backup {
    /// Only the keys that begin with this; '' for all
    prefix: String,
    /// The tar archive to write; `-` for standard output
    #[arg(default_value = "-")]
    file: PathBuf,
}

#[derive(clap::Args)]
pub struct Restore {
    /// The tar archive to read; `-` for standard input
    #[arg(default_value = "-")]
    file: PathBuf,
    /// Only the keys that begin with this
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    /// Put this in place of --prefix, or in front of each key
    #[arg(long, value_name = "PREFIX")]
    into: Option<String>,
    /// Leave a key alone if it has a value
    #[arg(long)]
    keep_existing: bool,
}

impl Backup {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        if self.file.as_os_str() == "-" {
            ensure!(!io::stdout().is_terminal(), "name a file for the archive, or pipe it somewhere");
            let totals = self.write(&cluster.client, io::stdout()).await?;
            warn(if cluster.json { serde_json::to_string(&totals)? } else { format!("Saved {totals}") });
            return Ok(());
        }
        let (folder, name) = (path::absolute(&self.file)?.with_file_name(""), self.file.display());
        ensure!(self.file.is_file() || !self.file.exists(), "{name} is not a regular file; use `-` for a stream");
        let partial = tempfile::NamedTempFile::new_in(&folder).with_context(|| format!("can't write {name}"))?;
        let totals = tokio::select! {
            totals = self.write(&cluster.client, partial.as_file()) => totals?,
            () = crate::run::told_to_stop()? => anyhow::bail!("interrupted; {name} was not written"),
        };
        partial.as_file().sync_all()?;
        partial.persist(&self.file)?;
        File::open(folder)?.sync_all()?;
        cluster.report(totals, format_args!("Saved {totals} to {name}"))
    }

    async fn write(&self, client: &Client, out: impl Write) -> Result<Totals> {
        let mut scanner = client.scan(&self.prefix).values().attributes().await?;
        let (mut writer, mut meter) = (archive::Writer::new(BufWriter::with_capacity(BUFFER_BYTES, out)), Meter::new());
        while let Some(Entry::Key(record, Some(value))) = scanner.next().await? {
            let modified = humantime::parse_rfc3339(&record.modified)?.duration_since(SystemTime::UNIX_EPOCH)?;
            let attributes = record.attributes.unwrap_or_default();
            meter.count(value.len());
            writer.add(Saved { key: record.key, value, attributes, modified_unix_s: modified.as_secs() })?;
        }
        writer.finish()?.flush()?;
        Ok(meter.finish())
    }
}

impl Restore {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let source: Box<dyn Read> = match self.file.as_os_str() == "-" {
            true => Box::new(io::stdin()),
            false => Box::new(self.open_checked().await.context(self.file.display().to_string())?),
        };
        let (client, mut uploads) = (&cluster.client, Uploads::new());
        let store = async |saved: Saved| {
            let Some(key) = self.target(&saved.key)? else { return Ok(()) };
            let (size, put) = (saved.value.len(), client.put(&key, saved.value).attributes(&saved.attributes));
            uploads.start(key, size, if self.keep_existing { put.if_absent() } else { put }).await
        };
        archive::read(BufReader::with_capacity(BUFFER_BYTES, source), store).await?;
        let totals = uploads.finish().await?;
        cluster.report(totals, format_args!("Restored {totals}"))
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
