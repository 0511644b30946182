//! A store with drives beside a small flash.

use crate::{
    bays::{Bays, Platter},
    rig::{Image, MIB, Rig, key},
};
use bytes::Bytes;
use oncekv_storage::{
    DrivePolicy, Erasing, Inspection, Located, Reading, Room, Settings,
    disk::{DiskError, FileId, LostSpan, Scope},
    read_remnants,
};
use oncekv_types::{DriveMetrics, DriveProblem, DriveState, Form, Key, Span, Value, Version};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{collections::BTreeMap, ops::Range, time::Duration};

const FLASH_BYTES: u64 = 16 * MIB;
const DRIVE_BYTES: u64 = 32 * MIB;
const VALUE_BYTES: usize = 64 << 10;
const AGED_KEYS: usize = (3 * DRIVE_BYTES / 4 * 3) as usize / VALUE_BYTES;
const LOST_AFTER: Duration = Duration::from_secs(20);
const PATHS: [&str; 3] = ["/a", "/b", "/c"];

/// The rig, and a peer that has every value.
struct Node {
    rig: Rig,
    peer: BTreeMap<Version, Value>,
    rng: StdRng,
    aged_keys: usize,
}

impl Node {
    fn new() -> Self {
        Self::with_drives(&PATHS, DRIVE_BYTES)
    }

    fn with_drives(paths: &[&str], drive_bytes: u64) -> Self {
        let mut settings = Settings::new(FLASH_BYTES);
        settings.cold.step_bytes = 256 << 10;
        let mut node = Self {
            rig: Rig::new(settings),
            peer: BTreeMap::new(),
            rng: StdRng::seed_from_u64(1),
            aged_keys: AGED_KEYS,
        };
        node.rig.policy =
            DrivePolicy { is_allowed: true, has_peers: true, is_covered: false, lost_after: Some(LOST_AFTER) };
        for (id, &path) in (1..).zip(paths) {
            node.bays(|bays| (bays.listed.insert(path.into()), bays.mount(path, Platter::blank(id, drive_bytes))));
        }
        node.wait(1);
        node
    }

    /// With about three times what its flash holds.
    fn loaded() -> Self {
        let mut node = Self::new();
        node.put(0..400);
        node.wait(2);
        node
    }

    fn aged(refills: bool) -> Self {
        Self::new().age(refills)
    }

    /// Its drives are then three quarters live, and have no other room than that of dead values.
    fn age(mut self, refills: bool) -> Self {
        self.rig.settings.cold.refill_below_percent *= u64::from(refills);
        self.restart();
        self.put(0..self.aged_keys);
        self.overwrite(self.aged_keys);
        self
    }

    /// Nearly every file has been refilled since, with more in all than the flash holds. Also returns the current drive.
    fn with_old_copy_of_its_only_drive() -> (Self, Platter) {
        let mut node = Self { aged_keys: 2 * AGED_KEYS, ..Self::with_drives(&["/b"], 6 * DRIVE_BYTES) }.age(true);
        let old = node.bays(|bays| bays.at("/b").clone());
        node.overwrite(AGED_KEYS);
        let current = node.bays(|bays| (bays.unmount("/b"), bays.mount("/b", old)).0);
        node.wait(10);
        (node, current)
    }

    /// Returns the bytes that it has put.
    fn overwrite(&mut self, count: usize) -> u64 {
        let put = |at| {
            let (number, size_bytes) =
                (self.rng.random_range(0..self.aged_keys), self.rng.random_range(2000..2 * VALUE_BYTES));
            assert!(self.try_put(number, size_bytes), "{:?}", self.rig.store);
            if at % 8 == 0 {
                self.rig.tick();
            }
            size_bytes as u64
        };
        (0..count).map(put).sum()
    }

    fn bays<T>(&self, call: impl FnOnce(&mut Bays) -> T) -> T {
        call(&mut self.rig.disk.image().bays)
    }

    fn wait(&mut self, seconds: u64) {
        (0..10 * seconds).for_each(|_| self.rig.tick());
    }

    fn restart(&mut self) {
        self.rig.reopen().unwrap();
        self.wait(1);
    }

    fn try_put(&mut self, number: usize, size_bytes: usize) -> bool {
        let value = self.rig.value(size_bytes);
        let fits = self.rig.store.spare_bytes() > size_bytes as u64
            && self.rig.put_all(vec![(key(number), value.clone(), Form::Plain)]);
        self.peer.extend(fits.then(|| (self.rig.record(&key(number)).item.version, value)));
        fits
    }

    #[track_caller]
    fn put(&mut self, numbers: impl IntoIterator<Item = usize>) {
        for number in numbers {
            assert!(self.try_put(number, VALUE_BYTES), "{number} was refused: {:?}", self.rig.store);
        }
    }

    fn delete(&mut self, numbers: impl IntoIterator<Item = usize>) {
        for key in numbers.into_iter().map(key) {
            self.rig.store.view().item(&key).unwrap().inspect(|old| self.rig.store.delete(&key, old).unwrap());
        }
    }

    fn blobs(&self) -> Vec<Located> {
        self.rig.store.view().items(&Span::all()).flatten().flat_map(|(key, it)| it.locate_all(&key)).collect()
    }

