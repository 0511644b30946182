//! Which of two live processes keeps their name.
//!
//! A folder joins only while no other answers under its name. So the later has replaced the earlier, and may hold writes
//! that the earlier lacks. Ranks give that order. But releases before 0.4.0 give no rank, and drop it. A folder that has
//! none goes by when it was [confirmed](crate::folder::Identity::confirmed), as any successor has joined after that.
//!
//! Until format 4 is active, those releases may still run, so even a confirmed folder may have a successor with no date.
//! They also hand on no rank, so only clocks order the folders that join through them. Where dates can't be trusted, the
//! folder that has heard of the later format stays, as the other has taken no write since. Next, the process at work does.

use super::hello::Card;
use oncekv_types::{FolderId, Format, Rank};
use std::cmp::Ordering;

impl Card {
    /// It holds in at most one direction, so two judges never oust both.
    pub fn outranks(&self, other: &Self) -> bool {
        let is_in_format_4 = |card: &Self| card.formats.active >= Format::FOURTH;
        let has_a_date = |card: &Self, rival| is_in_format_4(card) || card.confirmed_beside(rival).is_some();
        let dates_decide = (is_in_format_4(self) || is_in_format_4(other))
            && [(self, other), (other, self)]
                .iter()
                .all(|&(card, rival)| has_a_date(card, rival) && !card.spans(rival));
        let claim = |card: &Self, rival| {
            let date = card.date_beside(rival);
            (dates_decide.then_some(date), card.formats.active, card.accepted, date)
        };
        match claim(self, other).cmp(&claim(other, self)) {
            Ordering::Equal if self.accepted => self.uptime < other.uptime,
            Ordering::Equal => self.uptime > other.uptime,
            order => order.is_gt(),
        }
    }

    /// For a process that answers no probe. It can't serve, so it must be later by a date, and not just have run longer.
    pub fn is_later_folder_than(&self, other: &Self) -> bool {
        self.date_beside(other) > other.date_beside(self) && self.outranks(other)
    }

    /// Whether a rival that was never confirmed seems to have joined while this folder had the name. Either's clock may
    /// have been wrong. The highest rank is no date.
    fn spans(&self, rival: &Self) -> bool {
        let (joined, confirmed) =
            (self.info.rank(), self.confirmed_beside(rival).filter(|&date| date < Rank(u64::MAX)));
        joined > Rank::default()
            && rival.confirmed.is_none()
            && confirmed.is_some_and(|confirmed| (joined..confirmed).contains(&rival.info.rank()))
    }

    fn folder(&self) -> Option<FolderId> {
        self.info.folder.map(|tag| tag.id)
    }

    /// It says nothing against an older copy of the same folder, which may well have taken the original's place.
    fn confirmed_beside(&self, rival: &Self) -> Option<Rank> {
        self.confirmed.filter(|_| self.folder() != rival.folder())
    }

    fn date_beside(&self, rival: &Self) -> Rank {
        let are_both_ranked = self.info.rank().min(rival.info.rank()) > Rank::default();
        self.confirmed_beside(rival).filter(|_| !are_both_ranked).unwrap_or(self.info.rank())
    }
}

#[cfg(test)]
mod tests {
    use super::{
        super::hello::tests::{card, ranked},
        *,
    };
    use itertools::{Itertools, iproduct};
    use oncekv_golden::samples::node_info;
    use oncekv_types::{FolderTag, Formats, NodeInfo};
    use std::time::Duration;

    const OLD: Formats = Formats { required: Format(3), active: Format(3) };
    const FINISHING: Formats = Formats { required: Format::FOURTH, active: Format(3) };
    const NEW: Formats = Formats { required: Format::FOURTH, active: Format::FOURTH };
    /// The rank of a folder that joined, or has since run, under a release before 0.4.0.
    const UNRANKED: u64 = 0;

    /// The card of a folder that release 0.4.0 has joined in these formats, and that has then stored others, each at its time.
    fn folder(rank: u64, joined_in: Formats, news: &[(Formats, u64)]) -> Card {
        let formats = news.iter().fold(joined_in, |all, &(formats, _)| all.merge(formats));
        let finishing = news.iter().find(|(formats, _)| *formats == FINISHING);
        let confirmed = finishing.map(|&(_, unix_ms)| Rank::after(Rank(rank), unix_ms));
        let confirmed = if joined_in == NEW { Some(Rank(u64::MAX)) } else { confirmed };
        let folder = Some(FolderTag { id: FolderId(rand::random()), rank: Rank(rank) });
        Card { info: NodeInfo { folder, ..node_info() }, formats, confirmed, accepted: false, ..card() }
    }

    fn at_work(card: Card) -> Card {
        Card { accepted: true, ..card }
    }

