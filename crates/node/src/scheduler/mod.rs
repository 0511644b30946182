//! Decides which write begins next, and which is refused. A leader has one scheduler for its proposals, and a forwarder
//! has one for each leader.
//!
//! A write that has begun can't be taken back, so a [window](window) keeps those few. The rest wait in a line, in
//! [fair shares](shares), with bulk work in a line behind. While a line is [overloaded](pressure), a write that would
//! not be done in time is refused as it arrives, unless its tenant or its flow has less than its share.
//!
//! Invariant: no write begins once its caller is gone. A key's ordered writes are offered in the order in which they came.
//! Time decides only whether a write is refused, and a refused one has not begun.

mod backlog;
mod caller;
mod habits;
mod patience;
mod pressure;
mod rations;
mod shares;
#[cfg(test)]
mod tests;
mod window;

pub use backlog::Backlog;
pub use caller::Caller;
use oncekv_types::{Key, Limit, Moment, RangeId, Version, checksum};
use oncekv_wire::Party;
use pressure::Pressure;
pub use rations::{Rations, party};
use rustc_hash::FxHashMap;
pub use shares::Tenant;
use shares::{Flow, Shares};
use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};
use window::{Slot, Window};

pub const WAIT_AT_MOST: Duration = Duration::from_secs(3);
/// What a waiting write takes in memory, beyond its value.
pub const OVERHEAD_BYTES: u64 = 2048;
/// A write is refused for overload within this time of its arrival.
const PROMPTLY: Duration = Duration::from_millis(100);
/// So many writes may wait however long they would take, as when one client uploads large parts to a slow disk.
const FEW_WRITES: usize = 8;
/// How far into the line a full window looks for writes that it dwarfs.
const LOOK_AHEAD: usize = 16;

/// Whose a write is, and since when it has waited.
#[derive(Clone, Default)]
pub struct Waiter {
    pub caller: Caller,
    pub tenant: Tenant,
    pub since: Moment,
}

/// What a scheduler needs to know of a write.
pub struct Ticket<'a> {
    pub id: Version,
    /// If it must not pass the earlier writes of its key that say so too.
    pub ordered_by: Option<&'a Key>,
    pub range: RangeId,
    pub value_bytes: u64,
    pub waiter: &'a Waiter,
}

pub trait Scheduled {
    fn ticket(&self) -> Ticket<'_>;
}

/// What a scheduler's owner has room for.
pub struct Bounds {
    /// The memory for writes that wait.
    pub waiting_bytes: u64,
    /// See [`Window::is_full_for`].
    pub least_open_bytes: RangeInclusive<u64>,
    /// A write that is under way for longer no longer holds others up.
    pub counts_for: Duration,
    /// What writes wait for while the window is full.
    pub limit: Limit,
}

/// The owner's word on a write whose turn has come.
pub enum Verdict<E> {
    /// It takes so much of the window.
    Begin {
        bytes: u64,
    },
    /// Others may pass it.
    Wait(Limit),
    /// Others may pass it, but not bulk work. It waits for room, so it is a sign of overload.
    Hold(Limit),
    /// No write may begin now, nor any behind it.
    Stop(Limit),
    End(E),
}

pub enum Exit<E> {
    /// Call [`Scheduler::on_answer`] once it is answered.
    Begun,
    Refused(Limit),
    Ended(E),
}

/// A write that has left the line.
pub struct Served<T, E> {
    pub write: T,
    pub exit: Exit<E>,
    pub waited: (Limit, Duration),
}

/// A write's part of a line's accounts, from its arrival to its answer.
struct Account {
    is_bulk: bool,
    flow: Flow,
    party: Party,
    bytes: u64,
    waiter: Waiter,
}

struct Waiting<T> {
    write: T,
    account: Account,
    key_hash: Option<u64>,
    /// Another write of its key was waiting as it came.
    follows: bool,
    queued_at: Moment,
    /// What it was last found to wait for itself, and not just behind others.
    waits_for: Option<Limit>,
}

