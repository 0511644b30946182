//! What this node's entries will cost another, and that one's last report of its room may not show yet.

#[derive(Clone, Copy, Debug, Default)]
pub struct Unreported {
    pub row_bytes: u64,
    /// Also from before that report, which may have crossed an entry. One entry can borrow more than a disk holds.
    borrowed_bytes: [u64; 2],
}

impl Unreported {
    pub fn add(&mut self, row_bytes: u64, borrowed_bytes: u64) {
        self.row_bytes += row_bytes;
        self.borrowed_bytes[0] += borrowed_bytes;
    }

    pub fn on_report(&mut self) {
        *self = Self { row_bytes: 0, borrowed_bytes: [0, self.borrowed_bytes[0]] };
    }

    pub fn borrowed_bytes(&self) -> u64 {
        self.borrowed_bytes.iter().sum()
    }
}
