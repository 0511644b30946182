//! Finds out who signed a request.
//!
//! We check presigned URLs and the usual signatures in headers. The `s3s` library checks the others, in a pass of its own
//! that parses nothing else. It goes by this node's clock, which may be wrong, so we judge every signature's age.

pub mod age;
pub mod form;
mod header;
mod payload;
mod presigned;
mod v2;
pub mod v4;

pub use payload::MISMATCH;
pub use v2::{V2_HEADERS, V2_PARAMETERS, is_v2};

use crate::{
    address::Address,
    chunks::{self, Trailers},
    error::denied,
    screen,
};
use http::{Extensions, HeaderMap, HeaderName, Method, Request, Response, Uri};
use oncekv_access::{Access, Grant, Secret};
use s3s::{
    Body, S3Request, S3Response, S3Result,
    auth::{S3Auth, SecretKey},
    config::{S3Config, StaticConfigProvider},
    route::S3Route,
    service::{S3Service, S3ServiceBuilder},
    validation::NameValidation,
};
use std::{sync::Arc, time::SystemTime};

const SESSION_TOKEN: &str = "x-amz-security-token";

tokio::task_local! {
    /// That of the request which the library is checking. It asks for a secret by the id alone.
    static CHECKED_TOKEN: Option<String>;
}

async fn look_up(access: &Access, id: &str, headers: &HeaderMap) -> S3Result<(Secret, Grant)> {
    let session_token = headers.get(const { HeaderName::from_static(SESSION_TOKEN) }).and_then(|it| it.to_str().ok());
    access.look_up_signer(id, session_token).await.map_err(denied)
}

/// Among the extensions of a request whose signature has been checked.
#[derive(Clone)]
pub struct Signed {
    /// `None` if it has no signature.
    pub grant: Option<Grant>,
    /// They arrive with the end of the body.
    pub trailers: Option<Trailers>,
}

pub fn is_absent<B>(request: &Request<B>) -> bool {
    !request.headers().contains_key(http::header::AUTHORIZATION)
        && !screen::parameters(request.uri()).any(|(name, _)| name == "Signature" || name == "X-Amz-Signature")
}

pub enum Checked {
    /// Its body is out of its framing, and fails unless it is as it was signed.
    Right(Request<Body>),
    Refused(Response<Body>),
}

pub struct Signatures {
    access: Access,
    library: S3Service,
    chunks: chunks::Room,
}

impl Signatures {
    pub fn new(access: Access) -> Self {
        let mut builder = S3ServiceBuilder::new(HandBack(access.clone()));
        let mut config = S3Config::default();
        config.presigned_url_max_skew_time_secs = u32::MAX;
        builder.set_config(Arc::new(StaticConfigProvider::new(Arc::new(config))));
        builder.set_auth(Secrets(access.clone()));
        builder.set_validation(HandBack(access.clone()));
        builder.set_route(HandBack(access.clone()));
        Self { access, library: builder.build(), chunks: chunks::Room::default() }
    }

    /// `now` is the cluster's time of day.
    pub async fn check(&self, request: Request<Body>, address: &Address, now: SystemTime) -> S3Result<Checked> {
        let (mut head, mut body) = request.into_parts();
        let chunked_bytes = screen::chunked_bytes(&head.headers)?;
        let grant = if is_v2(&head.uri) {
            v2::check(&self.access, &head, address).await?
        } else if screen::parameter(&head.uri, "X-Amz-Signature").is_some() {
            presigned::check(&self.access, &head).await?
        } else {
            age::check_skew(&head.headers, now)?;
            let Some(grant) = header::signer(&self.access, &head).await? else {
                if let Some(decoded_bytes) = chunked_bytes {
                    body = chunks::keep_small(body, decoded_bytes, &self.chunks);
                }
                return Box::pin(self.ask_library(Request::from_parts(head, body))).await;
            };
            grant
        };
        let (body, trailers) = match chunked_bytes {
            Some(decoded_bytes) => chunks::unframe(body, decoded_bytes),
            None => (payload::as_signed(body, &head.headers), None),
        };
        head.extensions.insert(Signed { grant: Some(grant), trailers });
        Ok(Checked::Right(Request::from_parts(head, body)))
    }

    async fn ask_library(&self, mut request: Request<Body>) -> S3Result<Checked> {
        let (method, uri) = (request.method().clone(), request.uri().clone());
        // The library would refuse such a body unless its length is known.
        let kept = payload::is_unframed(request.headers()).then(|| std::mem::take(request.body_mut()));
        let session_token = screen::text(request.headers(), SESSION_TOKEN).map(String::from);
        let answer = CHECKED_TOKEN.scope(session_token, crate::call_library(&self.library, request)).await?;
        if answer.extensions().get::<Signed>().is_none() {
            return Ok(Checked::Refused(answer));
        }
        let (handed_back, decoded) = answer.into_parts();
        let mut request = Request::new(kept.map_or(decoded, |body| payload::as_signed(body, &handed_back.headers)));
        (*request.method_mut(), *request.uri_mut()) = (method, uri);
        (*request.headers_mut(), *request.extensions_mut()) = (handed_back.headers, handed_back.extensions);
        Ok(Checked::Right(request))
    }
}

pub struct Secrets(pub Access);

#[async_trait::async_trait]
impl S3Auth for Secrets {
    async fn get_secret_key(&self, id: &str) -> S3Result<SecretKey> {
        let session_token = CHECKED_TOKEN.try_get().ok().flatten();
        let (secret, _) = self.0.look_up_signer(id, session_token.as_deref()).await.map_err(denied)?;
        Ok(secret.expose().into())
    }
}

/// Takes every request once its signature is checked, and gives it back in the shape of an answer.
struct HandBack(Access);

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
        let (_, grant) = look_up(&self.0, &key_id, &headers).await?;
        extensions.insert(Signed { grant: Some(grant), trailers: trailers.map(Trailers::OfLibrary) });
        Ok(S3Response { extensions, ..S3Response::with_headers(input, headers) })
    }
}