/// A start, and then the order of arrival.
type Place = (u64, u64);

struct Line<T> {
    /// Boxed, since the map shifts its values at each removal.
    waiting: BTreeMap<Place, Box<Waiting<T>>>,
    waiting_bytes: u64,
    /// Of the writes that others passed in the last round. They are no sign of overload.
    passed_bytes: u64,
    begun_bytes: u64,
    /// How many of the writes that wait are not the [heaviest](Window::is_heaviest) party's.
    light_writes: usize,
    /// Whether the last round left writes for lack of room.
    stands: bool,
    shares: Shares,
    pressure: Pressure,
}

/// The last ordered write of a key that waits.
#[derive(Default)]
struct Latest {
    is_bulk: bool,
    start: u64,
    writes: u32,
}

pub struct Scheduler<T> {
    /// The second is for bulk work.
    lines: [Line<T>; 2],
    keys: FxHashMap<u64, Latest>,
    begun: FxHashMap<Version, (Account, Slot)>,
    window: Window,
    arrivals: u64,
    /// What a write last had to wait for.
    limit: Limit,
}

impl<T: Scheduled> Scheduler<T> {
    pub fn new(limit: Limit) -> Self {
        let (keys, begun, window) = Default::default();
        Self { lines: [Line::new(), Line::new()], keys, begun, window, arrivals: 0, limit }
    }

    pub fn has_waiting(&self) -> bool {
        self.lines.iter().any(|line| !line.waiting.is_empty())
    }

    /// Gives the write back if it is refused.
    pub fn offer(&mut self, write: T, bounds: &Bounds, now: Moment) -> Result<(), (T, Limit)> {
        let Ticket { ordered_by, range, value_bytes, waiter, .. } = write.ticket();
        let (bytes, key_hash) = (value_bytes + OVERHEAD_BYTES, ordered_by.map(|key| checksum(key.raw())));
        let flow = Flow::new(waiter.tenant, range, value_bytes);
        let is_bulk = waiter.caller.is_bulk
            || key_hash.and_then(|hash| self.keys.get(&hash)).is_some_and(|latest| latest.is_bulk);
        // Bulk work may use only the memory that others leave.
        let taken_bytes = if is_bulk { self.lines[0].waiting_bytes } else { 0 };
        let line = &mut self.lines[usize::from(is_bulk)];
        if !line.takes(flow, bytes, waiter, bounds.waiting_bytes.saturating_sub(taken_bytes), now) {
            line.pressure.on_refused();
            return Err((write, self.limit));
        }
        let mut start = line.shares.open(flow, bytes);
        let mut follows = false;
        if let Some(latest) = key_hash.map(|hash| self.keys.entry(hash).or_default()) {
            if latest.is_bulk == is_bulk {
                start = start.max(latest.start);
            }
            follows = latest.writes > 0;
            *latest = Latest { is_bulk, start, writes: latest.writes + 1 };
        }
        self.arrivals += 1;
        line.waiting_bytes += bytes;
        let party = party(waiter.tenant, value_bytes, waiter.caller.is_bulk);
        line.light_writes += usize::from(!self.window.is_heaviest(party));
        let account = Account { is_bulk, flow, party, bytes, waiter: waiter.clone() };
        let waiting = Waiting { write, account, key_hash, follows, queued_at: now, waits_for: None };
        line.waiting.insert((start, self.arrivals), Box::new(waiting));
        Ok(())
    }

