//! Stamps order the changes of a range's keys, and tombstones remember its deletes. Both begin with format 5.
//!
//! Invariant: a key's next change has a greater stamp than its range has now. The log alone decides that. The cluster's time
//! only keeps the stamps of different ranges near each other, so a stamp is no date, and doesn't order two ranges.

use crate::{
    BlindSpans, ClusterTime, FolderDigest, Past, PurgedFolders, Skips, Span, format::is_default,
    timeouts::LONGEST_PAUSE,
};
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};

/// Zero is that of everything from before format 5.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode, CborLen,
)]
#[cbor(transparent)]
pub struct Stamp(#[n(0)] pub u64);

/// Among the low bits of a skip's end. One that a forced recovery has left has none.
const IS_OF_RUN: u16 = 1 << 15;

/// Until it has heard that format 7 is active, a node begins moves that leave no record.
const FORMAT_SPREADS_WITHIN_MS: u64 = 60_000;

impl Stamp {
    /// Whether two ranges have ended their skips of the same stop with these.
    pub(crate) fn ends_same_stop_as(self, other: Self) -> bool {
        let is_near = self.reached_at().0.abs_diff(other.reached_at().0) <= LONGEST_PAUSE.as_millis() as u64;
        self == other || (is_near && self.0 as u16 == other.0 as u16 && self.ends_a_stop())
    }

    /// For the end of a skip.
    pub(crate) fn ends_a_stop(self) -> bool {
        self.0 as u16 >= IS_OF_RUN
    }

    /// No entry that is proposed from then on gets a lesser one.
    pub fn at(time: ClusterTime) -> Self {
        Self(time.0 << 16)
    }

    /// The first time whose stamp is no less.
    pub fn reached_at(self) -> ClusterTime {
        ClusterTime(self.0.div_ceil(1 << 16))
    }
}

/// What a deleted key leaves behind, until it is put again, or the tombstone is erased.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Tombstone {
    #[n(0)]
    pub stamp: Stamp,
    /// The deleted value's.
    #[n(1)]
    pub modified_unix_ms: u64,
    /// It covers that value too.
    #[n(2)]
    pub past: Past,
    /// Its [identity](crate::Item::identity), by which a restore of that very value is known.
    #[n(3)]
    pub identity: Option<u64>,
    /// A replay on a damaged index has left it, and the delete may have been refused elsewhere.
    #[cbor(n(4), default, skip_if = "is_default")]
    pub is_guess: bool,
}

/// What a leader adds to each entry, so that applying it needs no clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct EntryTime {
    #[n(0)]
    pub cluster: ClusterTime,
    #[n(1)]
    pub unix_ms: u64,
    /// A member's index is short of room, so a delete raises the horizon in place of leaving a tombstone.
    #[cbor(n(2), default, skip_if = "is_default")]
    pub skips_tombstones: bool,
    /// Covers all that format 4 has deleted from the range, for as long as that [may not](Stamps::covers_format_4).
    #[n(3)]
    pub format_4: Option<Past>,
    /// Format 6. When the cluster began to run again after all its nodes were down, if the range may have had no entry since.
    #[n(4)]
    pub resumed: Option<ClusterTime>,
    /// Format 6. The [`Stamped::rules`](crate::Stamped::rules) of the values that it writes.
    #[n(5)]
    pub rules: Option<std::num::NonZeroU64>,
    /// Format 6. With `resumed`, a random number that the nodes share from then on. A merge with a range that has no stamps has it too.
    #[n(6)]
    pub run: Option<u16>,
    /// Format 7, until the range [does](Stamps::tracks_histories).
    #[cbor(n(7), default, skip_if = "is_default")]
    pub tracks_histories: bool,
    /// Format 7, until the range has its [`Stamps::blind`].
    #[cbor(n(8), default, skip_if = "is_default")]
    pub notes_blind_spans: bool,
}

