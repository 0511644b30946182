//! Bounds what requests make this node hold beyond the bodies of its own clients, which its front ends count.
//!
//! A read for a peer waits its turn before it touches the disk, and its answer stays counted until it has left for the
//! network. A wait that grows too long ends in `Overloaded`, in time for the caller to hear that.
//!
//! Each kind of work has a line with a share of its own. So a crowd holds up only its own kind, and a page that waits
//! for another node's disk never holds what that node is waiting for.

use crate::{
    cx::Cx,
    env::Env,
    task::{Served, Shared},
};
use futures_channel::oneshot::{self, Receiver, Sender};
use oncekv_replication::Surroundings;
use oncekv_types::{Change, Error, Limit, Moment, NodeId, Operation, Write};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

const MIB: u64 = 1 << 20;
const SMALL_BYTES: u64 = 256 << 10;
/// Reads wait while this much of their answers has yet to leave, for all peers and for their own caller.
const UNSENT_BYTES: u64 = 32 * MIB;
const UNSENT_TO_ONE_BYTES: u64 = 8 * MIB;
/// A peer that is down, and has taken nothing for this long, no longer holds up the others.
const SILENCE: Duration = Duration::from_secs(1);
/// A forwarder sends a refused put again, so a prompt refusal would only bring it back too soon.
const REFUSAL_PAUSE: Duration = Duration::from_millis(500);
/// While the node is short of memory, each line has this part of its share.
const PART_WHILE_SHORT: u64 = 4;
/// The node is told of a shortage again and again.
const SHORT_FOR: Duration = Duration::from_secs(2);
/// Below this, the buffers of the few threads that compress don't matter.
const HUGE_BYTES: u64 = 4 * MIB;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Line {
    SmallGets,
    LargeGets,
    /// What it takes to read a part of a value, whoever asked.
    Excerpts,
    /// Pages that this node puts together for a peer.
    Pages,
    /// Keys and attributes, from this node's index.
    Listings,
    /// Scans' values from this node's disk, for its own clients too. Unbounded, the disk's queue would outgrow the time
    /// that a page has, and then every page would be read only to be thrown away.
    ScannedValues,
    /// Large puts and batches that peers have forwarded.
    Puts,
    /// Values that this node rebuilds in order to edit them, whoever asked.
    Edits,
    /// Values that the batches which this node runs have read, in order to copy or edit them.
    Batches,
    /// The rows that those batches copy or move in place.
    Rows,
    /// Answers that a page has asked for ahead of their turn, whoever asked.
    ReadAhead,
    /// Blobs that peers fetch.
    Lent,
    /// Bases that are read only to see that they are intact, whoever asked.
    Checks,
}

impl Line {
    const ALL: [Self; 13] = [
        Self::SmallGets,
        Self::LargeGets,
        Self::Excerpts,
        Self::Pages,
        Self::Listings,
        Self::ScannedValues,
        Self::Puts,
        Self::Edits,
        Self::Batches,
        Self::Rows,
        Self::ReadAhead,
        Self::Lent,
        Self::Checks,
    ];

    pub fn of_get(bytes: u64) -> Self {
        if bytes <= SMALL_BYTES { Self::SmallGets } else { Self::LargeGets }
    }

    /// The last to be let in may go over it.
    fn share_bytes(self) -> u64 {
        match self {
            // Enough to keep a fast disk busy, and a second's work for a very slow one.
            Self::ScannedValues => 8 * MIB,
            Self::SmallGets | Self::Excerpts | Self::ReadAhead | Self::Checks => 16 * MIB,
            Self::LargeGets | Self::Listings | Self::Edits | Self::Batches | Self::Rows | Self::Lent => 32 * MIB,
            Self::Pages => 48 * MIB,
            // All that two nodes' front ends let through by default.
            Self::Puts => 96 * MIB,
        }
    }

    /// A page passes three lines, within the time that its caller gives it.
    fn patience(self, has_begun: bool) -> Duration {
        Duration::from_secs(match self {
            Self::Pages | Self::Listings => 1,
            // It is next, but new scans that came just before it may have the whole share.
            Self::ScannedValues if has_begun => 4,
            // A refusal would end a copy, or pass for the lack of a value. Its caller waits as long as a slow link needs.
            Self::Lent => 3600,
            _ => 2,
        })
    }