    fn unreadable(&mut self) -> usize {
        let blobs = self.blobs();
        self.rig.read(blobs).iter().filter(|value| value.is_none()).count()
    }

    /// Returns how many blobs the peer has given.
    fn repair(&mut self) -> usize {
        let mut given = 0;
        for _ in 0..600 {
            self.rig.tick();
            for key in self.rig.store.needing_repair(&Span::all(), 16).unwrap() {
                for blob in self.rig.record(&key).locate_missing(&key) {
                    let value = self.peer[&blob.version].clone();
                    self.rig.has_room(value.size_bytes().next_multiple_of(4096));
                    given +=
                        usize::from(self.rig.store.repair(vec![(key.clone(), blob.version, value)]).unwrap().is_some());
                    self.rig.settle();
                }
            }
            if !self.rig.store.lacks_values() {
                self.rig.checkpoint();
                self.rig.assert_all_readable();
                return given;
            }
        }
        panic!("it still lacks values: {:?}", self.rig.store)
    }

    #[track_caller]
    fn assert_that_it_knows_what_is_unlisted(&self) {
        let store = &self.rig.store;
        let mut records = store.view().items(&Span::all()).flatten().map(|(_, record)| record);
        assert!(store.unlisted_bytes() > 0 || records.all(|it| it.needs_repair() || !store.has_unreachable_blob(&it)));
    }

    fn drives(&self) -> Vec<DriveMetrics> {
        self.rig.store.metrics().tiers.map_or(Vec::new(), |tiers| tiers.drives)
    }

    fn states(&self) -> Vec<DriveState> {
        self.drives().iter().map(|drive| drive.state).collect()
    }

    fn files(&self) -> Vec<FileId> {
        self.bays(|bays| bays.mounted.values().flat_map(|(_, it)| it.files.keys().copied()).collect())
    }

    fn values(&self, numbers: Range<usize>) -> Vec<Value> {
        numbers.map(|number| self.peer[&self.rig.record(&key(number)).item.version].clone()).collect()
    }

    /// How many of these a drive has the first bytes of.
    fn count_on_drives(&self, values: &[Value]) -> usize {
        self.bays(|bays| {
            let files = bays.mounted.values().flat_map(|(_, platter)| platter.files.values());
            let starts =
                std::collections::BTreeSet::from_iter(files.flat_map(|it| it.chunks(4096)).map(|it| &it[..32]));
            values.iter().filter(|value| starts.contains(&value.bytes()[..32])).count()
        })
    }

    fn purge(&mut self) -> Erasing {
        self.rig.store.start_erasing(Scope::all());
        while matches!(self.rig.store.erasing(), Erasing::UnderWay(_)) {
            self.rig.tick();
        }
        self.rig.store.erasing()
    }

    /// Returns the flash that it had.
    fn swap_flash(&mut self, mut flash: Image) -> Image {
        (flash.bays, flash.witness) = (self.bays(|bays| bays.clone()), None);
        let had = std::mem::replace(&mut *self.rig.disk.image(), flash);
        self.restart();
        had
    }
}

#[test]
fn a_load_of_several_times_the_flash_is_written_to_the_drives_once() {
    let mut node = Node::new();
    node.put(0..1000);
    node.wait(2);
    node.rig.checkpoint();
    let (tiers, loaded_bytes) = (node.rig.store.metrics().tiers.unwrap(), 1000 * VALUE_BYTES as u64);
    assert_eq!(node.bays(|bays| bays.written_bytes), loaded_bytes - tiers.flash_live_bytes);
    assert!(tiers.drives.iter().all(|drive| drive.live_bytes > loaded_bytes / 4), "{tiers:?}");
    node.restart();
    node.rig.assert_all_readable();

    let mut inspection = Inspection::default();
    inspection.run(&*node.rig.disk, |_| {}).unwrap();
    assert_eq!((inspection.keys, inspection.faults), (1000, 0));
    node.bays(|bays| bays.unmount("/b"));
    inspection.run(&*node.rig.disk, |_| {}).unwrap();
    assert!(inspection.examples[0].ends_with("it was last seen at /b"), "{:?}", inspection.examples);
}

#[test]
fn nothing_moves_until_the_flash_fills_and_then_the_old_and_large_go() {
    let mut node = Node::new();
    (0..40).for_each(|number| assert!(node.try_put(number, if number % 2 == 0 { 100_000 } else { 8000 })));
    node.wait(60);
    assert_eq!(node.files(), []);
    let mut next = 40;
    while node.files().is_empty() {
        node.put([next]);
        node.wait(1);
        next += 1;
    }
    let moved = Vec::from_iter((0..next).filter(|&number| node.count_on_drives(&node.values(number..number + 1)) > 0));
    assert!(moved.len() > 10 && moved.iter().all(|number| number % 2 == 0 && *number < 40), "{moved:?} of {next}");
}

#[test]
fn full_drives_refuse_puts_and_deletes_make_room_again() {
    let mut node = Node::new();
    let count = (0..).take_while(|&number| node.try_put(number, VALUE_BYTES)).count();
    assert!((count * VALUE_BYTES) as u64 > 3 * DRIVE_BYTES / 10 * 9 + FLASH_BYTES / 4, "{:?}", node.rig.store);
    node.wait(3);
    assert!(node.rig.store.metrics().full);
    node.delete((0..count).step_by(4));
    node.put(count..count + count / 5);
    node.rig.assert_all_readable();
}

