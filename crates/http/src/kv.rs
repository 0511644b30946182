//! Puts, gets and deletes of one key. A request is checked in full before its body is read.

use crate::{
    Api, Call,
    body::{self, Reply},
    conditions::{self, ReadCondition},
    expiry,
    failure::Failure,
    receive::{self, Restoring, idempotency_key, text},
};
use http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, header};
use oncekv_access::Role;
use oncekv_api::{ATTEMPT, ATTRIBUTES, CONTENT_TYPE, EXPIRES, MODIFIED, MODIFIED_SHARED, RULE_SINCE};
use oncekv_gate::{Upload, is_through_proxy};
use oncekv_large::{Large, is_reserved, size_bytes};
use oncekv_service::{Request, Response};
use oncekv_types::{
    Attributes, Brief, Change, GivenDate, Item, Key, MAX_ATTRIBUTE_BYTES, Outcome, PUT_AT, Write, put_now_for,
};
use std::time::{Duration, SystemTime};

impl Api {
    pub(crate) async fn put(&self, call: &Call, path: &str, upload: Upload) -> Result<Reply, Failure> {
        let (write, mut attributes) =
            (self.write_with_id(call, path)?, attributes(&call.head.headers, expiry::attribute(call)?)?);
        let modified_unix_ms = given_date(&call.head.headers)?;
        // Others rely on these, and a token's holder is not trusted to give true ones.
        let is_vouched = |(name, _): (&str, &str)| oncekv_api::is_derived(name) || name == PUT_AT;
        if call.grant.token().is_some() && (modified_unix_ms.is_some() || attributes.iter().any(is_vouched)) {
            let message = "a token can't give a value its date, S3's ETag or a checksum; this needs an access key";
            return Err(Failure::new(StatusCode::FORBIDDEN, "forbidden", message));
        }
        let is_new = !call.head.headers.contains_key(oncekv_api::RESTORE);
        if let Some(given) = modified_unix_ms.filter(|_| is_new) {
            attributes.insert(PUT_AT.into(), put_now_for(given.unix_ms));
            check_size(&attributes).map_err(|problem| Failure::bad("bad_header", problem))?;
        }
        let large = self.large_for(call, &write);
        let staged = receive::value(&large, &call.head.headers, &write.key, upload).await?;
        let put = |value, attributes, guard| {
            commit(&large, Write { change: Change::Put { value, attributes, modified_unix_ms, guard }, ..write })
        };
        let mut reply = staged.commit(attributes, put, Failure::is_unknown).await??;
        self.offer_codings(call, &mut reply);
        Ok(reply)
    }

    pub(crate) async fn delete(&self, call: &Call, path: &str, upload: Upload) -> Result<Reply, Failure> {
        let write = self.write_with_id(call, path)?;
        self.refuse_body(call, upload).await?;
        commit(&self.large(call), write).await
    }

    /// The key may select a version.
    pub(crate) async fn get(&self, call: &Call, key: Key) -> Result<Reply, Failure> {
        let headers = &call.head.headers;
        let (condition, head_only) = (ReadCondition::of(headers)?, call.head.method == Method::HEAD);
        // A client that has the value already should not cost a disk read.
        if head_only || condition.revalidates() {
            let item = match call.service.call(Request::Get { key: key.clone(), value: false }).await? {
                Response::Found { item, .. } if !item.is_marker() => item,
                _ => return Err(condition.absent()),
            };
            let status = condition.judge(&item)?;
            if head_only || status != StatusCode::OK {
                return Ok(describe(status, &item, size_bytes(&item)));
            }
        }
        let (large, applies) = (self.large(call), |item: &Item| conditions::range_applies(headers, item.version));
        let found = large.find(&key, conditions::range(headers), applies).await?;
        let found = found.filter(|found| !found.item.is_marker()).ok_or_else(|| condition.absent())?;
        let (status, size) = (condition.judge(&found.item)?, size_bytes(&found.item));
        if status != StatusCode::OK {
            return Ok(describe(status, &found.item, size));
        }
        let part = conditions::part(headers, found.item.version, size)?;
        let wanted = part.clone().unwrap_or(0..size);
        let mut reply = describe(status, &found.item, wanted.end - wanted.start);
        if let Some(part) = part {
            *reply.status_mut() = StatusCode::PARTIAL_CONTENT;
            let range = format!("bytes {}-{}/{size}", part.start, part.end - 1);
            reply.headers_mut().insert(header::CONTENT_RANGE, range.try_into().expect("plain text"));
        }
        let content = large.read(&key, found, wanted).await?;
        Ok(body::with_content(reply, content))
    }
}

