//! `put` and `get`.

use super::{
    file::{Contents, content_type, put_large},
    stream::put_reader,
    target::{copy_download, save_download},
};
use crate::{connect::Cluster, output::say};
use anyhow::{Context, Result, ensure};
use base64::{Engine, engine::general_purpose::STANDARD};
use oncekv_client::{MAX_VALUE_BYTES, Period, Write};
use serde_json::json;
use std::{
    io::{self, Read},
    os::fd::AsFd,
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
    /// Have the key deleted after this long, such as `1h`, unless it has been put again
    #[arg(long, value_name = "TIME")]
    expires: Option<Period>,
    /// Add to the end of the key's value, which must exist, and may have up to 16 MiB afterwards
    #[arg(long, conflicts_with_all = ["if_absent", "content_type", "expires"])]
    append: bool,
}

#[derive(clap::Args)]
pub struct Get {
    key: String,
    /// Standard output if it is left out, or is `-`
    file: Option<PathBuf>,
    /// One that `oncekv versions` lists [default: the current one]
    #[arg(long)]
    version: Option<String>,
}

fn named(file: Option<PathBuf>) -> Option<PathBuf> {
    file.filter(|path| path.as_os_str() != "-")
}

impl Put {
    pub async fn run(mut self, cluster: &Cluster) -> Result<()> {
        let (client, key, file) = (cluster.client.clone(), self.key.clone(), named(self.file.take()));
        let contents = match &file {
            Some(path) => Contents::of_file(path).context(path.display().to_string())?,
            None => Contents::of_open_file(io::stdin().as_fd().try_clone_to_owned()?.into())?,
        };
        if self.append {
            ensure!(matches!(contents, Contents::Whole(_)), "an append may have at most 16 MiB");
        } else {
            self.content_type = self.content_type.or_else(|| content_type(file.as_ref()?).map(String::from));
        }
        let (version, size) = match contents {
            Contents::Whole(value) => {
                // As when the command before ours in a pipeline has failed.
                ensure!(
                    file.is_some() || !value.is_empty(),
                    "standard input is empty; for an empty value, name /dev/null"
                );
                let size = value.len() as u64;
                let write = if self.append { client.append(&key, &value) } else { client.put(&key, value) };
                (self.options(write).await?, size)
            }
            Contents::Large(file) => {
                let size = file.size();
                (self.options(put_large(&client, &key, file)).await?, size)
            }
            Contents::Piped(source) => {
                let put = move || {
                    let mut source = source.take(u64::MAX);
                    let version = put_reader(&client, &self.key, None, &mut source, |put| self.options(put))??;
                    anyhow::Ok((version, u64::MAX - source.limit()))
                };
                tokio::task::spawn_blocking(put).await??
            }
        };
        cluster.report(json!({ "key": key, "version": version, "size": size }), &version)
    }

    fn options(&self, mut put: Write<String>) -> Write<String> {
        if let Some(text) = &self.content_type {
            put = put.content_type(text);
        }
        if let Some(time) = self.expires {
            put = put.expires_in(time);
        }
        match &self.if_version {
            Some(version) => put.if_version(version.trim_matches('"')),
            None if self.if_absent => put.if_absent(),
            None => put.exactly_once(),
        }
    }
}

impl Get {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let found = match &self.version {
            Some(version) => cluster.client.download_version(&self.key, version).await?,
            None => cluster.client.download(&self.key).await?,
        };
        let download = &mut found.with_context(|| format!("{:?} was not found", self.key))?;
        let mut about = json!({
            "key": self.key,
            "version": download.version,
            "size": download.size,
            "modified": humantime::format_rfc3339(download.modified).to_string(),
            "attributes": download.attributes,
        });
        match named(self.file) {
            Some(path) => save_download(download, &path).await.context(path.display().to_string())?,
            None if cluster.json => {
                ensure!(download.size <= MAX_VALUE_BYTES as u64, "a value over 16 MiB won't go in JSON; name a file");
                about["value_base64"] = STANDARD.encode(download.next_bytes().await?.unwrap_or_default()).into();
            }
            None => copy_download(download, io::stdout()).await?,
        }
        if cluster.json { say(about) } else { Ok(()) }
    }
}
