//! Sends a request until it has an answer, but never again once a second one could take effect twice.

use crate::{
    Error,
    error::root_cause,
    routes::{Routes, Url},
};
use bytes::Bytes;
use http::{HeaderMap, HeaderValue, Method, Request, Response, StatusCode, header};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::{self, connect::HttpConnector};
use oncekv_api::ErrorBody;
use oncekv_types::{Key, MAX_VALUE_BYTES};
use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};
use tokio::time::{sleep, timeout};

/// A node begins every answer within ten seconds.
const ANSWER_TIME: Duration = Duration::from_secs(12);
/// An upload is given time for a link as slow as this, or for its wait for the node's memory.
const SLOWEST_BYTES_PER_S: f64 = 100e3;
const LOOKUP_TIME: Duration = Duration::from_secs(1);
/// After waiting this long, we check whether the node still leads.
const SUSPECT_AFTER: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
/// The store remembers an idempotency key for five minutes.
const LONGEST_REPEAT: Duration = Duration::from_secs(240);

pub(crate) struct Transport {
    pub http: legacy::Client<HttpsConnector<HttpConnector>, Full<Bytes>>,
    pub authorization: Option<HeaderValue>,
    pub timeout: Duration,
    pub routes: Mutex<Routes>,
}

pub(crate) struct Call {
    pub method: Method,
    pub path: String,
    pub headers: HeaderMap,
    pub body: Bytes,
    /// The key that it is routed by.
    pub key: Option<String>,
    /// Whether it may be sent again when an attempt may have taken effect.
    pub repeatable: bool,
}

impl Call {
    pub fn new(method: Method, path: String) -> Self {
        Self { method, path, headers: HeaderMap::new(), body: Bytes::new(), key: None, repeatable: true }
    }

    pub fn for_key(method: Method, key: &str) -> Result<Self, Error> {
        Key::user(key).map_err(Error::invalid)?;
        Ok(Self { key: Some(key.into()), ..Self::new(method, format!("/v1/kv/{}", oncekv_api::encode(key))) })
    }

    fn reads(&self) -> bool {
        self.method.is_safe()
    }
}

/// How an attempt failed.
enum Setback {
    Unreachable(String),
    /// 429: the node is the right one, but busy.
    Busy(String),
    NotApplied(String),
    InDoubt(String),
    Final(Error),
}

