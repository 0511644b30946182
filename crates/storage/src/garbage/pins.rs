//! Keeps a snapshot's blobs readable, within some spans, after they have been overwritten or moved.
//!
//! A write is never compared with the pins. While there are any, dead extents are only listed. Now and then a job
//! *sifts* the list: each extent goes to the newest pin that needs it, or is let go. When a pin ends, its extents
//! are listed again.
//!
//! Counts of bytes are of the flash alone.

use super::shared::SharedExtents;
use crate::{
    disk::Output,
    index::Footprint,
    jobs::{Jobs, Task},
    model::Extent,
};
use oncekv_types::{Key, Span};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// What a listed extent takes in memory, with a key of the usual length.
const DEAD_MEMORY_BYTES: u64 = size_of::<Dead>() as u64 + 48;
/// What the index copies for a change that is not to an item, so that a snapshot need not see it.
const COPY_MEMORY_BYTES: u64 = 3 << 10;

/// Later pins have greater ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct PinId(u64);

struct Pin {
    /// In key order, and at least one.
    spans: Arc<[Span]>,
    /// The last batch that was synced when it was made.
    batch: u64,
    generation: u64,
    /// Memory that no other snapshot shares.
    own_memory_bytes: u64,
}

impl Pin {
    /// From its first key to its last.
    fn reach(&self) -> Span {
        Span { start: self.spans[0].start.clone(), end: self.spans[self.spans.len() - 1].end.clone() }
    }
}

struct Dead {
    key: Box<[u8]>,
    extent: Extent,
    since_batch: u64,
    /// This pin and later ones never saw it.
    before: PinId,
    /// Another key had it as this one gave it up.
    lives_on: bool,
}

#[derive(Default)]
struct List {
    dead: Vec<Dead>,
    /// Of those that have not lived on.
    bytes: u64,
}

impl List {
    fn push(&mut self, dead: Dead) {
        self.bytes += if dead.lives_on { 0 } else { dead.extent.flash_bytes() };
        self.dead.push(dead);
    }

    fn append(&mut self, mut other: Self) {
        if other.dead.len() > self.dead.len() {
            std::mem::swap(self, &mut other);
        }
        self.bytes += other.bytes;
        self.dead.append(&mut other.dead);
    }

    fn extents(&self) -> impl Iterator<Item = Extent> {
        self.dead.iter().map(|dead| dead.extent)
    }
}

#[derive(Default)]
struct Sifted {
    held: Vec<(PinId, List)>,
    unneeded: Vec<Extent>,
}

struct Sift {
    extents: Vec<Extent>,
    bytes: u64,
    output: Output<Sifted>,
}

#[derive(Default)]
pub struct Pins {
    pins: imbl::OrdMap<PinId, Arc<Pin>>,
    next: PinId,
    pub(super) shared: SharedExtents,
    unsifted: List,
    sift: Option<Sift>,
    held: BTreeMap<PinId, List>,
    held_bytes: u64,
    held_extents: u64,
    /// For each generation of the index: how many pins are on it, and the memory that they share.
    generations: BTreeMap<u64, (u64, u64)>,
    own_memory_bytes: u64,
    last_footprint: Footprint,
}

impl Pins {
    pub fn pin(&mut self, spans: Arc<[Span]>, batch: u64, footprint: Footprint) -> PinId {
        let (id, last) = (self.next, std::mem::replace(&mut self.last_footprint, footprint));
        let copied_bytes = ((footprint.changes - last.changes) * COPY_MEMORY_BYTES).min(footprint.bytes / 2);
        let (count, shared_bytes) = self.generations.entry(footprint.generation).or_default();
        let own_memory_bytes = if *count > 0 { copied_bytes } else { 0 };
        (*count, *shared_bytes) = (*count + 1, footprint.bytes.max(*shared_bytes));
        self.own_memory_bytes += own_memory_bytes;
        self.pins.insert(id, Arc::new(Pin { spans, batch, generation: footprint.generation, own_memory_bytes }));
        self.next.0 += 1;
        id
    }

