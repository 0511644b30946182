//! A node's life in one process: enter the cluster, open the disk, run, and begin again after damage to the index.

mod formats;
mod sizes;

pub use sizes::DriveRoom;

use crate::{
    Config,
    config::LEAST_CAPACITY,
    discovery,
    disk::{self, Ballast, Drives, RealDisk},
    driver::{Door, Driver},
    folder::Folder,
    founding::{self, Membership},
    memory,
    peers::{Ousting, Peers, Refusal},
    tls::Certificates,
    uptime::Uptime,
    write_off::{self, StaysOut},
};
use anyhow::{Result, anyhow};
use oncekv_node::{Event, Node, Settings, Start};
use oncekv_storage::disk::{Disk, DiskError};
use oncekv_types::Format;
use std::{io, sync::Arc, time::Duration};
use tokio::{net::TcpListener, runtime::Handle, task::spawn_blocking, time::sleep};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

/// After a salvage, or a start that found no space.
const REOPEN_AFTER: Duration = Duration::from_millis(500);

#[derive(Debug, thiserror::Error)]
#[error("the folder needs a new id")]
struct NeedsNewId;

pub struct Site {
    pub config: Config,
    pub folder: Arc<Folder>,
    pub listener: Arc<TcpListener>,
    pub tls: Option<Arc<Certificates>>,
    pub door: Arc<Door>,
    pub stop: CancellationToken,
    pub began: Uptime,
}

impl Site {
    /// Returns once the node has been stopped, or can't go on.
    pub async fn live(self: Arc<Self>) -> Result<()> {
        disk::check_requirements(&self.folder.path)?;
        loop {
            let peers = Peers::new(&self.config, self.tls.clone(), self.began, self.folder.clone());
            let listening = AbortOnDropHandle::new(tokio::spawn(peers.clone().listen(self.listener.clone())));
            let result = self.boot(peers).await;
            listening.abort();
            let _ = listening.await;

            let Err(error) = result else { return Ok(()) };
            let site = self.clone();
            spawn_blocking(move || site.get_over(error)).await??;
            if self.stop.run_until_cancelled(sleep(REOPEN_AFTER)).await.is_none() {
                return Ok(());
            }
        }
    }

    /// Readies the folder for another try, or gives the error back.
    fn get_over(&self, error: anyhow::Error) -> Result<()> {
        if error.is::<NeedsNewId>() {
            return self.take_new_id().or_else(|error| self.get_over(error));
        }
        let salvaged = match error.downcast_ref() {
            Some(DiskError::IndexDamaged(damage) | DiskError::Unreadable(damage)) => {
                tracing::error!(%error, "salvaging the index");
                RealDisk::salvage(&self.folder.path, damage.table, || self.folder.is_within_reach())
            }
            Some(DiskError::Full) => Err(DiskError::Full),
            Some(DiskError::WentBack) => {
                tracing::error!(%error, "starting afresh, as on an old disk");
                Ok(())
            }
            _ => return Err(error),
        };
        if salvaged == Err(DiskError::Full) {
            tracing::warn!(folder = %self.folder.path.display(), "the file system is too full to open the node; waiting");
            return Ok(());
        }
        Ok(salvaged?)
    }

    /// The id comes last, or a crash could let in a retired folder that doesn't know what it lacks.
    fn take_new_id(&self) -> Result<()> {
        tracing::warn!("{}; it takes a new id, and will catch up as an old disk does", Refusal::NeedsNewId);
        let disk = self.open_disk(Drives::default())?;
        let marked = oncekv_node::mark_as_old(&self.settings(self.capacity_bytes()), disk.clone(), rand::random());
        disk.close();
        marked?;
        self.with_room(|| self.folder.take_new_id())
    }

    /// The node's last words.
    fn give_way(&self, ousting: Ousting) -> anyhow::Error {
        match ousting {
            Ousting::Refused(refusal) => refusal.into(),
            Ousting::NeedsNewId => NeedsNewId.into(),
            Ousting::WrittenOff(reason) => write_off::mark(&self.folder.path, &reason).into(),
            Ousting::TurnedAway(refusal @ Refusal::NameTaken(_)) => {
                StaysOut(format!("{refusal}; give this one another name, or stop that one first to replace it")).into()
            }
            Ousting::TurnedAway(refusal) => StaysOut(refusal.to_string()).into(),
        }
    }

