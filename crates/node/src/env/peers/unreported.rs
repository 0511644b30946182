//! What a node's last report of its room may not show yet.

#[derive(Clone, Copy, Debug, Default)]
pub struct Unreported {
    /// Of the entries that this node has sent it since.
    pub row_bytes: u64,
    /// Since that report, and before it, as it may have crossed an entry. One entry can borrow more than a disk holds.
    periods: [Option<Period>; 2],
    /// For the entries that it still lacked at that report.
    pub lacking_bytes: u64,
    /// Its room and this node's level, at its last report from before it lagged.
    caught_up: Option<(u64, i64)>,
}

#[derive(Clone, Copy, Debug)]
struct Period {
    /// This node's own [level of room](oncekv_storage::Store::room_level) at its start.
    level: i64,
    /// What this node's entries may add for good.
    sent_bytes: u64,
}

impl Unreported {
    pub fn add(&mut self, row_bytes: u64, lasting_bytes: u64) {
        self.row_bytes += row_bytes;
        self.periods[0].iter_mut().for_each(|period| period.sent_bytes += lasting_bytes);
    }

    pub fn on_report(&mut self, level: Option<i64>) {
        (self.row_bytes, self.periods) = (0, [level.map(|level| Period { level, sent_bytes: 0 }), self.periods[0]]);
    }

    /// A peer that lags will have lost as much room as this node once it has caught up. What its report doesn't show of that,
    /// it still lacks. So no entry counts twice, and overwrites count for nothing, however long it lags.
    pub fn on_room(&mut self, spare_bytes: u64, level: Option<i64>, lags: bool) {
        if !lags {
            // It hears that it lags only with the next heartbeat, so it may lack what has come since its report before.
            let earlier = self.periods[1].map(|period| period.level);
            (self.caught_up, self.lacking_bytes) = (level.max(earlier).map(|level| (spare_bytes, level)), 0);
            return;
        }
        let final_bytes = self.caught_up.zip(level).map(|((bytes, then), now)| bytes.saturating_add_signed(now - then));
        self.lacking_bytes = final_bytes.map_or(0, |bytes| spare_bytes.saturating_sub(bytes));
    }

    /// Its earlier room says nothing of what it will have.
    pub fn forget_room(&mut self) {
        self.caught_up = None;
    }

    /// How much more room this node had at that report.
    pub fn lost_since_report(&self, level: i64) -> i64 {
        self.periods[0].map_or(0, |period| period.level - level)
    }

    /// The most that this node has lost in both periods. That counts what other leaders send, and what overwrites free.
    pub fn lost_bytes(&self, level: i64) -> u64 {
        self.periods.iter().flatten().map(|period| period.level - level).fold(0, i64::max) as u64
    }

    pub fn sent_bytes(&self) -> u64 {
        self.periods.iter().flatten().map(|period| period.sent_bytes).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_a_lagging_peer_still_lacks_counts_against_its_room() {
        let mut unreported = Unreported::default();
        let reports = [(100, 500, false), (100, 440, true), (70, 440, true), (40, 440, true), (90, 400, false)];
        let lacking_bytes = reports.map(|(spare_bytes, level, lags)| {
            unreported.on_room(spare_bytes, Some(level), lags);
            unreported.lacking_bytes
        });
        assert_eq!(lacking_bytes, [0, 60, 30, 0, 0]);
    }
}
