//! Why a request was not served.

use minicbor::{CborLen, Decode, Decoder, Encode, Encoder, decode, encode};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// Not applied.
    #[error("{0}; nothing changed, so try again shortly")]
    Overloaded(Limit),
    /// Not applied.
    #[error("no majority of the key's replicas can be reached; nothing changed, so try again")]
    Unavailable,
    /// Possibly applied, now or later.
    #[error("the write may or may not have been applied; try again with the same idempotency key")]
    OutcomeUnknown,
    /// A resend under a [brief key](crate::Brief). It was not applied, but its first attempt may have been.
    #[error("the first attempt may have been applied and forgotten, so no resend can help; read the key")]
    OutcomeForgotten,
    /// Not applied.
    #[error("the store is out of space; nothing changed, and reads and deletes still work")]
    NoSpace,
    #[error("the scan's point in time is gone; start the scan again")]
    ScanGone,
    #[error("no replica that can be reached has an intact copy of the value")]
    Unreadable,
    /// Not applied.
    #[error("the access key has been revoked")]
    Revoked,
    /// Format 5.
    #[error("the changes since that point are no longer known; scan again without `since`")]
    PointGone,
    /// Format 5. Not applied.
    #[error("the key can keep no more versions, as the limit is 10,000; nothing changed, so delete some of them")]
    TooManyVersions,
    /// Format 7. Not applied.
    #[error(
        "this prefix is a copy of another site or of a backup; nothing changed, so write at its source, with a new client if \
         the sites have switched"
    )]
    IsCopy,
    /// Format 7. For a [`PatchedPut`](crate::PatchedPut). It was not applied, and says nothing of other attempts.
    #[error("the edits can't be made to the key's value now; nothing changed, so send the value itself")]
    NeedsValue,
}

/// What a request waits for, and is refused for once it has waited too long.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
pub enum Limit {
    /// Format 2 has no way to name one.
    #[error("the store is overloaded")]
    Unknown,
    #[error("the node's memory for requests is in use")]
    Memory,
    #[error("the key's leader takes writes more slowly than they come")]
    Leader,
    #[error("the leader's processors are busy compressing")]
    Processor,
    #[error("the disk is saturated")]
    Disk,
    #[error("the followers confirm writes more slowly than they come")]
    Followers,
    #[error("the key's range is splitting, or changing its leader")]
    RangeChange,
    #[error("cleanup has yet to free space")]
    Space,
    #[error("other changes to the same record are under way")]
    Contention,
    #[error("damage has taken outcomes of idempotency keys, so for six minutes after `recover` this may be a repeat")]
    LostOutcomes,
    /// Format 7.
    #[error("`recover` has undone a change of the key's rules, and an admin has yet to run `oncekv rule confirm`")]
    UndoneRule,
}

impl Limit {
    /// As headers and metrics give it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Unknown => "unknown",
            Self::Memory => "memory",
            Self::Leader => "leader",
            Self::Processor => "processor",
            Self::Disk => "disk",
            Self::Followers => "followers",
            Self::RangeChange => "range_change",
            Self::Space => "space",
            Self::Contention => "contention",
            Self::LostOutcomes => "lost_outcomes",
            Self::UndoneRule => "undone_rule",
        }
    }
}

/// An error travels as one number. Those from 40 are format 3, 48 is format 4, those from 49 format 5, and those from 100 format 7.
const NUMBERS: [(u8, Error); 22] = [
    (0, Error::Overloaded(Limit::Unknown)),
    (1, Error::Unavailable),
    (2, Error::OutcomeUnknown),
    (3, Error::NoSpace),
    (4, Error::ScanGone),
    (5, Error::Unreadable),
    (30, Error::Revoked),
    (40, Error::Overloaded(Limit::Memory)),
    (41, Error::Overloaded(Limit::Leader)),
    (42, Error::Overloaded(Limit::Processor)),
    (43, Error::Overloaded(Limit::Disk)),
    (44, Error::Overloaded(Limit::Followers)),
    (45, Error::Overloaded(Limit::RangeChange)),
    (46, Error::Overloaded(Limit::Space)),
    (47, Error::Overloaded(Limit::Contention)),
    (48, Error::Overloaded(Limit::LostOutcomes)),
    (49, Error::OutcomeForgotten),
    (80, Error::PointGone),
    (90, Error::TooManyVersions),
    (100, Error::IsCopy),
    (110, Error::NeedsValue),
    (170, Error::Overloaded(Limit::UndoneRule)),
];

impl Error {
    fn number(self) -> u8 {
        NUMBERS.iter().find(|(_, error)| *error == self).expect("every error has a number").0
    }
}

impl<C> Encode<C> for Error {
    fn encode<W: encode::Write>(&self, encoder: &mut Encoder<W>, _: &mut C) -> Result<(), encode::Error<W::Error>> {
        encoder.u8(self.number())?.ok()
    }
}

impl<C> CborLen<C> for Error {
    fn cbor_len(&self, context: &mut C) -> usize {
        self.number().cbor_len(context)
    }
}

impl<C> Decode<'_, C> for Error {
    fn decode(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
        let number = decoder.u8()?;
        let known = NUMBERS.iter().find(|(other, _)| *other == number);
        known.map(|(_, error)| *error).ok_or_else(|| decode::Error::unknown_variant(number.into()))
    }
}
