//! Gives out stored forms at a mirror's source, and takes them in at its target. Each key is a read or a write of its own.

use crate::{
    Api, Call,
    body::{self, Reply},
    conditions,
    copy::check_size,
    failure::Failure,
    kv,
    point::Scope,
    query, receive,
};
use futures_util::future::join_all;
use http::{StatusCode, header};
use oncekv_access::Role;
use oncekv_api::{
    NULL_ID,
    mirror::{BoundPoint, HEADER, Permission, Read, Written},
};
use oncekv_gate::{Upload, WRITE_BYTES};
use oncekv_large::is_reserved;
use oncekv_service::{Answer, Request, Response};
use oncekv_types::{
    Change, Condition, Error, Item, Key, MirrorChange, MirrorRefusal, Outcome, Point, Span, Stamped, StoredKey, Ticket,
    Value, Version, VersionInfo, Write,
};

fn bad_body(message: impl std::fmt::Display) -> Failure {
    Failure::bad("bad_body", message)
}

/// A request's [`Permission`].
struct Tickets {
    span: Span,
    seen: Point,
    replaces: Option<Point>,
    version: Option<Version>,
    versioning: Option<VersionInfo>,
}

impl Tickets {
    fn write(&self, key: Key, change: impl FnOnce(Ticket) -> MirrorChange) -> Result<Write, Failure> {
        if !self.span.contains(&key) || !key.could_be_stored() || key.name().is_empty() {
            return Err(Failure::bad("bad_key", "the point is not of this key").about(&key));
        }
        let stamp = |point: &Point| point.within(&Span::only(&key))[0].1;
        let ticket = Ticket { seen: stamp(&self.seen), replaces: self.replaces.as_ref().map(stamp) };
        Ok(Write::new(key, Change::Mirror(change(ticket).into()), Condition::default()))
    }
}

/// It is held to the limits of a put.
fn check_item(item: &Item, blob: &Value) -> Result<(), Failure> {
    let fits = item.is_within_limits(blob) && !item.attributes.keys().any(is_reserved);
    if fits { Ok(()) } else { Err(bad_body("no value has this size, date, edits or attributes")) }
}

fn written(answer: Answer) -> Written {
    match answer {
        Ok(Response::Written(Outcome::Unchanged)) => Written::Unchanged,
        Ok(Response::Written(Outcome::NotMirrored(refusal))) => Written::Refused(refusal),
        Ok(Response::Written(outcome)) if outcome.took_effect() => Written::Done,
        Ok(other) => panic!("a mirror's change was answered with {other:?}"),
        Err(Error::OutcomeUnknown) => Written::Unknown,
        Err(Error::NoSpace) => Written::NoSpace,
        Err(error) => Written::Failed(error.to_string()),
    }
}

impl Api {
    fn tickets(&self, call: &Call) -> Result<Tickets, Failure> {
        let text = receive::text(&call.head.headers, HEADER)?.and_then(|text| oncekv_api::decode_text(text).ok());
        let permission = text.and_then(|text| serde_json::from_str(&text).ok());
        let bad = || Failure::bad("bad_header", format!("{HEADER} is not as `oncekv mirror` writes it"));
        let Permission { prefix, seen, replaces, version, id } = permission.ok_or_else(bad)?;
        let parse = |text: Option<String>| text.map(|text| text.parse().map_err(|_| bad())).transpose();
        let decode = |BoundPoint { span, point }| {
            let span = query::span_of(&prefix, &span.start, &span.end);
            Scope::new(self.service.cluster_id(), &span).decode(&point).map(|point| (span, point))
        };
        let ((span, seen), replaces) = (decode(seen)?, replaces.map(decode).transpose()?);
        call.grant.require_span(Role::Owner, &span)?;
        // `now` would be later than every fence.
        if seen == Point::NOW || replaces.as_ref().is_some_and(|(wider, _)| !wider.covers(&span)) {
            return Err(bad());
        }
        let is_named = id.as_ref().is_some_and(|id| !id.starts_with(NULL_ID));
        let first_version = parse(id.map(|id| id.trim_start_matches(NULL_ID).into()))?;
        let versioning = first_version.map(|_| VersionInfo { is_named, first_version, ..VersionInfo::default() });
        Ok(Tickets { span, seen, replaces: replaces.map(|(_, point)| point), version: parse(version)?, versioning })
    }

