//! Brings a folder of a format from 1 to 6 to format 7, while no peer runs in one of those. Values stay where they are.
//!
//! A folder of format 2 or later is *raised*: only its identity changes. That first requires format 7, which bars the releases
//! that lack it, so the node may open in it. [`Folder::finish_raising`](folder::Folder::finish_raising) then makes it active.
//!
//! One of format 1 is first converted to format 2, which takes a new index.
//!
//! Invariant: whenever this is cut short, the folder is whole in one format or the other.
//!
//! 1. A new index is built beside the old one. Format 1 ignores it, and a second attempt begins it anew.
//! 2. The identity is rewritten. That one write commits the change.
//! 3. The new index takes the old one's place. A second attempt goes on from where the first got to.

mod convert;
mod raise;
#[cfg(test)]
mod tests;

pub use raise::{has_raised_mark, remove_raised_mark};

use crate::{
    Config,
    disk::{Ballast, DiskId, INDEX, WitnessFile},
    errors::if_present,
    files::sync_folder,
    folder::{self, Charter, ClusterId, Identity, NEW_INDEX, is_half_converted},
    peers::may_run_format_1,
    tls::Certificates,
};
use anyhow::{Context, Result, bail};
use bytesize::ByteSize;
use convert::Converted;
use futures_util::future::join_all;
use itertools::Itertools;
use oncekv_format1 as old;
use oncekv_node::Genesis;
use oncekv_storage::disk::{DiskError, Witness};
use oncekv_types::{Format, Formats};
use std::{
    collections::BTreeSet,
    fs::{self, File},
    path::{Path, PathBuf},
    sync::Arc,
};
use tokio::task::spawn_blocking;

/// Does nothing to a folder in which format 7 is active, or a later one.
pub async fn run(config: &Config, tls: Option<&Certificates>) -> Result<()> {
    convert_format_1(config, tls).await?;
    raise::run(config, tls).await
}

/// Does nothing unless the folder is in format 1, or an earlier attempt was cut short.
async fn convert_format_1(config: &Config, tls: Option<&Certificates>) -> Result<()> {
    let given = config.clone();
    let Some(migration) = spawn_blocking(move || Migration::begin(&given)).await?? else { return Ok(()) };
    let migration = Arc::new(migration);
    let work = async {
        let configured = config.founders.iter().chain(&config.join).map(ToString::to_string);
        ensure_stopped(config, tls, configured.collect()).await?;
        let builder = migration.clone();
        let converted = spawn_blocking(move || builder.build_index()).await??;
        // Only the index knows of every member, and one may have been started meanwhile.
        ensure_stopped(config, tls, converted.peers.iter().map(|peer| peer.peer_address.clone()).collect()).await?;
        anyhow::Ok(converted)
    };
    let converted = work.await;
    spawn_blocking(move || match converted {
        Ok(converted) => migration.commit(&converted).and_then(|()| replace_index(&migration.path)),
        Err(error) => {
            remove_new_index(&migration.path)?;
            Err(error.context(format!("{} is left in format 1, for release 0.1.0", migration.path.display())))
        }
    })
    .await?
}

/// The two formats can't talk, so a node that went ahead alone would be of no use, and could not go back.
async fn ensure_stopped(config: &Config, tls: Option<&Certificates>, addresses: BTreeSet<String>) -> Result<()> {
    let running = join_all(addresses.iter().map(|address| may_run_format_1(address, &config.cluster, tls))).await;
    let running = addresses.iter().zip(running).filter_map(|(address, runs)| runs.then_some(address)).join(", ");
    if !running.is_empty() {
        bail!(
            "release 0.1.0 still runs, or something hangs, at {running}. Stop every node before you start any in this release"
        );
    }
    Ok(())
}

struct Migration {
    path: PathBuf,
    /// Converted. It requires format 7 already, as the new index's tables are of that.
    identity: Identity,
    _lock: File,
}