    #[track_caller]
    fn assert_stays(successor: &Card, predecessor: &Card) {
        assert!(
            successor.outranks(predecessor) && !predecessor.outranks(successor),
            "{predecessor:?} ousts {successor:?}"
        );
    }

    #[test]
    fn a_folder_that_died_as_it_took_the_end_of_an_upgrade_ousts_no_working_successor() {
        // 15 is from a slow clock.
        for (earlier, later) in iproduct!([UNRANKED, 10], [UNRANKED, 15, 30]) {
            assert_stays(&at_work(folder(later, OLD, &[])), &folder(earlier, OLD, &[(FINISHING, 20)]));
        }
    }

    /// Every clock is right, but the two look just like a member and a predecessor whose rank is too high.
    #[test]
    #[should_panic(expected = "ousts")]
    fn nor_one_that_was_down_while_it_returned_and_ended_that_upgrade() {
        for earlier in [UNRANKED, 10] {
            assert_stays(&folder(30, OLD, &[]), &at_work(folder(earlier, OLD, &[(FINISHING, 20), (NEW, 40)])));
        }
    }

    #[test]
    fn nor_one_that_was_down_while_it_returned_and_ended_that_upgrade_once_that_has_linked() {
        for earlier in [UNRANKED, 10] {
            let predecessor = at_work(folder(earlier, OLD, &[(FINISHING, 20), (NEW, 40)]));
            assert_stays(&folder(30, OLD, &[(NEW, 50)]), &predecessor);
        }
    }

    #[test]
    fn nor_one_without_a_rank_with_which_the_upgrade_was_ended() {
        for (earlier, heard) in iproduct!([UNRANKED, 10], [FINISHING, NEW]) {
            let predecessor = at_work(folder(earlier, OLD, &[(FINISHING, 20), (heard, 50)]));
            assert_stays(&folder(UNRANKED, OLD, &[(FINISHING, 40), (NEW, 40)]), &predecessor);
        }
    }

    #[test]
    fn a_successor_keeps_its_name_though_it_joined_through_a_node_that_had_missed_the_upgrade() {
        let members = [UNRANKED, 10].map(|rank| folder(rank, OLD, &[(FINISHING, 20), (NEW, 20)]));
        for predecessor in members.into_iter().chain([folder(25, NEW, &[])]) {
            assert_stays(&folder(30, OLD, &[(NEW, 31)]), &at_work(predecessor));
        }
    }

    /// A member on 0.3.0 hands on no rank, so a wrong clock gives the successor the lower one.
    #[test]
    fn a_folder_that_missed_the_end_of_an_upgrade_ousts_no_member_whatever_their_clocks() {
        let members = [16, 40].map(|date| folder(15, OLD, &[(FINISHING, date), (NEW, date)]));
        for member in members.into_iter().chain([folder(17, NEW, &[])]) {
            assert_stays(&member, &at_work(folder(30, OLD, &[])));
        }
    }

    /// It looks just like a successor that joined through a node that had missed the upgrade.
    #[test]
    #[should_panic(expected = "ousts")]
    fn nor_does_one_with_too_high_a_rank_that_has_been_let_in_since() {
        assert_stays(&folder(15, OLD, &[(FINISHING, 40), (NEW, 40)]), &at_work(folder(30, OLD, &[(NEW, 50)])));
    }

    /// The predecessor is confirmed only after the successor has joined, so a link doesn't help that.
    #[test]
    #[should_panic(expected = "ousts")]
    fn a_successor_keeps_its_name_though_the_upgrade_was_finished_with_its_predecessor() {
        assert_stays(&folder(30, OLD, &[(NEW, 50)]), &at_work(folder(10, OLD, &[(FINISHING, 40), (NEW, 40)])));
    }

    #[test]
    fn the_process_at_work_stays_if_one_seems_to_have_joined_while_the_other_had_the_name() {
        let (member, other) = (folder(15, OLD, &[(FINISHING, 40), (NEW, 40)]), folder(30, OLD, &[(NEW, 50)]));
        assert_stays(&at_work(member.clone()), &other);
        assert_stays(&at_work(other), &member);
    }

    #[test]
    fn one_that_joins_a_member_after_the_upgrade_keeps_it_with_any_clock() {
        for earlier in [UNRANKED, 10] {
            let predecessor = at_work(folder(earlier, OLD, &[(FINISHING, 20), (NEW, 20)]));
            assert_stays(&folder(Rank::after(Rank(earlier), 0).0, NEW, &[]), &predecessor);
        }
    }

    /// No member has told it when its predecessor was confirmed, so only their clocks order the two.
    #[test]
    #[should_panic(expected = "ousts")]
    fn so_does_one_with_a_slow_clock_that_joined_through_a_node_that_had_missed_it() {
        assert_stays(&at_work(folder(15, OLD, &[(NEW, 16)])), &folder(UNRANKED, OLD, &[(FINISHING, 20), (NEW, 20)]));
    }

