//! `top`: who causes the load.

use crate::{
    connect::Cluster,
    output::{bytes, printable, table},
};
use anyhow::Result;
use oncekv_client::Method;
use oncekv_service::{Load, Top};

#[derive(clap::Args)]
pub struct Options {
    /// How many keys to show, and how many folders
    #[arg(short = 'n', long, default_value_t = 10)]
    limit: usize,
}

impl Options {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let mut top: Top = cluster.client.call_json(Method::GET, "/v1/top", None::<&()>).await?;
        top.keys.truncate(self.limit);
        top.folders.truncate(self.limit);
        cluster.report(&top, format_args!("{}\n\n{}", show("folder", &top.folders), show("key", &top.keys)))
    }
}

fn show(kind: &str, loads: &[Load]) -> String {
    if loads.is_empty() {
        return format!("No {kind} has had 1% of a node's requests in the last 10 s");
    }
    let row = |load: &Load| {
        let [reads, writes] = [load.reads_per_second, load.writes_per_second].map(|rate| format!("{rate:.1}"));
        [printable(&load.name).into(), reads, writes, bytes(load.written_bytes_per_second as u64)]
    };
    table([&kind.to_uppercase(), "READS/S", "WRITES/S", "WRITTEN/S"], 1, loads.iter().map(row))
}
