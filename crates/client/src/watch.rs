//! Notices that a node has gone silent, long before a request to it would time out.
//!
//! A destroyed machine closes no connections. So a node that keeps a request waiting, and has answered nothing else
//! meanwhile, is probed. It counts as silent only if another node answers the same probe far sooner: a slow link, or a
//! busy client, delays both.

use crate::{
    payload::Progress,
    routes::Url,
    transport::{ANSWER_TIME, Call, Transport},
};
use http::Method;
use std::{
    future::pending,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::time::{sleep, timeout};

pub const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A node is probed once it has answered nothing for this long.
const QUIET_FOR: Duration = Duration::from_millis(200);
/// A node is given this long after the other's answer, and [`SLOWER_BY`] times as long as that took.
const GRACE: Duration = Duration::from_millis(400);
const SLOWER_BY: u32 = 4;
const PROBE_TIME: Duration = Duration::from_secs(5);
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
    sleep(QUIET_FOR).await;
    Box::pin(watch()).await
}

impl Transport {
    /// Ends once a request has been silent for so long that its answer is overdue. A node that hears nothing says so
    /// itself, and one that is gone fails its probes, so this is for a plain connection that has died unseen.
    pub async fn until_stalled(&self, progress: &Progress, is_plain: &AtomicBool) {
        while !is_plain.load(Relaxed) {
            sleep(SECOND).await;
        }
        sleep(SECOND - QUIET_FOR).await;
        let _counted = (progress.bytes() > 0).then(|| self.slow_uploads.clone());
        let (mut taken, mut buffered, mut awaited) = (0, 0, SECOND);
        while awaited < ANSWER_TIME {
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

    /// For one who waits for `url`. It ends once that has gone silent.
    pub async fn until_silent(self: &Arc<Self>, url: &Url) {
        // It may have been chosen for want of any other.
        while !self.routes().is_silent_beside_others(url) {
            if self.routes().begin_probe(url, QUIET_FOR) {
                tokio::spawn(probe(Arc::downgrade(self), url.clone()));
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Ends once the node that keeps `call` waiting has been replaced as leader. It may answer probes, and yet be cut
    /// off from its peers.
    pub async fn until_deposed(self: &Arc<Self>, url: &Url, call: &Call, led_before: Option<Url>) {
        let leader = || call.key.as_deref().and_then(|key| self.routes().leader(key));
        sleep(SUSPECT_AFTER - QUIET_FOR).await;
        while !leader().is_some_and(|leader| leader != *url && (call.reads() || Some(leader) != led_before)) {
            self.refresh_route(call, Some(url));
            sleep(LOOK_EVERY).await;
        }
    }

    /// Ends only with an answer, of any kind but another cluster's.
    async fn ping(&self, url: &Url) {
        let request = || self.request(&Call::new(Method::GET, "/healthz".into())).expect("the path is valid");
        while !self
            .pool
            .send(url, request().0, &Default::default())
            .await
            .is_ok_and(|it| self.note_answer(url, it.headers()).is_ok())
        {
            sleep(GRACE / 2).await;
        }
    }
}

/// Goes on until the node answers, so that no request has to find out whether it is back.
async fn probe(transport: Weak<Transport>, url: Url) {
    for _ in 0..PROBES {
        let Some(transport) = transport.upgrade() else { return };
        let judge = async {
            loop {
                let began = Instant::now();
                // A busy node may answer other requests before it takes the probe's new connection.
                if another_answers_far_sooner(&transport, &url).await
                    && !transport.routes().has_answered_since(&url, began)
                {
                    break;
                }
            }
            transport.routes().mark_silent(&url);
            pending().await
        };
        let answered = async {
            tokio::select! { biased; () = transport.ping(&url) => {}, () = judge => {} }
        };
        if timeout(PROBE_TIME, answered).await.is_ok() {
            return transport.routes().end_probe(&url);
        }
    }
    transport.upgrade().inspect(|transport| transport.routes().forget(&url));
}

async fn another_answers_far_sooner(transport: &Transport, url: &Url) -> bool {
    let Some(other) = transport.routes().other_than(url) else { return pending().await };
    let began = Instant::now();
    // That one may be gone too.
    if timeout(GRACE, transport.ping(&other)).await.is_err() {
        return false;
    }
    sleep(GRACE + began.elapsed() * SLOWER_BY).await;
    true
}