pub async fn commit(large: &Large, write: Write) -> Result<Reply, Failure> {
    answer(large.write(write).await?)
}

pub fn answer(outcome: Outcome) -> Result<Reply, Failure> {
    match outcome {
        Outcome::Stored { version, .. } => {
            let mut reply = body::empty(StatusCode::OK);
            reply.headers_mut().insert(header::ETAG, conditions::etag(version));
            Ok(reply)
        }
        Outcome::Deleted | Outcome::Marked { .. } | Outcome::Erased { .. } => Ok(body::empty(StatusCode::NO_CONTENT)),
        Outcome::ConditionFailed { current } => Err(conditions::failed(current)),
        Outcome::IdempotencyMismatch => Err(Failure::idempotency_mismatch()),
        Outcome::TooManyVersions => Err(oncekv_types::Error::TooManyVersions.into()),
        Outcome::Misfit(misfit) => Err(misfit.into()),
        Outcome::Unchanged | Outcome::Batch(_) | Outcome::NotMirrored(_) | Outcome::Staged => {
            unreachable!("every write here asks for a change of one key")
        }
    }
}

pub fn rfc3339(unix_ms: u64) -> String {
    humantime::format_rfc3339_millis(SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms)).to_string()
}

fn modified(item: &Item) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(item.modified_unix_ms)
}

pub fn key(call: &Call, path: &str, role: Role) -> Result<Key, Failure> {
    let name = oncekv_api::decode_text(path).map_err(|error| Failure::bad("bad_key", error))?;
    let key = Key::user(&name).map_err(|error| Failure::bad("bad_key", error))?;
    call.grant.require_key(role, &key)?;
    Ok(key)
}

/// What all writes have in common.
pub fn deletion(call: &Call, path: &str) -> Result<Write, Failure> {
    let (key, headers) = (key(call, path, Role::ReadWrite)?, &call.head.headers);
    let idempotency_key = idempotency_key(call)?;
    let bad_attempt = |form| Failure::bad("bad_header", format!("{ATTEMPT} is {form}"));
    let brief = text(headers, ATTEMPT)?.map(str::parse).transpose().map_err(bad_attempt)?;
    // A proxy may send a first attempt twice, and nothing in the second says that it may have been forgotten.
    let brief = brief.filter(|brief: &Brief| brief.is_again || !is_through_proxy(headers));
    Ok(Write {
        key,
        change: Change::Delete,
        condition: conditions::condition(headers)?,
        idempotency_key,
        permit: None,
        options: None,
        brief,
        keep: None,
    })
}

pub fn given_date(headers: &HeaderMap) -> Result<Option<GivenDate>, Failure> {
    let parse = |name: &str, text| {
        let time =
            humantime::parse_rfc3339(text).ok().and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
        let bad = || Failure::bad("bad_header", format!("{name} is a time such as 2027-01-05T14:30:00.000Z"));
        time.map(|time| time.as_millis() as u64).ok_or_else(bad)
    };
    let time = |name| text(headers, name)?.map(|text| parse(name, text)).transpose();
    let given = match (time(MODIFIED)?, text(headers, MODIFIED_SHARED)?) {
        (unix_ms, None) => unix_ms.map(GivenDate::new),
        (Some(unix_ms), Some("true")) => Some(GivenDate::shared(unix_ms)),
        _ => return Err(Failure::bad("bad_header", format!("{MODIFIED_SHARED} is `true`, and goes with {MODIFIED}"))),
    };
    match (given, time(RULE_SINCE)?) {
        (None, Some(_)) => Err(Failure::bad("bad_header", format!("{RULE_SINCE} goes with {MODIFIED}"))),
        (_, since) => {
            Ok(given.map(|given| GivenDate { rule_since: since.and_then(std::num::NonZeroU64::new), ..given }))
        }
    }
}

