//! Takes a stopped node's folder out of its cluster, so that its data can be read without harm to that cluster.

use super::settings::Settings;
use crate::output::say;
use anyhow::Result;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    settings: Settings,
}

impl Options {
    pub fn run(self, json: bool) -> Result<()> {
        let config = self.settings.load()?;
        oncekv_host::rescue(&config)?;
        if json {
            return say(serde_json::json!({ "node": config.name, "dir": config.dir, "rescued": true }));
        }
        let (file, serve) = (&self.settings, self.settings.serve());
        say(format_args!("{} is now a cluster of its own, and can never rejoin the old one", config.dir.display()))?;
        say(format_args!("Next: in {file}, give it addresses that no other node has, and only its own in `founders`"))?;
        say(format_args!("Next: `{serve}`; then `oncekv recover` and `oncekv backup` against it"))
    }
}
