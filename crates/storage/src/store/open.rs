//! Opens a store: loads the last checkpoint, replays the journal from there, and decides whether the disk is current.
//!
//! A damaged journal, like an old or empty disk, starts a new [`Epoch`], and the node's replicas then ask their peers
//! what they may have forgotten. Nothing is changed until every record that opening needs has been decoded.

use super::Store;
use crate::{
    Result, Settings,
    budget::Budget,
    checkpoint::Checkpoints,
    cleanup::Cleanup,
    cold::{Cold, Drives},
    disk::{BLOCK_BYTES, Disk, DiskError, FileId, Job, Region, SegmentId},
    format::Table,
    index::Index,
    items::Health,
    log::{
        Groups, Journal, Log,
        mark::Mark,
        replay::{Replayed, replay},
        seal, shorten,
    },
    owners,
    read::Reads,
    salvage::{Loss, Mender, Rebuild, mend_owners},
    space::{Space, reclaim_now},
    unlisted::Unlisted,
};
use oncekv_types::{Epoch, Key, Moment};
use std::sync::Arc;

/// The blocks of this many stay in memory until their records have been taken out.
const WARM_KEYS_AT_ONCE: usize = 2048;

impl Store {
    /// Blocks. `fresh_epoch` and `salt` are random, and the epoch is used only if the disk can't be proved current.
    pub fn open(settings: Settings, disk: Arc<dyn Disk>, fresh_epoch: Epoch, salt: u64, now: Moment) -> Result<Self> {
        let opened = Self::try_open(settings.clone(), disk.clone(), fresh_epoch, salt, now, true);
        if !matches!(opened, Err(DiskError::Full)) {
            return opened;
        }
        let index = Index::new(disk.tables());
        let last = index.view().checkpoint()?;
        if last.journal_bytes == 0 || Loss::load(index.view())?.is_total() {
            return opened;
        }
        let journal_bytes = settings.least_journal_bytes.min(last.journal_bytes);
        if journal_bytes < last.journal_bytes {
            tracing::warn!("the file system is full; the journal stays short until a start finds more room");
            shorten::give_back_now(&*disk, &last, journal_bytes)?;
            match Self::try_open(
                Settings { journal_bytes, ..settings.clone() },
                disk.clone(),
                fresh_epoch,
                salt,
                now,
                true,
            ) {
                Err(DiskError::Full) => {}
                opened => return opened,
            }
        }
        tracing::warn!("the file system is full; the journal has no room of its own until a start finds more");
        shorten::give_back_now(&*disk, &Index::new(disk.tables()).view().checkpoint()?, 0)?;
        Self::try_open(Settings { journal_bytes, ..settings }, disk, fresh_epoch, salt, now, false)
    }

