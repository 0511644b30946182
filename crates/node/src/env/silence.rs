//! Suspects a peer of being dead, long before it counts as down. No answer depends on this.
//!
//! A peer that owes an answer and sends nothing at all is *probed*. So peers that are idle or that answer cost no messages.
//!
//! It is *quiet* once a probe or a ping is late, and requests look for another. A wrong guess costs a few messages.
//! It is *overdue* once that has lasted far longer than its usual pauses, and its followers then replace it. A wrong guess
//! costs an election, which is shorter than the pause that caused it. Only repeated pauses make this node more patient.

use crate::TICK;
use oncekv_types::{Moment, NodeId};
use std::{collections::BTreeMap, time::Duration};

/// While a peer is awaited. If a look comes later than twice this, the rest doesn't count: this node may have been paused.
const LOOK_EVERY: Duration = Duration::from_millis(10);
const PROBE_AFTER: Duration = Duration::from_millis(20);
/// These two count from the first probe or ping, and two round trips are added.
const QUIET_AFTER: Duration = Duration::from_millis(30);
const OVERDUE_AFTER: Duration = Duration::from_millis(160);
/// TCP sends a lost packet again only after 200 ms, unless a later one shows the gap.
const PROBE_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// A longer silence was an outage, and says nothing of how busy a machine is.
const LONGEST_DELAY: Duration = TICK.saturating_mul(super::peers::DOWN_AFTER_TICKS as u32);
/// Patience is twice the delay that has been seen this often within [`MEMORY`].
const REPEATED: usize = 3;
const MEMORY: Duration = Duration::from_secs(35);
/// For so long after a peer has gone, its ranges' elections don't wait for ticks.
const HURRY_FOR: Duration = Duration::from_millis(500);

/// The recent ones that are long enough to matter, each with its end.
#[derive(Default)]
struct Delays(Vec<(Moment, Duration)>);

impl Delays {
    fn note(&mut self, now: Moment, delay: Duration) {
        if (OVERDUE_AFTER / 2..LONGEST_DELAY).contains(&delay) {
            self.0.retain(|&(at, _)| now - at < MEMORY);
            self.0.push((now, delay));
        }
    }