    async fn boot(self: &Arc<Self>, peers: Arc<Peers>) -> Result<()> {
        let membership = async {
            match self.folder.charter() {
                None => founding::enter(&self.config, &self.folder, &peers).await.map(Some),
                Some(_) => Ok(None),
            }
        };
        let membership = tokio::select! {
            biased;
            ousting = peers.ousted() => return Err(self.give_way(ousting)),
            () = self.stop.cancelled() => return Ok(()),
            membership = membership => membership?,
        };
        if let Some(membership) = &membership {
            peers.enrol(membership.charter.clone());
        }

        let (site, greeter, afresh) = (self.clone(), peers.clone(), membership.is_some());
        let opened = spawn_blocking(move || site.open(&greeter, membership)).await?;
        peers.learn_formats(self.folder.formats_in_use());
        // A membership is good for this run only, so its failure is final.
        let (node, disk) = opened.map_err(|error| if afresh { anyhow!("{error:#}") } else { error })?;
        let driver = Driver::start(
            node,
            disk.clone(),
            peers.clone(),
            &self.door,
            self.began,
            self.stop.clone(),
            self.config.limits.gather,
        )?;
        self.door.cluster_id.send_replace(self.folder.charter().map(|charter| charter.id.0));
        let result = self.run(driver, &peers).await;
        self.door.lead_to(None);
        let closed = spawn_blocking(move || disk.close());
        // A disk that has failed may never finish its jobs.
        if result.as_ref().err().is_none_or(|error| !matches!(error.downcast_ref(), Some(DiskError::Io(_)))) {
            closed.await?;
        }
        result
    }

    fn open_drives(&self) -> Result<Drives> {
        let drives = Drives::open(&self.config)?;
        let room = DriveRoom::measure(&self.config, &self.folder, &drives);
        if room != self.folder.drive_room() {
            self.with_room(|| self.folder.store_drive_room(room))?;
        }
        Ok(drives)
    }

    fn open_disk(&self, drives: Drives) -> Result<Arc<RealDisk>, DiskError> {
        let default_bytes = (self.capacity_bytes() / 128).clamp(32 << 20, 128 << 20);
        let default_bytes = default_bytes.max(self.folder.drive_room().map_or(0, DriveRoom::index_cache_bytes));
        let cache_bytes = self.config.storage.cache.map_or(default_bytes, |size| size.0);
        RealDisk::with_drives(&self.folder.path, self.folder.disk_id(), cache_bytes, drives)
    }

    /// With a membership, the node starts empty.
    fn open(&self, peers: &Peers, membership: Option<Membership>) -> Result<(Node, Arc<RealDisk>)> {
        let path = &self.folder.path;
        if membership.is_some() {
            RealDisk::discard(path, self.folder.disk_id())?;
        }
        let (disk, capacity_bytes) = (self.open_disk(self.open_drives()?)?, self.capacity_bytes());

        let formats = self.folder.formats_in_use().merge(membership.as_ref().map(|it| it.formats).unwrap_or_default());
        let mut settings = self.settings(capacity_bytes);
        settings.info.folder = Some(self.folder.tag());
        settings.follows_unmarked_forgets = self.folder.formats().active == Format(2);
        settings.was_written_off = write_off::has_past_mark(path)?;
        let charter = membership.as_ref().map(|membership| membership.charter.clone()).or(self.folder.charter());
        settings.founders = charter.map(|charter| charter.genesis.founders.iter().map(|(info, _)| info.id()).collect());
        let known = membership.as_ref().map(|membership| membership.known.clone()).unwrap_or_default();
        let genesis = membership.as_ref().map(|membership| membership.charter.genesis.clone());
        let start = Start {
            machine_time: self.began.machine_time(),
            machine: disk::witness_place(&settings.info.host),
            boot: peers.boot,
            known,
            genesis,
            formats,
            forgotten: self.folder.forgotten(),
        };
        let mut node = Node::open(settings, disk.clone(), start, self.began.now()).inspect_err(|_| disk.close())?;
        let has_run = membership.is_none();
        membership.map(|it| self.folder.enrol(it.charter, formats, it.lineage)).transpose()?;
        self.extend_lineage(&mut node, &disk, peers, has_run).inspect_err(|_| disk.close())?;
        // For a cluster that grew under an earlier release, or while the settings named other nodes.
        if let Some(Err(error)) = crate::growth_note::GrowthNote::of(&self.config).map(|note| note.update(&self.folder))
        {
            tracing::warn!(
                "{error:#}, so an old copy of this disk could serve by itself; list the other nodes in `join`"
            );
        }
        disk.look_after(self.folder.clone());
        tracing::info!(name = self.config.name, capacity_bytes, "the node is running");
        Ok((node, disk))
    }

