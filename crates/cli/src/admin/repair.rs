//! `repair`: stops and starts the rebuilding of the replicas of nodes that are down.

use crate::connect::Cluster;
use anyhow::Result;
use oncekv_client::Method;
use serde_json::json;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Begin no more copies for nodes that are down, as before long maintenance. Drains go on
    Pause,
    /// End a pause, and rebuild the replicas of any zone that is lost now
    Resume,
}

impl Command {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        match self {
            Self::Pause => {
                cluster.call(Method::POST, "/v1/repair/pause").await?;
                let text = "Repair is paused, so a node that dies is not made up for\nNext: `oncekv repair resume`";
                cluster.report(json!({ "paused": true }), text)
            }
            Self::Resume => {
                cluster.call(Method::POST, "/v1/repair/resume").await?;
                cluster.report(json!({ "paused": false }), "Repair goes on; `oncekv status` shows what is left")
            }
        }
    }
}
