//! The time of day, as far as a node can tell it.
//!
//! Until most clocks agree, a question whose answer depends on which is right fails with [`Error::Unavailable`].

use crate::Error;

/// Clocks that are no further apart will do for a date.
const NEAR_MS: u64 = 30_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Clocks {
    /// The node's best guess.
    pub unix_ms: u64,
    /// The earliest and the latest that the time may be, less that guess. `None` until the node has read another clock.
    pub doubt_ms: Option<[i64; 2]>,
}

impl Clocks {
    pub const NO_DOUBT: Option<[i64; 2]> = Some([0, 0]);

    pub fn agreeing_on(unix_ms: u64) -> Self {
        Self { unix_ms, doubt_ms: Self::NO_DOUBT }
    }

    /// The earliest and the latest that the time may be.
    pub fn bounds_unix_ms(self) -> Result<[u64; 2], Error> {
        Ok(self.doubt_ms.ok_or(Error::Unavailable)?.map(|ms| self.unix_ms.saturating_add_signed(ms)))
    }

    /// Whether the time is that or later.
    pub fn have_reached(self, unix_ms: u64) -> Result<bool, Error> {
        let [by_earliest, by_latest] = self.bounds_unix_ms()?.map(|now_unix_ms| unix_ms <= now_unix_ms);
        if by_earliest == by_latest { Ok(by_latest) } else { Err(Error::Unavailable) }
    }

    /// Whether enough have been read, and they differ too much.
    pub fn are_disputed(self) -> bool {
        self.doubt_ms.is_some() && self.agreed_unix_ms().is_err()
    }

    /// For a date from which an expiry counts.
    pub fn agreed_unix_ms(self) -> Result<u64, Error> {
        let [earliest, latest] = self.bounds_unix_ms()?;
        if latest - earliest <= NEAR_MS { Ok(latest) } else { Err(Error::Unavailable) }
    }
}
