//! `put` and `get`.

use super::{content_type, read_file, read_value};
use crate::{connect::Cluster, output::say};
use anyhow::{Context, Result, ensure};
use base64::{Engine, engine::general_purpose::STANDARD};
use serde_json::json;
use std::{
    fs,
    io::{self, Write},
    path::PathBuf,
};

#[derive(clap::Args)]
pub struct Put {
    key: String,
    /// Standard input if it is left out, or is `-`
    file: Option<PathBuf>,
    /// [default: from the file's extension]
    #[arg(long, value_name = "TYPE")]
    content_type: Option<String>,
    /// Only if the key still has this version
    #[arg(long, value_name = "VERSION", conflicts_with = "if_absent")]
    if_version: Option<String>,
    /// Only if the key has no value
    #[arg(long)]
    if_absent: bool,
}

#[derive(clap::Args)]
pub struct Get {
    key: String,
    /// Standard output if it is left out, or is `-`
    file: Option<PathBuf>,
}

fn named(file: Option<PathBuf>) -> Option<PathBuf> {
    file.filter(|path| path.as_os_str() != "-")
}

impl Put {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let file = named(self.file);
        let value = match &file {
            Some(path) => read_file(path).context(path.display().to_string())?,
            None => read_value(io::stdin(), 0)?,
        };
        // As when the command before ours in a pipeline has failed.
        ensure!(file.is_some() || !value.is_empty(), "standard input is empty; for an empty value, name /dev/null");
        let size = value.len();
        let mut put = cluster.client.put(&self.key, value).exactly_once();
        if let Some(text) = self.content_type.as_deref().or_else(|| content_type(file.as_ref()?)) {
            put = put.content_type(text);
        }
        let version = match &self.if_version {
            Some(version) => put.if_version(version.trim_matches('"')).await?,
            None if self.if_absent => put.if_absent().await?,
            None => put.await?,
        };
        cluster.report(json!({ "key": self.key, "version": version, "size": size }), &version)
    }
}

impl Get {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let object = cluster.client.get(&self.key).await?.with_context(|| format!("{:?} was not found", self.key))?;
        let mut about = json!({
            "key": self.key,
            "version": object.version,
            "size": object.value.len(),
            "modified": humantime::format_rfc3339(object.modified).to_string(),
            "attributes": object.attributes,
        });
        match named(self.file) {
            Some(path) => fs::write(&path, &object.value).context(path.display().to_string())?,
            None if cluster.json => about["value_base64"] = STANDARD.encode(&object.value).into(),
            None => io::stdout().write_all(&object.value).and_then(|()| io::stdout().flush())?,
        }
        if cluster.json { say(about) } else { Ok(()) }
    }
}
