//! Notices that a node has gone silent, long before a request to it would time out.
//!
//! A destroyed machine closes no connections. So a node that keeps a request waiting, and has answered nothing else
//! meanwhile, is probed. If the probe waits too, the key's other replicas are asked for its route. They then check on their
//! leader, and their answers name it as *missing* once they replace it. That is enough to leave it, for a request that
//! may be sent again.
//!
//! Any other request waits until the node is *silent*: another answers the same probe far sooner. A slow link, or a busy
//! client, delays both. One that refuses the probe's connection is waited for as long as a stop takes.

use crate::{
    error::is_refused_connection,
    health::{LEAST_QUIET, MOST_QUIET},
    payload::Progress,
    pool::Failure,
    routes::Url,
    transport::{ANSWER_TIME, Call, Transport},
};
use futures_util::future::select_all;
use http::{HeaderMap, Method};
use oncekv_api::MISSING;
use std::{
    future::pending,
    pin::pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::time::{sleep, timeout};

pub const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A node is given this long after the other's answer, and [`SLOWER_BY`] times as long as that took.
pub const GRACE: Duration = Duration::from_millis(400);
const SLOWER_BY: u32 = 4;
const PROBE_TIME: Duration = Duration::from_secs(5);
/// What a transfer may add to the time of a probe on the same link.
const LONGEST_QUEUE: Duration = Duration::from_secs(4);
/// A silent node is probed this many times more, and is then forgotten.
const PROBES: u32 = 120;
/// After waiting this long, we check whether the node still leads.
const SUSPECT_AFTER: Duration = Duration::from_secs(1);
/// What a connection has taken may still wait in buffers and tunnels: up to this much.
const BUFFERED_BYTES: u64 = 8 << 20;
/// That is given time to pass a link as slow as this, which all of the client's slow uploads share.
const SLOWEST_BYTES_PER_S: u64 = 25_000;
const SECOND: Duration = Duration::from_secs(1);

/// Each of the watches below begins only so. Few requests get that far, so the others don't carry its state about.
pub async fn once_slow<F: Future>(watch: impl FnOnce() -> F) -> F::Output {
    sleep(LEAST_QUIET).await;
    Box::pin(watch()).await
}

impl Transport {
    /// Ends once a request has been silent for so long that its answer is overdue. A node that hears nothing says so
    /// itself, and one that is gone fails its probes, so this is for a plain connection that has died unseen.
    ///
    /// A proxy may hold back the head of an answer for as long as the node was asked to `wait`.
    pub async fn until_stalled(&self, progress: &Progress, is_plain: &AtomicBool, wait: Duration) {
        while !is_plain.load(Relaxed) {
            sleep(SECOND).await;
        }
        sleep(SECOND - LEAST_QUIET).await;
        let _counted = (progress.bytes() > 0).then(|| self.slow_uploads.clone());
        let (mut taken, mut buffered, mut awaited) = (0, 0, SECOND);
        while awaited < ANSWER_TIME.saturating_add(wait) {
            let before = std::mem::replace(&mut taken, progress.bytes());
            if taken > before {
                (buffered, awaited) = (taken.min(BUFFERED_BYTES), SECOND);
            }
            sleep(SECOND).await;
            let sharing = (Arc::strong_count(&self.slow_uploads) as u64 - 1).max(1);
            buffered = buffered.saturating_sub(SLOWEST_BYTES_PER_S.div_ceil(sharing));
            if buffered == 0 {
                awaited += SECOND;
            }
        }
    }

    /// For one who waits for `url`. It ends once that is silent. If the caller `may_leave` at no cost, it also ends once
    /// that is missing, or the key can do without it.
    ///
    /// `moved_bytes` is for a long transfer. That may keep its own probe waiting, so it ends only after a long silence.
    pub async fn until_gone(
        self: &Arc<Self>,
        url: &Url,
        key: Option<&str>,
        may_leave: impl Fn() -> bool,
        moved_bytes: impl Fn() -> Option<u64>,
    ) {
        let began = Instant::now();
        let (mut moved, mut lived_at) = (moved_bytes(), began);
        loop {
            let named = pin!(self.named.notified());
            let is_bypassed = || key.is_some_and(|key| self.routes().is_bypassed(url, key));
            let is_gone = self.routes().is_gone_beside_others(url, may_leave());
            if std::mem::replace(&mut moved, moved_bytes()) != moved || !is_gone {
                lived_at = Instant::now();
            }
            let is_named = || may_leave() && self.routes().health(url).is_missing();
            let is_sure = || moved.is_none() || lived_at.elapsed() >= LONGEST_QUEUE || is_named();
            if (is_gone && is_sure()) || (may_leave() && is_bypassed()) {
                return;
            }
            // A node that is only slow keeps many waiting, and they must not all look and probe often.
            let waited = LEAST_QUIET + began.elapsed();
            let patience = self.routes().health(url).patience();
            self.probe_if_quiet(url, patience.max(waited / 2).min(MOST_QUIET));
            let inquiries = key.map(|key| self.routes().begin_inquiries(key, url));
            inquiries.into_iter().flatten().for_each(|(other, lookup)| self.look_up(other, lookup));
            let pause = if self.routes().health(url).is_probed() { waited / 16 } else { waited };
            timeout(pause.clamp(LEAST_QUIET / 2, LOOK_EVERY), named).await.ok();
        }
    }

    pub fn probe_if_quiet(self: &Arc<Self>, url: &Url, quiet: Duration) {
        if self.routes().health(url).begin_probe(quiet) {
            tokio::spawn(probe(Arc::downgrade(self), url.clone(), quiet));
        }
    }

    /// Takes note of the nodes that an answer names as missing.
    pub fn note_missing(self: &Arc<Self>, headers: &HeaderMap) {
        let Some(names) = headers.get(MISSING).and_then(|names| names.to_str().ok()) else { return };
        let mut routes = self.routes();
        let mut urls = Vec::from_iter(names.split(',').filter_map(|name| routes.url_of(name.trim())));
        urls.retain(|url| routes.health(url).note_named());
        drop(routes);
        for url in urls {
            self.probe_if_quiet(&url, Duration::ZERO);
            self.named.notify_waiters();
        }
    }

    /// Ends once the node that keeps `call` waiting has been replaced as leader. It may answer probes, and yet be cut
    /// off from its peers.
    ///
    /// One that still stores other writes is not, and will settle this one too. A write waits for that, since a leader
    /// that is new to a range can't tell a resend whether its first attempt has applied.
    pub async fn until_deposed(self: &Arc<Self>, url: &Url, call: &Call, led_before: Option<Url>) {
        let leader = || call.key.as_deref().and_then(|key| self.routes().leader(key));
        sleep(SUSPECT_AFTER - LEAST_QUIET).await;
        let is_working = || !call.reads() && self.routes().window(url).has_stored_within(SUSPECT_AFTER);
        while is_working() || !leader().is_some_and(|it| it != *url && (call.reads() || Some(it) != led_before)) {
            self.refresh_route(call, Some(url));
            sleep(LOOK_EVERY).await;
        }
    }

    /// Ends only with an answer, of any kind but another cluster's.
    async fn ping(&self, url: &Url, pause: Duration) {
        let request = || self.request(&Call::new(Method::GET, "/healthz".into())).expect("the path is valid");
        loop {
            let answer = self.pool.send(url, request().0, &Default::default()).await;
            let was_refused = matches!(&answer, Err(Failure::NotSent(cause)) if is_refused_connection(&**cause));
            self.routes().health(url).note_probe(was_refused);
            if answer.is_ok_and(|it| self.note_answer(url, it.headers()).is_ok()) {
                return;
            }
            sleep(pause).await;
        }
    }
}

/// Goes on until the node answers, so that no request has to find out whether it is back. It has been `quiet` already.
async fn probe(transport: Weak<Transport>, url: Url, quiet: Duration) {
    for round in 0..PROBES {
        let Some(transport) = transport.upgrade() else { return };
        let judge = async {
            sleep(MOST_QUIET.saturating_sub(quiet)).await;
            loop {
                let began = Instant::now();
                // A busy node may answer other requests before it takes the probe's new connection.
                if another_answers_far_sooner(&transport, &url).await
                    && !transport.routes().health(&url).has_answered_since(began)
                {
                    break;
                }
            }
            transport.routes().health(&url).mark_silent();
            pending().await
        };
        let pause = if round == 0 { GRACE / 2 } else { SECOND };
        let answered = async {
            tokio::select! { biased; () = transport.ping(&url, pause) => {}, () = judge => {} }
        };
        if timeout(PROBE_TIME, answered).await.is_ok() {
            return transport.routes().health(&url).end_probe();
        }
    }
    transport.upgrade().inspect(|transport| transport.routes().forget(&url));
}

async fn another_answers_far_sooner(transport: &Transport, url: &Url) -> bool {
    let (others, began) = (transport.routes().others_than(url), Instant::now());
    if others.is_empty() {
        return pending().await;
    }
    // They may be gone too.
    if timeout(GRACE, select_all(others.iter().map(|other| Box::pin(transport.ping(other, GRACE / 2))))).await.is_err()
    {
        return false;
    }
    sleep(GRACE + began.elapsed() * SLOWER_BY).await;
    true
}
