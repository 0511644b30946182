//! Idempotency keys that replicas remember only briefly, and in memory. See `journal/brief-keys.md`.

use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

/// Says which attempt at a write this is, so that the first need leave no receipt.
///
/// A client sends `first` until an outcome is unknown, and from then on `again`, with the time of that attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Brief {
    /// The client's guess at the cluster's time of day. A wrong one costs a receipt or an unknown outcome, never a second effect.
    #[n(0)]
    pub unix_ms: u64,
    #[n(1)]
    pub is_again: bool,
}

impl fmt::Display for Brief {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} {}", if self.is_again { "again" } else { "first" }, self.unix_ms)
    }
}

impl FromStr for Brief {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.split_once(' ').map(|(which, time)| (which, time.parse())) {
            Some((which @ ("first" | "again"), Ok(unix_ms @ 1..))) => Ok(Self { unix_ms, is_again: which == "again" }),
            _ => Err("`first` or `again`, a space, and the first attempt's time in Unix milliseconds"),
        }
    }
}
