//! `PostObject`: an upload from an HTML form. Once its policy holds it becomes a put, and takes the way of any other.
//!
//! The library would read the whole form into memory before it looked at the signature.

mod policy;
mod reader;

use crate::{
    S3,
    address::Address,
    attributes, error, screen,
    signature::{self, Signed},
    support,
    tags::{TAGGING, Tags},
};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, Response, StatusCode, Uri, header};
use oncekv_api::{IDEMPOTENCY_KEY, encode};
use oncekv_gate::Caller;
use oncekv_types::{Error, Limit, MAX_KEY_BYTES};
use policy::Policy;
use quick_xml::escape::escape;
use reader::{Fields, Reader};
use s3s::{
    Body, S3Error, S3ErrorCode, S3Result,
    dto::Tagging,
    s3_error,
    xml::{Deserialize, Deserializer},
};
use std::time::Duration;
use tokio::{sync::Semaphore, time::timeout};

/// Anyone can begin a form, so these bound what strangers can make a node hold.
const MOST_UNSIGNED: usize = 1024;
const FIELDS_WITHIN: Duration = Duration::from_secs(10);

/// In the field `key`, it stands for the file's name.
const FILENAME: &str = "${filename}";
/// These fields stand for the headers of the same names, beside those that describe the object.
const HEADER_FIELDS: [&str; 7] = [
    "content-md5",
    "if-match",
    "if-none-match",
    "x-amz-acl",
    "x-amz-server-side-encryption",
    "x-amz-storage-class",
    TAGGING,
];
const SIGNATURE_FIELDS: [&str; 5] =
    ["x-amz-algorithm", "x-amz-credential", "x-amz-date", "x-amz-security-token", "x-amz-signature"];

/// A seat for each form whose signature has yet to be checked.
pub struct Seats(Semaphore);

impl Default for Seats {
    fn default() -> Self {
        Self(Semaphore::new(MOST_UNSIGNED))
    }
}

pub fn is_form<B>(request: &Request<B>) -> bool {
    let content_type = || screen::text(request.headers(), "content-type").unwrap_or_default().to_ascii_lowercase();
    // The type of an upload's first request is its object's.
    let names_operation =
        || screen::parameters(request.uri()).any(|it| matches!(&*it.0, "uploads" | "uploadId" | "delete"));
    request.method() == Method::POST && !names_operation() && content_type().contains("multipart/form-data")
}

impl S3 {
    pub(crate) async fn post_object(&self, request: Request<Body>, address: &Address) -> S3Result<Response<Body>> {
        let (mut head, body) = request.into_parts();
        let bucket = address.bucket().filter(|name| !address.names_object() && s3s::path::check_bucket_name(name));
        let bucket = bucket.ok_or_else(|| s3_error!(MethodNotAllowed, "a form is sent to a bucket's URL"))?;
        support::check("PostObject", &head.uri, &head.headers)?;
        let seat = self.forms.0.try_acquire().map_err(|_| error::failed(Error::Overloaded(Limit::Memory)))?;
        let read = timeout(FIELDS_WITHIN, Reader::begin(&head.headers, body)).await;
        let (mut fields, file) = read.map_err(|_| s3_error!(RequestTimeout, "the fields took over 10 s"))??;
        let grant = signature::form::check(&self.access, |name| fields.get(name).map(String::as_str)).await?;
        drop(seat);

        let caller: &Caller = head.extensions.get().expect("the gate names the caller");
        caller.answer_under(&grant);
        for (field, text) in fields.iter_mut().filter(|(_, text)| text.contains(FILENAME)) {
            if text.matches(FILENAME).count() * file.name()?.len() > MAX_KEY_BYTES {
                let code = if field == "key" { S3ErrorCode::KeyTooLongError } else { S3ErrorCode::MetadataTooLarge };
                return Err(S3Error::with_message(
                    code,
                    format!("the file's name may add {MAX_KEY_BYTES} bytes to a field"),
                ));
            }
            let name = match &**field {
                "redirect" | "success_action_redirect" | TAGGING => encode(file.name()?),
                "tagging" => file.name()?.replace('&', "&amp;").replace('<', "&lt;"),
                _ => file.name()?.into(),
            };
            *text = text.replace(FILENAME, &name);
        }
        let name =
            fields.get("key").cloned().ok_or_else(|| s3_error!(InvalidArgument, "a form needs the field `key`"))?;
        if name.is_empty() {
            return Err(s3_error!(InvalidArgument, "an object's name can't be empty"));
        }
        caller.remark(format!("a form for {:?}", &name[..name.floor_char_boundary(MAX_KEY_BYTES)]));
        let sizes = Policy::parse(&fields["policy"])?.check(bucket, &fields, self.access.clocks().await)?;
        let redirect = redirect(&fields)?;
        address.refuse_if_ambiguous(&self.store, Some(&grant)).await?;

        let (location, path) = (location(&head.uri, &name), format!("/{bucket}/{}", encode(&name)));
        let mut headers = as_headers(&fields)?;
        headers.extend(head.headers.remove(IDEMPOTENCY_KEY).map(|it| (HeaderName::from_static(IDEMPOTENCY_KEY), it)));
        (head.method, head.uri, head.headers) = (Method::PUT, Uri::default(), headers);
        head.extensions.insert(Signed { grant: Some(grant), trailers: None });
        let (body, refusal) = file.into_body(sizes);
        let stored = self.serve(Request::from_parts(head, body), &Address { path, unknown_host: None }).await?;
        match refusal.take() {
            Some(refusal) => Err(refusal),
            None if !stored.status().is_success() => Ok(stored),
            None => {
                let status = fields.get("success_action_status").map(String::as_str);
                Ok(success(stored, (bucket, &name, &location), redirect, status))
            }
        }
    }
}