/// A range's part. All its replicas have the same at each entry, but for `own_delays`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Stamps {
    /// No row of the range has a greater one.
    #[n(0)]
    pub last: Stamp,
    /// A user's key that was deleted with a greater stamp than this has a tombstone, or has been put again.
    #[n(1)]
    pub horizon: Stamp,
    /// Stands for the past of each key that has neither an item nor a tombstone.
    #[n(2)]
    pub erased: Past,
    /// Whether those two allow for the deletes of format 4, which left nothing in the range.
    #[n(3)]
    pub covers_format_4: bool,
    /// No write with a [brief key](crate::Brief) that the range has applied has a later time.
    #[cbor(n(4), default, skip_if = "is_default")]
    pub latest_brief_ms: u64,
    /// Until it has, a put of a new key is spared the look for one.
    #[cbor(n(5), default, skip_if = "is_default")]
    pub has_had_tombstones: bool,
    /// How many intents and decisions of open batches it has. With none, no write or read looks for one.
    #[cbor(n(6), default, skip_if = "is_default")]
    pub intents: u64,
    /// Until then a purge may be under way. An item that moved with its base could get behind that, so it is written anew.
    #[n(7)]
    pub bases_stay_until: Option<ClusterTime>,
    /// Of the last entry in which a key took the blobs of another.
    #[cbor(n(8), default, skip_if = "is_default")]
    pub last_move: Stamp,
    /// Whether it has ever kept a version. Until then, nothing looks for one.
    #[cbor(n(9), default, skip_if = "is_default")]
    pub has_kept: bool,
    /// The serial of the last change of the [rules](crate::Rules) that may bear on its keys.
    #[cbor(n(10), default, skip_if = "is_default")]
    pub rules: u64,
    /// Until it has had a value with an expiry of its own, its leader looks for none.
    #[cbor(n(11), default, skip_if = "is_default")]
    pub has_had_expiries: bool,
    /// No change applies whose [ticket](crate::Ticket) is earlier.
    #[cbor(n(12), default, skip_if = "is_default")]
    pub mirror_fence: Stamp,
    /// Format 6. Each of its bases that has come from another key is [marked](crate::Item::has_moved_base).
    #[cbor(n(14), default, skip_if = "is_default")]
    pub marks_all_bases: bool,
    /// Format 7.
    #[n(15)]
    pub row_horizons: Option<RowHorizons>,
    /// Format 6.
    #[n(16)]
    pub delays: Option<crate::CommitDelays>,
    /// Format 7. No row has a greater [order](Self::order) than this and `last`. It goes once `last` has overtaken it.
    #[n(17)]
    pub greatest_order: Option<Stamp>,
    /// Format 7. How late this replica, or the one that it was copied from, has applied writes.
    #[n(18)]
    pub own_delays: Option<crate::CommitDelays>,
    /// Format 7.
    #[n(19)]
    pub blind: Option<BlindSpans>,
    /// Format 6. The latest end of a skip that a merge has dropped, with none of the same stop left.
    #[cbor(n(20), default, skip_if = "is_default")]
    pub dropped_skip_end: Stamp,
    /// Format 6.
    #[cbor(n(21), default, skip_if = "is_default")]
    pub skips: Skips,
    /// It has the lower number, since the derived length is wrong for empty `skips` that another field follows.
    #[n(13)]
    pub purged: Option<PurgedFolders>,
}

/// How far back a range can tell copies what has become of its rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct RowHorizons {
    /// See [`Stamps::history_horizon`].
    #[n(0)]
    pub history: Stamp,
    /// See [`Stamps::staged_horizon`].
    #[n(1)]
    pub staged: Stamp,
    /// Whether it has ever staged a row. Until then, nothing looks for one.
    #[cbor(n(2), default, skip_if = "is_default")]
    pub has_staged: bool,
    /// The same for the record of a [move](crate::Move).
    #[cbor(n(3), default, skip_if = "is_default")]
    pub has_moves: bool,
    /// See [`Stamps::last_unrecorded_move`].
    #[cbor(n(4), default, skip_if = "is_default")]
    pub last_unrecorded_move: Stamp,
    /// Format 8. Unknown after a merge.
    #[n(5)]
    pub kept_moves: Option<KeptMoves>,
}