#[test]
fn overwrites_of_drives_that_are_three_quarters_full_copy_little() {
    // They measure 181% and 131%. Drives this small still copy files beside their refills, for 37% of the bytes that are put.
    for (refills, most_percent) in [(false, 190), (true, 135)] {
        let mut node = Node::aged(refills);
        let before = node.bays(|bays| bays.written_bytes);
        let put_bytes = node.overwrite(AGED_KEYS);
        let percent = (node.bays(|bays| bays.written_bytes) - before) * 100 / put_bytes;
        assert!(percent < most_percent, "{percent}% were written");
        node.rig.assert_all_readable();
    }
}

#[test]
fn a_drive_with_no_free_space_frees_some_and_comes_within_a_lowered_capacity() {
    for paths in [&PATHS[..1], &PATHS[..2]] {
        let mut node = Node { aged_keys: 800, ..Node::with_drives(paths, 3 * DRIVE_BYTES) }.age(true);
        node.overwrite(1200);
        node.bays(|bays| bays.at("/a").capacity_bytes = 3 * DRIVE_BYTES / 2 * 3 / 2 / paths.len() as u64);
        node.rig.delays_drive_jobs = true;
        node.overwrite(400);
        node.wait(30);
        assert!(node.drives().iter().all(|drive| drive.used_bytes < drive.capacity_bytes), "{:?}", node.drives());
        node.rig.assert_all_readable();
    }
}

#[test]
fn a_drive_that_is_left_alone_can_still_use_its_dead_space() {
    for refills in [false, true] {
        for kept in PATHS {
            let mut node = Node::aged(refills);
            node.rig.policy.lost_after = None;
            PATHS.into_iter().filter(|&path| path != kept).for_each(|path| _ = node.bays(|bays| bays.unmount(path)));
            node.delete(0..AGED_KEYS / 2);
            node.wait(1);
            node.put(0..200);
        }
    }
}

#[test]
fn an_old_copy_of_a_drive_shows_though_its_files_have_only_been_refilled_since() {
    let mut node = Node::aged(true);
    let old = node.bays(|bays| bays.at("/b").clone());
    node.overwrite(100);
    node.bays(|bays| bays.mount("/b", old));
    assert!(node.repair() > 0);
}

#[test]
fn a_copy_of_a_drive_from_before_a_purge_has_no_value_written_anew() {
    let mut node = Node::loaded();
    let (old, deleted) = (node.bays(|bays| bays.at("/b").clone()), node.values(0..400));
    node.delete((0..400).step_by(5));
    assert_eq!(node.purge(), Erasing::Finished);
    node.bays(|bays| bays.mount("/b", old));
    assert_eq!(node.repair(), 0);
    let deleted = Vec::from_iter(deleted.into_iter().step_by(5));
    assert_eq!((node.purge(), node.count_on_drives(&deleted)), (Erasing::Finished, 0));
}

#[test]
fn a_very_old_copy_of_a_full_drive_is_repaired() {
    let mut node = Node::aged(true);
    let old = node.bays(|bays| bays.at("/b").clone());
    node.overwrite(AGED_KEYS);
    node.bays(|bays| bays.mount("/b", old));
    assert!(node.repair() > 0);
}

#[test]
fn a_very_old_copy_of_a_nodes_only_drive_is_repaired() {
    let (mut node, _) = Node::with_old_copy_of_its_only_drive();
    assert!(node.repair() > AGED_KEYS / 3);
}

#[test]
fn what_is_removed_of_an_old_copy_of_a_drive_is_still_found_on_the_current_one() {
    let (mut node, current) = Node::with_old_copy_of_its_only_drive();
    let gone_bytes = node.rig.store.unreachable_bytes();
    let lost = Vec::from_iter(node.blobs().into_iter().filter(Located::needs_repair).map(|blob| blob.key));
    node.put((0..node.aged_keys).filter(|&number| !lost.contains(&key(number))).take(400));
    assert!(node.rig.store.unreachable_bytes() > gone_bytes, "no file with such blobs has been removed");
    let blobs = Vec::from_iter(lost.iter().flat_map(|it| node.rig.record(it).locate_all(it)));
    node.bays(|bays| bays.mount("/b", current));
    node.wait(1);
    assert!(node.rig.read(blobs).iter().all(Option::is_some));
}

#[test]
fn no_file_is_removed_for_reads_that_fail() {
    let (mut node, _) = Node::with_old_copy_of_its_only_drive();
    let intact = Vec::from_iter(node.blobs().into_iter().filter(|blob| !blob.needs_repair()).map(|blob| blob.key));
    node.bays(|bays| bays.fails_reads = true);
    assert!((node.aged_keys..).take(1000).any(|number| !node.try_put(number, VALUE_BYTES)));
    node.wait(30);
    node.bays(|bays| bays.fails_reads = false);
    let blobs = Vec::from_iter(intact.iter().flat_map(|key| node.rig.record(key).locate_all(key)));
    assert!(blobs.into_iter().all(|blob| node.rig.read([blob])[0].is_some()));
}

