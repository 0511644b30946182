//! What the store remembers under an idempotency key.
//!
//! Invariant: the first entry that leaves a receipt decides the call. Every later write under that idempotency key changes
//! nothing, and gets the first one's outcome if it asks for the same.

use crate::{Fingerprint, Outcome, Write};
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};

/// Format 5. What a front end adds to the receipt of a write that has an idempotency key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct ReceiptOptions {
    /// A digest of what the call asks for besides the write's body. A repeat must have the same.
    #[n(0)]
    pub request: Option<u64>,
    /// What else the call was told, in the front end's own words.
    #[n(1)]
    pub answer: Option<String>,
    /// Only a write that takes effect leaves a receipt. So the call may try again after a lost race.
    #[n(2)]
    pub is_tentative: bool,
    /// The receipt stays for [`LONG_RECEIPT_LASTS`](crate::timeouts::LONG_RECEIPT_LASTS).
    #[n(3)]
    pub lasts_long: bool,
    /// The write may repeat one that is so old that only a long receipt would tell.
    #[cbor(n(4), default, skip_if = "std::ops::Not::not")]
    pub is_late: bool,
    /// Format 6. A put's outcome says whether it [is kept](Outcome::Stored).
    #[cbor(n(5), default, skip_if = "std::ops::Not::not")]
    pub tells_if_kept: bool,
}

impl ReceiptOptions {
    /// Those that a write with no idempotency key can have.
    pub fn without_receipt(&self) -> Self {
        Self { tells_if_kept: self.tells_if_kept, ..Self::default() }
    }
}

/// What a receipt says of the first write under its idempotency key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct FirstWrite {
    /// As [`Change::fingerprint`](crate::Change::fingerprint) gives it.
    #[n(0)]
    pub body: Option<Fingerprint>,
    #[n(1)]
    pub outcome: Outcome,
    /// As [`Change::digest`](crate::Change::digest) gives it. There is none before format 4.
    #[n(2)]
    pub digest: Option<u64>,
    /// From its [`ReceiptOptions`].
    #[n(3)]
    pub request: Option<u64>,
    #[n(4)]
    pub answer: Option<String>,
}

impl FirstWrite {
    /// What a later write under that key gets.
    pub fn answer_to(&self, write: &Write) -> Outcome {
        self.answer_for(write.change.fingerprint(), write.change.digest(), write.options.as_deref())
    }

    pub fn answer_for(
        &self,
        body: Option<Fingerprint>,
        digest: Option<u64>,
        options: Option<&ReceiptOptions>,
    ) -> Outcome {
        let is_same = self.has_body(body, digest) && self.request == options.and_then(|options| options.request);
        if is_same { self.outcome } else { Outcome::IdempotencyMismatch }
    }

    pub fn has_body(&self, body: Option<Fingerprint>, digest: Option<u64>) -> bool {
        self.body == body && self.digest.zip(digest).is_none_or(|(first, later)| first == later)
    }
}
