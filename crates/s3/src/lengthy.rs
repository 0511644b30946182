//! Begins an answer in time when its work takes longer: that of a copy, or of a [question for a folder](asks_if_folder_exists).
//!
//! As on Amazon, the status is then 200, and spaces keep the connection busy until the result follows. But some clients take
//! any 200 for success, and then delete the source of a move. So a failure is no whole answer: its XML and its body break off.

use crate::{
    call::{agent_words, is_from, is_from_botocore},
    early_id::EarlyId,
    error::failed,
    screen,
};
use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream};
use http::{HeaderValue, Method, Request, Response, header};
use http_body_util::StreamBody;
use hyper::body::Frame;
use oncekv_types::{Error, Version};
use s3s::{Body, header::X_AMZ_VERSION_ID};
use std::{io, time::Duration};
use tokio::time::{sleep, timeout};

/// By then the gate has ended any request that is not making progress.
const BEGIN_AFTER: Duration = Duration::from_millis(9500);
/// Amazon's SDK for C++ gives up once it has had less than a byte a second for 3 s.
const BEGIN_FOR_CPP_AFTER: Duration = Duration::from_secs(2);
/// The oldest version that was seen to. 1.8.133 takes any whole 200 for success.
const CPP_READS_ERRORS_SINCE: &[u32] = &[1, 10, 55];
const SPACE_EVERY: Duration = Duration::from_millis(250);
const DECLARATION: &str = r#"<?xml version="1.0" encoding="UTF-8"?>"#;

/// How one client is to be answered. It is in the request's extensions.
#[derive(Clone, Copy)]
pub struct Lengthy {
    begin_after: Duration,
    /// Whether it is known to find an error in the body of a 200.
    reads_errors: bool,
}

impl Lengthy {
    /// `None` for any other request.
    pub fn of<B>(request: &Request<B>) -> Option<Self> {
        let (headers, source) = (request.headers(), "x-amz-copy-source");
        let names_source = || headers.contains_key(source) || screen::parameter(request.uri(), source).is_some();
        ((request.method() == Method::PUT && names_source()) || asks_if_folder_exists(request)).then(|| {
            let cpp = agent_words(headers).find_map(|word| word.strip_prefix("aws-sdk-cpp/"));
            let version = |text: &str| text.split('.').map_while(|number| number.parse().ok()).collect::<Vec<u32>>();
            let reads_errors =
                cpp.is_some_and(|text| *version(text) >= *CPP_READS_ERRORS_SINCE) || is_from_botocore(headers);
            // pyarrow 20 takes a listing's error for an empty page.
            let reads_errors = reads_errors && request.method() == Method::PUT;
            Self { begin_after: if cpp.is_some() { BEGIN_FOR_CPP_AFTER } else { BEGIN_AFTER }, reads_errors }
        })
    }

    pub async fn begin_in_time(self, mut answer: BoxFuture<'static, Response<Body>>, id: EarlyId) -> Response<Body> {
        let id = tokio::select! {
            biased;
            response = &mut answer => return response,
            id = sleep(self.begin_after).then(|()| id.begin_answer()) => id,
        };
        let rest = stream::unfold(Some(answer), move |answer| async move {
            let mut answer = answer?;
            Some(match timeout(SPACE_EVERY, &mut answer).await {
                Ok(response) => (self.ending(response, id), None),
                Err(_) => (vec![Ok(" ".into())], Some(answer)),
            })
        });
        let chunks = stream::iter([Ok(Bytes::from(DECLARATION))]).chain(rest.flat_map(stream::iter));
        let frames = chunks.then(|chunk| async {
            if chunk.is_err() {
                // What came before is to be sent first.
                sleep(SPACE_EVERY).await;
            }
            chunk.map(Frame::data)
        });
        let mut response = Response::new(Body::http_body_unsync(StreamBody::new(frames)));
        response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static("application/xml"));
        response.headers_mut().extend(id.map(|id| (X_AMZ_VERSION_ID, header_of(id))));
        response
    }

    /// `id` is the one that the headers have named.
    fn ending(self, mut response: Response<Body>, id: Option<Version>) -> Vec<io::Result<Bytes>> {
        // Another attempt has won, or the bucket's versioning has changed. A repeat gets the right one.
        if response.status().is_success() && response.headers().get(X_AMZ_VERSION_ID) != id.map(header_of).as_ref() {
            response = failed(Error::OutcomeUnknown).to_http_response().expect("an error is written to memory");
        }
        let xml = response.body().bytes().unwrap_or_default();
        let xml = xml.slice_ref(xml.strip_prefix(DECLARATION.as_bytes()).unwrap_or(&xml));
        if response.status().is_success() || self.reads_errors {
            return vec![Ok(xml)];
        }
        // A proxy may hide the break. Clients that don't parse the body search it for this code.
        let unclosed = "<Error><Code>InternalError</Code><Cause>";
        vec![Ok(unclosed.into()), Ok(xml), Err(io::Error::other("the request has failed"))]
    }
}

/// pyarrow asks for a first page of one key, and takes an empty one for an absent folder, even if that is truncated.
fn asks_if_folder_exists<B>(request: &Request<B>) -> bool {
    let parameter = |name| screen::parameter(request.uri(), name);
    request.method() == Method::GET
        && request.uri().query().is_some()
        && parameter("list-type").is_some()
        && parameter("max-keys").is_some_and(|count| count == "1")
        && parameter("continuation-token").is_none()
        && is_from(request.headers(), &["aws-sdk-cpp/"])
}

fn header_of(id: Version) -> HeaderValue {
    id.to_string().try_into().expect("it is ASCII")
}