    fn patience(&self, now: Moment) -> Duration {
        let mut recent = Vec::from_iter(self.0.iter().filter(|&&(at, _)| now - at < MEMORY).map(|&(_, delay)| delay));
        recent.sort_unstable();
        2 * recent.into_iter().nth_back(REPEATED - 1).unwrap_or_default()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Suspicion {
    #[default]
    None,
    Quiet,
    Overdue,
}

/// For any message from a peer.
#[derive(Clone, Copy)]
struct Wait {
    looked_at: Moment,
    probe_at: Moment,
    /// For how long this node has run since the first probe or ping.
    unanswered_for: Option<Duration>,
    suspicion: Suspicion,
    is_deposed: bool,
}

#[derive(Default)]
struct Silence {
    heard_at: Moment,
    wait: Option<Wait>,
    delays: Delays,
    /// The tick and the time of the ping that is being timed.
    timed_ping: Option<(u64, Moment)>,
    round_trip: Option<Duration>,
}

#[derive(Default)]
pub struct Silences {
    now: Moment,
    all: BTreeMap<NodeId, Silence>,
    /// Those that have a wait, unless it has outlasted the longest delay.
    awaited: Vec<NodeId>,
    /// How late this node's ticks have come. What holds it up may hold up its peers too.
    lateness: Delays,
    look_at: Moment,
    hurry_until: Moment,
    has_changed: bool,
}

impl Silences {
    pub fn set_now(&mut self, now: Moment) {
        self.now = now;
    }

    fn wait(&mut self, node: NodeId, probe_at: impl FnOnce(&Silence) -> Moment) -> &mut Wait {
        let (now, silence) = (self.now, self.all.entry(node).or_default());
        let probe_at = probe_at(silence).max(now);
        let wait = silence.wait.get_or_insert_with(|| {
            if self.awaited.is_empty() && self.look_at <= now && self.hurry_until <= now {
                self.look_at = now + LOOK_EVERY;
            }
            self.awaited.push(node);
            Wait { looked_at: now, probe_at, unanswered_for: None, suspicion: Suspicion::None, is_deposed: false }
        });
        if wait.unanswered_for.is_none() {
            wait.probe_at = wait.probe_at.min(probe_at);
            self.look_at = self.look_at.min(wait.probe_at);
        }
        wait
    }

    /// It has been sent something that it will answer.
    pub fn expect(&mut self, node: NodeId) {
        let now = self.now;
        self.wait(node, |_| now + PROBE_AFTER);
    }

    /// Somebody else may have waited for it already.
    pub fn check(&mut self, node: NodeId) {
        self.wait(node, |silence| silence.heard_at + PROBE_AFTER);
    }

    pub fn on_ping(&mut self, node: NodeId, tick: u64) {
        let now = self.now;
        let wait = self.wait(node, |_| now + PROBE_AGAIN_AFTER);
        if wait.unanswered_for.is_none() {
            (wait.looked_at, wait.probe_at, wait.unanswered_for) = (now, now + PROBE_AGAIN_AFTER, Some(Duration::ZERO));
        }
        self.all.entry(node).and_modify(|silence| _ = silence.timed_ping.get_or_insert((tick, now)));
    }

    /// For the ping of that tick.
    pub fn on_pong(&mut self, node: NodeId, tick: u64) {
        let Some(silence) = self.all.get_mut(&node) else { return };
        if let Some((_, at)) = silence.timed_ping.take_if(|it| it.0 <= tick).filter(|it| it.0 == tick) {
            // One pause must not count for much.
            let usual = silence.round_trip.unwrap_or((self.now - at).min(OVERDUE_AFTER));
            let took = (self.now - at).min(2 * usual + LOOK_EVERY);
            silence.round_trip = Some(took.min((usual * 3 + took) / 4));
        }
    }

    /// Any message will do, since a busy node's answer may wait behind others.
    pub fn on_message(&mut self, node: NodeId) {
        let Some(silence) = self.all.get_mut(&node) else { return };
        silence.heard_at = self.now;
        if let Some(wait) = silence.wait.take() {
            silence.delays.note(self.now, wait.unanswered_for.unwrap_or_default());
            self.end(node, wait);
        }
    }

    /// The time that it takes to come back is no delay.
    pub fn on_link_down(&mut self, node: NodeId) {
        let Some(silence) = self.all.get_mut(&node) else { return };
        silence.timed_ping = None;
        silence.wait.take().into_iter().for_each(|wait| self.end(node, wait));
    }

    pub fn forget(&mut self, node: NodeId) {
        self.on_link_down(node);
        self.all.remove(&node);
    }

    fn end(&mut self, node: NodeId, wait: Wait) {
        self.awaited.retain(|&it| it != node);
        self.has_changed |= wait.suspicion != Suspicion::None;
    }

    /// One of its ranges has another leader.
    pub fn on_deposed(&mut self, node: NodeId) {
        let wait = self.all.get_mut(&node).and_then(|silence| silence.wait.as_mut());
        wait.into_iter().for_each(|wait| wait.is_deposed |= wait.suspicion >= Suspicion::Quiet);
    }

    /// Whether it was replaced during a silence that has by now lasted so long.
    pub fn is_deposed_and_silent_for(&self, node: NodeId, time: Duration) -> bool {
        self.wait_for(node).is_some_and(|wait| wait.is_deposed && wait.unanswered_for >= Some(time))
    }

    pub fn note_lateness(&mut self, late: Duration) {
        self.lateness.note(self.now, late);
    }

    /// A peer has gone.
    pub fn hurry(&mut self) {
        (self.look_at, self.hurry_until) = (self.now, self.now + HURRY_FOR);
    }

    pub fn is_hurried(&self) -> bool {
        self.now < self.hurry_until
    }

    pub fn next_look(&self) -> Option<Moment> {
        (!self.awaited.is_empty() || self.is_hurried()).then_some(self.look_at)
    }

    /// If a look is due, it gives the peers to probe. Call it after the turn's messages.
    pub fn look(&mut self) -> Option<Vec<NodeId>> {
        let now = self.now;
        self.next_look().filter(|&at| at <= now)?;
        self.look_at = now + LOOK_EVERY;
        let mut probes = Vec::new();
        self.awaited.retain(|node| {
            let silence = self.all.get_mut(node).expect("it is awaited");
            let wait = silence.wait.as_mut().expect("it is awaited");
            let step = (now - std::mem::replace(&mut wait.looked_at, now)).min(2 * LOOK_EVERY);
            wait.unanswered_for.iter_mut().for_each(|time| *time += step);
            if now >= wait.probe_at && wait.suspicion < Suspicion::Overdue {
                probes.push(*node);
                wait.probe_at = now + PROBE_AGAIN_AFTER;
                wait.unanswered_for.get_or_insert_default();
            }
            self.look_at = self.look_at.min(if wait.unanswered_for.is_none() { wait.probe_at } else { self.look_at });
            let unanswered_for = wait.unanswered_for.unwrap_or_default();
            let late = unanswered_for.saturating_sub(2 * silence.round_trip.unwrap_or(OVERDUE_AFTER));
            if late >= QUIET_AFTER && wait.suspicion < Suspicion::Overdue {
                let patience = || silence.delays.patience(now).max(self.lateness.patience(now));
                let is_overdue = late >= OVERDUE_AFTER && unanswered_for >= patience();
                let suspicion = if is_overdue { Suspicion::Overdue } else { Suspicion::Quiet };
                self.has_changed |= std::mem::replace(&mut wait.suspicion, suspicion) != suspicion;
                self.hurry_until = if is_overdue { now + HURRY_FOR } else { self.hurry_until };
            }
            unanswered_for < LONGEST_DELAY
        });
        Some(probes)
    }

    /// Whether any peer has become quiet or overdue, or has ceased to be.
    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    fn wait_for(&self, node: NodeId) -> Option<&Wait> {
        self.all.get(&node)?.wait.as_ref()
    }

    pub fn has_heard_since(&self, node: NodeId, since: Moment) -> bool {
        self.all.get(&node).is_some_and(|silence| silence.heard_at > since)
    }

    /// It may be overdue too.
    pub fn is_quiet(&self, node: NodeId) -> bool {
        self.wait_for(node).is_some_and(|wait| wait.suspicion >= Suspicion::Quiet)
    }

    pub fn is_overdue(&self, node: NodeId) -> bool {
        self.wait_for(node).is_some_and(|wait| wait.suspicion == Suspicion::Overdue)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: NodeId = NodeId(2);

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    fn with_round_trip(round_trip: Duration) -> Silences {
        let mut silences = Silences::default();
        silences.on_ping(PEER, 1);
        silences.set_now(Moment(round_trip));
        silences.on_message(PEER);
        silences.on_pong(PEER, 1);
        silences
    }

    /// Returns how many probes were sent.
    fn run_for(silences: &mut Silences, time: Duration) -> usize {
        let (end, mut probes) = (silences.now + time, 0);
        while let Some(at) = silences.next_look().filter(|&at| at <= end) {
            silences.set_now(at.max(silences.now));
            probes += silences.look().map_or(0, |nodes| nodes.len());
        }
        silences.set_now(end);
        probes
    }

    /// The peer answers a call only after that long. Returns whether it was overdue by then.
    fn pause(silences: &mut Silences, time: Duration) -> bool {
        silences.expect(PEER);
        run_for(silences, time);
        let is_overdue = silences.is_overdue(PEER);
        silences.on_message(PEER);
        is_overdue
    }

    #[test]
    fn a_peer_that_answers_or_owes_nothing_is_not_probed() {
        let silences = &mut with_round_trip(ms(1));
        silences.expect(PEER);
        assert_eq!(run_for(silences, ms(15)), 0);
        silences.on_message(PEER);
        assert_eq!((silences.next_look(), run_for(silences, ms(5000))), (None, 0));
    }

    #[test]
    fn only_repeated_pauses_make_it_more_patient_and_only_for_a_while() {
        let silences = &mut with_round_trip(ms(1));
        assert_eq!([170, 200].map(|time| pause(silences, ms(time))), [false, true]);
        run_for(silences, 2 * MEMORY);
        assert_eq!([500; 5].map(|time| pause(silences, ms(time))), [true, true, true, false, false]);
        run_for(silences, 2 * MEMORY);
        assert!(pause(silences, ms(200)));
    }

    #[test]
    fn its_own_pause_is_not_held_against_a_peer() {
        let silences = &mut with_round_trip(ms(1));
        silences.on_ping(PEER, 2);
        silences.set_now(silences.now + ms(1000));
        silences.look();
        assert!(!silences.is_quiet(PEER));
    }

    #[test]
    fn a_far_peer_is_given_its_round_trips() {
        let silences = &mut with_round_trip(ms(100));
        silences.expect(PEER);
        run_for(silences, ms(200));
        assert!(!silences.is_quiet(PEER));
        run_for(silences, ms(200));
        assert!(silences.is_overdue(PEER));
    }
}
