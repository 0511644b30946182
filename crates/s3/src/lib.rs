//! The S3 API, over the same [`Service`] as the HTTP API. Object `K` in bucket `B` is the key `B/K`.
//!
//! A request passes `address` (which bucket it is for), `screen` (what must be refused before its signature is looked
//! at), `signature`, `admit` (whether we support all that it asks for), the `s3s` library (routing and XML), and then
//! one method of `Call`. A `form` and an unsigned get join that way at `admit`.

mod address;
mod admit;
mod api;
mod attributes;
mod bucket_rules;
mod buckets;
mod call;
mod catalog;
mod chunks;
mod conditions;
mod cors;
mod delete;
mod digests;
mod early_id;
pub mod elsewhere;
mod encryption;
mod error;
mod form;
mod lengthy;
mod list;
mod multipart;
mod once;
mod policy;
mod rclone;
mod read;
mod rename;
mod screen;
mod signature;
mod skipped_xml;
mod store;
mod support;
mod tags;
mod versions;
mod write;

pub use address::Names;
pub use multipart::{object_in_bound, uploads_under};

use address::Address;
use bytes::Bytes;
use http::{HeaderMap, HeaderValue, Method, Request, Response, StatusCode, header};
use hyper::body::Body as _;
use oncekv_access::Access;
use oncekv_gate::Gate;
use oncekv_service::Service;
use s3s::{
    Body, S3Result,
    config::{S3Config, StaticConfigProvider},
    service::{S3Service, S3ServiceBuilder},
};
use signature::{Checked, Signatures, Signed};
use std::{sync::Arc, time::Duration};

/// A log filter must turn this target off. The library logs signatures and request bodies.
pub const UNSAFE_LOG_TARGET: &str = "s3s";

const DEFAULT_UPLOAD_LIFETIME: Duration = Duration::from_secs(24 * 3600);

pub struct S3 {
    names: Names,
    access: Access,
    store: Arc<store::Store>,
    signatures: Signatures,
    forms: form::Seats,
    library: S3Service,
}

impl S3 {
    /// Starts its background work on the current runtime. That includes removing multipart uploads that are older
    /// than `upload_lifetime`, which is a day unless given.
    pub fn start(
        service: Arc<dyn Service>,
        gate: Arc<Gate>,
        access: Access,
        names: Names,
        upload_lifetime: Option<Duration>,
    ) -> Arc<Self> {
        let buckets = catalog::Catalog::start(service.clone(), gate.clone());
        let upload_lifetime = upload_lifetime.unwrap_or(DEFAULT_UPLOAD_LIFETIME);
        let store = Arc::new(store::Store {
            service,
            gate,
            buckets,
            access: access.clone(),
            upload_lifetime,
            large_md5s: Arc::default(),
            long_receipts: Arc::default(),
        });
        tokio::spawn(bucket_rules::keep_sweeping(Arc::downgrade(&store)));
        tokio::spawn(multipart::keep_sweeping(Arc::downgrade(&store), upload_lifetime));

        let mut config = S3Config::default();
        config.xml_max_body_size = screen::MAX_XML_BYTES;
        let mut builder = S3ServiceBuilder::new(api::Api(store.clone()));
        builder.set_config(Arc::new(StaticConfigProvider::new(Arc::new(config))));
        // It sees no signatures here, but asks for admission only if it has a source of secrets.
        builder.set_auth(signature::Secrets(access.clone()));
        builder.set_access(admit::Admission(store.clone()));
        let signatures = Signatures::new(access.clone());
        Arc::new(Self { names, access, store, signatures, forms: form::Seats::default(), library: builder.build() })
    }

    /// For backups.
    pub fn buckets(&self) -> Arc<dyn oncekv_access::Exported> {
        self.store.buckets.exported()
    }

    /// For a purge. Deletes at once the parts of uploads that have ended.
    pub async fn sweep_parts(self: Arc<Self>, prefix: Option<String>) -> Result<(), String> {
        let swept = match prefix {
            Some(prefix) => self.store.drop_all_under(&prefix).await,
            None => self.store.drop_ended().await,
        };
        swept.map_err(|error| error.to_string())
    }