#[test]
fn a_node_with_no_peers_removes_no_file_that_has_damaged_values() {
    let (mut node, _) = Node::with_old_copy_of_its_only_drive();
    node.rig.policy.has_peers = false;
    node.wait(1);
    let gone_bytes = node.rig.store.unreachable_bytes();
    assert!((node.aged_keys..).take(1000).any(|number| !node.try_put(number, VALUE_BYTES)));
    node.wait(30);
    assert_eq!(node.rig.store.unreachable_bytes(), gone_bytes);
}

#[test]
fn an_old_flash_finds_what_refills_have_written_over_and_writes_over_none_of_those() {
    let mut node = Node::aged(true);
    node.rig.checkpoint();
    let old = node.rig.disk.image().clone();
    node.overwrite(400);
    node.rig.checkpoint();
    let current = node.swap_flash(old);
    assert!(node.rig.store.is_missing_any());
    node.delete(0..AGED_KEYS / 2);
    node.overwrite(20);
    node.wait(10);
    node.swap_flash(current);
    assert_eq!(node.unreadable(), 0);
}

#[test]
fn a_write_that_lands_after_a_restart_hits_no_value() {
    for is_purge in [false, true] {
        let mut node = Node::aged(true);
        node.rig.cuts_off_changes = true;
        if is_purge {
            node.rig.store.start_erasing(Scope::all());
        }
        while node.rig.cut_off.is_empty() {
            node.overwrite(usize::from(!is_purge));
            node.rig.tick();
        }
        node.rig.cuts_off_changes = false;
        node.rig.checkpoint();
        node.restart();
        node.overwrite(600);
        for (mount, job) in std::mem::take(&mut node.rig.cut_off) {
            node.bays(|bays| bays.land_late(mount, job));
        }
        assert_eq!(node.unreadable(), 0);
    }
}

#[test]
fn a_drive_that_is_away_marks_nothing_and_keeps_the_node_from_being_whole() {
    let mut node = Node::loaded();
    let platter = node.bays(|bays| bays.unmount("/b"));
    let unreadable = node.unreadable();
    node.wait(5);
    node.put(400..600);
    let store = &node.rig.store;
    assert!(store.lacks_values() && !store.is_missing_any() && store.metrics().missing_values > 0);
    assert_eq!(store.away_bytes(), (unreadable * VALUE_BYTES) as u64);
    assert_eq!(node.blobs().iter().filter(|blob| store.is_on_away_drive(blob)).count(), unreadable);
    assert_eq!(node.states(), [DriveState::Up, DriveState::Away, DriveState::Up]);
    node.bays(|bays| bays.mount("/b", platter));
    assert_eq!(node.repair(), 0);
}

#[test]
fn a_store_lacks_values_from_its_start_until_it_has_listed_its_drives() {
    let mut node = Node::loaded();
    node.rig.checkpoint();
    node.rig.reopen().unwrap();
    assert!(node.rig.store.lacks_values());
    node.rig.tick();
    assert!(!node.rig.store.lacks_values());
}

#[test]
fn a_lost_drive_is_repaired_and_is_emptied_if_it_returns() {
    let mut node = Node::loaded();
    let platter = node.bays(|bays| bays.unmount("/b"));
    let unreadable = node.unreadable();
    assert_eq!(node.repair(), unreadable);
    assert_eq!(node.states(), [DriveState::Up, DriveState::Lost, DriveState::Up]);
    node.bays(|bays| bays.mount("/b", platter));
    node.wait(1);
    assert_eq!((node.states(), node.bays(|bays| bays.at("/b").files.len())), (vec![DriveState::Up; 3], 0));
}

#[test]
fn a_lost_drive_that_returns_still_has_the_values_that_no_peer_gave() {
    let mut node = Node::loaded();
    let platter = node.bays(|bays| bays.unmount("/b"));
    node.wait(2 * LOST_AFTER.as_secs());
    assert!(node.rig.store.is_missing_any());
    node.restart();
    node.bays(|bays| bays.mount("/b", platter));
    node.put(400..1000);
    node.wait(5);
    assert_eq!(node.unreadable(), 0);
}

#[test]
fn a_lost_drive_that_returns_whole_has_no_value_written_anew() {
    let mut node = Node::loaded();
    let platter = node.bays(|bays| bays.unmount("/b"));
    node.wait(2 * LOST_AFTER.as_secs());
    assert!(node.rig.store.is_missing_any() && node.unreadable() > 0);
    node.bays(|bays| bays.mount("/b", platter));
    node.wait(1);
    // As repair does, before it asks a peer.
    assert_eq!((node.unreadable(), node.repair()), (0, 0));
}

#[test]
fn a_drive_that_keeps_going_away_is_lost_until_it_has_stayed() {
    let mut node = Node::loaded();
    for _ in 0..5 {
        assert_eq!(node.states(), [DriveState::Up; 3]);
        let platter = node.bays(|bays| bays.unmount("/b"));
        node.wait(3);
        node.bays(|bays| bays.mount("/b", platter));
        node.wait(2);
    }
    assert_eq!(node.states(), [DriveState::Up, DriveState::Lost, DriveState::Up]);
    assert!(node.drives()[1].needs_operator());
    assert_eq!(node.unreadable(), 0, "it may have a value's last copy");
    assert!(node.repair() > 50);
    assert_eq!((node.drives()[1].state, node.drives()[1].live_bytes), (DriveState::Lost, 0));
    node.wait(LOST_AFTER.as_secs());
    assert_eq!(node.states(), [DriveState::Up; 3]);
}

