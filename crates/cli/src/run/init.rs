//! Marks a founder's folder. Founding is an act of its own, so that a node whose disk is missing never starts anew.

use crate::output::say;
use anyhow::Result;
use oncekv_host::Config;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Options {
    /// The node's settings, in TOML
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl Options {
    pub fn run(self, json: bool) -> Result<()> {
        let config = Config::load(&self.config)?;
        oncekv_host::init(&config)?;
        if json {
            return say(serde_json::json!({ "node": config.name, "cluster": config.cluster, "dir": config.dir }));
        }
        say(format_args!("{} may found the cluster {}, in {}", config.name, config.cluster, config.dir.display()))?;
        say(format_args!("Next: `oncekv serve --config {}`, and the same on each founder", self.config.display()))
    }
}