impl Transport {
    pub fn routes(&self) -> MutexGuard<'_, Routes> {
        self.routes.lock().expect("nothing panics under this lock")
    }

    /// The whole of a successful answer.
    pub async fn fetch(self: &Arc<Self>, call: &Call) -> Result<Response<Bytes>, Error> {
        self.persist(call, read_whole).await
    }

    /// The beginning of a successful answer.
    pub async fn open(self: &Arc<Self>, call: &Call) -> Result<Incoming, Error> {
        self.persist(call, async |response| Ok(response.into_body())).await
    }

    async fn persist<T, F: Future<Output = Result<T, Setback>>>(
        self: &Arc<Self>,
        call: &Call,
        finish: impl Fn(Response<Incoming>) -> F,
    ) -> Result<T, Error> {
        let (began, mut pause, mut in_doubt) = (Instant::now(), Duration::from_millis(4), false);
        loop {
            self.refresh_route(call, None);
            let choice = self.routes().choose(call.key.as_deref(), call.reads());
            let attempt = tokio::select! {
                attempt = self.attempt(&choice.url, call) => attempt,
                () = self.deposed(&choice.url, call) => Err(Setback::InDoubt("it is slow to answer; it may be cut off from the leader, or from a majority".into())),
            };
            let setback = match attempt {
                Ok(response) => match finish(response).await {
                    Ok(answer) => return Ok(answer),
                    Err(setback) => setback,
                },
                Err(setback) => setback,
            };
            if !matches!(setback, Setback::Busy(_) | Setback::Final(_)) {
                self.routes().shun(&choice.url);
                self.refresh_route(call, Some(&choice.url));
            }
            in_doubt |= matches!(setback, Setback::InDoubt(_)) && !call.reads();
            // A wrong address or certificate should not take the whole timeout to show.
            let hopeless = matches!(setback, Setback::Unreachable(_)) && self.never_reached();
            let problem = match setback {
                Setback::Final(error @ Error::Refused { status: 401 | 403 | 507, .. }) if in_doubt => {
                    return Err(Error::OutcomeUnknown(error.to_string()));
                }
                Setback::Final(error) => return Err(error),
                Setback::Unreachable(why) => format!("can't reach {}: {why}", choice.url),
                Setback::Busy(why) | Setback::NotApplied(why) | Setback::InDoubt(why) => {
                    format!("{}: {why}", choice.url)
                }
            };
            let may_repeat = !in_doubt || (call.repeatable && began.elapsed() < LONGEST_REPEAT);
            if hopeless || !may_repeat || began.elapsed() >= self.timeout {
                return Err(if in_doubt { Error::OutcomeUnknown(problem) } else { Error::Unavailable(problem) });
            }
            sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }

    fn never_reached(&self) -> bool {
        let routes = self.routes();
        !routes.has_answered && routes.all_shunned()
    }

    /// Ends once the node that keeps us waiting has been replaced as leader, if we may then ask another.
    async fn deposed(self: &Arc<Self>, url: &Url, call: &Call) {
        let leader = || call.key.as_deref().and_then(|key| self.routes().leader(key));
        let led_before = leader();
        sleep(SUSPECT_AFTER).await;
        loop {
            self.refresh_route(call, Some(url));
            sleep(SUSPECT_AFTER / 8).await;
            let replaced =
                leader().is_some_and(|leader| leader != *url && (call.reads() || Some(leader) != led_before));
            if call.repeatable && replaced {
                return;
            }
        }
    }

    /// A `suspect` node is not the one to ask.
    fn refresh_route(self: &Arc<Self>, call: &Call, suspect: Option<&Url>) {
        let Some(key) = call.key.as_deref() else { return };
        let Some(lookup) = self.routes().begin_lookup(key, suspect.is_some()) else { return };
        let (transport, start) = (self.clone(), oncekv_api::encode(key));
        let url = self.routes().informant(key, suspect);
        tokio::spawn(async move {
            let call = Call::new(Method::GET, format!("/v1/routes?start={start}&end={start}%00"));
            let ask = async { read_whole(transport.attempt(&url, &call).await?).await };
            match timeout(LOOKUP_TIME, ask).await.map(|answer| serde_json::from_slice(answer.ok()?.body()).ok()) {
                Ok(Some(hints)) => transport.routes().learn(hints),
                Ok(None) | Err(_) => transport.routes().shun(&url),
            }
            drop(lookup);
        });
    }

    async fn attempt(&self, url: &Url, call: &Call) -> Result<Response<Incoming>, Setback> {
        let mut request = Request::new(Full::new(call.body.clone()));
        *request.uri_mut() =
            format!("{url}{}", call.path).parse().map_err(|why| Setback::Final(Error::invalid(why)))?;
        *request.method_mut() = call.method.clone();
        *request.headers_mut() = call.headers.clone();
        request.headers_mut().extend(self.authorization.clone().map(|token| (header::AUTHORIZATION, token)));
        let patience = ANSWER_TIME + Duration::from_secs_f64(call.body.len() as f64 / SLOWEST_BYTES_PER_S);
        let response = match timeout(patience, self.http.request(request)).await {
            Ok(Ok(response)) => response,
            Ok(Err(error)) if error.is_connect() => return Err(Setback::Unreachable(root_cause(&error))),
            Ok(Err(error)) => return Err(Setback::InDoubt(root_cause(&error))),
            Err(_) => return Err(Setback::InDoubt("no answer came in time".into())),
        };
        self.routes().has_answered = true;
        if response.status().is_success() { Ok(response) } else { Err(setback(read_whole(response).await?)) }
    }
}

fn setback(response: Response<Bytes>) -> Setback {
    let status = response.status();
    let body = serde_json::from_slice::<ErrorBody>(response.body()).ok();
    // A proxy's 503 promises nothing. Only ours does.
    let ours = body.is_some();
    let ErrorBody { error, message } = body.unwrap_or(ErrorBody { error: String::new(), message: status.to_string() });
    match status {
        StatusCode::TOO_MANY_REQUESTS => Setback::Busy(message),
        StatusCode::SERVICE_UNAVAILABLE if ours => Setback::NotApplied(message),
        StatusCode::PRECONDITION_FAILED => Setback::Final(Error::ConditionFailed { current: version(&response) }),
        _ if status.is_server_error() && status != StatusCode::INSUFFICIENT_STORAGE => Setback::InDoubt(message),
        _ => Setback::Final(Error::Refused { status: status.as_u16(), code: error, message }),
    }
}

pub(crate) fn version<B>(response: &Response<B>) -> Option<String> {
    Some(response.headers().get(header::ETAG)?.to_str().ok()?.trim_matches('"').into())
}

/// The next bytes of a body, unless its sender fails or falls silent.
pub(crate) async fn next_chunk(body: &mut Incoming) -> Result<Option<Bytes>, String> {
    // A node may wait out an overload between the pages of a scan.
    let frame = timeout(3 * ANSWER_TIME, body.frame()).await.map_err(|_| "the node fell silent")?;
    Ok(frame.transpose().map_err(|error| root_cause(&error))?.map(|frame| frame.into_data().unwrap_or_default()))
}

async fn read_whole(response: Response<Incoming>) -> Result<Response<Bytes>, Setback> {
    let (head, mut body) = response.into_parts();
    let declared_bytes = hyper::body::Body::size_hint(&body).lower();
    let mut bytes = Vec::with_capacity(MAX_VALUE_BYTES.min(declared_bytes as usize));
    while let Some(chunk) = next_chunk(&mut body).await.map_err(Setback::InDoubt)? {
        bytes.extend_from_slice(&chunk);
    }
    Ok(Response::from_parts(head, bytes.into()))
}
