//! What a front end must know of its cluster, without a call.

use crate::Format;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outlook {
    /// The active one.
    pub format: Format,
    /// The time of day by most nodes' clocks, less that by this one's. Zero unless they disagree.
    pub clock_correction_seconds: i64,
}

impl Default for Outlook {
    fn default() -> Self {
        Self { format: Format::NEWEST, clock_correction_seconds: 0 }
    }
}