    /// Puts writes to `judge` in their order, for as long as there is room. It is told which of them are bulk work.
    pub fn round<E>(
        &mut self,
        bounds: &Bounds,
        now: Moment,
        mut judge: impl FnMut(&mut T, bool) -> Verdict<E>,
    ) -> Vec<Served<T, E>> {
        let (mut served, mut is_stopped) = (Vec::new(), false);
        for at in 0..self.lines.len() {
            let line = &mut self.lines[at];
            let (mut exits, mut overtaken, mut light_overtaken, mut light_left) = (Vec::new(), 0, 0, line.light_writes);
            (line.passed_bytes, line.stands) = (0, false);
            for (&place, waiting) in &mut line.waiting {
                // Others that send more than the heaviest party gets through stand behind all of its writes.
                if is_stopped || light_overtaken >= LOOK_AHEAD || (overtaken >= LOOK_AHEAD && light_left == 0) {
                    line.stands = true;
                    break;
                }
                let light = usize::from(!self.window.is_heaviest(waiting.account.party));
                light_left -= light;
                let caller = &waiting.account.waiter.caller;
                let timely_bytes = caller.deadline.and_then(|deadline| line.pressure.bytes_in(deadline - now));
                if caller.is_gone(now) || timely_bytes.is_some_and(|bytes| bytes < line.begun_bytes) {
                    exits.push((place, Exit::Refused(waiting.waits_for.unwrap_or(self.limit)), None));
                    continue;
                }
                // The next tick takes it out, unless it ends for a better reason.
                if line.pressure.has_outlasted(&waiting.account.waiter, now) {
                    continue;
                }
                let Account { party, bytes, .. } = waiting.account;
                let has_room = !self.window.is_full_for(party, &bounds.least_open_bytes) || self.window.dwarfs(bytes);
                if !has_room || (waiting.follows && overtaken > 0) {
                    (self.limit, line.stands, overtaken) = (bounds.limit, true, overtaken + 1);
                    light_overtaken += light;
                    continue;
                }
                match judge(&mut waiting.write, waiting.account.is_bulk) {
                    Verdict::Begin { bytes } => {
                        exits.push((place, Exit::Begun, Some(self.window.begin(waiting.account.party, bytes, now))))
                    }
                    Verdict::End(end) => exits.push((place, Exit::Ended(end), None)),
                    Verdict::Wait(limit) => {
                        (self.limit, waiting.waits_for) = (limit, Some(limit));
                        line.passed_bytes += waiting.account.bytes;
                    }
                    Verdict::Hold(limit) => (self.limit, line.stands) = (limit, true),
                    Verdict::Stop(limit) => (self.limit, line.stands, is_stopped) = (limit, true, true),
                }
            }
            if !line.stands {
                line.shares.on_idle();
            }
            is_stopped |= line.stands;
            served.extend(exits.into_iter().map(|(place, exit, slot)| self.remove(at, place, exit, slot, now)));
        }
        served
    }

    /// Takes out the writes that `ends`, and refuses those that have waited too long, wherever they are in line.
    pub fn on_tick<E>(
        &mut self,
        bounds: &Bounds,
        now: Moment,
        mut ends: impl FnMut(&T) -> Option<E>,
    ) -> Vec<Served<T, E>> {
        let mut served = Vec::new();
        for at in 0..self.lines.len() {
            let line = &self.lines[at];
            let exits = Vec::from_iter(line.waiting.iter().filter_map(|(&place, waiting)| {
                let refusal = Exit::Refused(waiting.waits_for.unwrap_or(self.limit));
                let is_over = line.pressure.has_outlasted(&waiting.account.waiter, now);
                Some((place, ends(&waiting.write).map(Exit::Ended).or(is_over.then_some(refusal))?))
            }));
            served.extend(exits.into_iter().map(|(place, exit)| self.remove(at, place, exit, None, now)));
        }
        for (_, (account, slot)) in self.begun.extract_if(|_, (_, slot)| now - slot.since > bounds.counts_for) {
            self.window.end(slot, now);
            self.lines[usize::from(account.is_bulk)].end_begun(&account, now);
        }
        self.window.on_tick(now);
        if self.has_waiting() {
            self.window.weigh(self.begun.values().map(|(_, slot)| slot));
        }
        for line in &mut self.lines {
            line.pressure.on_tick(line.stands && !line.waiting.is_empty(), self.window.moves(now));
            line.shares.on_tick();
            line.light_writes = line.waiting.values().filter(|it| !self.window.is_heaviest(it.account.party)).count();
            let bytes = line.waiting_bytes;
            assert!(bytes == 0 || !line.waiting.is_empty(), "an empty line is counted as {bytes} bytes");
        }
        served
    }

