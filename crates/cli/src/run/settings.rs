//! Where a command gets its node's settings.

use anyhow::{Context, Result};
use oncekv_host::{Config, config::Source};
use std::{env, fmt, path::PathBuf};

const VARIABLE: &str = "ONCEKV_SETTINGS";

#[derive(clap::Args)]
pub struct Settings {
    /// The node's settings, in TOML [default: the text of ONCEKV_SETTINGS]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

impl Settings {
    pub fn load(&self) -> Result<Config> {
        if let Some(path) = &self.config {
            return Config::load(path);
        }
        let text = env::var(VARIABLE).with_context(|| format!("give --config FILE, or the settings in {VARIABLE}"))?;
        Ok(Config { source: Source::Environment, ..Config::parse(&text).context(VARIABLE)? })
    }

    /// The command that runs the node.
    pub fn serve(&self) -> String {
        self.config.as_ref().map_or("oncekv serve".into(), |path| format!("oncekv serve --config {}", path.display()))
    }
}

impl fmt::Display for Settings {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.config.as_deref().unwrap_or(VARIABLE.as_ref()).display().fmt(f)
    }
}
