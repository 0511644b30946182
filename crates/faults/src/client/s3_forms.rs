//! Uploads as a browser makes them, and objects' tags. Both need format 7.

use super::{
    Change, Client, content_type,
    s3::{BUCKET, object, signed},
};
use base64::prelude::*;
use oncekv_history::Outcome;
use ring::hmac;
use rusty_s3::S3Action;
use serde_json::json;
use std::{
    collections::BTreeSet,
    time::{Duration, SystemTime},
};
use ureq::http::Request;

const POLICY_LASTS: Duration = Duration::from_secs(600);

/// An object that only one client puts and tags.
pub struct Tagged {
    key: String,
    /// The tag that was last acknowledged, and all whose outcome is unknown. Those may yet apply.
    acknowledged: Option<String>,
    unknown: BTreeSet<String>,
}

impl Client {
    /// `PostObject`, for a put with no condition.
    pub fn s3_post(&self, change: &Change) -> Outcome {
        let (credentials, expiration) = (self.access.credentials(), SystemTime::now() + POLICY_LASTS);
        let date = humantime::format_rfc3339_seconds(SystemTime::now()).to_string().replace(['-', ':'], "");
        let (scope, size) = (format!("{}/us-east-1/s3/aws4_request", &date[..8]), change.bytes().len());
        let (credential, content_type) = (format!("{}/{scope}", credentials.key()), content_type(change.bytes()));
        let mut fields = vec![
            ("bucket", BUCKET),
            ("key", object(&change.key)),
            ("content-type", &content_type),
            ("x-amz-algorithm", "AWS4-HMAC-SHA256"),
            ("x-amz-credential", &credential),
            ("x-amz-date", &date),
        ];
        fields.extend(credentials.token().map(|token| ("x-amz-security-token", token)));
        let conditions = fields.iter().map(|(name, text)| json!({ *name: text }));
        let conditions = Vec::from_iter(conditions.chain([json!(["content-length-range", size, size])]));
        let expiration = humantime::format_rfc3339_seconds(expiration).to_string();
        let policy = BASE64_STANDARD.encode(json!({ "expiration": expiration, "conditions": conditions }).to_string());
        let step = |key: Vec<u8>, part: &str| {
            hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), part.as_bytes()).as_ref().to_vec()
        };
        let secret = format!("AWS4{}", credentials.secret());
        let signature = hex::encode(scope.split('/').chain([&*policy]).fold(secret.into(), step));
        fields.extend([("policy", &*policy), ("x-amz-signature", &signature)]);

        let (edge, mut body) = (format!("{:032x}", rand::random::<u128>()), Vec::new());
        for (name, bytes) in
            fields.iter().map(|(name, text)| (*name, text.as_bytes())).chain([("file", change.bytes())])
        {
            let head = format!("--{edge}\r\nContent-Disposition: form-data; name={name}\r\n\r\n");
            body.extend([head.as_bytes(), bytes, b"\r\n"].concat());
        }
        body.extend(format!("--{edge}--\r\n").bytes());
        let request = Request::post(self.bucket().base_url().as_str());
        let sent = self.s3_send(request.header("content-type", format!("multipart/form-data; boundary={edge}")), &body);
        self.add_write(change, &sent, |reply| {
            reply.etag().filter(|_| reply.status == 204).map(|version| Outcome::Stored { version })
        })
    }

    /// Gives the object one tag. It is not recorded, as it must change neither the object's bytes nor its type.
    pub fn s3_tag(&self, key: &str, value: &str) -> Outcome {
        let (bucket, credentials) = (self.bucket(), self.access.credentials());
        let mut put = bucket.put_object(Some(&credentials), object(key));
        put.query_mut().insert("tagging", "");
        let body = format!("<Tagging><TagSet><Tag><Key>k</Key><Value>{value}</Value></Tag></TagSet></Tagging>");
        let sent = self.s3_send(signed("PUT", put), body.as_bytes());
        match self.accepted(&sent, &[200, 404, 409, 504, 507]).map(|reply| reply.status) {
            Some(200) => Outcome::Stored { version: String::new() },
            Some(404) => Outcome::NotFound,
            _ if sent.reply.is_ok_and(|reply| reply.status != 504) => Outcome::Refused,
            _ => Outcome::Unknown,
        }
    }

    /// `key` must be new.
    pub fn s3_put_to_tag(&self, key: String) -> Option<Tagged> {
        let is_stored = matches!(self.s3_write(&Change::put(&key, 5000)), Outcome::Stored { .. });
        is_stored.then(|| Tagged { key, acknowledged: None, unknown: BTreeSet::new() })
    }

    /// Checks that the object has its last tag, and gives it another. Says whether that got a definite answer.
    pub fn s3_check_and_tag(&self, tagged: &mut Tagged) -> bool {
        let (bucket, credentials) = (self.bucket(), self.access.credentials());
        let mut get = bucket.get_object(Some(&credentials), object(&tagged.key));
        get.query_mut().insert("tagging", "");
        let sent = self.s3_send(signed("GET", get), &[]);
        if let Some(reply) = self.accepted(&sent, &[200]).filter(|reply| reply.whole) {
            let text = reply.text();
            let found = text.split_once("<Value>").and_then(|(_, rest)| rest.split_once('<')).map(|it| it.0);
            if found != tagged.acknowledged.as_deref() && found.is_none_or(|it| !tagged.unknown.contains(it)) {
                let Tagged { key, acknowledged, .. } = &tagged;
                self.record.wrong(format_args!("{key} has the tag {found:?}, and was given {acknowledged:?}"));
            }
        }
        let value = rand::random::<u64>().to_string();
        match self.s3_tag(&tagged.key, &value) {
            Outcome::Stored { .. } => tagged.acknowledged = Some(value),
            Outcome::Unknown => return !tagged.unknown.insert(value),
            _ => return false,
        }
        true
    }
}
