//! The S3 API, over the same [`Service`] as the HTTP API. Object `K` in bucket `B` is the key `B/K`.
//!
//! A request passes `screen` (what must be refused before its signature is looked at), the `s3s` library (signature,
//! routing, XML), `admit` (who is asking, and whether we support all that it asks for), and then one method of `Call`.

mod admit;
mod api;
mod attributes;
mod buckets;
mod call;
mod conditions;
mod delete;
mod digests;
mod error;
mod list;
mod multipart;
mod read;
mod screen;
mod store;
mod support;
mod write;

use bytes::Bytes;
use http::{HeaderValue, Method, Request, Response, header};
use hyper::body::Body as _;
use oncekv_access::{Access, Registry};
use oncekv_gate::Gate;
use oncekv_types::Service;
use s3s::{
    Body, S3Result,
    config::{S3Config, StaticConfigProvider},
    service::{S3Service, S3ServiceBuilder},
};
use std::{sync::Arc, time::Duration};

/// A log filter must turn this target off. The library logs signatures and request bodies.
pub const UNSAFE_LOG_TARGET: &str = "s3s";

const DEFAULT_UPLOAD_LIFETIME: Duration = Duration::from_secs(24 * 3600);

/// Cheap to clone.
#[derive(Clone)]
pub struct S3 {
    access: Access,
    library: S3Service,
}

impl S3 {
    /// Starts its background work on the current runtime. That includes removing multipart uploads that are older
    /// than `upload_lifetime`, which is a day unless given.
    pub fn start(
        service: Arc<dyn Service>,
        gate: Arc<Gate>,
        access: Access,
        upload_lifetime: Option<Duration>,
    ) -> Self {
        let buckets = Registry::start(service.clone(), "s3-buckets");
        let store = Arc::new(store::Store { service, gate, buckets });
        tokio::spawn(multipart::keep_sweeping(
            Arc::downgrade(&store),
            upload_lifetime.unwrap_or(DEFAULT_UPLOAD_LIFETIME),
        ));

        let mut config = S3Config::default();
        config.xml_max_body_size = screen::MAX_XML_BYTES;
        let admission = admit::Admission { access: access.clone(), store: store.clone() };
        let mut builder = S3ServiceBuilder::new(api::Api(store));
        builder.set_config(Arc::new(StaticConfigProvider::new(Arc::new(config))));
        builder.set_auth(admission.clone());
        builder.set_access(admission);
        Self { access, library: builder.build() }
    }

    /// A handler for [`Gate::listen`].
    pub async fn handle(self, request: Request<oncekv_gate::Upload>) -> Response<Body> {
        let (id, method) = (format!("{:016X}", rand::random::<u64>()), request.method().clone());
        // hyper sends no `100 Continue` for an empty body. Many releases of botocore then take this answer's status
        // for that of the next put on the connection, so the connection must end here.
        let skips_continue = request.headers().contains_key(header::EXPECT) && request.body().is_end_stream();
        let answer = oncekv_gate::in_time(request, |request| self.answer(request.map(Body::http_body_unsync))).await;
        let mut response = match answer.unwrap_or_else(|late| Err(error::failed(late))) {
            Ok(response) => response,
            Err(error) => error.to_http_response().expect("an error is written to memory"),
        };
        // Objects are streams, so this is XML.
        if let Some(xml) = response.body().bytes() {
            let mut xml = escape_controls(xml);
            if let Some(error) = xml.strip_suffix(b"</Error>") {
                let (status, answer) = (response.status().as_u16(), String::from_utf8_lossy(error));
                tracing::debug!(id, %method, status, ?answer, "an S3 request was refused");
                xml = format!("{answer}<RequestId>{id}</RequestId></Error>").into();
            }
            *response.body_mut() = xml.into();
        }
        response.headers_mut().insert("x-amz-request-id", id.try_into().expect("an id is plain text"));
        if skips_continue {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        oncekv_gate::sandbox(response.headers_mut());
        response
    }

    async fn answer(&self, request: Request<Body>) -> S3Result<Response<Body>> {
        oncekv_gate::check_head(&request).map_err(|error| s3s::s3_error!(InvalidRequest, "{error}"))?;
        self.access.screen(request.headers()).map_err(error::denied)?;
        let request = screen::screen(request)?;
        self.library.call(request).await.map_err(|error| {
            tracing::error!(?error, "an S3 answer could not be written");
            s3s::s3_error!(InternalError)
        })
    }
}

/// The label that metrics count a request under.
pub fn operation(method: &Method, path: &str) -> &'static str {
    let names_object = path.trim_start_matches('/').split_once('/').is_some_and(|(_, name)| !name.is_empty());
    match (names_object, method.as_str()) {
        (true, "GET" | "HEAD") => "s3_get",
        (true, "PUT") => "s3_put",
        (true, "DELETE") => "s3_delete",
        (false, "GET") => "s3_list",
        _ => "s3_other",
    }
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
