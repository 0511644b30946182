//! What a node's last report of its room may not show yet.

#[derive(Clone, Copy, Debug, Default)]
pub struct Unreported {
    /// Of the entries that this node has sent it since.
    pub row_bytes: u64,
    /// Since that report, and before it, as it may have crossed an entry. One entry can borrow more than a disk holds.
    periods: [Option<Period>; 2],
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
        *self = Self { row_bytes: 0, periods: [level.map(|level| Period { level, sent_bytes: 0 }), self.periods[0]] };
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