    /// Call it before the node does anything. Members that call in time spare an old copy a history of its own.
    fn extend_lineage(&self, node: &mut Node, disk: &RealDisk, peers: &Peers, has_run: bool) -> Result<()> {
        let (epoch, number) = (node.epoch(), rand::random());
        if self.folder.formats().active < Format::OLDEST {
            let alone_in = node.footing().is_alone.then_some(epoch);
            self.with_room(|| self.folder.finish_raising(alone_in))?;
        }
        if !node.footing().is_alone {
            return Ok(());
        }
        let has_witness = self.folder.lineage().with_epoch(epoch, number).is_none();
        peers.set_footing(node.footing());
        if has_run {
            Handle::current().block_on(async {
                tokio::select! {
                    biased;
                    ousting = peers.ousted() => Err(self.give_way(ousting)),
                    () = self.stop.cancelled() => Err(anyhow!("the node was stopped as it waited for its peers")),
                    waited = founding::await_callers(&self.config, &self.folder, peers, has_witness) => waited,
                }
            })?;
        }
        if has_witness && !peers.callers().is_empty() {
            // The cluster has grown from a later state of this disk, on another machine.
            disk.set_witness(None)?;
            return Err(DiskError::WentBack.into());
        } else if has_witness {
            return Ok(());
        }
        self.with_room(|| {
            self.folder.change_lineage(|own| own.with_epoch(epoch, number).filter(|_| peers.callers().is_empty()))
        })?;
        Ok(peers.callers().into_iter().try_for_each(|member| node.handle(self.began.now(), Event::Met(member)))?)
    }

    /// Changes the identity, and gives up the ballast if that is what it takes.
    fn with_room(&self, change: impl Fn() -> Result<()>) -> Result<()> {
        let store = || {
            change().map_err(|error| match error.downcast_ref().map(io::Error::kind) {
                Some(io::ErrorKind::StorageFull) => DiskError::Full,
                _ => DiskError::Io(format!("{error:#}")),
            })
        };
        Ok(Ballast::open(&self.folder.path)?.make_room_for(store)?)
    }

    /// Reserves follow from this, so it is never more than the file system has, whatever the limit.
    fn capacity_bytes(&self) -> u64 {
        self.folder.identity.offered_bytes.clamp(LEAST_CAPACITY.0, self.limit_bytes())
    }

    /// Storage keeps its accounts in signed numbers.
    fn limit_bytes(&self) -> u64 {
        self.config.storage.capacity.map_or(u64::MAX, |size| size.0).min(i64::MAX as u64)
    }

    fn settings(&self, capacity_bytes: u64) -> Settings {
        let (config, mut settings) = (&self.config, Settings::new(self.config.info(), capacity_bytes));
        self.folder.drive_room().inspect(|room| room.enlarge(&mut settings));
        let storage = &mut settings.storage;
        // Unless a limit is set, space that others give back later is the node's to use.
        storage.capacity_bytes = self.limit_bytes();
        #[cfg(feature = "phantom")]
        if disk::phantom::is_enabled() {
            // A header among the values would be lost.
            storage.annex_above_bytes = u64::MAX;
        }
        storage.scrub_bytes_per_s = config.storage.scrub.map_or(storage.scrub_bytes_per_s, |size| size.0);
        storage.least_scrub_bytes_per_s = config.storage.scrub.map_or(storage.least_scrub_bytes_per_s, |size| size.0);
        settings.range_max_bytes = config.range.max_size.map_or(settings.range_max_bytes, |size| size.0);
        settings.names_no_peer = config.other_seeds().next().is_none();
        settings.keep_changes = config.changes.keep.unwrap_or(settings.keep_changes);
        settings.repair_after = config.repair.after.unwrap_or(settings.repair_after);
        settings.base_cache_bytes = config.compression.cache.map_or(settings.base_cache_bytes, |size| size.0);
        let compression = &mut settings.compression;
        compression.deltas = config.compression.deltas.unwrap_or(compression.deltas);
        compression.except.clone_from(&config.compression.except);
        compression.except.extend((config.compression.enabled == Some(false)).then(String::new));
        settings
    }

    async fn run(self: &Arc<Self>, driver: Driver, peers: &Peers) -> Result<()> {
        let inbox = driver.inbox.clone();
        peers.admit(inbox.clone());
        self.door.lead_to(Some(inbox.clone()));
        let folder = self.folder.clone();
        let store = move |formats| folder.store_formats(formats);
        let bases_bytes = self.settings(self.capacity_bytes()).base_cache_bytes;
        let _dividing = memory::divide(&self.config, bases_bytes, inbox.clone(), self.door.memory_is_short.clone())?;
        tokio::select! {
            biased;
            ousting = peers.ousted() => Err(self.give_way(ousting)),
            Err(stranded) = discovery::run(&self.config, peers) => Err(stranded),
            Err(error) = formats::store_forever(peers.formats.subscribe(), self.folder.formats(), store, &inbox) => Err(error),
            ended = AbortOnDropHandle::new(tokio::spawn(driver.run())) => ended?,
        }
    }
}
