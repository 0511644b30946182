//! Takes a first attempt that has waited for over five minutes in its SDK's own queue.
//!
//! The SDK for JavaScript signs a call before it has a socket for it. Such an attempt could repeat only a retry that has
//! overtaken it, or a copy of itself. A retry's receipt outlasts any signature, and Node.js sends no attempt twice.

use crate::call::{Call, is_from};
use oncekv_gate::Gate;
use oncekv_types::timeouts;
use std::{
    sync::OnceLock,
    time::{Duration, SystemTime},
};

const _: () = assert!(
    crate::signature::age::SKEW.as_secs() + timeouts::REPEAT_TAKES.as_secs() <= timeouts::LONG_RECEIPT_LASTS.as_secs()
);

/// Since when this node has served. Before that, a retry may have left the short receipt of format 4.
#[derive(Default)]
pub struct LongReceipts(OnceLock<SystemTime>);

impl LongReceipts {
    /// Call it for each request.
    pub fn since(&self, gate: &Gate) -> SystemTime {
        *self.0.get_or_init(|| gate.time_of_day())
    }
}

impl Call<'_> {
    pub(super) fn may_have_queued_since(&self, signed_at: SystemTime) -> bool {
        // A signature's time is in whole seconds.
        let covers = |since| since <= signed_at + Duration::from_secs(1);
        self.attempt_number() == Some(1)
            && ["aws-sdk-js/", "md/nodejs"].iter().all(|word| is_from(&self.headers, &[word]))
            && !self.headers.contains_key("idempotency-key")
            && !oncekv_gate::is_through_proxy(&self.headers)
            && covers(self.store.long_receipts.since(&self.store.gate))
    }
}
