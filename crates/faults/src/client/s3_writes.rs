//! The ways in which S3 changes an object. Each is recorded as one write, at the request that makes it visible.

use super::{
    Change, Client, Exchange, Reply, content_type,
    s3::{object, signed},
};
use oncekv_history::{Action, Condition, Outcome};
use rusty_s3::{
    S3Action,
    actions::{CompleteMultipartUploadResponse, CreateMultipartUpload, DeleteObjectsResponse, ObjectIdentifier},
};
use ureq::http::request::Builder;

/// The least that a part may have, unless it is the last.
const PART_BYTES: usize = 5 << 20;

/// A multipart upload that has begun.
pub struct Upload {
    key: String,
    id: String,
}

fn with_condition(request: Builder, change: &Change) -> Builder {
    change.condition_header().into_iter().fold(request, |it, (name, text)| it.header(name, text))
}

fn unmet_condition(change: &Change, reply: &Reply) -> Option<Outcome> {
    match (reply.status, &change.condition) {
        (404, Condition::Version(_)) if reply.text().contains("NoSuchKey") => {
            Some(Outcome::ConditionFailed { current: None })
        }
        // These don't say what the key holds, so they only promise that nothing changed.
        (409 | 412, Condition::Absent | Condition::Version(_)) => Some(Outcome::Refused),
        _ => None,
    }
}

impl Client {
    /// `PutObject` or `DeleteObject`. An idempotency key is sent as boto3 sends the id of its call.
    pub fn s3_write(&self, change: &Change) -> Outcome {
        let id = change.idempotency_key.clone().map(|id| ("amz-sdk-invocation-id", id));
        self.s3_write_as(change, id.into_iter().chain([("user-agent", "Botocore/1".into())]))
    }

    /// The same, from an SDK whose ids may repeat. The change's idempotency key goes only into the record.
    pub fn s3_attempt(&self, change: &Change, id: &str, number: u32) -> Outcome {
        let (agent, attempt) = ("aws-sdk-cpp/1.11.587".into(), format!("attempt={number}"));
        self.s3_write_as(
            change,
            [("user-agent", agent), ("amz-sdk-invocation-id", id.into()), ("amz-sdk-request", attempt)],
        )
    }

