//! Takes a stopped node's folder out of its cluster, so that its data can be read without harm to that cluster.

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
        oncekv_host::rescue(&config)?;
        if json {
            return say(serde_json::json!({ "node": config.name, "dir": config.dir, "rescued": true }));
        }
        let file = self.config.display();
        say(format_args!("{} is now a cluster of its own, and can never rejoin the old one", config.dir.display()))?;
        say(format_args!("Next: in {file}, give it addresses that no other node has, and only its own in `founders`"))?;
        say(format_args!("Next: `oncekv serve --config {file}`; then `oncekv recover` and `oncekv backup` against it"))
    }
}
