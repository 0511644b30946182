//! What an import needs of this API's rules, to read objects from another store and keep them as this one would.

use crate::{
    attributes::{self, ETAG, PART_SIZES},
    signature::v4::{ALGORITHM, Claim, signing_key},
    tags::Tags,
};
use http::{HeaderMap, HeaderName, header::InvalidHeaderValue, request::Parts};
use oncekv_types::{Attributes, is_plain_etag};
use ring::{digest, hmac};
use std::time::SystemTime;

pub use crate::buckets::is_bucket_name;

const MAX_ETAG_BYTES: usize = 128;

pub struct Signer {
    pub key_id: String,
    pub secret: String,
    pub session_token: Option<String>,
    pub region: String,
}

impl Signer {
    /// The request's URI has its host.
    pub fn sign(&self, head: &mut Parts, body: &[u8]) -> Result<(), InvalidHeaderValue> {
        let date = humantime::format_rfc3339_seconds(SystemTime::now()).to_string().replace(['-', ':'], "");
        let (scope, payload) = (
            format!("{}/{}/s3/aws4_request", &date[..8], self.region),
            hex::encode(digest::digest(&digest::SHA256, body)),
        );
        let host = head.uri.authority().map(|host| host.to_string());
        for (name, text) in [
            ("host", host.as_ref()),
            ("x-amz-content-sha256", Some(&payload)),
            ("x-amz-date", Some(&date)),
            ("x-amz-security-token", self.session_token.as_ref()),
        ] {
            head.headers
                .extend(text.map(|text| text.try_into()).transpose()?.map(|it| (HeaderName::from_static(name), it)));
        }
        let mut names = Vec::from_iter(head.headers.keys().map(HeaderName::as_str));
        names.sort();
        let names = names.join(";");
        let claim = Claim { date: &date, scope: &scope, signed_headers: &names, payload: &payload, signature_hex: "" };
        let text = claim.texts_to_sign(head).next().expect("there are two");
        let signature = hex::encode(hmac::sign(&signing_key(&self.secret, &scope), text.as_bytes()));
        let text =
            format!("{ALGORITHM} Credential={}/{scope}, SignedHeaders={names}, Signature={signature}", self.key_id);
        head.headers.insert("authorization", text.try_into()?);
        Ok(())
    }
}

/// The attributes of an object with these tags, that a get has answered with these headers.
pub fn description(headers: &HeaderMap, tags: Vec<(String, String)>) -> Result<Attributes, String> {
    let described = attributes::from_headers(headers).and_then(|mut described| {
        Tags::new(tags)?.put_into(&mut described);
        attributes::within_limit(described)
    });
    described.map_err(|error| error.message().unwrap_or_default().to_owned())
}

/// Adds it and the parts' sizes to a [`description`], unless they can't be kept.
pub fn add_etag(all: &mut Attributes, etag: Option<&str>, part_sizes: &[u64]) {
    let etag = etag.filter(|etag| (1..=MAX_ETAG_BYTES).contains(&etag.len()) && is_plain_etag(etag));
    all.extend(etag.map(|etag| (ETAG.into(), etag.into())));
    all.extend(attributes::list_sizes(part_sizes).filter(|it| !it.is_empty()).map(|text| (PART_SIZES.into(), text)));
}

/// Whether the two have the same [`description`].
pub fn has_description(all: &Attributes, other: &Attributes) -> bool {
    let is_described = |(name, _): &(&str, &str)| ![ETAG, PART_SIZES].contains(name);
    all.iter().filter(is_described).eq(other.iter().filter(is_described))
}
