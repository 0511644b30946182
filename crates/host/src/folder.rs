//! A node's data folder: one process at a time, and only ever the node and the cluster that it was made for.

use crate::{
    Config,
    boot::DriveRoom,
    disk::{self, DiskId},
    files::{self, Depth, sync_folder},
    lineage::Lineage,
    migration::has_raised_mark,
    twin::Twin,
    write_off,
};
use anyhow::{Context, Result, bail, ensure};
use minicbor::{CborLen, Decode, Encode};
use oncekv_node::Genesis;
use oncekv_types::{Epoch, FolderId, FolderTag, ForgottenFolders, Format, Formats, Rank, Release, format};
use parking_lot::Mutex;
use std::{
    fs::{self, DirBuilder, File, TryLockError},
    io::{self, ErrorKind, Write},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

/// A file with a random number, which `oncekv init` leaves. It lets the folder found a cluster, and goes once it has one.
pub const FOUNDER_MARK: &str = "founder";
/// Where the conversion from format 1 builds the index that takes the old one's place.
pub const NEW_INDEX: &str = "index-2";
/// A process that has been killed keeps its folder and ports until its last writes have ended.
const EXIT_TIME: Duration = Duration::from_secs(1);

/// Whether the folder has left format 1, but its index is still the old one.
pub fn is_half_converted(path: &Path) -> bool {
    path.join(NEW_INDEX).exists()
}

/// Drawn at random when a cluster is founded, so that clusters with the same name stay apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
#[cbor(transparent)]
pub struct ClusterId(#[n(0)] pub u128);

impl ClusterId {
    /// Its upper half is the number in the founder's mark.
    fn draw(mark: u64) -> Self {
        Self(u128::from(mark) << 64 | u128::from(rand::random::<u64>()))
    }

    pub fn mark(self) -> u64 {
        (self.0 >> 64) as u64
    }

    /// Whether both were founded from copies of one marked folder.
    pub fn shares_mark_with(self, other: Self) -> bool {
        self.0 >> 64 == other.0 >> 64
    }
}

#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub struct Charter {
    #[n(0)]
    pub id: ClusterId,
    /// Kept for the founders that have yet to hear of it.
    #[n(1)]
    pub genesis: Genesis,
    /// Set by `oncekv rescue`. Such a cluster still has, and calls, the addresses of the one that it came from.
    #[n(2)]
    pub is_rescued: Option<bool>,
}

#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub struct Identity {
    #[n(0)]
    pub cluster: String,
    #[n(1)]
    pub name: String,
    #[n(2)]
    pub disk: DiskId,
    /// Stored before the node sends or answers anything, so without it the node has never run.
    #[cbor(n(3), decode_with = "format::strict")]
    pub charter: Option<Charter>,
    /// The most that the file system has had for this folder at any start. Default sizes follow from it, so that
    /// they don't shrink when a node restarts while something else fills its disk.
    #[n(4)]
    pub offered_bytes: u64,
    /// Unknown until it has a charter.
    #[n(5)]
    pub formats: Formats,
    /// Of a folder that joined in format 4. Its node's record has it too.
    #[n(6)]
    pub rank: Option<Rank>,
    #[cbor(n(7), default, skip_if = "Lineage::is_empty")]
    pub lineage: Lineage,
    // Number 9 is taken: format 4 had a field there.
    /// The index has them too, but an index can be lost.
    #[cbor(n(10), default, skip_if = "ForgottenFolders::is_empty")]
    pub forgotten: ForgottenFolders,
    /// From a marked folder's first start until it has a charter. Each boot follows it, so whichever a genesis names is of this folder.
    #[n(11)]
    pub founding_epoch: Option<Epoch>,
    /// Only default sizes follow from it, so a release that drops it loses nothing.
    #[n(20)]
    pub drive_room: Option<DriveRoom>,
}

impl Identity {
    /// Of a folder that has never run.
    pub fn new(cluster: String, name: String, disk: DiskId) -> Self {
        let (charter, offered_bytes, formats, rank, lineage, forgotten) = Default::default();
        let (founding_epoch, drive_room) = (None, None);
        Self {
            cluster,
            name,
            disk,
            charter,
            offered_bytes,
            formats,
            rank,
            lineage,
            forgotten,
            founding_epoch,
            drive_room,
        }
    }

