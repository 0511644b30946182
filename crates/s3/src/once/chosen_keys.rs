//! Gives 422 to the second of two calls with one `Idempotency-Key`, if only one of them has a condition.
//!
//! The plain call's receipt is filed under that very key, and the other's is not. So the other leaves a *flag* there, which is a
//! receipt with no change. A flag decides nothing about its own call, since format 4 can leave none on a full store.

use super::{Target, Try, mismatch};
use crate::{error::failed, format4, write::put};
use http::StatusCode;
use oncekv_types::{Attributes, Change, Condition, FirstWrite, Outcome, ReceiptOptions, Value, checksum};
use s3s::S3Result;

impl Target {
    pub(super) async fn take_chosen_key(&self) -> S3Result {
        let Some(text) = &self.chosen_key else { return Ok(()) };
        let chosen = Self { large: self.large.clone().keyed(&self.key, Some(text.clone())), ..self.clone() };
        let old_flag = put(Value::new(format!("in rounds\n{text}").into()), Attributes::new());
        let (body, request) = (old_flag.fingerprint(), Some(checksum(b"flag")));
        let flag = match format4::is_over(&self.gate) {
            true => Try {
                options: ReceiptOptions { request, ..ReceiptOptions::default() },
                ..Try::new(Change::Nothing, Condition::default())
            },
            false => Try::new(old_flag, format4::impossible()),
        };
        match chosen.write(flag).await {
            Ok(Outcome::ConditionFailed { .. } | Outcome::Unchanged) => Ok(()),
            // Another attempt may have left the flag of the other format.
            Ok(_) => {
                let is_flag = |first: &FirstWrite| first.body == body || first.request == request;
                chosen.large.receipt().await.map_err(failed)?.filter(is_flag).map(drop).ok_or_else(mismatch)
            }
            // The store refuses for room only what it has no receipt for.
            Err(full) if full.status_code() == Some(StatusCode::INSUFFICIENT_STORAGE) => Ok(()),
            Err(error) => Err(error),
        }
    }
}