/// The moves into a range that its last forced recovery is sure to have kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct KeptMoves {
    /// That of the recovery before, if any. They began later.
    #[n(0)]
    pub began_after: Stamp,
    /// See [`Destination::had_by`](crate::Destination::had_by).
    #[n(1)]
    pub had_by: Stamp,
}

impl RowHorizons {
    fn and(self, other: Self) -> Self {
        Self {
            history: self.history.max(other.history),
            staged: self.staged.max(other.staged),
            has_staged: self.has_staged || other.has_staged,
            has_moves: self.has_moves || other.has_moves,
            last_unrecorded_move: self.last_unrecorded_move.max(other.last_unrecorded_move),
            kept_moves: None,
        }
    }
}

impl Stamps {
    pub fn have_begun(&self) -> bool {
        self.last > Stamp(0)
    }

    /// That of the versions which the entry that is being applied keeps. It is its stamp, unless the range has rows from a site
    /// whose stamps were ahead.
    pub fn order(&self) -> Stamp {
        self.last.max(self.greatest_order.unwrap_or_default())
    }

    /// For a row from another site, or from another copy of the range.
    pub fn note_order(&mut self, order: Stamp) {
        if order > self.order() {
            self.greatest_order = Some(order);
        }
    }

    /// Whether each entry that erases or changes a kept version leaves [a tombstone](crate::Key::history_tombstone).
    pub fn tracks_histories(&self) -> bool {
        self.row_horizons.is_some()
    }

    /// A history that has lost or changed a version with a greater stamp than this has its tombstone.
    pub fn history_horizon(&self) -> Stamp {
        self.row_horizons().history
    }

    /// No row that was staged with a greater stamp than this has been taken from its stager.
    pub fn staged_horizon(&self) -> Stamp {
        self.row_horizons().staged
    }

    pub fn has_staged(&self) -> bool {
        self.row_horizons().has_staged
    }

    pub fn has_moves(&self) -> bool {
        self.row_horizons().has_moves
    }

    /// The entry that is being applied leaves the record of a move.
    pub fn note_move(&mut self) {
        self.row_horizons = Some(RowHorizons { has_moves: true, ..self.row_horizons() });
    }

    /// Each later move from here has its record, until a purge or its age ends that. An earlier one may be from before format 7,
    /// or have come to a copy as a delete, or a short index or a forced recovery may have dropped its record.
    pub fn last_unrecorded_move(&self) -> Stamp {
        self.row_horizons().last_unrecorded_move
    }

    /// The entry that is being applied installs a delete, or drops records early.
    pub fn note_unrecorded_move(&mut self) {
        self.row_horizons = Some(RowHorizons { last_unrecorded_move: self.last, ..self.row_horizons() });
    }

    pub fn kept_moves(&self) -> Option<KeptMoves> {
        self.row_horizons?.kept_moves
    }

    /// Whether a value may ever have come here from another key.
    pub fn may_have_taken_values(&self) -> bool {
        self.last_move > Stamp(0) || self.has_staged()
    }

    /// Whether a key may have kept or staged rows.
    pub fn has_histories(&self) -> bool {
        self.has_kept || self.has_staged()
    }

    /// The entry that is being applied stages a row, which is to be a kept one if it has an order.
    pub fn note_staged(&mut self, order: Option<crate::Order>) {
        self.row_horizons = Some(RowHorizons { has_staged: true, ..self.row_horizons() });
        self.has_kept |= order.is_some();
        order.iter().for_each(|order| self.note_order(order.stamp));
    }

    fn row_horizons(&self) -> RowHorizons {
        let history = if self.has_kept { self.last } else { Stamp(0) };
        self.row_horizons.unwrap_or(RowHorizons { history, last_unrecorded_move: self.last, ..RowHorizons::default() })
    }

    /// The entry that is being applied drops staged rows that their stager may count on.
    pub fn lose_staged_rows(&mut self) {
        self.row_horizons = Some(RowHorizons { staged: self.last, ..self.row_horizons() });
    }

    /// The range goes on without a history's tombstone that has this stamp. No client's point ends for that.
    pub fn erase_of_history(&mut self, stamp: Stamp) {
        self.row_horizons = Some(RowHorizons { history: stamp.max(self.history_horizon()), ..self.row_horizons() });
    }

