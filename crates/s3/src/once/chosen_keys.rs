//! Gives 422 to the second of two calls with one `Idempotency-Key`, if only one of them has a condition.
//!
//! The plain call's receipt is filed under that very key, and the other's is not. So the other leaves a *flag* there, which is a
//! receipt with no change. A flag decides nothing about its own call, since a full store may take none.

use super::{Target, Try, mismatch};
use http::StatusCode;
use oncekv_types::{Change, Condition, Outcome, ReceiptOptions, checksum};
use s3s::S3Result;

impl Target {
    pub(super) async fn take_chosen_key(&self) -> S3Result {
        let Some(text) = &self.chosen_key else { return Ok(()) };
        let chosen = Self { large: self.large.clone().keyed(&self.key, Some(text.clone())), ..self.clone() };
        let options = ReceiptOptions { request: Some(checksum(b"flag")), ..ReceiptOptions::default() };
        match chosen.write(Try { options, ..Try::new(Change::Nothing, Condition::default()) }).await {
            Ok(Outcome::Unchanged) => Ok(()),
            Ok(_) => Err(mismatch()),
            // The store refuses for room only what it has no receipt for.
            Err(full) if full.status_code() == Some(StatusCode::INSUFFICIENT_STORAGE) => Ok(()),
            Err(error) => Err(error),
        }
    }
}
