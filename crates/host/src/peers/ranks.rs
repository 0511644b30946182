//! Which of two live processes keeps their name in format 4. Nothing here counts once format 5 is active.
//!
//! A node of release 0.4.0 may be judging too, and whoever loses writes its folder off. So the verdict must be exactly that
//! release's: the folder that joined later stays, by its rank, or with none by when it was
//! [confirmed](crate::folder::Identity::confirmed). Where the dates disagree or tie, the process at work stays.

use super::hello::Card;
use oncekv_types::{Format, Formats, NodeInfo, Rank};
use std::cmp::Ordering;

/// For a folder that joins a cluster with these formats now.
pub fn rank_of_joiner(formats: Formats, predecessor: Option<&NodeInfo>, unix_ms: u64) -> Rank {
    let earlier = predecessor.map(rank).unwrap_or_default();
    if formats.active < Format::FIFTH { Rank(unix_ms.max(earlier.0.saturating_add(1))) } else { Rank::default() }
}

fn rank(info: &NodeInfo) -> Rank {
    info.folder.map(|tag| tag.rank).unwrap_or_default()
}

impl Card {
    /// It holds in at most one direction, so two judges never oust both.
    pub(super) fn outranks(&self, other: &Self) -> bool {
        let dates_decide = !self.spans(other) && !other.spans(self);
        let claim = |card: &Self, rival| {
            let date = card.date_beside(rival);
            (dates_decide.then_some(date), card.accepted, date)
        };
        match claim(self, other).cmp(&claim(other, self)) {
            Ordering::Equal if self.accepted => self.uptime < other.uptime,
            Ordering::Equal => self.uptime > other.uptime,
            order => order.is_gt(),
        }
    }

    /// Whether a rival that was never confirmed seems to have joined while this folder had the name. The highest rank is no date.
    fn spans(&self, rival: &Self) -> bool {
        let (joined, confirmed) =
            (rank(&self.info), self.confirmed_beside(rival).filter(|&date| date < Rank(u64::MAX)));
        joined > Rank::default()
            && rival.confirmed.is_none()
            && confirmed.is_some_and(|confirmed| (joined..confirmed).contains(&rank(&rival.info)))
    }

    /// It says nothing against an older copy of the same folder, which may well have taken the original's place.
    fn confirmed_beside(&self, rival: &Self) -> Option<Rank> {
        self.confirmed.filter(|_| self.info.folder_id() != rival.info.folder_id())
    }

    fn date_beside(&self, rival: &Self) -> Rank {
        let are_both_ranked = rank(&self.info).min(rank(&rival.info)) > Rank::default();
        self.confirmed_beside(rival).filter(|_| !are_both_ranked).unwrap_or(rank(&self.info))
    }
}

#[cfg(test)]
mod tests {
    use super::{super::hello::tests::card, *};
    use oncekv_golden::samples::node_info;
    use oncekv_types::{FolderId, FolderTag};
    use std::time::Duration;

    const JOINED_IN_FORMAT_4: Option<u64> = Some(u64::MAX);

    fn folder(rank: u64, confirmed: Option<u64>, accepted: bool) -> Card {
        let folder = Some(FolderTag { id: FolderId(rand::random()), rank: Rank(rank) });
        Card { info: NodeInfo { folder, ..node_info() }, confirmed: confirmed.map(Rank), accepted, ..card() }
    }

    #[track_caller]
    fn assert_stays(winner: &Card, loser: &Card) {
        assert!(winner.outranks(loser) && !loser.outranks(winner), "{loser:?} ousts {winner:?}");
    }

    #[test]
    fn a_folder_that_joins_later_stays_with_any_clock_though_its_predecessor_is_at_work() {
        for predecessor in [folder(0, None, true), folder(0, Some(20), true), folder(10, JOINED_IN_FORMAT_4, true)] {
            let rank = rank_of_joiner(Formats::at(Format::FOURTH), Some(&predecessor.info), 0);
            assert_stays(&folder(rank.0, JOINED_IN_FORMAT_4, false), &predecessor);
        }
    }

    #[test]
    fn a_folder_with_no_rank_goes_by_when_it_was_confirmed() {
        assert_stays(&folder(0, Some(20), false), &folder(10, None, true));
        assert_stays(&folder(30, None, false), &folder(0, Some(20), true));
    }

    #[test]
    fn the_process_at_work_stays_if_one_seems_to_have_joined_while_the_other_had_the_name() {
        assert_stays(&folder(15, Some(40), true), &folder(30, None, false));
        assert_stays(&folder(30, None, true), &folder(15, Some(40), false));
    }

    #[test]
    fn of_two_copies_of_a_folder_the_one_at_work_stays_or_else_the_one_that_has_run_longer() {
        let copy = folder(9, None, false);
        assert_stays(&Card { accepted: true, ..copy.clone() }, &Card { confirmed: Some(Rank(10)), ..copy.clone() });
        assert_stays(&Card { uptime: Duration::MAX, ..copy.clone() }, &copy);
    }
}