    fn refusal(self) -> Error {
        Error::Overloaded(if self == Self::ScannedValues { Limit::Disk } else { Limit::Memory })
    }

    /// Small gets go on while large answers wait for the network, and so do the copies that may relieve this node.
    fn unsent_factor(self) -> u64 {
        match self {
            Self::SmallGets => 4,
            Self::Lent => 2,
            // Its answer has no bytes.
            Self::Checks => 1 << 20,
            _ => 1,
        }
    }
}

/// What a read asks for.
#[derive(Clone, Copy)]
pub struct Need {
    pub line: Line,
    pub caller: NodeId,
    pub bytes: u64,
}

pub struct Memory {
    cx: Cx,
    own_id: NodeId,
    ledger: Shared<Ledger>,
}

/// Given back when dropped.
pub struct Reservation<'a> {
    memory: &'a Memory,
    line: Line,
    bytes: u64,
}

impl Memory {
    pub fn new(cx: Cx) -> Self {
        Self { own_id: cx.env(|env| env.id), cx, ledger: Shared::default() }
    }

    /// `None` if it would have to wait.
    pub fn try_take(&self, need: Need) -> Option<Reservation<'_>> {
        if need.caller == self.own_id
            && !matches!(
                need.line,
                Line::ScannedValues
                    | Line::Excerpts
                    | Line::Edits
                    | Line::Batches
                    | Line::Rows
                    | Line::ReadAhead
                    | Line::Checks
            )
        {
            return Some(self.reservation(Need { bytes: 0, ..need }));
        }
        self.ledger.with(|ledger| ledger.try_take(need)).then(|| self.reservation(need))
    }

    /// Must be awaited to its end. A scan that `has_begun` goes first, since a new one can still be refused cleanly.
    pub async fn take(&self, need: Need, has_begun: bool) -> Served<Reservation<'_>> {
        if let Some(reservation) = self.try_take(need) {
            return Ok(reservation);
        }
        let now = self.cx.now();
        self.ledger.with(|ledger| ledger.join(need, has_begun, now)).await.map_err(|_| need.line.refusal())?;
        Ok(self.reservation(need))
    }

    /// A forwarded value is here already, so it can't wait. Small ones are left to the leader's queue.
    pub async fn take_for_write(&self, caller: NodeId, write: Write) -> Served<(Write, Option<Reservation<'_>>)> {
        self.take_for_arrived(caller, self.cx.env(|env| leading_bytes(env, &write)), write).await
    }

    /// The same for anything that has come with so many bytes of values.
    pub async fn take_for_arrived<T>(
        &self,
        caller: NodeId,
        bytes: u64,
        write: T,
    ) -> Served<(T, Option<Reservation<'_>>)> {
        if bytes <= SMALL_BYTES {
            return Ok((write, None));
        }
        let need = Need { line: Line::Puts, caller, bytes };
        if self.ledger.with(|ledger| ledger.lines[need.line as usize].try_take(need)) {
            return Ok((write, Some(self.reservation(need))));
        }
        drop(write);
        self.cx.sleep(REFUSAL_PAUSE).await;
        Err(need.line.refusal().into())
    }

    fn reservation(&self, Need { line, bytes, .. }: Need) -> Reservation<'_> {
        Reservation { memory: self, line, bytes }
    }

    /// An answer with this much bulk is about to be sent.
    pub fn on_answer(&self, env: &Env, caller: NodeId, bytes: u64) {
        if caller != self.own_id && env.peers.knows(caller) {
            self.ledger.with(|ledger| ledger.on_answer(caller, bytes, env.now.moment));
        }
    }

    pub fn on_shortage(&self, now: Moment) {
        self.ledger.with(|ledger| ledger.on_shortage(now));
    }

    pub fn on_drained(&self, now: Moment, peer: NodeId, bytes: u64) {
        self.ledger.with(|ledger| ledger.on_drained(peer, bytes, now));
    }

    pub fn on_tick(&self, env: &mut Env) {
        let now = env.now.moment;
        self.ledger.with(|ledger| {
            ledger.on_tick(now, |peer| {
                env.peers.watch(peer);
                env.peers.is_up(peer)
            });
        });
    }

    /// Call it between runs of the tasks: the answer that a reservation was for is counted by then.
    pub fn serve(&self) {
        self.ledger.with(Ledger::serve);
    }
}