    pub fn on_answer(&mut self, id: Version, now: Moment) {
        if let Some((account, slot)) = self.begun.remove(&id) {
            self.window.on_answer(slot, now);
            self.lines[usize::from(account.is_bulk)].end_begun(&account, now);
        }
    }

    fn remove<E>(&mut self, at: usize, place: Place, exit: Exit<E>, slot: Option<Slot>, now: Moment) -> Served<T, E> {
        let line = &mut self.lines[at];
        let Waiting { write, account, key_hash, queued_at, waits_for, .. } =
            *line.waiting.remove(&place).expect("it was just found");
        line.waiting_bytes -= account.bytes;
        line.light_writes -= usize::from(!self.window.is_heaviest(account.party));
        if let Some(hash) = key_hash {
            let latest = self.keys.get_mut(&hash).expect("its key has a write that waits");
            latest.writes -= 1;
            if latest.writes == 0 {
                self.keys.remove(&hash);
            }
        }
        match slot {
            Some(slot) => {
                line.shares.on_begun(place.0);
                line.pressure.on_begun(account.bytes);
                line.begun_bytes += account.bytes;
                self.begun.insert(write.ticket().id, (account, slot));
            }
            None => line.end(&account, now),
        }
        Served { write, exit, waited: (waits_for.unwrap_or(self.limit), now - queued_at) }
    }
}

impl<T> Line<T> {
    fn new() -> Self {
        let (waiting, shares, pressure) = Default::default();
        let (waiting_bytes, passed_bytes, begun_bytes, light_writes, stands) = Default::default();
        Self { waiting, waiting_bytes, passed_bytes, begun_bytes, light_writes, stands, shares, pressure }
    }

    fn takes(&self, flow: Flow, bytes: u64, waiter: &Waiter, memory_bytes: u64, now: Moment) -> bool {
        let fits = |held_bytes, most_bytes, shared_bytes| {
            held_bytes <= shared_bytes || self.shares.is_within_share(flow, bytes, shared_bytes, most_bytes)
        };
        // The rest of the caller's time is for the answer's way back, and for errors in the estimate.
        let told = waiter.caller.deadline.map(|deadline| (deadline - now) * 3 / 4);
        let usual = self.pressure.usual_patience();
        let known = told.into_iter().chain(self.pressure.patience()).min().filter(|&time| time < usual);
        let patience = known.or((self.waiting.len() >= FEW_WRITES).then_some(usual));
        let ahead_bytes = self.waiting_bytes.saturating_sub(self.passed_bytes) + self.begun_bytes;
        // One that has waited elsewhere was let in there, and has only changed its leader or come the next step.
        let timely_bytes = patience
            .filter(|_| now - waiter.since + waiter.caller.waited < PROMPTLY)
            .and_then(|time| self.pressure.bytes_in(time));
        // Flows that have sent less will pass it.
        let slowness = if self.pressure.has_refused() && self.shares.is_ahead(flow) { 2 } else { 1 };
        fits(self.waiting_bytes, memory_bytes, memory_bytes)
            && timely_bytes.is_none_or(|most_bytes| fits(ahead_bytes, most_bytes, most_bytes / slowness))
    }

    fn end_begun(&mut self, account: &Account, now: Moment) {
        self.begun_bytes -= account.bytes;
        self.end(account, now);
    }

    fn end(&mut self, Account { flow, bytes, waiter, .. }: &Account, now: Moment) {
        self.shares.close(*flow, *bytes);
        self.pressure.on_ended(waiter.caller.has_left().then(|| now - waiter.since));
    }
}

impl Pressure {
    /// Whether the write's caller is gone, or is likely to be before it is done.
    fn has_outlasted(&self, waiter: &Waiter, now: Moment) -> bool {
        let longest = self.patience().map_or(WAIT_AT_MOST, |patience| WAIT_AT_MOST.min(patience * 3 / 2));
        waiter.caller.is_gone(now) || now - waiter.since > longest
    }
}