    /// A snapshot keeps its whole generation in memory, with the changes that came after it.
    pub fn on_generation_end(&mut self, footprint: Footprint) {
        self.generations.entry(footprint.generation).and_modify(|(_, bytes)| *bytes = footprint.bytes.max(*bytes));
    }

    pub fn is_pinned(&self, id: PinId) -> bool {
        self.pins.contains_key(&id)
    }

    pub fn unpin(&mut self, id: PinId) {
        let Some(pin) = self.pins.remove(&id) else { return };
        self.own_memory_bytes -= pin.own_memory_bytes;
        let (count, _) = self.generations.get_mut(&pin.generation).expect("it was counted");
        *count -= 1;
        if *count == 0 {
            self.generations.remove(&pin.generation);
        }
        let held = self.take_held(id);
        self.unsifted.append(held);
    }

    fn take_held(&mut self, id: PinId) -> List {
        let held = self.held.remove(&id).unwrap_or_default();
        self.held_bytes -= self.set_held(&held, false);
        self.held_extents -= held.dead.len() as u64;
        held
    }

    /// Returns by how much that changes their cost.
    fn set_held(&mut self, list: &List, is_held: bool) -> u64 {
        list.extents().filter(|&it| self.shared.set_held(it, is_held)).map(|it| it.flash_bytes()).sum()
    }

    /// Takes a dead extent, unless no pin can need it. The index had pointed at it since `since_batch`.
    pub fn take(&mut self, key: &Key, extent: Extent, since_batch: u64) -> bool {
        self.held_bytes += if self.shared.die(extent) { extent.flash_bytes() } else { 0 };
        let maybe_needed = self.pins.get_max().is_some_and(|(_, newest)| newest.batch >= since_batch);
        if maybe_needed {
            let lives_on = self.shared.is_live(extent);
            self.unsifted.push(Dead { key: key.raw().into(), extent, since_batch, before: self.next, lives_on });
        }
        maybe_needed
    }

    /// What pins are known to need, and no key does.
    pub fn held_bytes(&self) -> u64 {
        self.held_bytes
    }

    /// What they may or may not need.
    pub fn unsifted_bytes(&self) -> u64 {
        self.unsifted.bytes + self.sift.as_ref().map_or(0, |sift| sift.bytes)
    }