/// To compress a huge value takes as much again for its base, and for the result.
fn leading_bytes(env: &Env, write: &Write) -> u64 {
    if let Change::Batch(batch) = &write.change {
        return batch.body_bytes() + batch.operations.iter().map(Operation::memory_bytes).sum::<usize>() as u64;
    }
    let Change::Put { value, .. } = &write.change else { return write.change.body_bytes().unwrap_or(0) };
    let takes_buffers = value.size_bytes() > HUGE_BYTES && env.settings.compression.suits(&write.key, value);
    value.size_bytes() * if takes_buffers { 3 } else { 1 }
}

impl Reservation<'_> {
    /// For when the true size is known.
    pub fn resize(&mut self, bytes: u64) {
        if self.bytes > 0 {
            self.memory.ledger.with(|ledger| ledger.lines[self.line as usize].resize(self.bytes, bytes));
            self.bytes = bytes;
        }
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.resize(0);
    }
}

struct Waiting {
    need: Need,
    until: Moment,
    turn: Sender<()>,
}

#[derive(Default)]
struct Share {
    held_bytes: u64,
    is_short: bool,
    /// Scans that have begun, and then all else.
    queues: [VecDeque<Waiting>; 2],
}

impl Share {
    fn limit_bytes(&self, line: Line) -> u64 {
        line.share_bytes() / if self.is_short { PART_WHILE_SHORT } else { 1 }
    }

    fn try_take(&mut self, need: Need) -> bool {
        let fits = self.held_bytes < self.limit_bytes(need.line);
        self.held_bytes += if fits { need.bytes } else { 0 };
        fits
    }

    fn resize(&mut self, old_bytes: u64, new_bytes: u64) {
        self.held_bytes = self.held_bytes - old_bytes + new_bytes;
    }
}

/// Answers that are on their way to one peer.
#[derive(Default)]
struct Backlog {
    bytes: u64,
    moved_at: Moment,
    is_stuck: bool,
}

#[derive(Default)]
struct Unsent(BTreeMap<NodeId, Backlog>);

impl Unsent {
    /// No peer counts for more than half, so one that is slow holds up only itself.
    fn has_room(&self, line: Line) -> bool {
        let most_bytes = UNSENT_BYTES * line.unsent_factor();
        let moving = self.0.values().filter(|backlog| !backlog.is_stuck);
        moving.map(|backlog| backlog.bytes.min(most_bytes / 2)).sum::<u64>() < most_bytes
    }

    fn has_room_for_caller(&self, need: Need) -> bool {
        self.0.get(&need.caller).is_none_or(|backlog| backlog.bytes < UNSENT_TO_ONE_BYTES * need.line.unsent_factor())
    }
}

#[derive(Default)]
struct Ledger {
    lines: [Share; Line::ALL.len()],
    unsent: Unsent,
    short_until: Moment,
}

impl Ledger {
    fn on_shortage(&mut self, now: Moment) {
        self.short_until = now + SHORT_FOR;
        self.lines.iter_mut().for_each(|share| share.is_short = true);
    }

    fn try_take(&mut self, need: Need) -> bool {
        let share = &mut self.lines[need.line as usize];
        share.queues.iter().all(VecDeque::is_empty)
            && self.unsent.has_room(need.line)
            && self.unsent.has_room_for_caller(need)
            && share.try_take(need)
    }

    /// The receiver is cancelled if the wait grows too long.
    fn join(&mut self, need: Need, has_begun: bool, now: Moment) -> Receiver<()> {
        let ((turn, receiver), until) = (oneshot::channel(), now + need.line.patience(has_begun));
        self.lines[need.line as usize].queues[usize::from(!has_begun)].push_back(Waiting { need, until, turn });
        receiver
    }