    /// Moves before format 6 left no mark.
    pub fn may_have_unmarked_bases(&self) -> bool {
        self.last_move > Stamp(0) && !self.marks_all_bases
    }

    /// Makes `last` the stamp of the entry that is being applied.
    pub fn advance(&mut self, time: &EntryTime) {
        let before = self.last;
        if time.tracks_histories && !self.tracks_histories() {
            let late = Stamp::at(ClusterTime(time.cluster.0 + FORMAT_SPREADS_WITHIN_MS));
            let last_unrecorded_move = if self.have_begun() { late } else { Stamp(0) };
            self.row_horizons = Some(RowHorizons { last_unrecorded_move, ..self.row_horizons() });
        }
        self.last = Stamp(before.0 + 1).max(Stamp::at(time.cluster));
        self.greatest_order = self.greatest_order.filter(|order| *order >= self.last).map(|order| Stamp(order.0 + 1));
        if let Some(resumed) = time.resumed.map(Stamp::at).filter(|&resumed| before < resumed) {
            // All ranges end it within a moment, however long they were idle. The low bits tell apart two starts that slow clocks give one time.
            let end = Stamp(resumed.0 + u64::from(time.run.map_or(time.unix_ms as u16, |run| run | IS_OF_RUN)))
                .min(self.last);
            self.skips = self.skips.and(Skips::between(before, end));
            let resumed_unix_ms = time.unix_ms.saturating_sub(time.cluster.0.saturating_sub(resumed.reached_at().0));
            self.blind.iter_mut().for_each(|blind| blind.add(blind.until(resumed_unix_ms, resumed)));
        }
        match &mut self.blind {
            Some(blind) => blind.note_entry(time.unix_ms),
            None => self.blind = time.notes_blind_spans.then(|| BlindSpans::beginning_at(time.unix_ms)),
        }
        self.cover_format_4(time, before, self.last);
    }

    /// For a range that an entry with this time and stamp absorbs. If it froze in format 4, it has had no entry to do that.
    pub fn cover_format_4_in_merge(&mut self, time: &EntryTime, stamp: Stamp) {
        if !self.have_begun() && time.run.is_some() {
            self.cover_format_4(time, Stamp(0), stamp);
        }
    }

    fn cover_format_4(&mut self, time: &EntryTime, before: Stamp, now: Stamp) {
        if let Some(past) = time.format_4.filter(|_| !self.covers_format_4) {
            // Points have zero for a range with no stamps. A later horizon would end its neighbour's too, in a merge.
            let has_no_points = before == Stamp(0) && time.run.is_some();
            let stamp = if has_no_points { Stamp(1) } else { now };
            self.erase(&Tombstone { stamp, past, ..Tombstone::default() });
            if has_no_points {
                self.mirror_fence = now;
            }
            self.covers_format_4 = true;
        }
    }

    /// The range goes on without this tombstone.
    pub fn erase(&mut self, tombstone: &Tombstone) {
        self.erase_in(None, tombstone);
    }

    /// The same. A purge says which folder its key was in.
    pub fn erase_in(&mut self, folder: Option<FolderDigest>, tombstone: &Tombstone) {
        let mut purged = self.take_purged();
        purged.note(folder, tombstone.stamp);
        self.purged = (!purged.is_empty()).then_some(purged);
        self.horizon = self.horizon.max(tombstone.stamp);
        self.erased = self.erased.and(tombstone.past);
    }

    /// As `horizon`, for the keys of a span alone.
    pub fn horizon_in(&self, span: &Span) -> Stamp {
        let purged = self.purged.as_ref().filter(|purged| purged.horizon() == self.horizon);
        purged.map_or(self.horizon, |purged| purged.horizon_in(FolderDigest::around(span)))
    }

    /// Something else may have raised the horizon beyond them, as a forced recovery does.
    fn take_purged(&mut self) -> PurgedFolders {
        let mut purged = self.purged.take().unwrap_or_default();
        if purged.horizon() < self.horizon {
            purged.note(None, self.horizon);
        }
        purged
    }