pub fn attributes(headers: &HeaderMap, expiry: Option<(String, String)>) -> Result<Attributes, Failure> {
    let pairs = oncekv_api::decode_pairs(text(headers, ATTRIBUTES)?.unwrap_or_default());
    let content_type = text(headers, CONTENT_TYPE)?.map(|text| (CONTENT_TYPE.into(), text.into()));
    let mut attributes = oncekv_api::Attributes::new();
    for (name, text) in pairs.map_err(|error| Failure::bad("bad_header", error))? {
        if attributes.get(&name).is_some_and(|earlier| *earlier != text) {
            return Err(Failure::bad("bad_header", format!("the attribute {name:?} is given twice")));
        }
        attributes.insert(name, text);
    }
    attributes.extend(content_type);
    checked_attributes(attributes, Restoring::of(headers)?, expiry)
        .map_err(|problem| Failure::bad("bad_header", problem))
}

pub fn checked_attributes(
    mut attributes: oncekv_api::Attributes,
    restoring: Restoring,
    expiry: Option<(String, String)>,
) -> Result<Attributes, String> {
    if let Some((name, _)) = attributes.iter().find(|(name, _)| is_reserved(name)) {
        return Err(format!("the attribute {name:?} is the store's own"));
    }
    if restoring == Restoring::No {
        attributes.retain(|name, _| !oncekv_api::is_derived(name) && name != oncekv_types::EXPIRES && name != PUT_AT);
        if attributes
            .get(CONTENT_TYPE)
            .is_some_and(|text| text.contains(|it: char| it.is_ascii_control() && it != '\t'))
        {
            return Err("a content type can't have control characters".into());
        }
    }
    attributes.extend(expiry);
    let attributes = Attributes::from_iter(attributes);
    if restoring == Restoring::No || !attributes.could_be_stored() {
        check_size(&attributes)?;
    }
    Ok(attributes)
}

fn check_size(attributes: &Attributes) -> Result<(), String> {
    attributes
        .fit()
        .then_some(())
        .ok_or_else(|| format!("the content type and attributes may have {MAX_ATTRIBUTE_BYTES} bytes in all"))
}

fn describe(status: StatusCode, item: &Item, length: u64) -> Reply {
    let mut reply = body::empty(status);
    let headers = reply.headers_mut();
    headers.reserve(14);
    headers.insert(header::ETAG, conditions::etag(item.version));
    headers.insert(header::LAST_MODIFIED, httpdate::fmt_http_date(modified(item)).try_into().expect("plain text"));
    // Or a cache would guess a lifetime from Last-Modified, and serve stale values.
    headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-cache"));
    let content_type = item.attributes.get(CONTENT_TYPE).and_then(|text| HeaderValue::from_bytes(text.as_bytes()).ok());
    headers.insert(header::CONTENT_TYPE, content_type.unwrap_or(HeaderValue::from_static("application/octet-stream")));
    oncekv_gate::sandbox(headers);
    if status == StatusCode::NOT_MODIFIED {
        headers.remove(header::CONTENT_TYPE);
        return reply;
    }
    headers.insert(header::CONTENT_LENGTH, length.into());
    // A proxy that compresses the value changes its length and its ETag.
    let version = item.version.to_string().try_into().expect("plain text");
    headers.insert(const { HeaderName::from_static(oncekv_api::VERSION) }, version);
    headers.insert(const { HeaderName::from_static(oncekv_api::SIZE) }, size_bytes(item).into());
    headers.insert(header::ACCEPT_RANGES, HeaderValue::from_static("bytes"));
    headers.extend(expiry::header(item).map(|time| (HeaderName::from_static(EXPIRES), time)));
    let others = item.attributes.iter().filter(|(name, _)| *name != CONTENT_TYPE && !is_reserved(name));
    let others = oncekv_api::encode_pairs(others);
    if !others.is_empty() {
        headers.insert(ATTRIBUTES, others.try_into().expect("it is percent-encoded"));
    }
    reply
}