    pub fn ensure_fits(&self, config: &Config) -> Result<()> {
        let shown = config.dir.display();
        for (what, stored, wanted) in [("cluster", &self.cluster, &config.cluster), ("node", &self.name, &config.name)]
        {
            ensure!(stored == wanted, "{shown} belongs to {what} {stored:?}, not {wanted:?}; use an empty folder");
        }
        Ok(())
    }

    fn lineage(&self) -> Lineage {
        if self.charter.is_some() { self.lineage.clone().sealed() } else { Lineage::default() }
    }

    /// What a release must have to open the folder.
    fn format(&self) -> Format {
        if self.charter.is_some() { self.formats.required } else { Format::OLDEST }
    }

    /// The format's number comes first, and by itself, so that any release can read it.
    pub fn to_bytes(&self) -> Vec<u8> {
        [format::encode(&self.format()), format::encode(self)].concat()
    }
}

pub struct Folder {
    pub path: PathBuf,
    /// As it was found.
    pub identity: Identity,
    /// Whether it was found with the mark of a [raised](crate::migration) folder.
    pub was_raised: bool,
    /// Held while it is written.
    latest: Mutex<Identity>,
    /// As last written, for those that must not wait for the disk.
    stored: Mutex<Identity>,
    _lock: File,
}

/// Whether the node is among the founders, and its folder has been in no cluster. One that can't be read may have been.
pub fn is_new_founder(config: &Config) -> bool {
    let is_unused = read_identity(&config.dir).is_ok_and(|found| found.is_none_or(|it| it.charter.is_none()));
    is_unused && config.founders.contains(&config.peer_address())
}

impl Folder {
    fn new(path: &Path, identity: Identity, _lock: File) -> Result<Self> {
        let (latest, stored) = (identity.clone().into(), identity.clone().into());
        Ok(Self { path: path.into(), was_raised: has_raised_mark(path)?, latest, stored, identity, _lock })
    }

    /// Makes the folder if need be.
    pub fn claim(config: &Config) -> Result<Self> {
        let path = &config.dir;
        let shown = path.display();
        DirBuilder::new().recursive(true).mode(0o700).create(path).with_context(|| format!("cannot make {shown}"))?;
        let _lock = lock(path)?;
        write_off::ensure_unmarked(path)?;
        let found = read_identity(path)?;
        if found.is_none() {
            ensure_unused(path)?;
            disk::check_writes_in_place(path)?;
            sync_folder(&path.join("..")).with_context(|| format!("cannot sync the folder that holds {shown}"))?;
        }
        let founding_epoch = found.as_ref().and_then(|identity| identity.founding_epoch);
        let mut identity = found
            .filter(|identity| identity.charter.is_some())
            .unwrap_or_else(|| Identity::new(config.cluster.clone(), config.name.clone(), DiskId(rand::random())));
        identity.ensure_fits(config)?;
        if identity.charter.is_none() && path.join(FOUNDER_MARK).exists() {
            identity.founding_epoch = founding_epoch.or_else(|| Some(Epoch(rand::random())));
        }
        let offer = disk::offered_bytes(path, identity.offered_bytes);
        identity.offered_bytes = offer.with_context(|| format!("cannot read {shown}"))?;
        let (file, has_run) = (identity_file(path), identity.charter.is_some());
        match file.write(&identity.to_bytes()) {
            Err(error) if has_run && may_start_despite(&error, &file) => {}
            written => written.with_context(|| format!("cannot write to {shown}"))?,
        }
        let folder = Self::new(path, identity, _lock)?;
        if folder.identity.charter.is_some() {
            folder.unmark()?;
        }
        Ok(folder)
    }

    /// Lets the folder found a cluster, once.
    pub fn mark_as_founder(&self) -> Result<()> {
        let shown = self.path.display();
        ensure!(self.identity.charter.is_none(), "{shown} is in a cluster already, and needs no `init`");
        let write = || {
            let mut mark = File::create(self.path.join(FOUNDER_MARK))?;
            writeln!(mark, "{}", rand::random::<u64>())?;
            mark.sync_all().and_then(|()| sync_folder(&self.path))
        };
        write().with_context(|| format!("cannot write to {shown}"))
    }

