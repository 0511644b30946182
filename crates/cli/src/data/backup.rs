//! `backup`. A backup is one scan, so it is one point in the commit order; its file appears only whole.

use super::{
    archive::{self, BUFFER_BYTES, Saved},
    transfer::{Meter, Totals},
};
use crate::{connect::Cluster, output::warn};
use anyhow::{Context, Result, ensure};
use oncekv_client::{Client, Entry};
use std::{
    fs::File,
    io::{self, BufWriter, IsTerminal, Write},
    path::{self, PathBuf},
    time::{Duration, SystemTime},
};

const SYNC_EVERY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Options {
    /// Only the keys that begin with this; '' for all
    prefix: String,
    /// The tar archive to write; `-` for standard output
    #[arg(default_value = "-")]
    file: PathBuf,
    /// Replace the file if it is there
    #[arg(long)]
    overwrite: bool,
}

impl Options {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        if self.file.as_os_str() == "-" {
            ensure!(!io::stdout().is_terminal(), "name a file for the archive, or pipe it somewhere");
            let totals = self.write(&cluster.client, io::stdout()).await?;
            warn(if cluster.json { serde_json::to_string(&totals)? } else { format!("Saved {totals}") });
            return Ok(());
        }
        let (folder, name) = (path::absolute(&self.file)?.with_file_name(""), self.file.display());
        ensure!(self.file.is_file() || !self.file.exists(), "{name} is not a regular file; use `-` for a stream");
        // It may be the only copy of keys that have since been deleted.
        ensure!(self.overwrite || !self.file.exists(), "{name} is there already; --overwrite replaces it");
        let partial = tempfile::NamedTempFile::new_in(&folder).with_context(|| format!("can't write {name}"))?;
        let totals = tokio::select! {
            totals = self.write(&cluster.client, partial.as_file()) => totals?,
            failed = sync_meanwhile(partial.reopen()?) => return Err(failed.into()),
            () = crate::run::told_to_stop()? => anyhow::bail!("interrupted; {name} was not written"),
        };
        partial.as_file().sync_all()?;
        if self.overwrite { partial.persist(&self.file) } else { partial.persist_noclobber(&self.file) }?;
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

/// Keeps the disk busy while the archive is written, so that little is left for the end. It returns only to fail.
///
/// `file` must be opened apart from the writer's, since Linux reports a failed sync once to each opening.
async fn sync_meanwhile(file: File) -> io::Error {
    let file = tokio::fs::File::from_std(file);
    loop {
        tokio::time::sleep(SYNC_EVERY).await;
        if let Err(error) = file.sync_data().await {
            return error;
        }
    }
}