impl Migration {
    fn begin(config: &Config) -> Result<Option<Self>> {
        let (path, file) = (&config.dir, folder::identity_file(&config.dir));
        if !path.exists() {
            return Ok(None);
        }
        let _lock = folder::lock(path)?;
        let failed = || format!("cannot read the identity in {}", path.display());
        let Some(bytes) = file.read().with_context(failed)? else { return Ok(None) };
        if bytes[0] != 1 {
            if is_half_converted(path) {
                // Its other copy may still be in format 1, and neither may be synced.
                file.write(&bytes).with_context(|| format!("cannot write to {}", path.display()))?;
                replace_index(path)?;
            }
            return Ok(None);
        }
        let old::Identity { cluster, name, disk, charter, offered_bytes, .. } =
            old::decode(&bytes).with_context(failed)?;
        let charter = charter.map(|charter| Charter {
            is_rescued: None,
            id: ClusterId(charter.id),
            genesis: Genesis { founders: charter.into_founders() },
        });
        let formats = Formats { required: Format::OLDEST, ..Formats::at(Format(2)) };
        let identity = Identity { charter, offered_bytes, formats, ..Identity::new(cluster, name, DiskId(disk)) };
        if identity.charter.is_none() {
            // It has never run, so it has nothing to convert.
            return file.write(&identity.to_bytes()).map(|()| None).with_context(failed);
        }
        identity.ensure_fits(config)?;
        Ok(Some(Self { path: path.clone(), identity, _lock }))
    }

    fn build_index(&self) -> Result<Converted> {
        tracing::info!(folder = %self.path.display(), "converting the index from format 1");
        let witness = WitnessFile::open(self.identity.disk).body().and_then(|body| old::decode(&body).ok()).flatten();
        let attempt = || {
            remove_new_index(&self.path).map_err(|error| DiskError::Io(format!("{error:#}")))?;
            convert::index(&self.path, &self.path.join(NEW_INDEX), witness)
        };
        match Ballast::open(&self.path)?.make_room_for(attempt) {
            Err(DiskError::Full) => {
                let sizes = fs::read_dir(self.path.join(INDEX))?.map(|file| Ok(file?.metadata()?.len()));
                let needed = ByteSize(2 * sizes.sum::<std::io::Result<u64>>()? + (1 << 20));
                bail!("there is no room for a second index. Have {needed} free on its file system, and start again")
            }
            Err(damage @ (DiskError::IndexDamaged(_) | DiskError::Unreadable(_))) => {
                bail!("{damage}. If the other nodes are whole, start this one with an empty folder")
            }
            other => Ok(other?),
        }
    }

    fn commit(&self, converted: &Converted) -> Result<()> {
        let marked = raise::set_raised_mark(&self.path);
        let written = marked.and_then(|()| folder::identity_file(&self.path).write(&self.identity.to_bytes()));
        written.with_context(|| format!("cannot write to {}", self.path.display()))?;
        // Format 1's witness counts as none, so a crash just here is like a reboot.
        let witness_file = WitnessFile::open(self.identity.disk);
        // Release 0.1.0 wrote it after each sync, so the node took part until then at least.
        let present_at_unix_ms = witness_file.written_at_unix_ms();
        witness_file.set(converted.witness.map(|witness| Witness { present_at_unix_ms, ..witness }))?;
        tracing::info!(keys = converted.keys, "the index is converted");
        Ok(())
    }
}

fn remove_new_index(path: &Path) -> Result<()> {
    let removed = if_present(fs::remove_dir_all(path.join(NEW_INDEX))).and_then(|_| sync_folder(path));
    removed.with_context(|| format!("cannot remove {}", path.join(NEW_INDEX).display()))
}

fn replace_index(path: &Path) -> Result<()> {
    let replace = || {
        if_present(fs::remove_dir_all(path.join(INDEX)))?;
        fs::rename(path.join(NEW_INDEX), path.join(INDEX))?;
        sync_folder(path)
    };
    replace().with_context(|| format!("cannot replace the index in {}", path.display()))
}