    /// Unless it `reserves_journal`, a batch may have to wait for room, as on a disk that has stalled.
    fn try_open(
        mut settings: Settings,
        disk: Arc<dyn Disk>,
        fresh_epoch: Epoch,
        salt: u64,
        now: Moment,
        reserves_journal: bool,
    ) -> Result<Self> {
        let mut index = Index::new(disk.tables());
        let (mut last, loss) = (index.view().checkpoint()?, Loss::load(index.view())?);
        let noted = disk.witness();
        let witness = noted.filter(|witness| witness.epoch == last.epoch && witness.checkpoint <= last.number);
        let mut files = disk.files()?;

        let journal_bytes = files.iter().find(|info| info.file == FileId::Journal).map_or(0, |info| info.len_bytes);
        // A node that has run with a shorter journal must still start on a full file system.
        if last.journal_bytes > 0 && settings.journal_bytes > last.journal_bytes + disk.usage().free_bytes / 2 {
            settings.journal_bytes = last.journal_bytes;
        }
        let witnessed = witness.filter(|witness| witness.checkpoint == last.number).map_or(0, |witness| witness.batch);
        let mut groups = Groups::load(index.view())?;
        if loss.is_total() || loss.touches_table(Table::Spares) {
            groups.forget_spares();
        }
        let mut replayed = if loss.is_total() {
            groups.forget_entries();
            Replayed { batch: last.replay_from.batch, damaged: true, lacks_annex: false, still_needed: Vec::new() }
        } else {
            replay(&*disk, &last, &files, witnessed, (&index, &loss), &mut groups)?
        };
        // With no witness, nothing else shows what a journal that is zeroed or cut short, or such an annex, had held.
        // One from before there were seals had its full length if a checkpoint has seen it in use.
        let has_broken_seal = seal::is_broken(&*disk, &last)?;
        let was_used = last.replay_from.offset_bytes > 0 || (journal_bytes == 0 && last.number > 1);
        replayed.damaged |= witness.is_none()
            && (has_broken_seal || replayed.lacks_annex || (was_used && journal_bytes < last.journal_bytes));
        let least_free_bytes = settings.index_reserve_bytes / 2;
        if disk.usage().free_bytes < least_free_bytes {
            let needed = [groups.held_extents(), replayed.still_needed].concat();
            let may_hide_blobs = |id: SegmentId| !loss.is_empty() || Some(id.number) < last.kept_below;
            reclaim_now(&*disk, &index, &needed, least_free_bytes, may_hide_blobs)?;
            files = disk.files()?;
        }
        let unseen = Loss::load_unseen(index.view())?;
        let after_files = files.iter().filter_map(|info| Some(info.file.segment()?.number + 1)).max();
        let kept_below = last.kept_below.filter(|_| !unseen.hides_blobs());
        if !loss.is_empty() {
            mend_owners(&*disk, &mut index, &loss, settings.memtable_bytes)?;
        }
        let mender = Mender::new(&loss, index.view(), after_files.unwrap_or(1), kept_below, &settings)?;
        if let Some(mender) = &mender {
            last.missing_values = mender.prune_repairs(&mut index)?;
        } else if !loss.is_empty() {
            let rebuild = Rebuild::new(&*disk, &mut index, &loss, &files, settings.memtable_bytes);
            let found = rebuild.run(&groups.held_extents())?;
            (last.missing_values, replayed.batch) = (found.missing_values, replayed.batch.max(found.last_batch));
            // An item from the past may point at a place that its blob has left.
            last.scrub_from = Key::default();
            Loss::remove_seen(&mut index)?;
        }
        if !loss.is_empty() {
            last.borrowed_bytes = owners::borrowed_bytes(index.view())?;
        }
        if unseen.hides_blobs() {
            last.kept_below = mender.as_ref().map(Mender::first_new_segment).or(after_files);
            last.kept_below = last.kept_below.or((last.drives.is_some() || !disk.drives().is_empty()).then_some(1));
        }
        let unlisted = Unlisted::load(index.view(), last.kept_below)?;
        let is_kept = |id: SegmentId| Some(id.number) < last.kept_below || mender.iter().any(|it| it.keeps(id));
        let (held, least_number) = (groups.held_extents(), last.kept_below.unwrap_or(0));
        let space = Space::load(settings.clone(), index.view(), &files, &held, is_kept, least_number)?;
        let drives = Drives::load(last.drives.clone(), &space.cold, disk.folder_number(), now);
        if replayed.damaged && !loss.is_total() {
            let batch = replayed.batch + 1;
            tracing::error!(batch, "the journal is damaged; what it lost will be fetched from peers");
        }
        let current = !replayed.damaged && witness.is_some_and(|witness| witness.batch <= replayed.batch);
        let furthest_batch = noted.map_or(0, |noted| noted.furthest_batch.unwrap_or(noted.batch));
        let is_old = furthest_batch > replayed.batch;
        // A witness that proves a loss stays until a checkpoint has that too.
        if !current && !is_old {
            disk.set_witness(None)?;
        } else if !current && !replayed.damaged {
            tracing::warn!("this disk is an old copy of itself; what it lacks will be fetched from peers");
        }
        // A folder that has lost its whole index remembers no more than an empty one.
        let fresh_epoch = if loss.is_total() { fresh_epoch } else { last.epoch.followed_by(fresh_epoch) };

        let mut store = Self {
            epoch: if current { last.epoch } else { fresh_epoch },
            now,
            unix_ms: 0,
            present_at_unix_ms: witness.filter(|_| current).and_then(|witness| witness.present_at_unix_ms),
            presence: witness.filter(|_| current).and_then(|witness| witness.presence),
            has_kept_epoch: current,
            jobs: Default::default(),
            read_line: Default::default(),
            budget: Budget::new(settings.clone(), now),
            index,
            waiters: Default::default(),
            ledger: Default::default(),
            space,
            garbage: Default::default(),
            reads: Reads::new(settings.cache_bytes),
            rewrites: Default::default(),
            repointed_rows: 0,
            health: Health::new(last.missing_values, last.borrowed_bytes),
            log: Log::new(
                settings.clone(),
                groups,
                Journal::new(seal::ring_bytes(settings.journal_bytes), salt, replayed.batch),
            ),
            mark: Default::default(),
            cleanup: Cleanup::new(last.scrub_from.clone()),
            lost_batches: last.lost_batches || replayed.damaged || is_old,
            furthest_batch,
            has_gone_back: false,
            cold: Cold::new(drives),
            is_tidy: false,
            copied_at: now,
            is_sealed: last.is_sealed && !has_broken_seal && last.journal_bytes == settings.journal_bytes,
            checkpoints: Checkpoints::new(last),
            uncovered_since: None,
            checkups: Default::default(),
            probes: Default::default(),
            frozen: None,
            erasure: super::Erasure::new(),
            lookahead: Default::default(),
            loss: unseen,
            mender,
            unlisted,
            settings,
            disk,
        };
        // The new salt voids the whole journal, so what was replayed goes into a checkpoint before any batch.
        store.checkpoint_now()?;
        // The ring is shorter than its file if the capacity has been lowered.
        let unused_bytes = journal_bytes.saturating_sub(store.settings.journal_bytes).next_multiple_of(BLOCK_BYTES);
        if unused_bytes > 0 {
            let (file, offset_bytes) = (FileId::Journal, store.settings.journal_bytes);
            store.disk.run(Job::Punch(vec![Region { file, offset_bytes, len_bytes: unused_bytes }])).into_result()?;
        }
        if reserves_journal || journal_bytes < store.settings.journal_bytes {
            let len_bytes = store.settings.journal_bytes;
            store.disk.run(Job::Create { file: FileId::Journal, len_bytes }).into_result()?;
        }
        store.mark = Mark::create(&*store.disk)?;
        if !store.is_sealed {
            store.disk.run(seal::write(store.settings.journal_bytes)).into_result()?;
            store.is_sealed = true;
            store.checkpoints.request();
        }
        store.space.tick(store.disk.usage(), store.budget.thrift());
        Ok(store)
    }

