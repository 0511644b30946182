//! Marks a founder's folder. Founding is an act of its own, so that a node whose disk is missing never starts anew.

use super::settings::Settings;
use crate::output::say;
use anyhow::{Result, ensure};
use std::time::{Duration, SystemTime};

/// A time that never comes would let a later loss of all disks found a second cluster.
const MOST_AHEAD: Duration = Duration::from_secs(24 * 3600);

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    settings: Settings,
    /// For running it before every start: do nothing from this time on (UTC, RFC 3339), or unless the node is a new founder
    #[arg(long, value_name = "TIME")]
    if_new_before: Option<humantime::Timestamp>,
}

impl Options {
    pub fn run(self, json: bool) -> Result<()> {
        let config = self.settings.load()?;
        if let Some(time) = self.if_new_before {
            let left = time.duration_since(SystemTime::now()).unwrap_or_default();
            ensure!(left <= MOST_AHEAD, "--if-new-before may be at most a day ahead");
            if left.is_zero() || !oncekv_host::is_new_founder(&config) {
                let text = format!("Nothing to do: only a new founder is marked, and only before {time}");
                return if json { say(serde_json::json!({ "node": config.name, "skipped": true })) } else { say(text) };
            }
        }
        oncekv_host::init(&config)?;
        if json {
            return say(serde_json::json!({ "node": config.name, "cluster": config.cluster, "dir": config.dir }));
        }
        say(format_args!("{} may found the cluster {}, in {}", config.name, config.cluster, config.dir.display()))?;
        say(format_args!("Next: `{}`, and the same on each founder", self.settings.serve()))
    }
}