    /// The label that metrics count a request under.
    pub fn operation<B>(&self, request: &Request<B>) -> &'static str {
        let address = self.names.address(request.uri(), request.headers());
        match (address.is_ok_and(|address| address.names_object()), request.method().as_str()) {
            (true, "GET" | "HEAD") => "s3_get",
            (true, "PUT") => "s3_put",
            (true, "DELETE") => "s3_delete",
            (false, "GET") => "s3_list",
            (false, "POST") if form::is_form(request) => "s3_put",
            (false, "POST") => "s3_delete_many",
            (false, "PUT" | "DELETE") => "s3_bucket",
            _ => "s3_other",
        }
    }

    /// A handler for [`Gate::listen`].
    pub async fn handle(self: Arc<Self>, mut request: Request<oncekv_gate::Upload>) -> Response<Body> {
        match lengthy::Lengthy::of(&request).filter(|_| request.body().is_end_stream()) {
            Some(lengthy) => {
                request.extensions_mut().insert(lengthy);
                let id = request.extensions_mut().get_or_insert_default::<early_id::EarlyId>().clone();
                lengthy.begin_in_time(Box::pin(self.respond(request)), id).await
            }
            None => self.respond(request).await,
        }
    }

    async fn respond(self: Arc<Self>, request: Request<oncekv_gate::Upload>) -> Response<Body> {
        let (id, method) = (format!("{:016X}", oncekv_runtime::random::<u64>()), request.method().clone());
        // hyper sends no `100 Continue` for an empty body. Many releases of botocore then take this answer's status
        // for that of the next put on the connection, so the connection must end here.
        let skips_continue = request.headers().contains_key(header::EXPECT) && request.body().is_end_stream();
        let is_botocore = call::is_from_botocore(request.headers());
        let mut cors = HeaderMap::new();
        let answer = oncekv_gate::in_time(request, |it| self.answer(it.map(Body::http_body_unsync), &mut cors)).await;
        let mut response = match answer.unwrap_or_else(|late| Err(error::failed(late))) {
            Ok(response) => response,
            Err(error) => error.to_http_response().expect("an error is written to memory"),
        };
        // The library does this for a get alone.
        if response.status() == StatusCode::OK && response.headers().contains_key(header::CONTENT_RANGE) {
            *response.status_mut() = StatusCode::PARTIAL_CONTENT;
        }
        // Objects are streams, and a policy is JSON.
        if let Some(xml) = response.body().bytes().filter(|body| !body.trim_ascii_start().starts_with(b"{")) {
            let mut xml = escape_controls(if is_botocore { without_unreadable_keys(xml) } else { xml });
            if let Some(error) = xml.strip_suffix(b"</Error>") {
                let (status, answer) = (response.status().as_u16(), String::from_utf8_lossy(error));
                tracing::debug!(id, %method, status, ?answer, "an S3 request was refused");
                let message = if answer.contains("<Message>") { "" } else { error::default_message(&answer) };
                xml = format!("{answer}{message}<RequestId>{id}</RequestId></Error>").into();
            }
            // The library quotes every ETag, and Amazon all but this one.
            if response.extensions().get::<read::HasBareEtag>().is_some() {
                xml =
                    String::from_utf8_lossy(&xml).replace("<ETag>\"", "<ETag>").replace("\"</ETag>", "</ETag>").into();
            }
            if let Some(share) = response.extensions_mut().remove::<oncekv_gate::Share>() {
                xml = share.hold(xml);
            }
            *response.body_mut() = xml.into();
        }
        response.headers_mut().insert("x-amz-request-id", id.try_into().expect("an id is plain text"));
        // A refusal must not show which buckets have rules.
        cors.extend(response.status().is_client_error().then(cors::vary));
        response.headers_mut().extend(cors);
        if skips_continue {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        oncekv_gate::sandbox(response.headers_mut());
        response
    }

    /// Adds to `cors` what a page needs to see the answer, even if that is an error.
    async fn answer(&self, request: Request<Body>, cors: &mut HeaderMap) -> S3Result<Response<Body>> {
        oncekv_gate::check_head(&request).map_err(|error| s3s::s3_error!(InvalidRequest, "{error}"))?;
        let address = self.names.address(request.uri(), request.headers())?;
        let invited = self.invite(&request, &address, cors).await?;
        if request.method() == Method::OPTIONS {
            return if invited { Ok(Response::default()) } else { Err(cors::refuse_preflight(request.headers())) };
        }
        self.store.gate.await_format().await.map_err(error::failed)?;
        self.store.long_receipts.since(&self.store.gate);
        if form::is_form(&request) {
            self.screen_web_pages(request.headers(), &address, invited)?;
            return Box::pin(self.post_object(request, &address)).await;
        }
        // What is public is so for any page.
        if signature::is_absent(&request) && request.method().is_safe() && address.names_object() {
            return Box::pin(self.serve_anyone(request, &address)).await;
        }
        let request = screen::screen(request)?;
        self.screen_web_pages(request.headers(), &address, invited)?;
        match self.signatures.check(request, &address, self.store.gate.time_of_day()).await? {
            Checked::Refused(answer) => Ok(answer),
            Checked::Right(request) => {
                let grant = request.extensions().get::<Signed>().and_then(|signed| signed.grant.clone());
                address.refuse_if_ambiguous(&self.store, grant.as_ref()).await?;
                self.serve(request, &address).await
            }
        }
    }

    /// Until its object is known to be public, nothing in the answer may depend on which buckets there are.
    async fn serve_anyone(&self, mut request: Request<Body>, address: &Address) -> S3Result<Response<Body>> {
        // A page may add parameters of its own, also twice.
        screen::check_fields(request.uri(), request.headers(), |name| name == "partNumber")?;
        request.extensions_mut().insert(Signed { grant: None, trailers: None });
        let answer = self.serve(request, address).await?;
        if !matches!(answer.status().as_u16(), 400 | 403 | 501) {
            address.refuse_if_ambiguous(&self.store, None).await?;
        }
        Ok(answer)
    }

    /// For a request that is [`Signed`].
    async fn serve(&self, request: Request<Body>, address: &Address) -> S3Result<Response<Body>> {
        let is_about_bytes = address.names_object() && request.method() != Method::DELETE;
        let mut answer = call_library(&self.library, admit::for_library(request, address)?).await?;
        if is_about_bytes && answer.status().is_success() {
            self.store.report_encryption(answer.headers_mut());
        }
        Ok(answer)
    }

    /// Whether the request is from a page that its bucket's CORS rules allow.
    async fn invite(&self, request: &Request<Body>, address: &Address, cors: &mut HeaderMap) -> S3Result<bool> {
        let bucket = match address.bucket() {
            Some(name) if request.headers().contains_key(header::ORIGIN) => self.store.buckets.find(name).await?,
            name => name.and_then(|name| self.store.buckets.cached(name)),
        };
        let Some(rules) = bucket.filter(|it| !it.cors.is_empty() && !it.is_cors_held).map(|it| it.cors) else {
            return Ok(false);
        };
        let permit = cors::permit(&rules, request.method(), request.headers());
        cors.extend([cors::vary()]);
        Ok(permit.map(|permit| cors.extend(permit)).is_some())
    }

    /// Where no credentials are asked for, any page could sign. So it gets only to a bucket that has invited it.
    fn screen_web_pages(&self, headers: &HeaderMap, address: &Address, invited: bool) -> S3Result {
        let stays_in_bucket = invited && !headers.contains_key("x-amz-copy-source");
        let suspect = |name: &str| match name {
            "host" => address.unknown_host.is_some(),
            _ => !stays_in_bucket && matches!(name, "origin" | "sec-fetch-site"),
        };
        let suspects = headers.iter().filter(|(name, _)| suspect(name.as_str()));
        let suspects = suspects.map(|(name, value)| (name.clone(), value.clone())).collect();
        self.access.screen(&suspects).map_err(error::denied)
    }
}