    pub(crate) async fn read_stored(&self, call: &Call, upload: Upload) -> Result<Reply, Failure> {
        let Read { keys, has_bases } = self.read_json(call, upload).await?;
        let room_bytes = keys.iter().map(|&(_, room_bytes)| room_bytes as usize).sum();
        check_size(keys.len(), room_bytes)?;
        let check = |(name, room_bytes): (String, u32)| {
            let key = Key::user(&name).map_err(|error| Failure::bad("bad_key", error))?;
            call.grant.require_key(Role::ReadOnly, &key)?;
            Ok((key, room_bytes))
        };
        let keys: Vec<_> = keys.into_iter().map(check).collect::<Result<_, Failure>>()?;
        let reservation = self.gate.reserve(room_bytes + keys.len() * WRITE_BYTES).await?;
        let get = |(key, room_bytes)| call.service.call(Request::GetStored { key, room_bytes, has_base: has_bases });
        let (answers, mut body, mut error) = (join_all(keys.iter().cloned().map(get)).await, Vec::new(), None);
        for ((key, _), answer) in keys.into_iter().zip(answers) {
            match answer {
                Ok(Response::Found { item, value }) => {
                    StoredKey { key, item: Some(item), blob: value }.encode_onto(&mut body)
                }
                Ok(Response::Absent) => StoredKey { key, item: None, blob: None }.encode_onto(&mut body),
                Ok(other) => panic!("a get was answered with {other:?}"),
                Err(failed) => error = Some(Failure::from(failed).about(&key)),
            }
        }
        match error.filter(|_| body.is_empty()) {
            Some(failure) => Err(failure),
            None => Ok(body::text("application/octet-stream", reservation.hold(body.into(), call.caller()))),
        }
    }

    pub(crate) async fn write_stored(&self, call: &Call, upload: Upload) -> Result<Reply, Failure> {
        let tickets = self.tickets(call)?;
        let (mut body, _reservation) = self.receive(call, upload).await?;
        let (mut writes, mut value_bytes, mut own_bytes) = (Vec::new(), 0, 0);
        while !body.is_empty() {
            let StoredKey { key, item, blob } =
                StoredKey::take(&mut body).ok_or_else(|| bad_body("a key is damaged"))?;
            let blob = blob.unwrap_or_default();
            item.iter().try_for_each(|item| check_item(item, &blob))?;
            value_bytes += item.as_ref().map_or(0, Item::size_bytes) as usize;
            own_bytes += WRITE_BYTES + item.as_ref().map_or(0, |item| item.attributes.size_bytes());
            writes.push(tickets.write(key, |ticket| MirrorChange { item, blob, guard: None, ticket, erases: None })?);
            check_size(writes.len(), value_bytes)?;
        }
        // More might never be granted beside the body.
        let _under_way = self.gate.reserve(own_bytes.min(oncekv_types::MAX_VALUE_BYTES)).await?;
        let answers = join_all(writes.into_iter().map(|write| call.service.call(Request::Write(write)))).await;
        Ok(body::json(&Vec::from_iter(answers.into_iter().map(written))))
    }

    /// For the delete of a version, if that has a [`Permission`].
    pub(crate) fn mirrored_erasure(&self, call: &Call, key: Key, version: Version) -> Result<Change, Failure> {
        let erase =
            |ticket| MirrorChange { item: None, blob: Value::default(), guard: None, ticket, erases: Some(version) };
        Ok(self.tickets(call)?.write(key, erase)?.change)
    }

    /// A put with a [`Permission`], for a value that the source keeps in pieces.
    pub(crate) async fn put_mirrored(&self, call: &Call, path: &str, upload: Upload) -> Result<Reply, Failure> {
        let (tickets, key, headers) = (self.tickets(call)?, kv::deletion(call, path)?.key, &call.head.headers);
        let (version, date) = tickets
            .version
            .zip(kv::given_date(headers)?)
            .ok_or_else(|| Failure::bad("bad_header", "a mirror's put has a version and a date"))?;
        let (large, attributes) = (self.large(call), kv::attributes(headers, None)?);
        let staged = receive::value(&large, headers, &key, upload).await?;
        let put = |blob: Value, attributes, guard| async move {
            let item = Some(Item {
                version,
                fingerprint: blob.fingerprint(),
                modified_unix_ms: date.unix_ms,
                attributes,
                form: Default::default(),
                tail: None,
                stamped: Some(Stamped { shares_date: date.is_shared, is_date_given: true, ..Stamped::default() }),
                versioning: tickets.versioning.map(Into::into),
            });
            let (code, message) = match large
                .write(tickets.write(key, |ticket| MirrorChange { item, blob, guard, ticket, erases: None })?)
                .await?
            {
                // No success, so that its pieces go.
                Outcome::Unchanged => ("unchanged", "the key has this version already"),
                Outcome::NotMirrored(MirrorRefusal::Conflict) => ("conflict", "somebody else wrote the key's value"),
                Outcome::NotMirrored(MirrorRefusal::Expired) => ("expired", "this value has expired here"),
                Outcome::NotMirrored(_) => ("stale", "the key may have changed since the point"),
                _ => return Ok(()),
            };
            Err(Failure::new(StatusCode::CONFLICT, code, message))
        };
        staged.commit(attributes, put, Failure::is_unknown).await??;
        let mut reply = body::empty(StatusCode::OK);
        reply.headers_mut().insert(header::ETAG, conditions::etag(version));
        Ok(reply)
    }
}
