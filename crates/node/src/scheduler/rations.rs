//! Keeps one party's backlog out of the disks' queues, where every other write would wait behind it.
//!
//! A fair order at the leader is not enough, since links and disks are first come, first served. So each member tells
//! its leaders of its disk's virtual queue, and a party may have only its *ration* of that from one leader. A ration
//! shrinks for as long as its party is *hungry*: it wants more, here or on a peer. So whoever asks for less than there
//! is goes at once, and those who want it all share the rest equally. A party that keeps to its
//! [habit](super::habits) is not hungry, whatever its backlog. A tenant's large writes are never held to less than a
//! third of its bytes. Among many parties of which none stands out, there are no rations until the line is long. See `journal/rations.md`.

use super::{Tenant, habits::Habits};
use oncekv_types::{Moment, NameHash, NodeId};
use oncekv_wire::{DiskQueue, Party, PartyKind};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// In time of the disk.
const FULL_RATION: Duration = Duration::from_millis(150);
/// With more than this, one follower alone doesn't hold up small writes. It may be working off a stall, and a majority
/// can do without it.
const MODEST_RATION: Duration = Duration::from_millis(40);
/// The most for a party that has left its habit, unless another has made the queue. A full one would fill the real queues
/// before its hunger showed.
const FIRST_RATION: Duration = Duration::from_millis(25);
const BULK_RATION: Duration = Duration::from_millis(20);
/// A party that has not made the queue keeps its full ration for so long, which works off the backlog of a second.
const GRACE_TICKS: f64 = 25.0;
const MOST_HUNGRY_TICKS: f64 = 250.0;
/// Each tick in which a party has had all that it wanted.
const FADE: f64 = 0.95;
const LARGE_BYTES: u64 = 1 << 20;
/// A tenant's large writes give way only while its small ones have had less than this many times their bytes.
const SMALL_PER_LARGE: f64 = 2.0;
/// A party with more of a leader's bytes stands out. Of two, one always does.
const DOMINANT_SHARE: f64 = 0.4;
/// In time of the disk. Everyone can wait behind a shorter line.
const LONG_LINE: Duration = Duration::from_millis(250);
/// How long a small write shows that there is someone to leave room for, and how long a disk's speed is remembered.
const REMEMBERED_FOR: Duration = Duration::from_secs(2);
/// A shorter queue holds up nobody. It is also the least time between two reports to a leader.
const WORTH_TELLING: Duration = Duration::from_millis(10);
/// A leader hears so many times in the time that the queue takes.
const REPORTS_A_QUEUE: u32 = 4;
/// A large write may join a queue of one part in so many of its wait. It waits for at most so many like itself.
const TURN_LEAD_PART: u32 = 16;
const MOST_TURNS: u32 = 6;
const TURNS_FROM_TICKS: u8 = 5;
/// After a write has waited, here or on a peer, or a queue has been more than modest.
const CONTENDED_FOR: Duration = Duration::from_millis(300);

pub fn party(tenant: Tenant, value_bytes: u64, is_bulk: bool) -> Party {
    let by_size = if value_bytes < LARGE_BYTES { PartyKind::Small } else { PartyKind::Large };
    Party { tenant: tenant.0, kind: if is_bulk { PartyKind::Bulk } else { by_size } }
}

struct Queue {
    empty_at: Moment,
    bytes_per_s: u64,
}

/// What a party had in a queue, as of some moment.
struct Used {
    time: Duration,
    at: Moment,
    /// When its last write began, and what that takes.
    last: (Moment, Duration),
}

impl Used {
    /// Leaders that each began a large write as the queue ran out would put several before the next small one. So the one
    /// that has waited longest goes a little sooner, and tells the others.
    fn has_turn(&self, queue: Duration, now: Moment) -> bool {
        let waited = now - self.last.0;
        // While its own write is in the queue, its ration decides.
        queue <= WORTH_TELLING + waited / TURN_LEAD_PART
            || !(self.last.1 * 3 / 2..MOST_TURNS * self.last.1).contains(&waited)
    }
}

#[derive(Default)]
struct Hunger {
    ticks: f64,
    is_held_in_tick: bool,
    is_refused_in_tick: bool,
}

#[derive(Default)]
pub struct Rations {
    queues: FxHashMap<NodeId, Queue>,
    used: FxHashMap<(Party, NodeId), Used>,
    hungry: FxHashMap<Party, Hunger>,
    habits: Habits,
    contended_until: Moment,
    /// As of the last tick.
    hungriest: Option<(Party, u8)>,
    all_hungry_ticks: f64,
    /// The party with the most in line, likewise.
    largest: Option<Party>,
    is_line_long: bool,
    /// The last two tenants with small writes, here or on a peer, the later first.
    small_writers: [Option<(NameHash, Moment)>; 2],
    own_small_writer: Option<(NameHash, Moment)>,
    reports_due_at: FxHashMap<NodeId, Moment>,
    to_warn: Vec<NodeId>,
}

