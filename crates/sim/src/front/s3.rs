//! S3 calls, sent as an SDK sends them: each attempt is signed afresh.

use super::{
    client::{Answer, Client, Exchange, Port},
    server::ADMIN_TOKEN,
};
use base64::prelude::*;
use bytes::Bytes;
use http::Request;
use ring::{digest, hmac};
use std::collections::BTreeMap;

/// What S3 takes of an access key, or of a token.
pub(super) struct Signer {
    access_key_id: String,
    secret_access_key: String,
    session_token: Option<String>,
}

impl Signer {
    pub fn of_key(token: &str) -> Self {
        let (id, secret) = token.split_once('.').expect("it is a token");
        Self { access_key_id: id.into(), secret_access_key: secret.into(), session_token: None }
    }

    /// From the answer that made it.
    pub fn of_token(made: &serde_json::Value) -> Self {
        let text = |name| made["s3"][name].as_str().expect("a token is for S3 too").to_owned();
        let session_token = Some(text("session_token"));
        Self { access_key_id: text("access_key_id"), secret_access_key: text("secret_access_key"), session_token }
    }

    fn sign(&self, scope: &str, text: &str) -> String {
        let step = |key: Vec<u8>, part: &str| {
            hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), part.as_bytes()).as_ref().to_vec()
        };
        hex::encode(scope.split('/').chain([text]).fold(format!("AWS4{}", self.secret_access_key).into(), step))
    }
}

#[derive(Clone, Debug)]
pub(super) struct Call {
    method: &'static str,
    path: String,
    /// In canonical form.
    query: String,
    headers: BTreeMap<&'static str, String>,
    body: Bytes,
}

impl Call {
    pub fn new(method: &'static str, target: &str) -> Self {
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        Self { method, path: format!("/{path}"), query: query.into(), headers: BTreeMap::new(), body: Bytes::new() }
    }

    /// Gives the object one tag, with this value.
    pub fn tagging(object: &str, value: u64) -> Self {
        let body = format!("<Tagging><TagSet><Tag><Key>k</Key><Value>{value}</Value></Tag></TagSet></Tagging>");
        Self::new("PUT", &format!("{object}?tagging=")).body(body.into())
    }

    pub fn header(mut self, name: &'static str, text: impl ToString) -> Self {
        self.headers.insert(name, text.to_string());
        self
    }

    pub fn is_put(&self) -> bool {
        self.method == "PUT"
    }

    pub fn body(self, body: Bytes) -> Self {
        Self { body, ..self }
    }

    /// Gives it an idempotency key: boto3's invocation id, or one that its user chose.
    pub fn keyed(self, client: &Client) -> Self {
        match client.chance(70) {
            true => self.header("user-agent", "Boto3/1.45.0").header("amz-sdk-invocation-id", client.serial()),
            false => self.header("idempotency-key", client.serial()),
        }
    }

    pub fn signed(&self, client: &Client, signer: &Signer) -> Exchange {
        let time = humantime::format_rfc3339_seconds(client.time_of_day()).to_string().replace(['-', ':'], "");
        let Self { method, path, query, mut headers, body } =
            self.clone().header("x-amz-date", &time).header("x-amz-content-sha256", "UNSIGNED-PAYLOAD");
        headers.insert("host", "localhost".into());
        headers.extend(signer.session_token.clone().map(|token| ("x-amz-security-token", token)));
        let lines: String = headers.iter().map(|(name, text)| format!("{name}:{text}\n")).collect();
        let names = Vec::from_iter(headers.keys().copied()).join(";");
        let canonical = [method, &path, &query, &lines, &names, "UNSIGNED-PAYLOAD"].join("\n");
        let scope = format!("{}/us-east-1/s3/aws4_request", &time[..8]);
        let hash = hex::encode(digest::digest(&digest::SHA256, canonical.as_bytes()));
        let text = format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n{hash}");
        let (id, signature) = (&signer.access_key_id, signer.sign(&scope, &text));
        let credentials = format!("Credential={id}/{scope}, SignedHeaders={names}, Signature={signature}");
        headers.insert("authorization", format!("AWS4-HMAC-SHA256 {credentials}"));
        headers.remove("host");
        let head = Request::builder().method(method).uri(format!("{path}?{query}"));
        let head = headers.into_iter().fold(head, |head, (name, text)| head.header(name, text));
        Exchange::new(Port::S3, head, body)
    }

    pub async fn send(&self, client: &Client) -> Answer {
        let answer = client.send(self.signed(client, &Signer::of_key(ADMIN_TOKEN))).await;
        // A copy that takes long gets 200 first, and its error later.
        match answer.element("Code") {
            Some(_) if answer.status == 200 => Answer { status: 504, ..answer },
            _ => answer,
        }
    }

    pub async fn insist(&self, client: &Client) -> Option<Answer> {
        client.insist(async || self.send(client).await).await
    }
}

/// A form that puts a text, with an idempotency key.
pub(super) fn form(client: &Client, signer: &Signer, bucket: &str, name: &str, text: &[u8]) -> Exchange {
    let expiration = humantime::format_rfc3339_seconds(client.time_of_day() + crate::secs(86_400)).to_string();
    let date = expiration.replace(['-', ':'], "");
    let scope = format!("{}/us-east-1/s3/aws4_request", &date[..8]);
    let credential = format!("{}/{scope}", signer.access_key_id);
    let fields = [
        ("bucket", bucket),
        ("key", name),
        ("x-amz-algorithm", "AWS4-HMAC-SHA256"),
        ("x-amz-credential", &credential),
        ("x-amz-date", &date),
    ];
    let session = signer.session_token.as_deref().map(|token| ("x-amz-security-token", token));
    let fields = Vec::from_iter(fields.into_iter().chain(session));
    let policy = serde_json::json!({ "expiration": expiration, "conditions": [BTreeMap::from_iter(fields.clone())] });
    let policy = BASE64_STANDARD.encode(policy.to_string());
    let (signature, text) = (signer.sign(&scope, &policy), String::from_utf8_lossy(text));
    let parts = fields.into_iter().chain([("policy", &*policy), ("x-amz-signature", &signature), ("file", &text)]);
    let part = |(name, text)| format!("--edge\r\nContent-Disposition: form-data; name={name}\r\n\r\n{text}\r\n");
    let head = Request::post(format!("/{bucket}")).header("content-type", "multipart/form-data; boundary=edge");
    let body = String::from_iter(parts.map(part)) + "--edge--\r\n";
    Exchange::new(Port::S3, head.header("idempotency-key", client.serial()), body.into())
}

impl Answer {
    /// The text of the first XML element with this name.
    pub fn element(&self, name: &str) -> Option<&str> {
        Some(self.text().split_once(&format!("<{name}>"))?.1.split_once('<')?.0)
    }

    /// The status, and the error's code if there is one.
    pub fn outcome(&self) -> String {
        format!("{} {}", self.status, self.element("Code").unwrap_or_default()).trim().into()
    }

    /// Without its quotes.
    pub fn etag(&self) -> Option<String> {
        let etag = self.header("etag").or(self.element("ETag"))?;
        Some(etag.replace("&quot;", "").replace('"', ""))
    }
}
