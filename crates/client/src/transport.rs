//! Sends a request until it has an answer, but never again once a second one could take effect twice.

use crate::{
    Error, MAX_OBJECT_BYTES,
    error::root_cause,
    payload::{Body, Payload},
    routes::{Choice, Routes, Url},
    watch::LOOK_EVERY,
    window::Pass,
};
use bytes::Bytes;
use http::{HeaderMap, HeaderValue, Method, Request, Response, StatusCode, header};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::{
    self,
    connect::{HttpConnector, capture_connection},
};
use oncekv_api::ErrorBody;
use oncekv_types::{Key, MAX_VALUE_BYTES};
use std::{
    pin::pin,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};
use tokio::time::{sleep, timeout};

/// A node begins every answer within ten seconds.
const ANSWER_TIME: Duration = Duration::from_secs(12);
/// An upload is given time for a link as slow as this, or for its wait for the node's memory.
const SLOWEST_BYTES_PER_S: f64 = 100e3;
const LOOKUP_TIME: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
/// The store remembers an idempotency key for five minutes.
const LONGEST_REPEAT: Duration = Duration::from_secs(240);

/// A larger write passes no window: its time says little of the node, and small ones would wait behind it.
const SMALL_BYTES: u64 = 1 << 20;

const SILENT: &str = "the node fell silent";

pub(crate) struct Transport {
    pub http: legacy::Client<HttpsConnector<HttpConnector>, Body>,
    pub authorization: Option<HeaderValue>,
    pub timeout: Duration,
    pub routes: Mutex<Routes>,
}

pub(crate) struct Call {
    pub method: Method,
    pub path: String,
    pub headers: HeaderMap,
    pub body: Payload,
    /// The key that it is routed by.
    pub key: Option<String>,
    /// The node to try first, if the cluster has named it.
    pub via: Option<Url>,
    /// Whether it may be sent again when an attempt may have taken effect.
    pub repeatable: bool,
}

impl Call {
    pub fn new(method: Method, path: String) -> Self {
        Self {
            method,
            path,
            headers: HeaderMap::new(),
            body: Payload::Whole(Bytes::new()),
            key: None,
            via: None,
            repeatable: true,
        }
    }

    pub fn for_key(method: Method, key: &str) -> Result<Self, Error> {
        Key::user(key).map_err(Error::invalid)?;
        Ok(Self { key: Some(key.into()), ..Self::new(method, format!("/v1/kv/{}", oncekv_api::encode(key))) })
    }

    pub fn reads(&self) -> bool {
        self.method.is_safe()
    }
}

/// An answer's body, as it arrives.
pub(crate) enum Arriving {
    Whole(Option<Bytes>),
    Streamed { body: Incoming, transport: Arc<Transport>, url: Url },
}

impl Arriving {
    /// The next bytes, unless their sender fails or falls silent.
    pub async fn next_chunk(&mut self) -> Result<Option<Bytes>, String> {
        match self {
            Self::Whole(bytes) => Ok(bytes.take()),
            Self::Streamed { body, transport, url } => tokio::select! {
                biased;
                chunk = next_chunk(body) => chunk,
                () = transport.until_silent(url) => Err(SILENT.into()),
            },
        }
    }
}

