//! `ls`. A listing is one point in time, and one that is cut short fails.

use crate::{connect::Cluster, output::printable};
use anyhow::Result;
use oncekv_api::ScanLine;
use oncekv_client::Entry;
use std::io::{self, BufWriter, Write};

#[derive(clap::Args)]
pub struct Options {
    /// All keys if it is left out
    #[arg(default_value = "", hide_default_value = true)]
    prefix: String,
    /// Show each subfolder as one line, in place of its keys
    #[arg(short = 'd', long)]
    folders: bool,
    /// Show times, sizes and versions too
    #[arg(short, long)]
    long: bool,
}

impl Options {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let mut scanner = cluster.client.scan(&self.prefix).delimiter(if self.folders { "/" } else { "" }).await?;
        let mut out = BufWriter::with_capacity(64 << 10, io::stdout());
        while let Some(entry) = scanner.next().await? {
            match entry {
                Entry::Key(record, _) if cluster.json => writeln!(out, "{}", serde_json::to_string(&record)?),
                Entry::Folder(prefix) if cluster.json => {
                    writeln!(out, "{}", serde_json::to_string(&ScanLine::Folder { prefix })?)
                }
                Entry::Key(record, _) if self.long => {
                    let key = printable(&record.key);
                    writeln!(out, "{}  {:>8}  {:24}  {key}", record.modified, record.size, record.version)
                }
                Entry::Folder(prefix) if self.long => writeln!(out, "{:62}{}", "", printable(&prefix)),
                Entry::Key(record, _) => writeln!(out, "{}", printable(&record.key)),
                Entry::Folder(prefix) => writeln!(out, "{}", printable(&prefix)),
            }?;
        }
        Ok(out.flush()?)
    }
}
