//! Finds out who signed a request.
//!
//! The `s3s` library checks version 4 signatures, in a pass of its own that parses nothing else. We check version 2,
//! which boto3 presigns with: the library compares those in variable time, and overlooks headers in the query.

use crate::{
    address::Address,
    error::denied,
    screen::{self, MAX_PRESIGNED_SECONDS},
};
use base64::prelude::*;
use http::{Extensions, HeaderMap, HeaderValue, Method, Request, Response, Uri, request::Parts};
use oncekv_access::Access;
use ring::hmac;
use s3s::{
    Body, S3Request, S3Response, S3Result, TrailingHeaders,
    auth::{S3Auth, SecretKey},
    route::S3Route,
    s3_error,
    service::{S3Service, S3ServiceBuilder},
    validation::NameValidation,
};
use std::{collections::BTreeMap, time::SystemTime};

/// The query parameters that make up a version 2 signature.
pub const V2_PARAMETERS: [&str; 3] = ["AWSAccessKeyId", "Expires", "Signature"];
/// The headers that it covers beside Amazon's own, in the order in which it does.
pub const V2_HEADERS: [&str; 2] = ["content-md5", "content-type"];
/// How far a signer's clock may be ahead of ours. The library allows the same.
const SKEW_SECONDS: u64 = 15 * 60;

/// Among the extensions of a request whose signature is right.
#[derive(Clone)]
pub struct Signed {
    pub key_id: String,
    /// They arrive with the end of the body.
    pub trailers: Option<TrailingHeaders>,
}

pub enum Checked {
    /// Its body is out of its framing, and fails unless it is as it was signed.
    Right(Request<Body>),
    Refused(Response<Body>),
}

pub struct Signatures {
    access: Access,
    library: S3Service,
}

impl Signatures {
    pub fn new(access: Access) -> Self {
        let mut builder = S3ServiceBuilder::new(HandBack);
        builder.set_auth(Secrets(access.clone()));
        builder.set_validation(HandBack);
        builder.set_route(HandBack);
        Self { access, library: builder.build() }
    }

    pub async fn check(&self, request: Request<Body>, address: &Address) -> S3Result<Checked> {
        let (mut head, body) = request.into_parts();
        if is_v2(&head.uri) {
            let key_id = self.check_v2(&head, address).await?;
            head.extensions.insert(Signed { key_id, trailers: None });
            return Ok(Checked::Right(Request::from_parts(head, body)));
        }
        let (method, uri) = (head.method.clone(), head.uri.clone());
        let answer = crate::call_library(&self.library, Request::from_parts(head, body)).await?;
        if answer.extensions().get::<Signed>().is_none() {
            return Ok(Checked::Refused(answer));
        }
        let (handed_back, body) = answer.into_parts();
        let mut request = Request::new(body);
        (*request.method_mut(), *request.uri_mut()) = (method, uri);
        (*request.headers_mut(), *request.extensions_mut()) = (handed_back.headers, handed_back.extensions);
        Ok(Checked::Right(request))
    }

    /// Returns the id of the access key.
    async fn check_v2(&self, head: &Parts, address: &Address) -> S3Result<String> {
        // It doesn't cover a listing's prefix, so the URL's holder could list any other.
        if !address.names_object() {
            return Err(screen::use_version_4());
        }
        let [Some(key_id), Some(expires), Some(signature)] = V2_PARAMETERS.map(|it| screen::parameter(&head.uri, it))
        else {
            return Err(s3_error!(AccessDenied, "a presigned URL needs AWSAccessKeyId, Expires and Signature"));
        };
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        match expires.parse::<u64>().ok().and_then(|expires| expires.checked_sub(now)) {
            None => return Err(s3_error!(AccessDenied, "Request has expired")),
            Some(seconds) if seconds > MAX_PRESIGNED_SECONDS + SKEW_SECONDS => return Err(screen::lasts_too_long()),
            Some(_) => {}
        }
        let (secret, _) = self.access.look_up(&key_id).await.map_err(denied)?;
        let key = hmac::Key::new(hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY, secret.expose().as_bytes());
        let (signature, rest) = (BASE64_STANDARD.decode(&*signature).unwrap_or_default(), v2_text(head, address));
        // As in version 4, a header that the signer left out is the sender's choice. A browser always sends a type.
        let [md5s, types] = V2_HEADERS.map(|name| [screen::text(&head.headers, name).unwrap_or_default(), ""]);
        let is_signed = |md5, kind| {
            let text = format!("{}\n{md5}\n{kind}\n{expires}\n{rest}", head.method);
            hmac::verify(&key, text.as_bytes(), &signature).is_ok()
        };
        match md5s.iter().any(|md5| types.iter().any(|kind| is_signed(md5, kind))) {
            true => Ok(key_id.into_owned()),
            false => Err(s3_error!(SignatureDoesNotMatch, "the URL was not signed for this request")),
        }
    }
}

pub fn is_v2(uri: &Uri) -> bool {
    screen::parameter(uri, "Signature").is_some()
}

/// Amazon's headers, and then the object. Version 2 signs every parameter of an object's operations but those that page.
fn v2_text(head: &Parts, address: &Address) -> String {
    let amazons = head.headers.keys().filter(|name| screen::is_amazon(name.as_str()));
    let line = |value: &HeaderValue| String::from_utf8_lossy(value.as_bytes()).trim().to_owned();
    let lines = |name| head.headers.get_all(name).iter().map(line).collect::<Vec<_>>().join(",");
    let headers: BTreeMap<_, _> = amazons.map(|name| (name.as_str(), lines(name))).collect();
    let headers: String = headers.iter().map(|(name, text)| format!("{name}:{text}\n")).collect();

    let signed = screen::parameters(&head.uri).filter(|(name, _)| !screen::is_signature_or_header(&head.uri, name));
    let signed = signed.filter(|(name, _)| !matches!(&**name, "max-parts" | "part-number-marker"));
    let pair = |(name, text): (_, std::borrow::Cow<str>)| match text.is_empty() {
        true => format!("{name}"),
        false => format!("{name}={text}"),
    };
    let query: Vec<_> = signed.collect::<BTreeMap<_, _>>().into_iter().map(pair).collect();
    format!("{headers}{}{}{}", address.path, if query.is_empty() { "" } else { "?" }, query.join("&"))
}

pub struct Secrets(pub Access);

#[async_trait::async_trait]
impl S3Auth for Secrets {
    async fn get_secret_key(&self, id: &str) -> S3Result<SecretKey> {
        let (secret, _) = self.0.look_up(id).await.map_err(denied)?;
        Ok(secret.expose().into())
    }
}

/// Takes every request once its signature is checked, and gives it back in the shape of an answer.
struct HandBack;

impl s3s::S3 for HandBack {}

impl NameValidation for HandBack {
    /// The path may not begin with the bucket.
    fn validate_bucket_name(&self, _: &str) -> bool {
        true
    }
}

#[async_trait::async_trait]
impl S3Route for HandBack {
    fn is_match(&self, _: &Method, _: &Uri, _: &HeaderMap, _: &mut Extensions) -> bool {
        true
    }

    async fn call(&self, request: S3Request<Body>) -> S3Result<S3Response<Body>> {
        let S3Request { input, headers, mut extensions, credentials, trailing_headers: trailers, .. } = request;
        let key_id = credentials.expect("the library refuses an unsigned request to a route").access_key;
        extensions.insert(Signed { key_id, trailers });
        Ok(S3Response { extensions, ..S3Response::with_headers(input, headers) })
    }
}