/// A field that means nothing to S3 is left out. The policy has allowed it.
fn as_headers(fields: &Fields) -> S3Result<HeaderMap> {
    let mut headers = HeaderMap::from_iter([(header::TRANSFER_ENCODING, HeaderValue::from_static("chunked"))]);
    for (name, text) in fields {
        let (name, text) = match &**name {
            "acl" => ("x-amz-acl", text.clone()),
            "tagging" => (TAGGING, parse_tags(text)?.text()),
            name if attributes::describes(name) || HEADER_FIELDS.contains(&name) => (name, text.clone()),
            name if name.starts_with("x-amz-checksum-") => (name, text.clone()),
            name if screen::is_amazon(name) && !SIGNATURE_FIELDS.contains(&name) => {
                return Err(s3_error!(NotImplemented, "PostObject does not support the field {name:?}"));
            }
            _ => continue,
        };
        let header = HeaderName::try_from(name).ok().zip(HeaderValue::from_bytes(text.as_bytes()).ok());
        let (header, value) = header.ok_or_else(|| s3_error!(InvalidArgument, "{name:?} is not a valid header"))?;
        if headers.insert(header, value).is_some() {
            return Err(s3_error!(InvalidArgument, "two fields stand for {name}"));
        }
    }
    Ok(headers)
}

fn parse_tags(xml: &str) -> S3Result<Tags> {
    crate::skipped_xml::refuse(xml.as_bytes())?;
    let tagging = Tagging::deserialize(&mut Deserializer::new(xml.as_bytes()));
    Tags::of_xml(tagging.map_err(|_| s3_error!(MalformedXML, "the field `tagging` is not a Tagging element"))?)
}

fn redirect(fields: &Fields) -> S3Result<Option<&str>> {
    let url = ["success_action_redirect", "redirect"].into_iter().find_map(|name| fields.get(name));
    let is_web = |url: &Uri| matches!(url.scheme_str(), Some("http" | "https"));
    match url.filter(|url| !url.is_empty()) {
        Some(url) if url.parse().is_ok_and(|url| is_web(&url)) && HeaderValue::try_from(url).is_ok() => Ok(Some(url)),
        Some(_) => Err(s3_error!(InvalidArgument, "a form's redirect is an http or https URL")),
        None => Ok(None),
    }
}

/// From the root, since a proxy may hide the scheme and the host.
fn location(form: &Uri, name: &str) -> String {
    format!("{}/{}", form.path().trim_end_matches('/'), encode(name))
}

fn success(
    mut answer: Response<Body>,
    (bucket, name, location): (&str, &str, &str),
    redirect: Option<&str>,
    status: Option<&str>,
) -> Response<Body> {
    let etag = screen::text(answer.headers(), "etag").unwrap_or_default().to_owned();
    let mut location = location.to_owned();
    *answer.status_mut() = match (redirect, status) {
        (Some(url), _) => {
            let (url, fragment) = url.split_at(url.find('#').unwrap_or(url.len()));
            let query = oncekv_api::encode_pairs([("bucket", bucket), ("key", name), ("etag", &etag)]);
            location = format!("{url}{}{query}{fragment}", if url.contains('?') { '&' } else { '?' });
            StatusCode::SEE_OTHER
        }
        (None, Some("200")) => StatusCode::OK,
        (None, Some("201")) => {
            let elements = [("Location", &*location), ("Bucket", bucket), ("Key", name), ("ETag", &etag)];
            let elements = String::from_iter(elements.map(|(tag, text)| format!("<{tag}>{}</{tag}>", escape(text))));
            *answer.body_mut() =
                format!(r#"<?xml version="1.0" encoding="UTF-8"?><PostResponse>{elements}</PostResponse>"#).into();
            answer.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static("application/xml"));
            StatusCode::CREATED
        }
        (None, _) => StatusCode::NO_CONTENT,
    };
    answer.headers_mut().insert(header::LOCATION, location.try_into().expect("it is checked or percent-encoded"));
    answer
}
