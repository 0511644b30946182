//! What mirrors and restores ask of a copy and its source.

mod earlier;
mod kept;
mod notes;
mod read;
mod settings;
mod turns;
mod write;

pub(crate) use kept::KeptValues;

use crate::{
    body::{self, Reply},
    failure::Failure,
};
use bytes::Bytes;
use http::StatusCode;
use oncekv_api::copy::{MAX_BYTES, MAX_RECORD_BYTES, MAX_ROWS, Records, take_record};
use oncekv_types::format::Encoded;

const RECORDS: &str = "application/octet-stream";

fn bad_body(message: impl std::fmt::Display) -> Failure {
    Failure::bad("bad_body", message)
}

fn take<T: Encoded>(body: &mut Bytes) -> Result<T, Failure> {
    take_record(body, MAX_RECORD_BYTES).ok_or_else(|| bad_body("a record is damaged, or too long"))
}

fn records(records: Records) -> Reply {
    body::text(RECORDS, records)
}

pub(crate) fn check_size(rows: usize, bytes: usize) -> Result<(), Failure> {
    let message = || format!("a copy's request has at most {MAX_ROWS} rows, and values of {MAX_BYTES} bytes");
    let fits = rows <= MAX_ROWS && bytes <= MAX_BYTES;
    fits.then_some(()).ok_or_else(|| Failure::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", message()))
}