    /// Oldest first, but nobody waits behind a caller that is slow to take its answers.
    fn serve(&mut self) {
        for (line, share) in Line::ALL.into_iter().zip(&mut self.lines) {
            let (limit_bytes, Share { held_bytes, queues, .. }) = (share.limit_bytes(line), share);
            for queue in queues.iter_mut().filter(|queue| !queue.is_empty() && self.unsent.has_room(line)) {
                let mut place = 0;
                while *held_bytes < limit_bytes && place < queue.len() {
                    if self.unsent.has_room_for_caller(queue[place].need) {
                        let Waiting { need, turn, .. } = queue.remove(place).expect("it is within the queue");
                        *held_bytes += turn.send(()).map_or(0, |()| need.bytes);
                    } else {
                        place += 1;
                    }
                }
            }
        }
    }

    fn on_answer(&mut self, caller: NodeId, bytes: u64, now: Moment) {
        self.unsent.0.entry(caller).or_insert(Backlog { moved_at: now, ..Backlog::default() }).bytes += bytes;
    }

    fn on_drained(&mut self, peer: NodeId, bytes: u64, now: Moment) {
        let left_bytes = self.unsent.0.remove(&peer).map_or(0, |backlog| backlog.bytes.saturating_sub(bytes));
        if left_bytes > 0 {
            self.on_answer(peer, left_bytes, now);
        }
    }

    fn on_tick(&mut self, now: Moment, mut is_up: impl FnMut(NodeId) -> bool) {
        self.lines.iter_mut().for_each(|share| share.is_short = now < self.short_until);
        for queue in self.lines.iter_mut().flat_map(|share| &mut share.queues) {
            queue.retain(|waiting| now < waiting.until);
        }
        for (&peer, backlog) in &mut self.unsent.0 {
            backlog.is_stuck = !is_up(peer) && now - backlog.moved_at >= SILENCE;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn need(line: Line, caller: u64) -> Need {
        Need { line, caller: NodeId(caller), bytes: line.share_bytes() }
    }

    #[test]
    fn a_scan_that_has_begun_goes_first_and_a_new_one_is_refused_in_time() {
        let (mut ledger, now, page) = (Ledger::default(), Moment::default(), need(Line::ScannedValues, 1));
        assert!(ledger.try_take(page));
        let [mut new, mut begun] = [false, true].map(|has_begun| ledger.join(page, has_begun, now));
        ledger.serve();
        assert_eq!(begun.try_recv(), Ok(None));
        ledger.lines[page.line as usize].resize(page.bytes, 0);
        ledger.serve();
        assert_eq!([begun.try_recv(), new.try_recv()], [Ok(Some(())), Ok(None)]);
        ledger.on_tick(now + page.line.patience(false), |_| true);
        assert!(new.try_recv().is_err());
    }

    #[test]
    fn a_peer_that_is_slow_to_take_its_answers_holds_up_no_other() {
        let mut ledger = Ledger::default();
        ledger.on_answer(NodeId(1), Line::LargeGets.share_bytes(), Moment::default());
        assert!(!ledger.try_take(need(Line::LargeGets, 1)));
        assert!(ledger.try_take(need(Line::LargeGets, 2)));
    }

    #[test]
    fn a_peer_that_takes_no_answers_holds_up_only_itself() {
        let (mut ledger, now) = (Ledger::default(), Moment::default());
        ledger.on_answer(NodeId(1), UNSENT_BYTES, now);
        ledger.on_answer(NodeId(3), UNSENT_BYTES / 2, now);
        let [mut deaf, mut other] = [1, 2].map(|caller| ledger.join(need(Line::LargeGets, caller), false, now));
        ledger.serve();
        assert_eq!(other.try_recv(), Ok(None));
        assert!(ledger.try_take(need(Line::SmallGets, 2)));
        ledger.on_tick(now + SILENCE, |peer| peer != NodeId(1));
        ledger.serve();
        assert_eq!([deaf.try_recv(), other.try_recv()], [Ok(None), Ok(Some(()))]);
    }

    #[test]
    fn a_line_has_a_quarter_of_its_share_until_a_shortage_has_ended() {
        let mut ledger = Ledger::default();
        let quarter = Need { bytes: Line::Edits.share_bytes() / 4, ..need(Line::Edits, 1) };
        ledger.on_shortage(Moment::default());
        assert!(ledger.try_take(quarter) && !ledger.try_take(quarter));
        ledger.on_tick(Moment::default() + SHORT_FOR, |_| true);
        assert!(ledger.try_take(quarter));
    }
}