/// How an attempt failed.
#[derive(Debug)]
pub(crate) enum Setback {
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
        self.persist(call, async |response, _| read_whole(response).await).await
    }

    /// The beginning of a successful answer. One of a stated, modest size has arrived whole, after any retries.
    pub async fn open(self: &Arc<Self>, call: &Call) -> Result<Response<Arriving>, Error> {
        let begin = async |response: Response<Incoming>, url| {
            let stated_bytes = hyper::body::Body::size_hint(response.body()).exact();
            if stated_bytes.is_some_and(|bytes| bytes <= MAX_VALUE_BYTES as u64) {
                return Ok(read_whole(response).await?.map(|bytes| Arriving::Whole(Some(bytes))));
            }
            Ok(response.map(|body| Arriving::Streamed { body, transport: self.clone(), url }))
        };
        self.persist(call, begin).await
    }

    async fn persist<T, F: Future<Output = Result<T, Setback>>>(
        self: &Arc<Self>,
        call: &Call,
        finish: impl Fn(Response<Incoming>, Url) -> F,
    ) -> Result<T, Error> {
        let (began, mut pause, mut in_doubt) = (Instant::now(), Duration::from_millis(4), false);
        let mut last_problem = None;
        loop {
            self.refresh_route(call, None);
            let (choice, pass) = self.take_turn(call, began).await;
            let answer = self.attempt(&choice.url, call, &finish).await;
            if let Some(pass) = pass {
                match &answer {
                    Ok(_) => pass.answered(),
                    Err(Setback::Busy(_)) => pass.refused(),
                    Err(_) => {}
                }
            }
            let setback = match answer {
                Ok(answer) => return Ok(answer),
                Err(setback) => setback,
            };
            if !matches!(setback, Setback::Busy(_) | Setback::Final(_)) {
                self.routes().shun(&choice.url);
                self.refresh_route(call, Some(&choice.url));
            }
            in_doubt |= matches!(setback, Setback::InDoubt(_)) && !call.reads();
            // A wrong address or certificate should not take the whole timeout to show.
            let hopeless = matches!(setback, Setback::Unreachable(_)) && self.routes().never_reached();
            let problem = match setback {
                Setback::Final(error @ Error::Refused { status: 401 | 403 | 507, .. }) if in_doubt => {
                    return Err(Error::OutcomeUnknown(error.to_string()));
                }
                // The body can't be sent again.
                Setback::Final(Error::Invalid(why)) if let Some(problem) = &last_problem => {
                    let problem = format!("{problem}; and {why}");
                    return Err(if in_doubt { Error::OutcomeUnknown(problem) } else { Error::Unavailable(problem) });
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
            last_problem = Some(problem);
            sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }

    /// Chooses a node. A write that has to wait for that node's window follows its range meanwhile.
    async fn take_turn(self: &Arc<Self>, call: &Call, began: Instant) -> (Choice, Option<Pass>) {
        let choose = || self.routes().choose_via(call.via.as_ref(), call.key.as_deref(), call.reads());
        let is_small_write = call.key.is_some() && call.body.size().is_some_and(|size| size <= SMALL_BYTES);
        let mut choice = choose();
        while let Some(window) = choice.window.clone().filter(|_| is_small_write) {
            let (mut entering, since) = (pin!(window.clone().enter(began)), Instant::now());
            loop {
                if let Ok(pass) = timeout(LOOK_EVERY, &mut entering).await {
                    return (choice, Some(pass));
                }
                if window.is_stuck(since) || began.elapsed() >= self.timeout {
                    return (choose(), None);
                }
                self.refresh_route(call, Some(&choice.url));
                let earlier = std::mem::replace(&mut choice, choose());
                if earlier.url != choice.url {
                    break;
                }
            }
        }
        (choice, None)
    }

    async fn attempt<T, F: Future<Output = Result<T, Setback>>>(
        self: &Arc<Self>,
        url: &Url,
        call: &Call,
        finish: impl Fn(Response<Incoming>, Url) -> F,
    ) -> Result<T, Setback> {
        let mut request = self.request(url, call)?;
        let connection = capture_connection(&mut request);
        let size = call.body.size().unwrap_or(MAX_OBJECT_BYTES);
        let patience = ANSWER_TIME + Duration::from_secs_f64(size as f64 / SLOWEST_BYTES_PER_S);
        // Leaders change in the ordinary course of a long upload.
        let follows_leader = call.repeatable && size <= MAX_VALUE_BYTES as u64;
        let exchange = async {
            let response = tokio::select! {
                biased;
                response = timeout(patience, self.send(url, request)) => {
                    response.map_err(|_| Setback::InDoubt("no answer came in time".into()))??
                }
                () = self.until_deposed(url, call), if follows_leader => {
                    let why = "it is slow to answer; it may be cut off from the leader, or from a majority";
                    return Err(Setback::InDoubt(why.into()));
                }
            };
            finish(response, url.clone()).await
        };
        tokio::select! {
            biased;
            answer = exchange => answer,
            () = self.until_silent(url) => Err(match *connection.connection_metadata() {
                Some(_) => Setback::InDoubt(SILENT.into()),
                None => Setback::Unreachable(SILENT.into()),
            }),
        }
    }

    /// A `suspect` node is not the one to ask.
    pub fn refresh_route(self: &Arc<Self>, call: &Call, suspect: Option<&Url>) {
        let Some(key) = call.key.as_deref() else { return };
        let Some(lookup) = self.routes().begin_lookup(key, suspect.is_some()) else { return };
        let (transport, began) = (self.clone(), Instant::now());
        let url = self.routes().informant(key, suspect);
        tokio::spawn(async move {
            let call = Call::new(Method::GET, lookup.path.clone());
            let ask = async { read_whole(transport.send(&url, transport.request(&url, &call)?).await?).await };
            match timeout(LOOKUP_TIME, ask).await.map(|answer| serde_json::from_slice(answer.ok()?.body()).ok()) {
                Ok(Some(hints)) => transport.routes().learn(hints),
                // It is only busy, and writes that went round it would still end up there.
                Err(_) if transport.routes().has_answered_since(&url, began) => {}
                Ok(None) | Err(_) => transport.routes().shun(&url),
            }
            drop(lookup);
        });
    }

    pub fn request(&self, url: &Url, call: &Call) -> Result<Request<Body>, Setback> {
        let mut request = Request::new(call.body.open().map_err(|why| Setback::Final(Error::invalid(why)))?);
        *request.uri_mut() =
            format!("{url}{}", call.path).parse().map_err(|why| Setback::Final(Error::invalid(why)))?;
        *request.method_mut() = call.method.clone();
        *request.headers_mut() = call.headers.clone();
        request.headers_mut().extend(self.authorization.clone().map(|token| (header::AUTHORIZATION, token)));
        Ok(request)
    }

    async fn send(&self, url: &Url, request: Request<Body>) -> Result<Response<Incoming>, Setback> {
        let began = Instant::now();
        let response = self.http.request(request).await.map_err(|error| match error.is_connect() {
            true => Setback::Unreachable(root_cause(&error)),
            false => Setback::InDoubt(root_cause(&error)),
        })?;
        self.routes().heard_from(url).note_round_trip(began.elapsed());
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

async fn next_chunk(body: &mut Incoming) -> Result<Option<Bytes>, String> {
    // A node may wait out an overload between the pages of a scan.
    let frame = timeout(3 * ANSWER_TIME, body.frame()).await.map_err(|_| SILENT)?;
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