    /// For a range that has the keys of both.
    pub fn and(mut self, mut other: Self) -> Self {
        let purged = self.take_purged().and(other.take_purged());
        let skips = Skips::shared_by([(self.skips, self.last), (other.skips, other.last)]);
        let dropped = self
            .skips
            .ends()
            .chain(other.skips.ends())
            .filter(|&end| skips.ends().all(|kept| !kept.ends_same_stop_as(end)));
        other.delays.iter().for_each(|delays| self.delays.get_or_insert_default().add(delays));
        let tracks_histories = self.tracks_histories() || other.tracks_histories();
        other.own_delays.iter().for_each(|delays| self.own_delays.get_or_insert_default().add(delays));
        Self {
            row_horizons: tracks_histories.then(|| self.row_horizons().and(other.row_horizons())),
            greatest_order: self.greatest_order.max(other.greatest_order),
            delays: self.delays.take(),
            own_delays: self.own_delays.take(),
            blind: self.blind.take().into_iter().chain(other.blind.take()).reduce(BlindSpans::and),
            last: self.last.max(other.last),
            horizon: self.horizon.max(other.horizon),
            purged: (!purged.is_empty()).then_some(purged),
            erased: self.erased.and(other.erased),
            has_had_tombstones: self.has_had_tombstones || other.has_had_tombstones,
            bases_stay_until: self.bases_stay_until.max(other.bases_stay_until),
            last_move: self.last_move.max(other.last_move),
            marks_all_bases: (self.marks_all_bases || other.marks_all_bases)
                && !(self.may_have_unmarked_bases() || other.may_have_unmarked_bases()),
            rules: self.rules.max(other.rules),
            has_had_expiries: self.has_had_expiries || other.has_had_expiries,
            mirror_fence: self.mirror_fence.max(other.mirror_fence),
            skips,
            dropped_skip_end: dropped.fold(self.dropped_skip_end.max(other.dropped_skip_end), Stamp::max),
            has_kept: self.has_kept || other.has_kept,
            intents: self.intents + other.intents,
            covers_format_4: self.covers_format_4 && other.covers_format_4,
            latest_brief_ms: self.latest_brief_ms.max(other.latest_brief_ms),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(cluster_ms: u64) -> EntryTime {
        EntryTime {
            cluster: ClusterTime(cluster_ms),
            unix_ms: 0,
            skips_tombstones: false,
            format_4: None,
            resumed: None,
            rules: None,
            run: None,
            tracks_histories: false,
            notes_blind_spans: false,
        }
    }

    #[test]
    fn stamps_follow_the_cluster_s_time_and_rise_when_that_falls() {
        let mut stamps = Stamps::default();
        let next = |cluster_ms| {
            stamps.advance(&at(cluster_ms));
            stamps.last.0
        };
        assert_eq!([0, 2, 2, 1, 3].map(next), [1, 2 << 16, (2 << 16) + 1, (2 << 16) + 2, 3 << 16]);
    }

    #[test]
    fn each_entry_s_order_is_above_all_before_it_and_is_its_stamp_again_once_that_has_caught_up() {
        let mut stamps = Stamps::default();
        stamps.note_order(Stamp((3 << 16) - 1));
        let next = |cluster_ms| {
            stamps.advance(&at(cluster_ms));
            (stamps.order().0, stamps.order() == stamps.last)
        };
        let expected = [(3 << 16, false), ((3 << 16) + 1, false), ((3 << 16) + 2, false), (4 << 16, true)];
        assert_eq!([1, 1, 3, 4].map(next), expected);
    }

    #[test]
    fn a_merge_with_a_range_of_format_4_has_to_learn_of_its_deletes() {
        let (mut stamps, past) = (Stamps::default(), Past { dated_unix_s: 5, read_unix_s: 20, ahead_unix_s: None });
        stamps.advance(&EntryTime { format_4: Some(Past::default()), ..at(1) });
        let mut merged = stamps.clone().and(Stamps::default());
        assert!(stamps.covers_format_4 && !merged.covers_format_4);
        merged.advance(&EntryTime { format_4: Some(past), ..at(2) });
        assert_eq!((merged.horizon, merged.erased, merged.covers_format_4), (merged.last, past, true));
    }
}