    fn s3_write_as(&self, change: &Change, of_sdk: impl IntoIterator<Item = (&'static str, String)>) -> Outcome {
        let (bucket, credentials, name) = (self.bucket(), self.access.credentials(), object(&change.key));
        let request = match change.value {
            Some(_) => signed("PUT", bucket.put_object(Some(&credentials), name)),
            None => signed("DELETE", bucket.delete_object(Some(&credentials), name)),
        };
        let headers = change.headers().chain(of_sdk);
        let sent = self.s3_send(headers.fold(request, |it, (name, text)| it.header(name, text)), change.bytes());
        if change.condition != Condition::Always && sent.reply.as_ref().is_ok_and(|reply| reply.status == 204) {
            // Either it took that version away, or the key was absent already.
            self.add_write(change, &sent, |_| Some(Outcome::Unknown));
            self.add(&sent.during, Action::Get { key: change.key.clone(), found: None });
            return Outcome::Deleted;
        }
        // No such write gives up on a key that keeps changing.
        self.add_write(change, &sent, |reply| unmet_condition(change, reply).filter(|_| reply.status != 409))
    }

    /// For the requests whose success is told in their body, which may not come whole.
    fn add_s3_put(&self, change: &Change, sent: &Exchange, etag: fn(&str) -> Option<String>) -> Outcome {
        self.add_write(change, sent, |reply| match reply.status {
            _ if !reply.whole => Some(Outcome::Unknown),
            200 => etag(&reply.text()).map(|etag| Outcome::Stored { version: etag.trim_matches('"').into() }),
            _ => unmet_condition(change, reply),
        })
    }

    /// `CopyObject`, from a key that holds the change's value.
    pub fn s3_copy(&self, source: &str, change: &Change) -> Outcome {
        let (bucket, credentials) = (self.bucket(), self.access.credentials());
        let mut copy = bucket.put_object(Some(&credentials), object(&change.key));
        copy.headers_mut().insert("x-amz-copy-source", source);
        let request = with_condition(signed("PUT", copy).header("x-amz-copy-source", source), change);
        self.add_s3_put(change, &self.s3_send(request, &[]), |xml| {
            Some(xml.split_once("<ETag>")?.1.split_once("</ETag>")?.0.replace("&quot;", "\""))
        })
    }

    /// A step of an upload that changes no object, so that it does not matter whether it took effect.
    fn s3_prepare(&self, request: Builder, body: &[u8], status: u16) -> Option<Reply> {
        let sent = self.s3_send(request, body);
        self.accepted(&sent, &[status, 504, 507]).filter(|reply| reply.status == status && reply.whole)?;
        sent.reply.ok()
    }

    pub fn s3_begin_upload(&self, change: &Change) -> Option<Upload> {
        let (bucket, credentials) = (self.bucket(), self.access.credentials());
        let request = signed("POST", bucket.create_multipart_upload(Some(&credentials), object(&change.key)));
        let reply = self.s3_prepare(request.header("content-type", content_type(change.bytes())), &[], 200)?;
        let made = CreateMultipartUpload::parse_response(&reply.text());
        let made = made.inspect_err(|error| self.record.wrong(format_args!("an upload has no id: {error}"))).ok()?;
        Some(Upload { key: change.key.clone(), id: made.upload_id().into() })
    }

    /// Sends the parts through the next node, and completes the upload through this one.
    pub fn s3_finish_upload(&self, upload: &Upload, change: &Change) -> Outcome {
        let (next, credentials, name) = (self.at_next(), self.access.credentials(), object(&upload.key));
        let send_part = |(part, number): (&[u8], u16)| {
            let request = signed("PUT", next.bucket().upload_part(Some(&credentials), name, number, &upload.id));
            next.s3_prepare(request, part, 200).map(|reply| reply.etag().unwrap_or_default())
        };
        let etags: Option<Vec<_>> = change.bytes().chunks(PART_BYTES).zip(1..).map(send_part).collect();
        let Some(etags) = etags else { return Outcome::Refused };
        let bucket = self.bucket();
        let complete =
            || bucket.complete_multipart_upload(Some(&credentials), name, &upload.id, etags.iter().map(String::as_str));
        let body = complete().body().expect("ETags fit in XML");
        let sent = self.s3_send(with_condition(signed("POST", complete()), change), body.as_bytes());
        self.add_s3_put(change, &sent, |xml| Some(CompleteMultipartUploadResponse::parse(xml).ok()?.etag().into()))
    }

    /// Says whether the upload is gone.
    pub fn s3_abort(&self, upload: &Upload) -> bool {
        let (bucket, credentials) = (self.bucket(), self.access.credentials());
        let abort = bucket.abort_multipart_upload(Some(&credentials), object(&upload.key), &upload.id);
        let sent = self.s3_send(signed("DELETE", abort), &[]);
        self.accepted(&sent, &[204, 404, 504]).is_some_and(|reply| reply.status != 504)
    }

    /// `DeleteObjects`. Says whether all are gone.
    pub fn s3_delete_many(&self, keys: &[String]) -> bool {
        let (bucket, credentials) = (self.bucket(), self.access.credentials());
        let objects: Vec<_> = keys.iter().map(|key| ObjectIdentifier::new(object(key).into())).collect();
        let delete = || bucket.delete_objects(Some(&credentials), objects.iter());
        let (body, md5) = delete().body_with_md5().expect("our keys fit in XML");
        let sent = self.s3_send(signed("POST", delete()).header("content-md5", md5), body.as_bytes());
        let fate = |key: &str, reply: &Reply| {
            let Ok(told) = DeleteObjectsResponse::parse(&reply.text()) else {
                return (!reply.whole).then_some(Outcome::Unknown);
            };
            match told.errors.iter().find(|error| error.key == object(key)).map(|error| error.code.as_str()) {
                None => told.deleted.iter().any(|deleted| deleted.key == object(key)).then_some(Outcome::Deleted),
                Some("SlowDown" | "ServiceUnavailable") => Some(Outcome::Refused),
                Some("InternalError") => Some(Outcome::Unknown),
                Some(_) => None,
            }
        };
        let add = |key: &String| self.add_write(&Change::delete(key), &sent, |reply| fate(key, reply));
        keys.iter().map(add).filter(|outcome| *outcome != Outcome::Deleted).count() == 0
    }
}