    #[track_caller]
    fn assert_is_heeded(successor: &Card, predecessor: &Card) {
        assert!(successor.is_later_folder_than(predecessor), "the two take turns");
        assert!(!predecessor.is_later_folder_than(successor));
    }

    #[test]
    fn one_without_a_rank_keeps_its_name_though_it_cannot_be_called() {
        assert_is_heeded(&folder(UNRANKED, OLD, &[(FINISHING, 20), (NEW, 20)]), &folder(UNRANKED, OLD, &[]));
    }

    /// It looks just like the predecessor in the next test.
    #[test]
    #[should_panic(expected = "the two take turns")]
    fn so_it_does_before_the_upgrade_is_finished() {
        assert_is_heeded(&Card { uptime: Duration::MAX, ..folder(UNRANKED, OLD, &[]) }, &folder(UNRANKED, OLD, &[]));
    }

    #[test]
    fn a_predecessor_that_cannot_be_called_bars_no_successor_for_having_run_longer() {
        let predecessor = Card { uptime: Duration::MAX, ..folder(UNRANKED, OLD, &[]) };
        assert!(!predecessor.is_later_folder_than(&folder(UNRANKED, OLD, &[])));
    }

    #[test]
    fn a_process_that_cannot_be_called_bars_neither_its_next_run_nor_a_new_successor() {
        let restarted = folder(UNRANKED, OLD, &[]);
        let holder = at_work(restarted.clone());
        assert!(!holder.is_later_folder_than(&restarted) && !holder.is_later_folder_than(&folder(30, OLD, &[])));
    }

    #[test]
    fn the_later_folder_keeps_a_name_whichever_process_is_younger_or_was_accepted() {
        let empty = Card { formats: Formats::default(), ..ranked(0) };
        let rising = [card(), ranked(1), ranked(2)].map(|card| Card { formats: Formats::at(Format::FOURTH), ..card });
        for (earlier, later) in [empty].iter().chain(&rising).tuple_combinations() {
            for (accepted, seconds) in [(false, 1), (false, 9), (true, 1), (true, 9)] {
                let later = Card { accepted, uptime: Duration::from_secs(seconds), ..later.clone() };
                assert!(later.outranks(earlier) && !earlier.outranks(&later), "{earlier:?} and {later:?}");
            }
        }
        assert_eq!([Rank::after(Rank(5), 9), Rank::after(Rank(5), 2)], [Rank(9), Rank(6)]);
    }

    #[test]
    fn an_upgrade_gives_a_folder_no_claim_to_a_name() {
        for (predecessor, successor) in [(ranked(0), card()), (card(), ranked(0))] {
            let predecessor = Card { accepted: false, ..predecessor };
            assert!(successor.outranks(&predecessor) && !predecessor.outranks(&successor));
        }
        assert!(ranked(1).outranks(&Card { uptime: Duration::ZERO, ..ranked(0) }));
    }

    #[test]
    fn a_rank_does_not_oust_a_working_successor_that_an_earlier_release_has_left_without_one() {
        for (successor, active) in [(card(), 3), (ranked(0), 3), (ranked(0), 4)] {
            let successor = Card { formats: Formats::at(Format(active)), ..successor };
            let predecessor = Card { formats: Formats::at(Format(3)), accepted: false, ..ranked(9) };
            assert!(successor.outranks(&predecessor) && !predecessor.outranks(&successor));
        }
    }

    #[test]
    fn nor_once_the_predecessor_has_been_let_in_and_has_learnt_of_format_4() {
        let predecessor = Card { formats: Formats::at(Format::FOURTH), ..ranked(9) };
        let copy = Card { confirmed: Some(Rank(10)), accepted: false, ..predecessor.clone() };
        let folder = Some(FolderTag { id: FolderId(8), rank: Rank(0) });
        for active in [Format(3), Format::FOURTH] {
            let formats = Formats { required: Format::FOURTH, active };
            let successor = Card { info: NodeInfo { folder, ..node_info() }, formats, ..copy.clone() };
            assert!(successor.outranks(&predecessor) && !predecessor.outranks(&successor));
            assert!(!predecessor.is_later_folder_than(&successor));
        }
        assert!(predecessor.outranks(&copy));
    }

    #[test]
    fn a_folder_that_has_missed_the_end_of_an_upgrade_gives_way_to_one_of_its_rank_that_has_not() {
        let successor = Card { formats: Formats::at(Format(4)), ..ranked(0) };
        let predecessor = Card { formats: Formats::at(Format(3)), uptime: Duration::ZERO, ..ranked(0) };
        assert!(successor.outranks(&predecessor) && !predecessor.outranks(&successor));
    }
}