#[test]
fn a_drive_that_is_replaced_is_lost_at_once() {
    let mut node = Node::loaded();
    node.rig.policy.lost_after = None;
    node.bays(|bays| bays.mount("/b", Platter::blank(9, DRIVE_BYTES)));
    assert!(node.repair() > 50);
    node.wait(1);
    assert_eq!(node.states(), [DriveState::Up; 3]);
}

#[test]
fn a_lost_drive_s_values_count_as_listed_only_after_a_walk_in_which_none_has_changed_its_key() {
    let mut node = Node::loaded();
    node.bays(|bays| bays.mount("/b", Platter::blank(9, DRIVE_BYTES)));
    for round in 0..3 {
        node.rig.begin_tick();
        for number in 400 * round..400 * (round + 1) {
            let record = node.rig.record(&key(number));
            node.rig
                .store
                .rename((&key(number), &record), &key(number + 400), None, record.item.clone(), None)
                .unwrap();
        }
        node.rig.settle();
        node.assert_that_it_knows_what_is_unlisted();
    }
    node.wait(30);
    node.assert_that_it_knows_what_is_unlisted();
    assert!(node.rig.store.unlisted_bytes() == 0 && node.rig.store.unreachable_bytes() > 0);
}

#[test]
fn drives_may_exchange_their_paths() {
    let mut node = Node::loaded();
    node.bays(|bays| {
        let [a, b] = ["/a", "/b"].map(|path| bays.unmount(path));
        (bays.mount("/a", b), bays.mount("/b", a))
    });
    node.put(400..600);
    assert_eq!(node.repair(), 0);
    assert_eq!(node.states(), [DriveState::Up; 3]);
}

#[test]
fn an_old_copy_of_a_drive_shows_before_any_get() {
    let mut node = Node::loaded();
    let old = node.bays(|bays| bays.at("/b").clone());
    node.put(400..600);
    node.bays(|bays| bays.mount("/b", old));
    node.wait(1);
    let listed = node.rig.store.metrics().missing_values as usize;
    assert!(listed > 20 && (node.unreadable(), node.repair()) == (listed, listed));
}

#[test]
fn a_drive_that_is_taken_off_the_list_is_read_until_it_is_empty_and_never_written() {
    let mut node = Node::loaded();
    node.rig.checkpoint();
    let before = node.bays(|bays| (bays.listed.remove("/b"), bays.at("/b").clone()).1);
    node.restart();
    node.wait(10);
    assert_eq!(Vec::from_iter(node.drives().into_iter().map(|drive| drive.path)), ["/a", "/c"]);
    assert!(node.bays(|bays| bays.watched.len() == 2 && bays.unmount("/b") == before));
    node.restart();
    assert_eq!(node.repair(), 0);
}

#[test]
fn a_forgotten_drive_that_is_listed_again_gives_no_file_an_old_name() {
    let mut node = Node::loaded();
    node.delete(0..400);
    node.wait(10);
    assert_eq!(node.files(), []);
    node.bays(|bays| bays.listed.remove("/c"));
    node.restart();
    node.rig.checkpoint();
    assert_eq!(node.drives().len(), 2);
    node.bays(|bays| bays.listed.insert("/c".into()));
    node.restart();
    // The rig fails at a name that is used again.
    node.put(0..400);
    assert!(node.drives()[2].live_bytes > 0);
}

#[test]
fn a_new_flash_leaves_the_drives_of_the_old_one_alone() {
    let mut node = Node::loaded();
    node.rig.checkpoint();
    let before = node.bays(|bays| bays.mounted.clone());
    let old = node.swap_flash(Image { folder_number: 1, ..Image::default() });
    assert!((0..400).any(|number| !node.try_put(number, VALUE_BYTES)));
    assert!(node.drives().iter().all(|drive| drive.problem == Some(DriveProblem::Foreign)));
    assert!(node.bays(|bays| bays.mounted == before));
    node.swap_flash(old);
    assert_eq!((node.blobs().len(), node.unreadable()), (400, 0));
}

#[test]
fn no_drive_is_taken_before_format_7() {
    let mut rig = Rig::new(Settings::new(FLASH_BYTES));
    rig.disk.image().bays.listed.insert("/a".into());
    rig.disk.image().bays.mount("/a", Platter::blank(1, DRIVE_BYTES));
    (0..20).for_each(|_| rig.tick());
    assert_eq!((rig.store.metrics().tiers, rig.disk.image().bays.at("/a").label.owner), (None, None));
}

#[test]
fn an_old_flash_removes_no_file_that_the_current_one_needs() {
    // Only the longer time shows in the files' numbers.
    for (keys, deleted) in [(900, 400), (410, 0), (425, 0), (440, 0)] {
        let mut node = Node::loaded();
        node.rig.checkpoint();
        let old = node.rig.disk.image().clone();
        node.put(400..keys);
        node.rig.checkpoint();
        let current = node.swap_flash(old);
        node.delete(0..deleted);
        node.put(1000..1200);
        node.wait(30);
        node.swap_flash(current);
        assert_eq!((node.blobs().len(), node.unreadable()), (keys, 0));
    }
}