    /// Beyond the newest generation of the index, which would be in memory anyway.
    pub fn memory_bytes(&self) -> u64 {
        let shared_bytes: u64 = self.generations.values().rev().skip(1).map(|(_, bytes)| bytes).sum();
        shared_bytes + self.own_memory_bytes + self.held_extents * DEAD_MEMORY_BYTES
    }

    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        let sifting = self.sift.iter().flat_map(|sift| sift.extents.iter().copied());
        self.held.values().chain([&self.unsifted]).flat_map(List::extents).chain(sifting)
    }

    pub fn start_sift(&mut self, jobs: &mut Jobs) {
        if self.sift.is_none() && !self.unsifted.dead.is_empty() {
            let (list, pins) = (std::mem::take(&mut self.unsifted), self.pins.clone());
            let (extents, bytes) = (list.extents().collect(), list.bytes);
            self.sift = Some(Sift { extents, bytes, output: jobs.work(Task::Sift, move || sift(list.dead, &pins)).1 });
        }
    }

    /// Returns the extents that no pin needs.
    pub fn finish_sift(&mut self) -> Vec<Extent> {
        let Sifted { held, unneeded } = self.sift.take().expect("one was started").output.take();
        for (id, list) in held {
            if self.is_pinned(id) {
                self.held_bytes += self.set_held(&list, true);
                self.held_extents += list.dead.len() as u64;
                self.held.entry(id).or_default().append(list);
            } else {
                self.unsifted.append(list);
            }
        }
        unneeded
    }

    pub fn newest(&self) -> Option<PinId> {
        self.pins.get_max().map(|&(id, _)| id)
    }

    /// Those that may keep dead bytes of these keys. Any dead extent may have some: it may share a block with one of their values,
    /// or have the same bytes after a move, a copy or an install.
    pub fn keeping(&self, scope: &crate::disk::Scope) -> Vec<PinId> {
        let is_suspect = |it: Extent| it.own_blocks() != Some(it) || !self.shared.is_live(it);
        let holds_suspect = |id| self.held.get(id).is_some_and(|held| held.extents().any(is_suspect));
        let keeping = self
            .pins
            .iter()
            .filter(|(id, pin)| pin.spans.iter().any(|span| scope.overlaps(span)) || holds_suspect(*id));
        keeping.map(|(&id, _)| id).collect()
    }

    pub fn oldest(&self) -> Option<PinId> {
        self.pins.get_min().map(|&(id, _)| id)
    }

    pub fn oldest_batch(&self) -> Option<u64> {
        self.pins.get_min().map(|(_, pin)| pin.batch)
    }

    /// The oldest that keeps a dead blob on a drive.
    pub fn oldest_on_drives(&self) -> Option<PinId> {
        let is_dead_and_cold = |extent: Extent| extent.segment.is_cold() && !self.shared.is_live(extent);
        self.held.iter().find(|(_, held)| held.extents().any(is_dead_and_cold)).map(|(&id, _)| id)
    }

    pub fn break_oldest(&mut self) {
        self.oldest().into_iter().for_each(|id| self.unpin(id));
    }

    /// Breaks the oldest pin that holds its share or more, and the older ones that may need what it holds. Returns
    /// the extents that this lets go.
    pub fn break_costly(&mut self) -> Vec<Extent> {
        let dead = |held: &List| BTreeSet::from_iter(held.extents().filter(|&extent| !self.shared.is_live(extent)));
        let cost_bytes = |held| dead(held).iter().map(Extent::flash_bytes).sum::<u64>();
        let share_bytes = self.held_bytes / self.held.len().max(1) as u64;
        let Some((&id, _)) = self.held.iter().find(|(_, it)| cost_bytes(it) >= share_bytes) else { return Vec::new() };
        let (span, mut extents) = (self.pins[&id].reach(), Vec::new());
        let broken =
            Vec::from_iter(self.pins.range(..=id).filter(|(_, pin)| pin.reach().overlaps(&span)).map(|it| *it.0));
        for other in broken {
            // Any pin that needs an extent is no newer than its holder, and has its key within its reach.
            if span.covers(&self.pins[&other].reach()) {
                extents.extend(self.take_held(other).extents());
            }
            self.unpin(other);
        }
        extents
    }
}

