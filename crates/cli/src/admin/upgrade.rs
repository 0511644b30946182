//! `finish-upgrade`: makes the newest format active, once every node's release has it.

use crate::connect::Cluster;
use anyhow::{Result, ensure};
use oncekv_client::Method;
use oncekv_service::ClusterStatus;
use oncekv_types::Format;
use serde_json::json;
use std::time::{Duration, Instant};

const POLL: Duration = Duration::from_millis(200);
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Options {
    /// Only check that every node is ready for it
    #[arg(long)]
    dry_run: bool,
}

impl Options {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let status = cluster.status().await?;
        let (format, before) = (status.common_format()?, status.formats().active);
        if self.dry_run && before < format {
            let text = format!("Format {format} would replace format {before}. After that, no node can be rolled back");
            return cluster.report(json!({ "format": format, "active": false }), text);
        }
        if before < format {
            cluster.call(Method::PUT, &format!("/v1/formats/{format}")).await?;
        }
        // An earlier run may have ended when only some nodes had heard.
        await_active(cluster, format).await?;
        cluster.report(json!({ "format": format, "active": true }), format_args!("Format {format} is active"))
    }
}

async fn await_active(cluster: &Cluster, format: Format) -> Result<()> {
    let is_done = |status: ClusterStatus| status.nodes.iter().all(|node| node.metrics.formats.active >= format);
    let began = Instant::now();
    while !cluster.client.status().await.is_ok_and(is_done) {
        ensure!(began.elapsed() < PATIENCE, "format {format} is not active on every node yet; see `oncekv status`");
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}
