//! Sends a request until it has an answer, but never again once a second one could take effect twice.

use crate::{
    Error,
    clock::{Clock, Doubt},
    error::{is_tls_failure, root_cause},
    identity::Membership,
    payload::{Body, Payload, Progress, Stage},
    pool::{Alone, Answer, Failure, Pool, Sending},
    read::Hot,
    routes::{Choice, Lookup, Routes, Traffic, Url},
    setback::{Nameless, Setback, behind_proxy, is_from_node, is_verdict, speaks_for_one_copy, without_denial},
    watch::{LOOK_EVERY, once_slow},
    window::Pass,
};
use bytes::Bytes;
use futures_util::FutureExt;
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, Response, StatusCode, header};
use http_body_util::BodyExt;
use oncekv_api::{ATTEMPT, BULK, CLUSTER, HEADER_PREFIX, IDEMPOTENCY_KEY, PRIORITY, TIMEOUT};
use oncekv_types::{Brief, Key, MAX_VALUE_BYTES};
use std::{
    ops::RangeInclusive,
    pin::pin,
    sync::{
        Arc, Mutex, MutexGuard, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

pub const ANSWER_TIME: Duration = oncekv_types::timeouts::CLIENT_AWAITS_ANSWER;
pub const LOOKUP_TIME: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
/// An overloaded node refuses at once, so quick retries would only take its time.
const BUSY_PAUSES: RangeInclusive<Duration> = Duration::from_millis(40)..=Duration::from_millis(500);

const SLOW_ATTEMPT: Duration = Duration::from_secs(1);
/// So many attempts at a large value use up none of the timeout, as a rolling restart may end one after another.
const LONG_ATTEMPTS: u32 = 4;
const CROWD_LOOKS_EVERY: Duration = Duration::from_millis(500);

/// A larger write passes no window: its time says little of the node, and small ones would wait behind it.
const SMALL_BYTES: u64 = 1 << 20;
/// A smaller put would save too little by a hop within its zone.
const UPLOAD_BYTES: u64 = 4 << 10;

/// An attempt seldom adds more to its call's.
const MOST_OWN_HEADERS: usize = 6;

/// A probe asks after the node, and not after one of its connections.
const PROBE: &str = "/healthz";

const SILENT: &str = "the node fell silent";
const LATE: &str = "no answer came in time";
const PAST_DEADLINE: &str = "the deadline has passed";
const TOO_OLD: &str = "another attempt would come too late to be known for a repeat";

pub(crate) struct Transport {
    pub pool: Pool,
    pub authorization: Option<HeaderValue>,
    pub timeout: Duration,
    pub deadline: Option<Duration>,
    pub is_bulk: bool,
    pub routes: Mutex<Routes>,
    /// The id of the one cluster that we talk to, once an endpoint has told it.
    pub cluster: OnceLock<HeaderValue>,
    pub follows_routes: AtomicBool,
    /// A node has said so.
    pub is_behind_proxy: AtomicBool,
    /// A node has refused our token, which is for good.
    pub is_unauthorized: AtomicBool,
    pub clock: Clock,
    pub hot: Hot,
    /// Each upload that is taking long holds a clone.
    pub slow_uploads: Arc<()>,
    pub codings: crate::shorter::Codings,
    pub bases: crate::bases::Bases,
    pub lines: crate::lines::Lines,
    pub sent_bytes: std::sync::atomic::AtomicU64,
    /// A node has been named as missing.
    pub named: Notify,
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
    /// Its caller did not ask for the idempotency key that it has.
    pub is_keyed_unasked: bool,
    /// How long the node is asked to hold its answer back.
    pub wait: Duration,
    /// For a put: how much of its time has gone on waiting for the key's earlier saves.
    pub waited: Duration,
    /// For a put: what is sent in its place, until a node refuses that.
    pub shorter: Option<Box<crate::shorter::Shorter>>,
}

impl Call {
    pub fn new(method: Method, path: String) -> Self {
        Self {
            repeatable: method.is_safe(),
            method,
            path,
            headers: HeaderMap::new(),
            body: Payload::Whole(Bytes::new()),
            key: None,
            via: None,
            wait: Duration::ZERO,
            is_keyed_unasked: false,
            waited: Duration::ZERO,
            shorter: None,
        }
    }

    pub fn for_key(method: Method, key: &str) -> Result<Self, Error> {
        Key::user(key).map_err(Error::invalid)?;
        Ok(Self { key: Some(key.into()), ..Self::new(method, format!("/v1/kv/{}", oncekv_api::encode(key))) })
    }

    /// Whether the store need remember its idempotency key only briefly. Beside a larger value, a record costs nothing.
    fn is_brief(&self) -> bool {
        self.is_keyed_unasked && self.body.size().is_some_and(|size| size <= MAX_VALUE_BYTES as u64)
    }

    pub fn reads(&self) -> bool {
        self.method.is_safe()
    }

    /// Whether a second copy costs no more than the first, and leaves nothing open.
    fn is_get(&self) -> bool {
        self.reads() && self.path.starts_with("/v1/kv/")
    }

    fn traffic(&self) -> Traffic {
        match self.method {
            Method::PUT if self.body.size().is_none_or(|size| size >= UPLOAD_BYTES) => Traffic::Upload,
            _ if self.reads() => Traffic::Read,
            _ => Traffic::Write,
        }
    }
}

/// An answer's body, as it arrives.
pub(crate) enum Arriving {
    Whole(Option<Bytes>),
    Streamed { body: Answer, transport: Arc<Transport>, url: Url, wait: Duration },
    Broken(String),
}

impl Arriving {
    /// The next bytes, unless their sender has failed or fallen silent.
    pub async fn next_chunk(&mut self) -> Result<Option<Bytes>, String> {
        let chunk = match self {
            Self::Whole(bytes) => Ok(bytes.take()),
            Self::Streamed { body, transport, url, wait } => tokio::select! {
                biased;
                chunk = next_chunk(body) => chunk,
                () = once_slow(|| transport.until_gone(url, None, || false, || Some(0))) => Err(SILENT.into()),
                () = async { sleep(transport.deadline.unwrap_or_default().saturating_add(*wait)).await },
                    if transport.deadline.is_some() => Err(PAST_DEADLINE.into()),
            },
            Self::Broken(why) => Err(why.clone()),
        };
        // After its error, a body would seem to end well.
        chunk.inspect_err(|why| *self = Self::Broken(why.clone()))
    }
}

impl Transport {
    pub fn routes(&self) -> MutexGuard<'_, Routes> {
        self.routes.lock().expect("nothing panics under this lock")
    }

    /// The whole of a successful answer.
    pub async fn fetch(self: &Arc<Self>, call: &Call) -> Result<Response<Bytes>, Error> {
        self.fetch_again(call, &mut None).await
    }

    /// The same, for a call that may have been made before. `doubt` is kept from one time to the next.
    pub async fn fetch_again(
        self: &Arc<Self>,
        call: &Call,
        doubt: &mut Option<Doubt>,
    ) -> Result<Response<Bytes>, Error> {
        self.persist(call, doubt, async |response, _| read_whole(response).await).await
    }

    /// The beginning of a successful answer. One of a stated, modest size has arrived whole, after any retries.
    pub async fn open(self: &Arc<Self>, call: &Call) -> Result<Response<Arriving>, Error> {
        let begin = async |response: Response<Answer>, url| {
            let stated_bytes = hyper::body::Body::size_hint(response.body()).exact();
            if stated_bytes.is_some_and(|bytes| bytes <= MAX_VALUE_BYTES as u64) {
                return Ok(read_whole(response).await?.map(|bytes| Arriving::Whole(Some(bytes))));
            }
            Ok(response.map(|body| Arriving::Streamed { body, transport: self.clone(), url, wait: call.wait }))
        };
        self.persist(call, &mut None, begin).await
    }

    async fn persist<T, F: Future<Output = Result<T, Setback>>>(
        self: &Arc<Self>,
        call: &Call,
        doubt: &mut Option<Doubt>,
        finish: impl Fn(Response<Answer>, Url) -> F,
    ) -> Result<T, Error> {
        let may_have_twin = AtomicBool::new(false);
        let trying = self.keep_trying(call, doubt, &may_have_twin, finish);
        let answer = match self.deadline {
            Some(deadline) => timeout(deadline.saturating_sub(call.waited), trying).await,
            None => Ok(trying.await),
        };
        let fail = if doubt.is_some() { Error::OutcomeUnknown } else { Error::Unavailable };
        let answer = answer.unwrap_or_else(|_| Err(fail(PAST_DEADLINE.to_owned() + self.advice())));
        let has_proxy = || self.is_behind_proxy.load(Relaxed) || self.pool.has_been_declined();
        answer
            .map_err(|error| if may_have_twin.load(Relaxed) && has_proxy() { behind_proxy(error, call) } else { error })
            .map_err(without_denial)
    }

    async fn keep_trying<T, F: Future<Output = Result<T, Setback>>>(
        self: &Arc<Self>,
        call: &Call,
        doubt: &mut Option<Doubt>,
        may_have_twin: &AtomicBool,
        finish: impl Fn(Response<Answer>, Url) -> F,
    ) -> Result<T, Error> {
        let (began, mut pause) = (Instant::now() - call.waited, Duration::from_millis(4));
        let (mut last_problem, mut brief, mut keeps_brief, whole) = (None, None, false, call);
        let (mut timeout, mut long_attempts) = (self.timeout, 0);
        loop {
            let call = whole.to_send();
            self.refresh_route(call, None);
            let (choice, pass) = self.take_turn(call, began).await;
            let earlier = *doubt;
            // In case this future is dropped.
            *doubt = (!call.reads()).then(|| self.clock.next_doubt(earlier));
            brief = match brief.filter(|_| earlier.is_some()) {
                Some(first) => Some(Brief { is_again: true, ..first }),
                // A proxy's second copy of edits is refused for the very reason that the first has applied.
                None if std::mem::take(&mut keeps_brief) => brief,
                None => call.is_brief().then(|| self.clock.first_attempt()),
            };
            let dates = (doubt.filter(|_| call.headers.contains_key(IDEMPOTENCY_KEY)), brief);
            let attempt = |url| self.attempt(url, call, began, dates, may_have_twin, &finish);
            let hedged = async {
                match choice.second.as_ref().filter(|_| call.is_get()) {
                    Some(second) => Box::pin(self.hedged(&choice.url, second, attempt)).await,
                    None => attempt(&choice.url).await,
                }
            };
            let sent_at = Instant::now();
            let answer = tokio::select! {
                biased;
                () = self.clock.until_too_old(earlier) => return Err(Error::OutcomeUnknown(TOO_OLD.into())),
                answer = hedged => answer,
            };
            let is_overloaded = matches!(answer, Err(Setback::InDoubt(_) | Setback::NotApplied(_)))
                && self.is_only_overloaded(&choice, call, sent_at);
            match (pass, &answer) {
                (Some(pass), Ok(_)) => pass.answered(),
                (Some(pass), Err(Setback::Busy(_))) => pass.refused(),
                (Some(pass), Err(_)) if is_overloaded => pass.refused(),
                (Some(pass), Err(_)) => pass.failed(),
                (None, Err(Setback::Busy(_))) if !call.reads() => self.routes().heard_from(&choice.url).note_refusal(),
                (None, _) => {}
            }
            let setback = match answer {
                Ok(answer) => return Ok(answer),
                Err(setback) => setback,
            };
            if let Setback::Final(error) = &setback
                && Box::pin(whole.falls_back(error)).await
            {
                *doubt = doubt.filter(|_| earlier.is_some() || matches!(error, Error::OutcomeUnknown(_)));
                keeps_brief = true;
                continue;
            }
            if !matches!(setback, Setback::InDoubt(_) | Setback::Gateway(_)) {
                *doubt = earlier;
            }
            if !matches!(setback, Setback::Busy(_) | Setback::Final(_)) {
                if !is_overloaded {
                    self.routes().shun(&choice.url);
                }
                self.refresh_route(call, Some(&choice.url));
            }
            pause = match setback {
                Setback::Busy(_) => pause.clamp(*BUSY_PAUSES.start(), *BUSY_PAUSES.end()),
                _ => pause.min(LONGEST_PAUSE),
            };
            let hopeless = match setback {
                // A wrong certificate should not take the whole timeout to show.
                Setback::Untrusted(_) => self.routes().never_reached(),
                Setback::Gateway(_) => call.is_keyed_unasked && doubt.is_some(),
                _ => false,
            };
            let fail = if doubt.is_some() { Error::OutcomeUnknown } else { Error::Unavailable };
            let problem = match setback {
                // The body can't be sent again.
                Setback::Final(Error::Invalid(why)) if let Some(problem) = &last_problem => {
                    return Err(fail(format!("{problem}; and {why}")));
                }
                Setback::Final(error @ Error::OutcomeUnknown(_)) => return Err(error),
                Setback::Final(error) if doubt.is_some() && !is_verdict(&error, call) => {
                    return Err(fail(format!("an attempt may have taken effect, and a later one got: {error}")));
                }
                Setback::Final(error) => return Err(error),
                Setback::Unreachable(why) | Setback::Untrusted(why) => format!("can't reach {}: {why}", choice.url),
                Setback::Busy(why) | Setback::NotApplied(why) | Setback::InDoubt(why) | Setback::Gateway(why) => {
                    format!("{}: {why}", choice.url)
                }
            };
            let is_large = call.body.size().is_none_or(|size| size > MAX_VALUE_BYTES as u64);
            if is_large && !timeout.is_zero() && sent_at.elapsed() >= SLOW_ATTEMPT && long_attempts < LONG_ATTEMPTS {
                (timeout, long_attempts) = (timeout.saturating_add(sent_at.elapsed()), long_attempts + 1);
            }
            if hopeless || (doubt.is_some() && !call.repeatable) || began.elapsed() >= timeout {
                return Err(fail(problem + self.advice()));
            }
            last_problem = Some(problem);
            sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
            pause *= 2;
        }
    }

    /// Whether a write has failed only because its leader is slow: that has kept it waiting, and still stores others. If writes went
    /// round it, they would end up there all the same, at twice the cost.
    fn is_only_overloaded(&self, choice: &Choice, call: &Call, sent_at: Instant) -> bool {
        let leads = || call.key.as_deref().is_some_and(|key| self.routes().leader(key).as_ref() == Some(&choice.url));
        sent_at.elapsed() >= SLOW_ATTEMPT && choice.window.as_ref().is_some_and(|window| window.is_moving()) && leads()
    }

    /// Makes a get's attempt at a follower. If that says nothing, it makes one at the leader too, and the first answer counts.
    async fn hedged<'a, T, F: Future<Output = Result<T, Setback>>>(
        self: &Arc<Self>,
        follower: &'a Url,
        leader: &'a Url,
        attempt: impl Fn(&'a Url) -> F,
    ) -> Result<T, Setback> {
        let (began, delay) = (Instant::now(), self.routes().hedges.delay());
        let hedge = async {
            sleep(delay).await;
            self.routes().take_hedge(follower, began, leader).then_some(())?;
            // Later reads pass it over until it has answered this.
            self.probe_if_quiet(follower, delay);
            Some(Box::pin(attempt(leader)).await).filter(|answer| matches!(answer, Ok(_) | Err(Setback::Final(_))))
        };
        let answer = tokio::select! {
            biased;
            answer = attempt(follower) => answer,
            Some(answer) = hedge => answer,
        };
        self.routes().hedges.note_read(began.elapsed());
        answer
    }

    /// Chooses a node. A write that has to wait for that node's window follows its range meanwhile.
    async fn take_turn(self: &Arc<Self>, call: &Call, began: Instant) -> (Choice, Option<Pass>) {
        let choose = || self.routes().choose_via(call.via.as_ref(), call.key.as_deref(), call.traffic());
        let is_small_write = call.key.is_some() && call.body.size().is_some_and(|size| size <= SMALL_BYTES);
        let mut choice = choose();
        while let Some(window) = choice.window.clone().filter(|_| is_small_write) {
            let (mut entering, since) = (pin!(window.clone().enter(began)), Instant::now());
            loop {
                // Thousands may wait then, and looking would take all of the client's time.
                let is_overloaded = window.is_overloaded();
                let caller = scopeguard::guard((), |()| window.note_departure(began));
                let entered = timeout(if is_overloaded { CROWD_LOOKS_EVERY } else { LOOK_EVERY }, &mut entering).await;
                scopeguard::ScopeGuard::into_inner(caller);
                match entered {
                    // Its turn has come because the writes before it have left.
                    Ok(pass) if self.routes().is_gone_beside_others(&choice.url, true) => {
                        pass.failed();
                        return (choose(), None);
                    }
                    Ok(pass) => return (choice, Some(pass)),
                    Err(_) => {}
                }
                if window.is_stuck(since) || began.elapsed() >= self.timeout {
                    return (choose(), None);
                }
                self.refresh_route(call, (!is_overloaded).then_some(&choice.url));
                let earlier = std::mem::replace(&mut choice, choose());
                if earlier.url != choice.url {
                    break;
                }
            }
        }
        (choice, None)
    }

    /// For a call that was made at `began`. It sets `may_have_twin` if a proxy's other copy of it need not have been refused.
    async fn attempt<T, F: Future<Output = Result<T, Setback>>>(
        self: &Arc<Self>,
        url: &Url,
        call: &Call,
        began: Instant,
        (doubt, brief): (Option<Doubt>, Option<Brief>),
        may_have_twin: &AtomicBool,
        finish: impl Fn(Response<Answer>, Url) -> F,
    ) -> Result<T, Setback> {
        let vet = async || {
            tokio::select! {
                biased;
                checks = timeout(ANSWER_TIME, self.vet(url)) => checks.map_err(|_| Setback::Unreachable(LATE.into()))?,
                () = once_slow(|| self.until_gone(url, call.key.as_deref(), || true, || None)) => Err(Setback::Unreachable(SILENT.into())),
            }
        };
        let checks = self.is_vetted_for(url, call) || Box::pin(vet()).await?;
        let (mut request, progress) = self.request(call)?;
        request.headers_mut().extend(doubt.map(|doubt| (header::DATE, doubt.date())));
        if let Some(brief) = brief {
            request.headers_mut().insert(
                const { HeaderName::from_static(ATTEMPT) },
                brief.to_string().try_into().expect("it is plain text"),
            );
        }
        if let Some(deadline) = self.deadline {
            let left = format!("{}ms", deadline.saturating_sub(began.elapsed()).as_millis().max(1));
            request.headers_mut().insert(TIMEOUT, left.try_into().expect("it is plain text"));
        }
        let head_bytes = request.headers().iter().map(|(name, text)| name.as_str().len() + text.len()).sum::<usize>();
        self.sent_bytes.fetch_add((call.path.len() + head_bytes) as u64, Relaxed);
        let [is_answering, is_from_gateway, is_for_one_copy] = [false; 3].map(AtomicBool::new);
        let sending @ Sending { is_connected, is_plain } = &Sending::default();
        let was_unauthorized = self.is_unauthorized.load(Relaxed);
        let exchange = async {
            let response = self.exchange(url, request, sending).await?;
            is_answering.store(true, Relaxed);
            let (status, is_named) = (response.status(), response.headers().contains_key(CLUSTER));
            let stranger = || Setback::InDoubt(format!("{status} came from no node of this cluster"));
            if status.is_success() && !is_named {
                // A gateway that drops this header may drop the idempotency key too, so it must be vetted before a repeat.
                *self.routes().membership(url) = Membership::Foreign;
                return Err(stranger());
            }
            // A node that doesn't check may just have taken the address over. Its setbacks would mislead nobody.
            let is_setback = status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS;
            if checks && !is_setback && !is_named && Box::pin(vet()).await.is_err() {
                return Err(stranger());
            }
            if !status.is_success() {
                let response = Box::pin(read_whole(response)).await?;
                is_from_gateway.store(!call.reads() && !is_from_node(&response), Relaxed);
                is_for_one_copy.store(!was_unauthorized && speaks_for_one_copy(status, call), Relaxed);
                return Err(Setback::of(response));
            }
            finish(response, url.clone()).await
        };
        let led_before = call.key.as_deref().and_then(|key| self.routes().leader(key));
        let watch = async || {
            let was_held_up = began.elapsed() >= crate::watch::GRACE;
            let size = call.body.size().unwrap_or(u64::MAX);
            // Leaders change in the ordinary course of a long upload.
            let follows_leader = call.repeatable && size <= MAX_VALUE_BYTES as u64;
            let is_unanswered = |()| !is_answering.load(Relaxed);
            // An upload may only be slow, so it is given up only for another attempt.
            let may_leave = |()| is_unanswered(()) && (size == 0 || began.elapsed() < self.timeout);
            let leaves_freely = || (follows_leader && may_leave(())) || !is_connected.load(Relaxed);
            // Another node can answer anew at little cost. Only a call that has been held up before may be on a slow link.
            let is_download = || was_held_up && is_answering.load(Relaxed);
            let is_transfer = || is_download() || (size > SMALL_BYTES && is_connected.load(Relaxed));
            let moved_bytes = || is_transfer().then(|| progress.bytes());
            tokio::select! {
                biased;
                true = self.until_stalled(&progress, is_plain, call.wait).map(is_unanswered) => Setback::InDoubt(LATE.into()),
                true = self.until_deposed(url, call, led_before).map(may_leave), if follows_leader => {
                    let why = "it is slow to answer; it may be cut off from the leader, or from a majority";
                    Setback::InDoubt(why.into())
                }
                () = self.until_gone(url, call.key.as_deref(), leaves_freely, moved_bytes) => match is_connected.load(Relaxed) {
                    true => Setback::InDoubt(SILENT.into()),
                    false => Setback::Unreachable(SILENT.into()),
                },
            }
        };
        let answer = tokio::select! {
            biased;
            answer = exchange => answer,
            setback = once_slow(watch) => Err(setback),
        };
        let stage = progress.give_up();
        self.sent_bytes.fetch_add(progress.bytes(), Relaxed);
        if stage == Stage::Finished && is_for_one_copy.load(Relaxed) {
            may_have_twin.store(true, Relaxed);
            Box::pin(self.pool.try_sharing(url)).await;
        }
        match (answer, stage) {
            (Err(_), Stage::SourceFailed(why)) => {
                Err(Setback::Final(Error::Invalid(format!("the value could not be read: {why}"))))
            }
            (Err(Setback::InDoubt(why) | Setback::Gateway(why)), Stage::Unfinished) => Err(Setback::NotApplied(why)),
            (Err(setback), Stage::Finished) if is_from_gateway.load(Relaxed) => Err(setback.doubted()),
            (answer, _) => answer,
        }
    }

    /// A `suspect` node is not the one to ask.
    pub fn refresh_route(self: &Arc<Self>, call: &Call, suspect: Option<&Url>) {
        let Some(key) = call.key.as_deref() else { return };
        let Some(lookup) = self.routes().begin_lookup(key, suspect.is_some()) else { return };
        let informant = self.routes().informant(key, suspect);
        self.look_up(informant, lookup);
    }

    pub fn look_up(self: &Arc<Self>, url: Url, lookup: Lookup) {
        let (transport, began) = (self.clone(), Instant::now());
        tokio::spawn(async move {
            let answer = timeout(LOOKUP_TIME, transport.ask(&url, &lookup.path)).await;
            let is_refused =
                matches!(answer, Ok(Err(Setback::Busy(_) | Setback::Final(Error::Refused { status: 403, .. }))));
            let hints = answer.map(|answer| serde_json::from_slice(answer.ok()?.body()).ok());
            let learnt = match hints {
                Ok(Some(hints)) => Ok(transport.learn(hints).await),
                other => other.map(|_| false),
            };
            match learnt {
                Ok(true) => {}
                // It is only busy, or refuses us the routes. Writes that went round it would still end up there.
                Ok(false) if is_refused => {}
                Err(_) if transport.routes().health(&url).has_answered_since(began) => {}
                Ok(false) | Err(_) => transport.routes().shun(&url),
            }
            drop(lookup);
        });
    }

    pub fn request(&self, call: &Call) -> Result<(Request<Body>, Progress), Setback> {
        let (body, progress) = call.body.open().map_err(|why| Setback::Final(Error::invalid(why)))?;
        let mut request = Request::new(body);
        *request.uri_mut() = call.path.parse().map_err(|why| Setback::Final(Error::invalid(why)))?;
        *request.method_mut() = call.method.clone();
        if matches!(call.body, Payload::Streamed { .. }) || !call.wait.is_zero() || call.path == PROBE {
            request.extensions_mut().insert(Alone);
        }
        let headers = request.headers_mut();
        headers.reserve(call.headers.len() + MOST_OWN_HEADERS);
        headers.extend(call.headers.iter().map(|(name, value)| (name.clone(), value.clone())));
        headers.extend(call.body.stated_size().map(|size| (header::CONTENT_LENGTH, size.into())));
        headers.extend(self.authorization.clone().map(|token| (header::AUTHORIZATION, token)));
        headers.extend(self.cluster.get().map(|id| (const { HeaderName::from_static(CLUSTER) }, id.clone())));
        if self.is_bulk {
            headers.insert(PRIORITY, HeaderValue::from_static(BULK));
        }
        Ok((request, progress))
    }

    /// The whole of a successful answer, from one attempt.
    pub async fn ask(self: &Arc<Self>, url: &Url, path: &str) -> Result<Response<Bytes>, Setback> {
        let (request, _) = self.request(&Call::new(Method::GET, path.into()))?;
        let response = self.exchange(url, request, &Sending::default()).await?;
        let response = read_whole(response).await?;
        if response.status().is_success() { Ok(response) } else { Err(Setback::of(response)) }
    }

    pub async fn exchange(
        self: &Arc<Self>,
        url: &Url,
        request: Request<Body>,
        sending: &Sending,
    ) -> Result<Response<Answer>, Setback> {
        let began = Instant::now();
        let mut response = self.pool.send(url, request, sending).await.map_err(|failure| match failure {
            Failure::NotSent(error) if is_tls_failure(&*error) => Setback::Untrusted(root_cause(&*error)),
            Failure::NotSent(error) => Setback::Unreachable(root_cause(&*error)),
            Failure::Broken(error) => Setback::InDoubt(root_cause(&*error)),
        })?;
        // It takes a request only if that left before we knew our cluster.
        let was_refused = response.status() == StatusCode::MISDIRECTED_REQUEST;
        let foreign = if was_refused { Setback::Unreachable } else { Setback::InDoubt };
        self.note_answer(url, response.headers()).map_err(foreign)?;
        let is_ours = |name: &HeaderName| name.as_str().starts_with(HEADER_PREFIX);
        if response.headers().contains_key(CLUSTER) {
            if response.status() == StatusCode::UNAUTHORIZED {
                self.is_unauthorized.store(true, Relaxed);
            }
        } else if matches!(response.body(), Answer::Shared(_)) || response.headers().keys().any(is_ours) {
            response.extensions_mut().insert(Nameless);
        }
        self.clock.note_answer(response.headers());
        self.codings.note_answer(response.headers());
        if response.headers().contains_key(oncekv_api::PROXIED) {
            self.is_behind_proxy.store(true, Relaxed);
        }
        self.note_missing(response.headers());
        let (mut routes, took) = (self.routes(), began.elapsed());
        routes.heard_from(url).note_round_trip(took);
        routes.health(url).note_round_trip(took);
        Ok(response)
    }
}

pub(crate) fn version<B>(response: &Response<B>) -> Option<String> {
    Some(response.headers().get(header::ETAG)?.to_str().ok()?.trim_matches('"').into())
}

async fn next_chunk(body: &mut Answer) -> Result<Option<Bytes>, String> {
    let frame = match body {
        // A node may wait out an overload between the pages of a scan.
        Answer::Plain(_) => timeout(3 * ANSWER_TIME, body.frame()).await.map_err(|_| SILENT)?,
        Answer::Shared(_) => body.frame().await,
    };
    Ok(frame.transpose().map_err(|error| root_cause(&*error))?.map(|frame| frame.into_data().unwrap_or_default()))
}

pub(crate) async fn read_whole(response: Response<Answer>) -> Result<Response<Bytes>, Setback> {
    let (head, mut body) = response.into_parts();
    let declared_bytes = hyper::body::Body::size_hint(&body).lower();
    let mut bytes = Vec::with_capacity(MAX_VALUE_BYTES.min(declared_bytes as usize));
    while let Some(chunk) = next_chunk(&mut body).await.map_err(Setback::InDoubt)? {
        bytes.extend_from_slice(&chunk);
    }
    Ok(Response::from_parts(head, bytes.into()))
}
