//! The arithmetic of a version 4 signature, wherever the request has it.

use crate::screen;
use http::request::Parts;
use oncekv_access::Secret;
use oncekv_api::encode;
use percent_encoding::percent_decode_str;
use ring::{digest, hmac};
use std::borrow::Cow;

pub const ALGORITHM: &str = "AWS4-HMAC-SHA256";

/// What a request says of its signature.
pub struct Claim<'a> {
    pub date: &'a str,
    pub scope: &'a str,
    /// Joined by `;`.
    pub signed_headers: &'a str,
    pub payload: &'a str,
    pub signature_hex: &'a str,
}

/// The access key's id and the scope, if that is for S3 on the day of `date`.
pub fn split_credential<'a>(credential: &'a str, date: &str) -> Option<(&'a str, &'a str)> {
    let (key_id, scope) = credential.split_once('/')?;
    let (day, region) = scope.strip_suffix("/s3/aws4_request")?.split_once('/')?;
    (date.get(..8) == Some(day) && !region.contains('/')).then_some((key_id, scope))
}

pub fn signing_key(secret: &str, scope: &str) -> hmac::Key {
    let key = hmac::Key::new(hmac::HMAC_SHA256, ["AWS4", secret].concat().as_bytes());
    let derive = |key, part: &str| hmac::Key::new(hmac::HMAC_SHA256, hmac::sign(&key, part.as_bytes()).as_ref());
    scope.split('/').fold(key, derive)
}

pub fn signs(key: &hmac::Key, text: &str, signature_hex: &str) -> bool {
    hex::decode(signature_hex).is_ok_and(|signature| hmac::verify(key, text.as_bytes(), &signature).is_ok())
}

impl Claim<'_> {
    pub fn holds(&self, head: &Parts, secret: &Secret) -> bool {
        let key = signing_key(secret.expose(), self.scope);
        self.texts_to_sign(head).any(|text| signs(&key, &text, self.signature_hex))
    }

    /// The usual one, and that of signers which take the path as they send it, with characters such as `=` left as they are.
    pub fn texts_to_sign(&self, head: &Parts) -> impl Iterator<Item = String> {
        let (query, headers) = (canonical_query(head), canonical_headers(head, self.signed_headers));
        let path = head.uri.path();
        [Cow::from(encode(Cow::from(percent_decode_str(path)))), path.into()].into_iter().map(move |path| {
            let request = [head.method.as_str(), &path, &query, &headers, self.signed_headers, self.payload].join("\n");
            let hash = hex::encode(digest::digest(&digest::SHA256, request.as_bytes()));
            [ALGORITHM, self.date, self.scope, &hash].join("\n")
        })
    }
}

fn canonical_query(head: &Parts) -> String {
    let escape = |text: &str| encode(text).replace('/', "%2F");
    let signed = screen::parameters(&head.uri).filter(|(name, _)| name != "X-Amz-Signature");
    let mut pairs = Vec::from_iter(signed.map(|(name, text)| [escape(&name), escape(&text)]));
    pairs.sort();
    Vec::from_iter(pairs.iter().map(|pair| pair.join("="))).join("&")
}

/// A line for each of the `names`.
fn canonical_headers(head: &Parts, names: &str) -> String {
    let mut lines = String::with_capacity(512);
    for name in names.split(';') {
        lines.extend([name, ":"]);
        for (number, value) in head.headers.get_all(name).iter().enumerate() {
            lines.extend((number > 0).then_some(','));
            for (number, word) in String::from_utf8_lossy(value.as_bytes()).split_whitespace().enumerate() {
                lines.extend([if number > 0 { " " } else { "" }, word]);
            }
        }
        lines.push('\n');
    }
    lines
}
