//! The first step from a format between 2 and 6 to format 7.

use crate::{
    Config,
    disk::{Ballast, StoppedDisk},
    errors::io_error,
    files::sync_folder,
    folder::{self, Identity},
    peers::may_run_old_format,
    tls::Certificates,
};
use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use itertools::Itertools;
use oncekv_storage::disk::DiskError;
use oncekv_types::{Format, Formats};
use std::{
    collections::BTreeSet,
    fs::{self, File},
    io,
    path::Path,
};
use tokio::task::spawn_blocking;

/// An empty file. Earlier formats retired no folder, so one of theirs may have been replaced or forgotten unawares. While it
/// has this mark, nodes that have none let it in only if it is on record.
const RAISED_MARK: &str = "raised";
const FIRST_TO_RETIRE: Format = Format(5);

/// No link is made with a node in an earlier format, so one that went ahead alone would be of no use, and could not go back.
pub async fn run(config: &Config, tls: Option<&Certificates>) -> Result<()> {
    let given = config.clone();
    let Some((identity, peers, _lock)) = spawn_blocking(move || find(&given)).await?? else { return Ok(()) };
    let (id, active) = (identity.charter.as_ref().expect("it has run").id, identity.formats.active);
    let configured = config.founders.iter().chain(&config.join).map(ToString::to_string);
    let addresses: BTreeSet<_> = configured.chain(peers).collect();
    let running = join_all(addresses.iter().map(|address| may_run_old_format(address, config, id, tls))).await;
    let running = addresses.iter().zip(running).filter_map(|(address, runs)| runs.then_some(address)).join(", ");
    ensure!(
        running.is_empty(),
        "{} is left in format {active}: a node still runs in a format before 7, or something hangs, at {running}. \
         Stop every node before you start any in this release, or first finish an upgrade to 0.7.0",
        config.dir.display()
    );
    tracing::info!(folder = %config.dir.display(), "raising the folder from format {active} to format {}", Format::OLDEST);
    let path = config.dir.clone();
    spawn_blocking(move || require_oldest_format(&path, identity)).await?
}

/// The identity, the peers' addresses and the lock of a folder that has to be raised.
fn find(config: &Config) -> Result<Option<(Identity, Vec<String>, File)>> {
    if !config.dir.exists() {
        return Ok(None);
    }
    let lock = folder::lock(&config.dir)?;
    let is_old = |identity: &Identity| identity.charter.is_some() && identity.formats.active < Format::OLDEST;
    let Some(identity) = folder::read_identity(&config.dir)?.filter(is_old) else { return Ok(None) };
    identity.ensure_fits(config)?;
    let peers = StoppedDisk::open(&config.dir, identity.disk)
        .and_then(|disk| oncekv_node::load_peers(&oncekv_storage::view_of(&disk)));
    let peers = match peers {
        // The start that follows salvages the index. Only the configured addresses can be asked.
        Err(DiskError::IndexDamaged(_) | DiskError::Unreadable(_)) => Vec::new(),
        other => other?,
    };
    Ok(Some((identity, peers.into_iter().map(|(info, _)| info.peer_address).collect(), lock)))
}

fn require_oldest_format(path: &Path, mut identity: Identity) -> Result<()> {
    let needs_mark = identity.formats.required < FIRST_TO_RETIRE;
    identity.formats = identity.formats.merge(Formats { required: Format::OLDEST, ..identity.formats });
    let write = || {
        if needs_mark {
            set_raised_mark(path)?;
        }
        folder::identity_file(path).write(&identity.to_bytes())
    };
    Ok(Ballast::open(path)?.make_room_for(|| write().map_err(|error| io_error(path.display(), error)))?)
}

/// Call it before the identity stops telling the folder's format.
pub(super) fn set_raised_mark(folder: &Path) -> io::Result<()> {
    File::create(folder.join(RAISED_MARK))?;
    sync_folder(folder)
}

pub fn has_raised_mark(folder: &Path) -> Result<bool> {
    fs::exists(folder.join(RAISED_MARK)).with_context(|| format!("cannot read {}", folder.display()))
}

/// Once placement has answered the node. Should the file stay, the next run removes it.
pub fn remove_raised_mark(folder: &Path) {
    fs::remove_file(folder.join(RAISED_MARK)).ok();
}