impl Rations {
    /// A client's write has come to this leader.
    pub fn on_write(&mut self, party: Party, now: Moment) {
        if party.kind == PartyKind::Small {
            self.own_small_writer = Some((party.tenant, now));
            self.note_small_writer(party.tenant, now);
        }
    }

    /// The line had no room for its write. If one party's backlog has filled that, others that want it all show only so.
    pub fn on_refused(&mut self, party: Party) {
        self.hungry.entry(party).or_default().is_refused_in_tick = true;
    }

    fn note_small_writer(&mut self, tenant: NameHash, now: Moment) {
        let [last, other] = &mut self.small_writers;
        *other = last.replace((tenant, now)).filter(|&(before, _)| before != tenant).or(*other);
    }

    pub fn set_queue(&mut self, node: NodeId, (length, bytes_per_s): (Duration, u64), now: Moment) {
        if length > MODEST_RATION {
            self.contended_until = now + CONTENDED_FOR;
        }
        self.queues.insert(node, Queue { empty_at: now + length, bytes_per_s: bytes_per_s.max(1) });
    }

    /// What to tell a leader that has sent entries, if anything.
    pub fn report(&mut self, leader: NodeId, (length, bytes_per_s): (Duration, u64), now: Moment) -> Option<DiskQueue> {
        let due_at = self.reports_due_at.entry(leader).or_default();
        if length < WORTH_TELLING || now < *due_at {
            return None;
        }
        *due_at = now + WORTH_TELLING.max(length / REPORTS_A_QUEUE);
        Some(DiskQueue {
            length_ms: length.as_millis() as u16,
            bytes_per_s,
            small_writer: self.own_small_writer.filter(|&(_, at)| now - at < REMEMBERED_FOR).map(|(tenant, _)| tenant),
            hungriest: self.hungriest,
        })
    }

    pub fn on_report(&mut self, node: NodeId, report: DiskQueue, now: Moment) {
        self.set_queue(node, (Duration::from_millis(report.length_ms.into()), report.bytes_per_s), now);
        report.small_writer.into_iter().for_each(|tenant| self.note_small_writer(tenant, now));
        if let Some((party, ticks)) = report.hungriest {
            // Unfaded, it could go back and forth for ever.
            let hunger = self.hungry.entry(party).or_default();
            if f64::from(ticks) * FADE > hunger.ticks {
                (hunger.ticks, self.contended_until) = (f64::from(ticks) * FADE, now + CONTENDED_FOR);
            }
        }
    }

    /// A party that is alone may fill the queues, which gets the most out of the disks.
    fn has_neighbours(&self, party: Party, now: Moment) -> bool {
        let is_other = |tenant| party != Party { tenant, kind: PartyKind::Small };
        self.small_writers.iter().flatten().any(|&(tenant, at)| now - at < REMEMBERED_FOR && is_other(tenant))
    }

    /// A fixed crowd that saves for many tenants would gather behind whichever was held, and leave the disks short of work.
    fn apply_to(&self, party: Party, now: Moment) -> bool {
        let is_called_for =
            party.kind == PartyKind::Bulk || self.is_line_long || self.habits.largest_share() > DOMINANT_SHARE;
        is_called_for && !self.queues.is_empty() && self.has_neighbours(party, now)
    }

    /// Whether these are large writes that have had less than their part of their tenant's bytes. If those waited, a fixed
    /// crowd's clients would gather behind them, while the few that were left filled the disks with small ones.
    fn is_owed_its_part(&self, party: Party) -> bool {
        let small_bytes = self.habits.recent_bytes(Party { kind: PartyKind::Small, ..party });
        party.kind == PartyKind::Large && SMALL_PER_LARGE * self.habits.recent_bytes(party) < small_bytes
    }

    /// Whether it may have made the queue. Others that have just had a hitch are hungrier than an import that begins then.
    fn is_suspect(&self, party: Party) -> bool {
        self.largest == Some(party) || self.hungriest.is_none_or(|(hungriest, _)| hungriest == party)
    }

    /// A party that the hungriest has only just pushed into a backlog must get more than that one, or it would never
    /// get out.
    fn ration(&self, party: Party) -> Duration {
        match (party.kind, self.hungry.get(&party)) {
            (PartyKind::Bulk, _) => self.hungriest.map_or(BULK_RATION, |(it, _)| BULK_RATION.min(self.ration(it) / 2)),
            _ if self.habits.is_kept_by(party) => FULL_RATION,
            (_, Some(&Hunger { ticks, .. })) if ticks > GRACE_TICKS || self.is_suspect(party) => {
                let most_ticks = ticks.max(self.hungriest.map_or(0.0, |(_, ticks)| ticks.into()));
                // Several imports would otherwise keep the queue at its longest, where it holds nobody back.
                // It takes two rations to keep the disks busy for two.
                let sharers = (self.all_hungry_ticks / most_ticks.max(1.0) - 1.0).max(1.0);
                FULL_RATION.div_f64(((1.0 + ticks) / (1.0 + most_ticks).sqrt()).max(1.0) * sharers)
            }
            _ => FULL_RATION,
        }
    }