async fn call_library(library: &S3Service, request: Request<Body>) -> S3Result<Response<Body>> {
    library.call(request).await.map_err(|error| {
        tracing::error!(?error, "an S3 answer could not be written");
        s3s::s3_error!(InternalError)
    })
}

/// XML 1.0 has no way to write it.
fn is_unreadable(letter: char) -> bool {
    matches!(letter, '\0'..' ' | '\u{fffe}' | '\u{ffff}') && !matches!(letter, '\t' | '\n' | '\r')
}

/// Botocore takes an answer with an unreadable character for a 500, though its call was applied.
fn without_unreadable_keys(xml: Bytes) -> Bytes {
    let Some(text) = str::from_utf8(&xml).ok().filter(|text| text.contains(is_unreadable)) else { return xml };
    let parts = text.split_inclusive("</Key>").map(|part| match part.rsplit_once("<Key>") {
        Some((before, key)) if key.contains(is_unreadable) => before,
        _ => part,
    });
    String::from_iter(parts).into()
}

/// The library writes a key's control characters as they are, and an XML parser would then read `\r` as `\n`.
fn escape_controls(xml: Bytes) -> Bytes {
    let is_control = |byte: u8| byte < b' ' && !matches!(byte, b'\t' | b'\n');
    if !xml.iter().copied().any(is_control) {
        return xml;
    }
    let escape = |&byte: &u8| if is_control(byte) { format!("&#{byte};").into_bytes() } else { vec![byte] };
    xml.iter().flat_map(escape).collect()
}
