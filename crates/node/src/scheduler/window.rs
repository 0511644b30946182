//! Bounds the writes that are under way, to what has lately been answered in half a second.
//!
//! A write that has been proposed or forwarded can't be taken back. Behind slow followers or links it would time out
//! with its outcome unknown, where one that still waits can be refused.

use super::Backlog;
use oncekv_types::Moment;
use oncekv_wire::Party;
use rustc_hash::FxHashMap;
use std::{ops::RangeInclusive, time::Duration};

/// Each tick.
const FADE: f64 = 0.8;
/// A write that takes longer shows how little its way carries, which is then remembered for [`SLOW_FOR`].
const SLOW_ANSWER: Duration = Duration::from_secs(1);
const SLOW_FOR: Duration = Duration::from_secs(5);
/// A capped disk may answer nothing for two ticks.
const MOVES_FOR: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Window {
    open: Backlog,
    answered_bytes: f64,
    answered_at: Moment,
    /// What the last slow answer showed to get through in [`SLOW_ANSWER`], and when it came.
    slow: Option<(u64, Moment)>,
    /// The party that had the most in it when it was last full, and what that has now.
    heaviest: Option<(Party, u64)>,
}

/// One write's part of a window.
pub struct Slot {
    pub since: Moment,
    party: Party,
    bytes: u64,
    /// With those that were under way before it.
    queued_bytes: u64,
}

impl Window {
    /// However little has been answered, it takes the most of `least_bytes`, or as little as the least if answers are slow.
    ///
    /// The heaviest party's writes don't count against the others, since its leader may be holding them to its ration.
    pub fn is_full_for(&self, party: Party, least_bytes: &RangeInclusive<u64>) -> bool {
        let least_bytes =
            self.slow.map_or(u64::MAX, |(bytes, _)| bytes).max(*least_bytes.start()).min(*least_bytes.end());
        let uncounted_bytes = self.heaviest.filter(|&(heaviest, _)| heaviest != party).map_or(0, |(_, bytes)| bytes);
        self.open.bytes() - uncounted_bytes > least_bytes.max(self.answered_bytes as u64)
    }

    pub fn is_heaviest(&self, party: Party) -> bool {
        self.heaviest.is_some_and(|(heaviest, _)| heaviest == party)
    }

    pub fn dwarfs(&self, bytes: u64) -> bool {
        self.open.dwarfs(bytes)
    }

    pub fn moves(&self, now: Moment) -> bool {
        now - self.answered_at < MOVES_FOR
    }

    pub fn begin(&mut self, party: Party, bytes: u64, now: Moment) -> Slot {
        self.open.add(bytes);
        self.heaviest.iter_mut().filter(|it| it.0 == party).for_each(|it| it.1 += bytes);
        Slot { since: now, party, bytes, queued_bytes: self.open.bytes() }
    }

    pub fn on_answer(&mut self, slot: Slot, now: Moment) {
        (self.answered_bytes, self.answered_at) = (self.answered_bytes + slot.bytes as f64, now);
        self.end(slot, now);
    }

    /// Also for a write that is not waited for any longer.
    pub fn end(&mut self, slot: Slot, now: Moment) {
        let took = now - slot.since;
        if took > SLOW_ANSWER {
            self.slow = Some(((slot.queued_bytes as f64 * SLOW_ANSWER.div_duration_f64(took)) as u64, now));
        }
        self.open.remove(slot.bytes);
        self.heaviest.iter_mut().filter(|it| it.0 == slot.party).for_each(|it| it.1 -= slot.bytes);
    }

    /// `slots` are all that it has.
    pub fn weigh<'a>(&mut self, slots: impl Iterator<Item = &'a Slot>) {
        let mut parties = FxHashMap::<Party, u64>::default();
        slots.for_each(|slot| *parties.entry(slot.party).or_default() += slot.bytes);
        self.heaviest = parties.into_iter().max_by_key(|&(_, bytes)| bytes);
    }

    pub fn on_tick(&mut self, now: Moment) {
        self.answered_bytes *= FADE;
        self.slow.take_if(|(_, at)| now - *at > SLOW_FOR);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn party(tenant: &str) -> Party {
        Party { tenant: oncekv_types::NameHash::of(tenant), kind: oncekv_wire::PartyKind::Small }
    }

    #[test]
    fn a_window_that_one_party_has_filled_has_as_much_room_for_the_others() {
        let mut window = Window::default();
        let heavy = window.begin(party("import"), 1001, Moment::default());
        window.weigh([&heavy].into_iter());
        assert_eq!(["import", "user"].map(|it| window.is_full_for(party(it), &(1000..=1000))), [true, false]);
        window.begin(party("user"), 1001, Moment::default());
        assert!(window.is_full_for(party("third"), &(1000..=1000)));
    }

    #[test]
    fn the_bound_grows_with_what_is_answered_and_fades_with_time() {
        let (mut window, now, least_bytes) = (Window::default(), Moment::default(), &(100..=100));
        let first = window.begin(party("a"), 1000, now);
        assert!(window.is_full_for(party("a"), least_bytes));
        assert!(window.dwarfs(10) && !window.dwarfs(100));
        window.on_answer(first, now);
        let second = window.begin(party("a"), 900, now);
        assert!(!window.is_full_for(party("a"), least_bytes));
        window.on_tick(now);
        assert!(window.is_full_for(party("a"), least_bytes));
        window.end(second, now);
        assert!(!window.is_full_for(party("a"), least_bytes));
    }
}
