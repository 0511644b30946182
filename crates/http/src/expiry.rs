//! A value's own expiry, which is kept among its attributes.

use crate::{Call, failure::Failure, kv::rfc3339, receive::text};
use http::HeaderValue;
use oncekv_api::{EXPIRES, Period};
use oncekv_types::{Item, LATEST_UNIX_MS, expiry_in};
use time::{OffsetDateTime, format_description::well_known::Rfc3339};

/// The attribute for a put's header.
pub fn attribute(call: &Call) -> Result<Option<(String, String)>, Failure> {
    let Some(text) = text(&call.head.headers, EXPIRES)? else { return Ok(None) };
    if let Ok(period) = text.parse::<Period>() {
        return Ok(Some((oncekv_types::EXPIRES.into(), expiry_in(period.seconds()))));
    }
    let Ok(time) = OffsetDateTime::parse(text, &Rfc3339) else {
        let message = format!("{EXPIRES} is a time such as 2027-01-05T14:30:00Z, or whole seconds such as 90s or 1h");
        return Err(Failure::bad("bad_header", message));
    };
    let unix_ms =
        u128::try_from(time.unix_timestamp_nanos()).unwrap_or(0).div_ceil(1_000_000).min(LATEST_UNIX_MS.into());
    Ok(Some((oncekv_types::EXPIRES.into(), unix_ms.to_string())))
}

pub fn header(item: &Item) -> Option<HeaderValue> {
    Some(rfc3339(item.expires_unix_ms()?).try_into().expect("a date is plain text"))
}