#[test]
fn an_old_flash_takes_the_room_of_later_files_once_it_needs_that() {
    let mut node = Node::loaded();
    node.rig.checkpoint();
    let old = node.rig.disk.image().clone();
    node.put(400..1200);
    node.swap_flash(old);
    node.put(400..1200);
    node.rig.assert_all_readable();
}

#[test]
fn one_drive_that_is_ahead_of_the_flash_is_used_again_once_the_others_are_full() {
    let (mut node, later) = (Node::new(), FileId::from_name("001-00009000.cold").unwrap());
    node.bays(|bays| bays.at("/b").files.insert(later, vec![0; 4096]));
    node.rig.checkpoint();
    node.restart();
    node.put(0..AGED_KEYS);
    assert!(node.files().contains(&later));
    // Slowly, so that the flash never fills.
    for _ in 0..3 * AGED_KEYS {
        let number = node.rng.random_range(0..AGED_KEYS + AGED_KEYS / 8);
        node.put([number]);
        node.rig.tick();
        assert!(node.drives().iter().all(|drive| drive.live_bytes < DRIVE_BYTES / 100 * 93), "{:?}", node.drives());
    }
    assert!(!node.files().contains(&later));
}

#[test]
fn a_flash_that_is_known_to_be_old_refuses_puts_rather_than_take_that_room() {
    let mut node = Node::loaded();
    node.rig.checkpoint();
    let old = node.rig.disk.image().clone();
    node.put(400..1200);
    node.rig.checkpoint();
    let current = node.swap_flash(old);
    node.rig.store.note_lost_batches();
    assert!((400..1200).any(|number| !node.try_put(number, VALUE_BYTES)));
    node.swap_flash(current);
    assert_eq!((node.blobs().len(), node.unreadable()), (1200, 0));
}

#[test]
fn an_old_flash_counts_the_room_of_later_files_only_once_its_ranges_are_served_without_it() {
    let mut node = Node::loaded();
    node.rig.checkpoint();
    let old = node.rig.disk.image().clone();
    node.put(400..1200);
    node.rig.checkpoint();
    node.swap_flash(old);
    node.rig.store.note_lost_batches();
    let refused = (400..1200).find(|&number| !node.try_put(number, VALUE_BYTES)).unwrap();
    node.wait(1);
    let store = &mut node.rig.store;
    assert!(store.lacks_drive() && store.spare_bytes() < MIB && store.room(4 * MIB) == Room::Never, "{store:?}");
    node.rig.policy.is_covered = true;
    node.wait(2);
    node.put(refused..1200);
    assert!(!node.rig.store.lacks_drive());
}

#[test]
fn an_old_flash_finds_what_a_later_purge_has_zeroed() {
    let mut node = Node::loaded();
    node.rig.checkpoint();
    let old = node.rig.disk.image().clone();
    node.delete((0..400).step_by(3));
    assert_eq!(node.purge(), Erasing::Finished);
    node.swap_flash(old);
    assert!(node.rig.store.is_missing_any());
    assert!(node.repair() > 50);
}

#[test]
fn a_purge_leaves_no_deleted_value_on_a_drive_and_fails_while_one_is_away() {
    let mut node = Node::loaded();
    let deleted = node.values(0..400).into_iter().step_by(3).collect::<Vec<_>>();
    node.delete((0..400).step_by(3));
    let platter = node.bays(|bays| bays.unmount("/b"));
    node.rig.policy.lost_after = None;
    assert_eq!(node.purge(), Erasing::Failed("the drive /b is away; see `oncekv status`".into()));
    node.bays(|bays| bays.mount("/b", platter));
    assert!(node.count_on_drives(&deleted) > 0);
    // As a write does that lands after it has failed.
    node.wait(1);
    node.bays(|bays| bays.at("/a").files.last_entry().unwrap().get_mut().extend(deleted[0].bytes()));
    assert_eq!((node.purge(), node.count_on_drives(&deleted)), (Erasing::Finished, 0));
    node.rig.assert_all_readable();
}

#[test]
fn a_purge_waits_for_the_repair_of_blobs_in_whose_place_an_old_drive_has_dead_ones() {
    // With no wait, it finds them only during the purge.
    for seconds in [0, 10] {
        let mut node = Node::aged(true);
        let mut old = node.bays(|bays| bays.at("/b").clone());
        node.overwrite(100);
        node.wait(2);
        let current = node.bays(|bays| bays.unmount("/b"));
        old.files.retain(|file, _| current.files.contains_key(file));
        node.bays(|bays| bays.mount("/b", old));
        node.wait(seconds);
        assert!(matches!(node.purge(), Erasing::Failed(why) if why.contains("is damaged, and its blocks")));
        node.repair();
        let live = Vec::from_iter(node.blobs().iter().map(|blob| blob.version));
        let dead = Vec::from_iter(node.peer.iter().filter(|(it, _)| !live.contains(it)).map(|(_, it)| it.clone()));
        assert_eq!((node.purge(), node.count_on_drives(&dead)), (Erasing::Finished, 0));
    }
}