    /// Whether batches that had been synced are known to be lost, to damage or to an old copy. Unlike a disk that
    /// merely may be old, this one has forgotten something. It stays so until [`Store::forget_lost_batches`].
    pub fn has_lost_batches(&self) -> bool {
        self.lost_batches
    }

    /// For a disk that a peer has proved old. Durable with the next checkpoint.
    pub fn note_lost_batches(&mut self) {
        self.lost_batches = true;
        self.checkpoints.request();
    }

    /// For a folder that takes a new id. Its later epochs follow this one, so no descriptor takes it for the folder that
    /// a replica began on. Durable with the next checkpoint, after which the store must be closed.
    pub fn begin_as_another_folder(&mut self, epoch: Epoch) {
        self.epoch = epoch;
        self.note_lost_batches();
    }

    /// A peer has heard this node get further from this epoch than the disk has. The next flush fails.
    pub fn note_gone_back(&mut self) {
        self.has_gone_back = true;
    }

    /// Durable with the next checkpoint.
    pub fn forget_lost_batches(&mut self) {
        if std::mem::take(&mut self.lost_batches) {
            self.checkpoints.request();
        }
    }

    /// What damage has taken from the index. The node must see to it before it serves.
    pub fn loss(&self) -> &Loss {
        &self.loss
    }

    /// Durable with the next checkpoint, together with what the node has done about it.
    pub fn forget_loss(&mut self) {
        let loss = std::mem::take(&mut self.loss);
        if self.is_mending() { loss.mark_seen(&mut self.index) } else { loss.remove(&mut self.index) }
    }

    /// Whether blocks are set aside because they may hold blobs that the index has lost. That outlasts restarts.
    pub fn keeps_unlisted(&self) -> bool {
        self.unlisted.kept_below().is_some()
    }

    /// Whether those blocks are most of the room that is left.
    pub fn needs_room_of_unlisted(&self) -> bool {
        let on_flash_bytes = (self.put_room_bytes() + self.movable_bytes() as i64).max(0) as u64;
        self.spare_bytes().min(on_flash_bytes) < self.space.totals().kept as u64 + self.settings.max_segment_bytes
    }

    /// From now on they are written over.
    pub fn give_up_unlisted(&mut self) {
        assert!(!self.is_mending(), "items from the past may still name those blocks");
        self.unlisted.give_up();
        self.space.stop_keeping();
        self.checkpoints.request();
    }

    /// Blocks, so it is only for a node that is opening.
    pub fn checkpoint_now(&mut self) -> Result<()> {
        let changes = self.freeze().into_changes();
        self.disk.run(Job::Commit(changes)).into_result()?;
        self.finish_checkpoint(Ok(()))
    }

    /// Looks these keys up side by side, so that a replay doesn't wait for the disk once for each. Their records are
    /// kept, as the blocks that have them may not all fit in the page cache. Blocks.
    pub fn warm_now(&mut self, mut keys: Vec<Key>) -> Result<()> {
        if self.space.usage().index_bytes <= crate::lookahead::COLD_ABOVE_BYTES {
            return Ok(());
        }
        keys.sort_unstable();
        keys.dedup();
        let mut room_bytes = 2 * self.settings.memtable_bytes;
        let mut kept = self.view().look_up(Vec::new())?;
        for keys in keys.chunks(WARM_KEYS_AT_ONCE) {
            let rows = keys.iter().map(|key| crate::format::Table::Items.key(key.raw()));
            self.disk.run(Job::Warm(rows.collect())).into_result()?;
            if room_bytes > 0 {
                let found = self.view().look_up(keys.to_vec())?;
                room_bytes = room_bytes.saturating_sub(found.memory_bytes());
                kept.records.extend(found.records);
            }
        }
        self.remember(kept).expect("no checkpoint has run");
        Ok(())
    }
}
