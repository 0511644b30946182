//! Counts the answers of both APIs: for Prometheus, for the cluster's status, and for the log.

use http::StatusCode;
use oncekv_service::{LATENCY_BOUNDS_S, RecentRequests};
use prometheus::{HistogramOpts, HistogramVec, IntCounterVec, Opts, core::Collector};
use std::{
    collections::{BTreeMap, VecDeque},
    convert::Infallible,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

const VALID: &str = "our metrics have valid names";
/// Probes, metrics and administration, which say nothing of how keys are served.
pub const OTHER: &str = "other";
const SAMPLE_EVERY: Duration = Duration::from_millis(200);
/// [`RecentRequests`] cover this many samples.
const WINDOW: usize = 20;
/// Refusals are logged together, no more often than this.
const LOG_PAUSE: Duration = Duration::from_secs(10);

pub struct Traffic {
    requests: IntCounterVec,
    seconds: HistogramVec,
    overloads: IntCounterVec,
    key_requests: IntCounterVec,
    key_bytes: IntCounterVec,
    totals: Totals<AtomicU64>,
    refusals: AtomicU64,
}

/// Of requests for keys, since the start.
#[derive(Default)]
struct Totals<N> {
    by_latency: [N; LATENCY_BOUNDS_S.len()],
    failed: N,
    out_of_space: N,
}

/// Whether the cluster is at fault. 501 is S3's answer to a feature that we lack, and clients try those routinely.
fn is_failure(status: StatusCode) -> bool {
    status == StatusCode::TOO_MANY_REQUESTS || (status.is_server_error() && status != StatusCode::NOT_IMPLEMENTED)
}

/// An absent key and a failed condition are ordinary answers, as is a probe's while the node starts.
fn is_refusal(operation: &str, status: u16) -> bool {
    status >= 400 && !matches!((operation, status), (_, 404 | 412 | 416) | (OTHER, 503))
}

impl Traffic {
    pub fn new() -> Self {
        let requests = Opts::new("oncekv_http_requests_total", "HTTP requests answered");
        let seconds = HistogramOpts::new("oncekv_http_request_seconds", "Time until the answer began");
        let overloads =
            Opts::new("oncekv_overload_refusals_total", "Requests refused for overload, by what they waited for");
        let key_requests = Opts::new("oncekv_access_key_requests_total", "Requests answered, by access key");
        let key_bytes =
            Opts::new("oncekv_access_key_bytes_total", "The stated lengths of bodies, by access key. Scans state none");
        Self {
            key_requests: IntCounterVec::new(key_requests, &["access_key", "outcome"]).expect(VALID),
            key_bytes: IntCounterVec::new(key_bytes, &["access_key", "direction"]).expect(VALID),
            overloads: IntCounterVec::new(overloads, &["reason"]).expect(VALID),
            requests: IntCounterVec::new(requests, &["operation", "status"]).expect(VALID),
            seconds: HistogramVec::new(seconds.buckets(LATENCY_BOUNDS_S.into()), &["operation"]).expect(VALID),
            totals: Totals::default(),
            refusals: AtomicU64::new(0),
        }
    }

    pub fn collectors(&self) -> impl Iterator<Item = Box<dyn Collector>> {
        let counters = [&self.requests, &self.overloads, &self.key_requests, &self.key_bytes];
        counters.into_iter().map(|it| Box::new(it.clone()) as _).chain([Box::new(self.seconds.clone()) as _])
    }

    pub fn record_for_key(&self, id: &str, status: StatusCode, received_bytes: u64, sent_bytes: u64) {
        let outcome = match status {
            StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => "forbidden",
            _ if is_failure(status) => "failed",
            _ => "answered",
        };
        self.key_requests.with_label_values(&[id, outcome]).inc();
        for (direction, bytes) in [("received", received_bytes), ("sent", sent_bytes)] {
            if bytes > 0 && status.is_success() {
                self.key_bytes.with_label_values(&[id, direction]).inc_by(bytes);
            }
        }
    }

    pub fn requests_by_key(&self) -> BTreeMap<String, u64> {
        let mut counts = BTreeMap::new();
        for counter in self.key_requests.collect().iter().flat_map(|family| family.get_metric()) {
            *counts.entry(counter.get_label()[0].value().into()).or_default() +=
                counter.get_counter().get_value() as u64;
        }
        counts
    }

    pub fn record_overload(&self, reason: &str) {
        self.record_overloads(reason, 1);
    }

    pub fn record_overloads(&self, reason: &str, count: u64) {
        self.overloads.with_label_values(&[reason]).inc_by(count);
    }

    pub fn record(&self, operation: &str, status: StatusCode, time: Duration) {
        let seconds = time.as_secs_f64();
        self.requests.with_label_values(&[operation, status.as_str()]).inc();
        self.seconds.with_label_values(&[operation]).observe(seconds);
        let count_if = |counter: &AtomicU64, holds: bool| holds.then(|| counter.fetch_add(1, Relaxed));
        count_if(&self.refusals, is_refusal(operation, status.as_u16()));
        if operation != OTHER {
            let bucket = LATENCY_BOUNDS_S.partition_point(|&bound| bound < seconds).min(LATENCY_BOUNDS_S.len() - 1);
            self.totals.by_latency[bucket].fetch_add(1, Relaxed);
            count_if(&self.totals.failed, is_failure(status));
            count_if(&self.totals.out_of_space, status == StatusCode::INSUFFICIENT_STORAGE);
        }
    }

    /// Hands `publish` the recent requests several times a second, and logs refusals.
    pub async fn watch(&self, mut publish: impl FnMut(RecentRequests)) -> Infallible {
        let (mut samples, mut logged, mut quiet_until) = (VecDeque::new(), BTreeMap::new(), Instant::now());
        loop {
            let now = Instant::now();
            samples.push_back((now, self.totals.read()));
            samples.drain(..samples.len().saturating_sub(WINDOW + 1));
            let ((began, old), (_, new)) = (&samples[0], &samples[samples.len() - 1]);
            publish(new.since(old, now - *began));
            if now >= quiet_until && self.refusals.swap(0, Relaxed) > 0 {
                self.log_refusals(&mut logged);
                quiet_until = now + LOG_PAUSE;
            }
            tokio::time::sleep(SAMPLE_EVERY).await;
        }
    }

    /// `logged` has each counter as of the last time.
    fn log_refusals(&self, logged: &mut BTreeMap<(String, u16), u64>) {
        for counter in self.requests.collect().iter().flat_map(|family| family.get_metric()) {
            let [operation, status] = [0, 1].map(|label| counter.get_label()[label].value());
            let (status, total) = (status.parse().expect("it is a status"), counter.get_counter().get_value() as u64);
            let count = total - logged.insert((operation.into(), status), total).unwrap_or(0);
            if count > 0 && is_refusal(operation, status) {
                tracing::warn!(operation, status, count, "requests were refused");
            }
        }
    }
}

impl Totals<AtomicU64> {
    fn read(&self) -> Totals<u64> {
        let read = |counter: &AtomicU64| counter.load(Relaxed);
        Totals {
            by_latency: self.by_latency.each_ref().map(read),
            failed: read(&self.failed),
            out_of_space: read(&self.out_of_space),
        }
    }
}

impl Totals<u64> {
    fn since(&self, old: &Self, window: Duration) -> RecentRequests {
        if self.by_latency == old.by_latency {
            return RecentRequests::default();
        }
        RecentRequests {
            window_ms: window.as_millis() as u64,
            by_latency: self.by_latency.iter().zip(old.by_latency).map(|(new, old)| new - old).collect(),
            failed: self.failed - old.failed,
            out_of_space: self.out_of_space - old.out_of_space,
        }
    }
}
