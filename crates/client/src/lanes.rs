//! Chooses among the few shared connections to one node, so that small calls travel together, and never behind a large one.

use crate::payload::Body;
use futures_util::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use oncekv_calls::{Connection, LARGE_BYTES, Load};
use std::{error::Error, sync::Arc, time::Duration};
use tokio::time::Instant;

/// A node serves each on one thread, and a lossy link lets only so much through each, so busy clients need several. No large body goes on the first.
const LANES: usize = 4;
/// With so much open, a connection gains nothing from more calls at once.
const BUSY_BYTES: usize = 2 << 20;
/// A large body may wait behind this many of its own size.
const BODIES_AHEAD: usize = 4;
/// A node that declines may only have been short of connections.
const DECLINED_FOR: Duration = Duration::from_secs(10);

/// Why a connection did not come to be shared.
#[derive(Clone)]
pub(crate) enum Unopened {
    /// The node, or a proxy before it, did not agree.
    Declined(Instant),
    NoConnection(Arc<dyn Error + Send + Sync>),
}

pub(crate) type Opening = Shared<BoxFuture<'static, Result<Arc<Connection<Body>>, Unopened>>>;

#[derive(Default)]
pub(crate) struct Lanes([Option<Opening>; LANES]);

pub(crate) enum Lane {
    Open(Arc<Connection<Body>>),
    Opening(Opening),
}

/// `None` if it has failed, or takes no more calls.
fn load(lane: &Option<Opening>) -> Option<Load> {
    lane.as_ref()?.peek().map_or(Some(Load::default()), |opened| opened.as_ref().ok()?.load())
}

impl Lanes {
    /// It calls `open` if the best for this request is one that it lacks. `None` if the node has just declined that.
    pub fn choose(&mut self, body_bytes: usize, open: impl FnOnce() -> Opening) -> Option<Lane> {
        let is_large = body_bytes > LARGE_BYTES;
        let (first, enough_bytes) = match is_large {
            true => (1, BUSY_BYTES.min(BODIES_AHEAD * body_bytes)),
            false => (0, BUSY_BYTES),
        };
        let cost = |&index: &usize| {
            let Load { bytes, has_large, is_backed_up } = load(&self.0[index]).unwrap_or_default();
            (has_large && !is_large, is_backed_up, bytes.saturating_sub(enough_bytes))
        };
        let index = (first..LANES).find(|index| cost(index) == (false, false, 0));
        let lane = &mut self.0[index.or_else(|| (first..LANES).min_by_key(cost)).expect("there are several")];
        match lane.as_ref().map(|lane| (lane, lane.peek())) {
            Some((_, Some(Ok(connection)))) if connection.is_fit() => Some(Lane::Open(connection.clone())),
            Some((_, Some(Err(Unopened::Declined(at))))) if at.elapsed() < DECLINED_FOR => None,
            Some((opening, None)) => Some(Lane::Opening(opening.clone())),
            _ => Some(Lane::Opening(lane.insert(open()).clone())),
        }
    }
}

/// Runs `open` in a task of its own, which goes on to move the connection's bytes.
pub(crate) fn open<D: Future<Output = ()> + Send>(
    open: impl Future<Output = Result<(Connection<Body>, D), Unopened>> + Send + 'static,
) -> Opening {
    let (tell, told) = tokio::sync::oneshot::channel();
    let gone = |error| Err(Unopened::NoConnection(Arc::new(error)));
    let opening: Opening = told.map(move |opened| opened.unwrap_or_else(gone)).boxed().shared();
    let for_all = opening.clone();
    tokio::spawn(async move {
        let (opened, driver) = match open.await {
            Ok((connection, driver)) => (Ok(Arc::new(connection)), Some(driver)),
            Err(why) => (Err(why), None),
        };
        // So that `peek` shows it, though nobody may be waiting.
        drop(tell.send(opened));
        drop(for_all.await);
        futures_util::future::OptionFuture::from(driver).await;
    });
    opening
}