    /// Whether the party may begin another write to these members.
    pub fn allows(&mut self, party: Party, leader: NodeId, members: impl Iterator<Item = NodeId>, now: Moment) -> bool {
        if !self.apply_to(party, now) || self.is_owed_its_part(party) {
            return true;
        }
        let ration = self.ration(party);
        let (mut is_held, mut may_pass_one) = (false, party.kind == PartyKind::Small && ration > MODEST_RATION);
        let is_trusted = self.habits.is_kept_by(party) || !self.is_suspect(party);
        let ration = if is_trusted { ration } else { ration.min(FIRST_RATION) };
        let takes_turns = party.kind == PartyKind::Large
            && self.hungriest.is_some_and(|(it, ticks)| it == party && ticks >= TURNS_FROM_TICKS);
        for node in members {
            let Some((used, queue)) = self.used.get_mut(&(party, node)).zip(self.queues.get(&node)) else { continue };
            // A ration gets through in the time that the queue takes.
            let length = (queue.empty_at - now).max(Duration::from_micros(1));
            let drained = ration.mul_f64((now - used.at).div_duration_f64(length));
            (used.time, used.at) = (used.time.saturating_sub(drained).min(length), now);
            is_held |= takes_turns && !used.has_turn(length, now);
            is_held |= used.time > ration && (node == leader || !std::mem::take(&mut may_pass_one));
        }
        if is_held {
            self.hungry.entry(party).or_default().is_held_in_tick = true;
        }
        !is_held
    }

    pub fn spend(&mut self, party: Party, members: impl Iterator<Item = NodeId>, bytes: u64, now: Moment) {
        self.habits.on_begun(party, bytes);
        if !self.apply_to(party, now) {
            return;
        }
        for node in members {
            let Some(queue) = self.queues.get_mut(&node) else { continue };
            let time = Duration::from_nanos(bytes * 1_000_000_000 / queue.bytes_per_s);
            queue.empty_at = queue.empty_at.max(now) + time;
            let used =
                self.used.entry((party, node)).or_insert(Used { time: Duration::ZERO, at: now, last: (now, time) });
            (used.time, used.last) = (used.time + time, (now, time));
            if party.kind == PartyKind::Large {
                self.reports_due_at.remove(&node);
                self.to_warn.push(node);
            }
        }
    }

    /// The members of large writes that have just begun. As leaders, they should hear of those before the values arrive.
    pub fn take_warned(&mut self) -> Vec<NodeId> {
        std::mem::take(&mut self.to_warn)
    }

    pub fn are_in_use(&self) -> bool {
        !self.used.is_empty()
    }

    /// `waiting` has each party's bytes in line.
    pub fn on_tick(&mut self, waiting: &FxHashMap<Party, u64>, now: Moment) {
        self.largest = waiting.iter().max_by_key(|&(_, bytes)| bytes).map(|(&party, _)| party);
        let all_bytes: u64 = waiting.values().sum();
        self.is_line_long =
            self.queues.values().any(|queue| all_bytes as f64 > queue.bytes_per_s as f64 * LONG_LINE.as_secs_f64());
        // It has made the line, even if it is alone so far, or the disks' speeds are not known yet.
        if let Some(party) = self.largest.filter(|party| waiting[party] > all_bytes / 4 * 3) {
            self.hungry.entry(party).or_default().is_held_in_tick = true;
        }
        self.hungry.retain(|party, Hunger { ticks, is_held_in_tick, is_refused_in_tick }| {
            let is_held = std::mem::take(is_held_in_tick) && waiting.contains_key(party);
            let wants_more = (std::mem::take(is_refused_in_tick) || is_held) && !self.habits.is_kept_by(*party);
            *ticks = if wants_more { MOST_HUNGRY_TICKS.min(*ticks + 1.0) } else { *ticks * FADE };
            *ticks >= 0.5 && party.kind != PartyKind::Bulk
        });
        let greedy = self.hungry.iter().filter(|&(&party, _)| !self.habits.is_kept_by(party));
        self.all_hungry_ticks = greedy.clone().map(|(_, hunger)| hunger.ticks).sum();
        self.hungriest = greedy.map(|(&party, hunger)| (party, hunger.ticks as u8)).max_by_key(|it| it.1);
        if !waiting.is_empty() {
            self.contended_until = now + CONTENDED_FOR;
        }
        self.habits.on_tick(now < self.contended_until);
        self.queues.retain(|_, queue| now - queue.empty_at < REMEMBERED_FOR);
        self.used.retain(|_, used| now - used.at < REMEMBERED_FOR);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_import_that_begins_just_after_the_others_hitch_keeps_no_full_ration() {
        let [others, import] = ["user", "import"].map(|name| party(Tenant(NameHash::of(name)), 1, false));
        let mut rations = Rations::default();
        for (ticks, import_bytes) in [(20, 0), (5, 100)] {
            let waiting = FxHashMap::from_iter([(others, 1), (import, import_bytes)]);
            (0..ticks).for_each(|_| rations.on_tick(&waiting, Moment::default()));
        }
        assert_eq!(rations.hungriest.map(|(party, _)| party), Some(others));
        assert!(rations.ration(import) < FULL_RATION);
    }
}