    /// For a cluster that this marked folder founds. Releases before 0.4.0 left the mark empty.
    pub fn draw_cluster_id(&self) -> Result<ClusterId> {
        let path = self.path.join(FOUNDER_MARK);
        let mark = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(ClusterId::draw(String::from_utf8_lossy(&mark).trim().parse().unwrap_or_else(|_| rand::random())))
    }

    pub fn is_marked_as_founder(&self) -> Result<bool> {
        fs::exists(self.path.join(FOUNDER_MARK)).with_context(|| format!("cannot read {}", self.path.display()))
    }

    /// `None` if there is no mark, or the clock says that it is yet to be made.
    pub fn age_of_mark(&self) -> Option<Duration> {
        fs::metadata(self.path.join(FOUNDER_MARK)).and_then(|mark| mark.modified()).ok()?.elapsed().ok()
    }

    fn unmark(&self) -> Result<()> {
        if !self.is_marked_as_founder()? {
            return Ok(());
        }
        let removal = fs::remove_file(self.path.join(FOUNDER_MARK)).and_then(|()| sync_folder(&self.path));
        removal.with_context(|| format!("cannot write to {}", self.path.display()))
    }

    /// A stopped node's folder, left as it is.
    pub fn visit(path: &Path) -> Result<Self> {
        let _lock = lock(path)?;
        let identity = read_identity(path)?.with_context(|| format!("{} is not a node's folder", path.display()))?;
        ensure!(!is_half_converted(path), "{} is being converted; `oncekv serve` finishes that", path.display());
        Self::new(path, identity, _lock)
    }

    /// False once the file system has been unmounted, or while its device fails every read.
    pub fn is_within_reach(&self) -> bool {
        identity_file(&self.path).is_within_reach()
    }

    /// Writes the identity again unless both its copies are right.
    pub fn mend_identity(&self, depth: Depth) -> io::Result<()> {
        let latest = self.latest.lock();
        let (file, record) = (identity_file(&self.path), latest.to_bytes());
        if !file.holds(&record, depth) {
            file.write(&record)?;
            tracing::warn!(folder = %self.path.display(), "the node's identity was damaged, and has been written again");
        }
        Ok(())
    }

    pub fn enrol(&self, charter: Charter, formats: Formats, lineage: Lineage) -> Result<()> {
        self.change(|identity| {
            let formats = identity.formats.merge(formats);
            Some(Identity { charter: Some(charter), formats, lineage, founding_epoch: None, ..identity.clone() })
        })?;
        self.unmark()
    }

    /// `None` if the folder has never run.
    pub fn charter(&self) -> Option<Charter> {
        self.stored.lock().charter.clone()
    }

    pub fn tag(&self) -> FolderTag {
        let stored = self.stored.lock();
        FolderTag { id: FolderId(stored.disk.0 as u64), rank: stored.rank.unwrap_or_default() }
    }

    pub fn disk_id(&self) -> DiskId {
        self.stored.lock().disk
    }

    /// The witness goes by the id, so the next start has none.
    pub fn take_new_id(&self) -> Result<()> {
        self.change(|identity| Some(Identity { disk: DiskId(rand::random()), ..identity.clone() }))
    }

    pub fn forgotten(&self) -> ForgottenFolders {
        self.stored.lock().forgotten.clone()
    }

    pub fn add_forgotten(&self, folders: &ForgottenFolders) -> Result<()> {
        self.change(|identity| {
            let forgotten = &identity.forgotten | folders;
            (forgotten != identity.forgotten).then(|| Identity { forgotten, ..identity.clone() })
        })
    }

    pub fn drive_room(&self) -> Option<DriveRoom> {
        self.stored.lock().drive_room
    }

    /// A folder that has no charter yet stores it with that.
    pub fn store_drive_room(&self, drive_room: Option<DriveRoom>) -> Result<()> {
        if self.charter().is_none() {
            [&self.latest, &self.stored].iter().for_each(|identity| identity.lock().drive_room = drive_room);
            return Ok(());
        }
        self.change(|identity| Some(Identity { drive_room, ..identity.clone() }))
    }

    pub fn lineage(&self) -> Lineage {
        self.stored.lock().lineage()
    }

    /// Stores what `change` returns, if anything.
    pub fn change_lineage(&self, change: impl FnOnce(&Lineage) -> Option<Lineage>) -> Result<()> {
        self.change(|identity| Some(Identity { lineage: change(&identity.lineage())?, ..identity.clone() }))
    }

