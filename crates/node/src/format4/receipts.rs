//! Format 4 has no request for a receipt, and reads one with a get that has no room.

use crate::env::Env;
use oncekv_service::Request;
use oncekv_types::{Format, Key};

/// A [`Request::Receipt`], as every node understands it.
pub fn read(env: &Env, key: Key, idempotency_key: String) -> Request {
    match env.formats.active() >= Format::FIFTH {
        true => Request::Receipt { key, idempotency_key },
        false => Request::GetWithin { key, room_bytes: 0, range: None, receipt: Some(idempotency_key) },
    }
}