/// A pin needs an extent if the key is in its spans, and it was made after the index began to point there and before
/// the extent died. So only the newest pin that is on the key and older than the death has to be asked.
fn sift(mut dead: Vec<Dead>, pins: &imbl::OrdMap<PinId, Arc<Pin>>) -> Sifted {
    dead.sort_by_key(|dead| Reverse(dead.before));
    let (mut later, mut undecided, mut sifted) = (dead.into_iter().peekable(), BTreeMap::new(), Sifted::default());
    // Many pins have the same spans, and only the first after a death can find anything there.
    let mut cleared = None;
    for (&id, pin) in pins.iter().rev() {
        while let Some(dead) = later.next_if(|dead| dead.before > id) {
            undecided.entry(dead.key.clone()).or_insert_with(Vec::new).push(dead);
            cleared = None;
        }
        if undecided.is_empty() || cleared.replace(&pin.spans).is_some_and(|last| Arc::ptr_eq(last, &pin.spans)) {
            continue;
        }
        let mut held = List::default();
        for span in pin.spans.iter().filter(|span| !span.is_empty()) {
            let keys = Box::from(span.start.raw())..Box::from(span.end.raw());
            for dead in undecided.extract_if(keys, |_, _| true).flat_map(|(_, dead)| dead) {
                if dead.since_batch <= pin.batch { held.push(dead) } else { sifted.unneeded.push(dead.extent) }
            }
        }
        sifted.held.extend((!held.dead.is_empty()).then_some((id, held)));
    }
    sifted.unneeded.extend(undecided.into_values().flatten().chain(later).map(|dead| dead.extent));
    sifted
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::{Job, SegmentId, SegmentKind};

    fn span(start: &str, end: &str) -> Arc<[Span]> {
        [Span { start: Key::from_raw(start.as_bytes()), end: Key::from_raw(end.as_bytes()) }].into()
    }

    /// Extents are told apart by a number.
    fn kill(pins: &mut Pins, key: &str, number: u32, since_batch: u64) -> bool {
        let extent = Extent::between(SegmentId { number, kind: SegmentKind::Log }, 0, 4096);
        pins.take(&Key::from_raw(key.as_bytes()), extent, since_batch)
    }

    fn numbers(extents: Vec<Extent>) -> Vec<u32> {
        itertools::sorted(extents.into_iter().map(|extent| extent.segment.number)).collect()
    }

    fn let_go(pins: &mut Pins) -> Vec<u32> {
        let mut jobs = Jobs::default();
        pins.start_sift(&mut jobs);
        let Some((_, Job::Work(work))) = jobs.take_unsent().pop() else { return Vec::new() };
        work.run();
        numbers(pins.finish_sift())
    }

    #[test]
    fn a_pin_holds_only_what_its_snapshot_points_at_within_its_span() {
        let pins = &mut Pins::default();
        let older = pins.pin(span("a", "m"), 10, Footprint::default());
        assert!(kill(pins, "b", 1, 5) && kill(pins, "x", 2, 5));
        assert!(!kill(pins, "b", 3, 11), "it was written after the only pin");
        let newer = pins.pin(span("a", "z"), 20, Footprint::default());
        assert!(kill(pins, "c", 4, 5) && kill(pins, "b", 5, 12));
        assert_eq!(let_go(pins), [2]);
        pins.unpin(newer);
        assert_eq!(let_go(pins), [5]);
        pins.unpin(older);
        assert_eq!((let_go(pins), pins.held_bytes(), pins.memory_bytes()), (vec![1, 4], 0, 0));
    }

    #[test]
    fn pins_that_share_several_spans_hold_nothing_between_them() {
        let (pins, spans) = (&mut Pins::default(), Arc::<[_]>::from([span("a", "c"), span("x", "z")].concat()));
        let older = pins.pin(spans.clone(), 1, Footprint::default());
        kill(pins, "b", 1, 0);
        let newer = pins.pin(spans, 1, Footprint::default());
        assert!(kill(pins, "m", 2, 0) && kill(pins, "y", 3, 0));
        assert_eq!(let_go(pins), [2]);
        [older, newer].into_iter().for_each(|pin| pins.unpin(pin));
        assert_eq!(let_go(pins), [1, 3]);
    }

    #[test]
    fn breaking_a_costly_pin_spares_newer_ones_and_those_on_other_keys() {
        let pins = &mut Pins::default();
        let ids = [span("x", "z"), span("a", "z"), span("a", "m")].map(|span| pins.pin(span, 1, Footprint::default()));
        (1..4).for_each(|number| _ = kill(pins, "b", number, 0));
        let newest = pins.pin(span("a", "m"), 2, Footprint::default());
        kill(pins, "y", 9, 0);
        assert_eq!(let_go(pins), []);
        assert_eq!(numbers(pins.break_costly()), [1, 2, 3]);
        assert_eq!((ids.map(|id| pins.is_pinned(id)), pins.is_pinned(newest)), ([true, false, false], true));
        assert_eq!((let_go(pins), pins.held_bytes()), (Vec::new(), 4096));
    }

    #[test]
    fn many_pins_and_many_deaths_stay_within_the_memory_that_is_allowed() {
        let pins = &mut Pins::default();
        (0..30_000).for_each(|_| _ = pins.pin([Span::all()].into(), 1, Footprint::default()));
        (0..300_000).for_each(|number| _ = kill(pins, &number.to_string(), number, 0));
        assert_eq!((let_go(pins), pins.held_bytes()), (Vec::new(), 300_000 * 4096));
        assert!(pins.memory_bytes() < crate::Settings::new(4 << 30).snapshot_bytes / 4);
    }
}
