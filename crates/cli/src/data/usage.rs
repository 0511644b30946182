//! `du`.

use crate::{
    connect::Cluster,
    output::{bytes, printable, say},
};
use anyhow::Result;
use oncekv_client::Usage;

#[derive(clap::Args)]
pub struct Options {
    /// All keys if it is left out
    #[arg(default_value = "", hide_default_value = true)]
    prefix: String,
    /// Show only the total, and no line for each subfolder
    #[arg(short, long)]
    summarize: bool,
}

impl Options {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let mut usages = cluster.client.usage(&self.prefix, if self.summarize { "" } else { "/" }).await?;
        if !cluster.json {
            say(format_args!("{:>12}  {:>10}  {:>10}  PREFIX", "KEYS", "SIZE", "KEPT"))?;
        }
        while let Some(usage) = usages.next().await? {
            let Usage { prefix, keys, .. } = &usage;
            let [size, kept] = [usage.bytes, usage.kept_bytes].map(bytes);
            let name = if *prefix == self.prefix { "total".into() } else { printable(prefix) };
            cluster.report(&usage, format_args!("{keys:>12}  {size:>10}  {kept:>10}  {name}"))?;
        }
        Ok(())
    }
}
