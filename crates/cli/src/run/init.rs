//! Marks a founder's folder. Founding is an act of its own, so that a node whose disk is missing never starts anew.
//! So is labelling a drive, so that a node never takes an empty mount point for one.

use super::settings::Settings;
use crate::output::{say, warn};
use anyhow::{Result, ensure};
use oncekv_host::Config;
use std::{
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

/// A time that never comes would let a later loss of all disks found a second cluster.
const MOST_AHEAD: Duration = Duration::from_secs(24 * 3600);

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    settings: Settings,
    /// For running it before every start: do nothing from this time on (UTC, RFC 3339), or unless the node is a new founder
    #[arg(long, value_name = "TIME")]
    if_new_before: Option<humantime::Timestamp>,
    /// Instead, label these directories from the setting `drives`, so that the node may use them. It may be running
    #[arg(long, value_name = "PATH", num_args = 1.., conflicts_with = "if_new_before")]
    drive: Vec<PathBuf>,
    /// First delete the values that another node or data directory has left on the drive
    #[arg(long, requires = "drive")]
    erase: bool,
}

impl Options {
    pub fn run(self, json: bool) -> Result<()> {
        let config = self.settings.load()?;
        if !self.drive.is_empty() {
            return self.drive.iter().try_for_each(|drive| self.label(&config, drive, json));
        }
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
        let label = if config.drives.is_empty() { "" } else { "`init --drive` for each of its drives, then " };
        say(format_args!("Next: {label}`{}`, and the same on each founder", self.settings.serve()))
    }

    fn label(&self, config: &Config, drive: &Path, json: bool) -> Result<()> {
        let (is_new, shown) = (oncekv_host::disk::init_drive(config, drive, self.erase)?, drive.display());
        let device = |path: &Path| path.metadata().ok().map(|found| found.dev());
        if let Some(other) = [&*config.dir, "/".as_ref()].into_iter().find(|other| device(other) == device(drive)) {
            warn(format_args!("{shown} is on the same file system as {}; is its disk mounted?", other.display()));
        }
        match (json, is_new) {
            (true, _) => say(serde_json::json!({ "node": config.name, "drive": drive, "skipped": !is_new })),
            (false, true) => say(format_args!("{shown} is now a drive of {}", config.name)),
            (false, false) => say(format_args!("Nothing to do: {shown} is a drive of {} already", config.name)),
        }
    }
}