#[test]
fn a_purge_erases_all_else_before_it_names_a_value_that_nobody_repairs() {
    let mut node = Node::loaded();
    let (deleted, damaged) = (node.blobs().remove(0), node.blobs().remove(1));
    let dead = [node.peer[&deleted.version].clone()];
    let in_place = node.peer[&damaged.version].bytes()[..32].to_vec();
    for path in PATHS {
        node.bays(|bays| {
            for file in bays.at(path).files.values_mut() {
                file.windows(32).position(|bytes| bytes == in_place).into_iter().for_each(|at| file[at] ^= 1);
            }
        });
    }
    node.restart();
    node.rig.store.delete(&deleted.key, &node.rig.record(&deleted.key)).unwrap();
    assert_eq!((node.rig.read([damaged.clone()]), node.count_on_drives(&dead)), (vec![None], 1));
    assert!(matches!(node.purge(), Erasing::Failed(why) if why.contains(&format!("{:?}", damaged.key.name()))));
    assert_eq!(node.count_on_drives(&dead), 0);
}

#[test]
fn a_node_lacks_the_drives_of_an_earlier_flash() {
    let mut node = Node::loaded();
    node.swap_flash(Image { folder_number: 1, ..Image::default() });
    assert!(node.rig.store.lacks_drive());
    (10..).zip(PATHS).for_each(|(id, path)| node.bays(|bays| bays.mount(path, Platter::blank(id, DRIVE_BYTES))));
    node.wait(1);
    assert!(!node.rig.store.lacks_drive());
}

#[test]
fn a_purge_fails_while_a_listed_path_may_have_the_values_of_an_earlier_flash() {
    let mut node = Node::loaded();
    node.swap_flash(Image { folder_number: 1, ..Image::default() });
    node.bays(|bays| bays.unmount("/b"));
    for (id, path) in (10..).zip(PATHS) {
        let failure = format!("the drive {path} is not in use, and may have old values; see `oncekv status`");
        assert_eq!(node.purge(), Erasing::Failed(failure));
        node.bays(|bays| bays.mount(path, Platter::blank(id, DRIVE_BYTES)));
    }
    assert_eq!(node.purge(), Erasing::Finished);
}

#[test]
fn the_scrub_finds_damage_on_a_drive() {
    let mut node = Node::loaded();
    node.rig.checkpoint();
    node.rig.settings.cold.scrub_period = Duration::from_secs(20);
    node.restart();
    node.bays(|bays| bays.at("/c").files.values_mut().for_each(|file| file[100] ^= 1));
    node.wait(90);
    assert_eq!(node.repair(), node.drives()[2].errors_total as usize + node.rig.store.damaged_keys().len());
    assert!(node.rig.store.damaged_keys().len() > 10);
}

#[test]
fn a_read_that_hangs_on_a_drive_holds_up_no_put() {
    let mut node = Node::loaded();
    assert!(matches!(node.rig.store.read_uncached(node.blobs()), Reading::Started(_)));
    node.rig.holds_drive_reads = true;
    node.put(400..800);
    assert_ne!(node.rig.store.room(VALUE_BYTES as u64), Room::Never);
    node.delete(0..400);
    node.wait(10);
    node.rig.holds_drive_reads = false;
    assert_eq!(node.rig.settle().iter().flatten().count(), 400, "what was located just before must be there");
}

#[test]
fn a_pin_outlasts_a_load_larger_than_the_flash() {
    let mut node = Node::loaded();
    let ((pin, _), blobs) = (node.rig.store.pin(Span::all()), node.blobs());
    node.delete(0..100);
    node.put(400..1000);
    assert!(node.rig.store.is_pinned(pin) && node.rig.read(blobs).iter().all(Option::is_some));
}

#[test]
fn a_salvage_keeps_the_items_on_drives_and_the_files_of_those_that_it_has_lost() {
    let row = |number| Bytes::from([b"k", key(number).raw()].concat());
    let span = |start: &'static str, end: &'static str| LostSpan { start: start.into(), end: end.into() };
    for span in [span("k", "l"), span("k", "y"), LostSpan::all()] {
        let mut node = Node::loaded();
        node.rig.checkpoint();
        let lost = node.values(0..100);
        (0..100).for_each(|number| _ = node.rig.disk.image().rows.0.remove(&row(number)));
        node.rig.disk.image().rows.0.insert(span.key(), Bytes::new());
        let on_drives = node.count_on_drives(&lost);
        node.restart();
        node.rig.store.forget_loss();
        node.rig.checkpoint();
        node.restart();
        node.wait(5);
        node.rig.assert_all_readable();
        assert_eq!((node.blobs().len(), node.count_on_drives(&lost)), (300, on_drives));
        let mut keys = Vec::<Key>::new();
        read_remnants(&*node.rig.disk, |remnant| {
            keys.extend(remnant.key);
            Ok::<_, DiskError>(())
        })
        .unwrap();
        assert_eq!(keys.len(), 100);

        node.rig.store.give_up_unlisted();
        node.rig.store.forget_lost_batches();
        assert_eq!((node.purge(), node.count_on_drives(&lost)), (Erasing::Finished, 0));
    }
}

#[test]
fn values_move_to_the_drives_during_a_salvage() {
    for (start, end) in [("k", "l"), ("x", "y")] {
        let mut node = Node::loaded();
        node.delete(300..400);
        node.wait(10);
        node.rig.checkpoint();
        let (span, rows) = (LostSpan { start: start.into(), end: end.into() }, node.rig.disk.image().rows.0.clone());
        let lost = rows.keys().filter(|row| (&span.start..&span.end).contains(row));
        lost.step_by(7).for_each(|row| _ = node.rig.disk.image().rows.0.remove(row));
        node.rig.disk.image().rows.0.insert(span.key(), Bytes::new());
        node.rig.mending_steps = 0;
        node.rig.only_reopen().unwrap();
        node.wait(1);
        node.rig.store.forget_loss();
        node.put(200..800);
        assert!(node.rig.store.is_mending());
        node.rig.end_salvage();
        assert_eq!(node.repair(), 0);
    }
}