    /// As stored.
    pub fn formats(&self) -> Formats {
        self.stored.lock().formats
    }

    /// Those that its node runs in. A folder that is being raised has yet to store them.
    pub fn formats_in_use(&self) -> Formats {
        let least = if self.charter().is_some() { Formats::at(Format::OLDEST) } else { Formats::default() };
        self.formats().merge(least)
    }

    /// Afterwards, a release that lacks the required format refuses the folder.
    pub fn store_formats(&self, formats: Formats) -> Result<()> {
        self.change(|identity| Some(Identity { formats: identity.formats.merge(formats), ..identity.clone() }))
    }

    /// The last step of [raising](crate::migration) the folder. `alone_in` is the epoch of a node that is alone.
    pub fn finish_raising(&self, alone_in: Option<Epoch>) -> Result<()> {
        self.change(|identity| {
            let lineage = identity.lineage.clone().raised(alone_in, rand::random());
            let formats = identity.formats.merge(Formats::at(Format::OLDEST));
            Some(Identity { formats, lineage, ..identity.clone() })
        })
    }

    fn change(&self, change: impl FnOnce(&Identity) -> Option<Identity>) -> Result<()> {
        let mut latest = self.latest.lock();
        let Some(identity) = change(&latest) else { return Ok(()) };
        Release::this().check(identity.formats)?;
        let written = identity_file(&self.path).write(&identity.to_bytes());
        written.with_context(|| format!("cannot write to {}", self.path.display()))?;
        *self.stored.lock() = identity.clone();
        *latest = identity;
        Ok(())
    }
}

/// For a node that has run. Only `offered_bytes` is new in its identity, which is not worth keeping it down for. It mends
/// a lost copy as it runs.
fn may_start_despite(failed_write: &io::Error, identity: &Twin) -> bool {
    failed_write.kind() == ErrorKind::StorageFull && identity.is_unambiguous()
}

pub fn identity_file(path: &Path) -> Twin {
    Twin::new(files::real(), path, "identity")
}

pub fn lock(path: &Path) -> Result<File> {
    let folder = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let began = Instant::now();
    loop {
        match folder.try_lock() {
            Ok(()) => return Ok(folder),
            Err(TryLockError::WouldBlock) if began.elapsed() < EXIT_TIME => thread::sleep(Duration::from_millis(10)),
            Err(TryLockError::WouldBlock) => bail!("{} is in use by another process", path.display()),
            Err(TryLockError::Error(error)) => bail!("cannot lock {}: {error}", path.display()),
        }
    }
}

pub fn read_identity(path: &Path) -> Result<Option<Identity>> {
    let (file, failed) = (identity_file(path), || format!("cannot read the identity in {}", path.display()));
    let Some(bytes) = file.read().with_context(failed)? else { return Ok(None) };
    let (format, shown, name) = (format::decode(&bytes).with_context(failed)?, path.display(), Release::this().name);
    ensure!(Format::NEWEST >= format, "{shown} is in format {format}, which release {name} lacks; install a later one");
    ensure!(format > Format(1), "{shown} is in format {format}; `oncekv serve` converts it");
    format::decode(&bytes[minicbor::len(format)..]).map(Some).with_context(failed)
}

/// Storage removes files that it takes for its own, so it gets no folder that holds anyone else's.
fn ensure_unused(path: &Path) -> Result<()> {
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        ensure!(
            entry.file_name() == "lost+found" || identity_file(path).owns(&entry.path()),
            "{} holds {:?} but no node's identity; use an empty folder, which the node's peers will refill",
            path.display(),
            entry.file_name(),
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_file_system_stops_a_start_only_if_the_identity_is_in_doubt() {
        let (folder, full) = (tempfile::tempdir().unwrap(), io::Error::from(ErrorKind::StorageFull));
        let (file, copy) = (identity_file(folder.path()), folder.path().join("identity.b"));
        file.write(b"earlier").unwrap();
        let earlier = fs::read(&copy).unwrap();
        file.write(b"later").unwrap();
        assert!(may_start_despite(&full, &file) && !may_start_despite(&ErrorKind::PermissionDenied.into(), &file));
        fs::remove_file(&copy).unwrap();
        assert!(may_start_despite(&full, &file));
        fs::write(&copy, earlier).unwrap();
        assert!(!may_start_despite(&full, &file));
    }
}