#[test]
fn a_store_that_has_lost_its_checkpoint_still_knows_its_drives() {
    let mut node = Node::loaded();
    node.rig.checkpoint();
    node.rig.disk.image().rows.0.remove(&b"c"[..]).unwrap();
    node.rig.disk.image().rows.0.insert(LostSpan { start: "c".into(), end: "d".into() }.key(), Bytes::new());
    node.restart();
    node.rig.store.forget_loss();
    assert_eq!((node.states(), node.unreadable()), (vec![DriveState::Up; 3], 0));
    node.rig.store.give_up_unlisted();
    node.put(400..800);
    assert_eq!(node.repair(), 0);
}

#[test]
fn a_lost_list_of_extents_is_made_again_for_the_drives() {
    for (start, end) in [("x", "y"), ("s", "y")] {
        let mut node = Node::loaded();
        node.rig.checkpoint();
        let (span, rows) = (LostSpan { start: start.into(), end: end.into() }, node.rig.disk.image().rows.0.clone());
        let lost = rows.keys().filter(|row| (&span.start..&span.end).contains(row));
        lost.step_by(2).for_each(|row| _ = node.rig.disk.image().rows.0.remove(row));
        node.rig.disk.image().rows.0.insert(span.key(), Bytes::new());
        node.restart();
        node.rig.store.forget_loss();
        node.rig.store.give_up_unlisted();
        node.put(400..600);
        assert_eq!(node.repair(), 0);
    }
}

/// Jobs on drives end in any order, and drives come and go in between.
#[test]
fn whatever_drives_do_a_store_that_says_it_is_whole_can_read_every_value() {
    const KEYS: usize = 500;
    let number = |name, usual| std::env::var(name).map_or(usual, |text| text.parse().unwrap());
    for seed in (number("FIRST", 20)..).take(number("SEEDS", 3) as usize) {
        println!("seed {seed}");
        let (mut node, mut rng) = (Node::new(), StdRng::seed_from_u64(seed));
        node.rig.settings.cold.refill_below_percent = [100, 5, 0][seed as usize % 3];
        node.restart();
        node.put(KEYS..KEYS + 300);
        let (mut shelf, mut old) = (BTreeMap::new(), BTreeMap::new());
        node.rig.delays_drive_jobs = true;
        for step in 0..400 {
            let (path, [from, to]) = (PATHS[rng.random_range(0..3)], [(); 2].map(|()| rng.random_range(0..KEYS)));
            let [source, replaced] = [from, to].map(|number| node.rig.store.view().item(&key(number)).unwrap());
            let (store, is_mounted) = (&mut node.rig.store, !shelf.contains_key(path));
            match (rng.random_range(0..60), source.filter(|_| from != to)) {
                (0..6, Some(it)) => {
                    store.share((&key(from), &it), &key(to), replaced.as_ref(), it.item.clone(), None).unwrap()
                }
                (6..12, Some(it)) => {
                    store.rename((&key(from), &it), &key(to), replaced.as_ref(), it.item.clone(), None).unwrap()
                }
                (12..14, _) => node.delete(from..from + 10),
                (14, _) if is_mounted => _ = shelf.insert(path, node.bays(|bays| bays.unmount(path))),
                (15..20, _) if !is_mounted => node.bays(|bays| bays.mount(path, shelf.remove(path).unwrap())),
                (20, _) if is_mounted => _ = old.insert(path, node.bays(|bays| bays.at(path).clone())),
                (21, _) if is_mounted => {
                    let platter = old.remove(path).unwrap_or(Platter::blank(100 + step, DRIVE_BYTES));
                    node.bays(|bays| bays.mount(path, platter));
                }
                (22, _) => {
                    node.rig.checkpoint();
                    node.rig.reopen().unwrap();
                }
                (23, _) => node.wait(rng.random_range(0..30)),
                (24, _) if shelf.is_empty() => {
                    node.repair();
                    let live = Vec::from_iter(node.blobs().iter().map(|blob| blob.version));
                    let dead = node.peer.extract_if(.., |version, _| !live.contains(version));
                    let dead = Vec::from_iter(dead.map(|(_, value)| value));
                    node.wait(3);
                    assert_eq!((node.purge(), node.count_on_drives(&dead)), (Erasing::Finished, 0));
                }
                _ => (0..10).for_each(|_| _ = node.try_put(rng.random_range(0..KEYS), rng.random_range(100..250_000))),
            }
            node.rig.tick();
            node.rig.store.audit().unwrap();
            node.assert_that_it_knows_what_is_unlisted();
            if step % 10 == 0 && !node.rig.store.lacks_values() {
                assert_eq!(node.unreadable(), 0, "step {step}");
            }
        }
        shelf.into_iter().for_each(|(path, platter)| node.bays(|bays| bays.mount(path, platter)));
        node.repair();
    }
}
