//! Sends about half of the exchanges with a node's HTTP port as calls, on one shared connection, which breaks now and then.

use super::{
    client::{Answer, Exchange, Pause, Port},
    server::{SOCKET_BYTES, Serve, Upload, converse, in_halves, receive},
};
use futures_util::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use http::{HeaderValue, Request};
use oncekv_calls::{Connection, Failure, Outgoing, RequestHead};
use oncekv_types::Moment;
use std::{
    collections::HashSet,
    sync::{Arc, Mutex},
};
use tokio::task::AbortHandle;

/// One call in so many finds its connection broken, under the calls that it has.
const BREAKS_EVERY: u64 = 12;
/// The header that has a call's id.
const EXCHANGE: &str = "exchange";

type Opened = Option<(Arc<Connection<Upload>>, AbortHandle)>;

#[derive(Default)]
pub(super) struct Sharing(Option<(Moment, Shared<BoxFuture<'static, Opened>>)>);

/// The calls that a node has begun. A client sends one again only if it has been told that the node never will.
#[derive(Default)]
pub(super) struct Begun(Mutex<HashSet<HeaderValue>>);

impl Begun {
    pub fn note<B>(&self, mut request: Request<B>) -> Request<B> {
        if let Some(id) = request.headers_mut().remove(EXCHANGE) {
            let is_new = self.0.lock().expect("one thread has it").insert(id.clone());
            assert!(is_new, "contract: the node has begun exchange {id:?}, which counted as not taken");
        }
        request
    }
}

/// It takes nothing from the dice, so all else in a run stays as it was.
fn draw(id: u64, sides: u64) -> u64 {
    (id.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) % sides
}

fn open(serve: &impl Serve, opened_after: Moment) -> Shared<BoxFuture<'static, Opened>> {
    let (mut near, far) = tokio::io::duplex(SOCKET_BYTES);
    serve(Port::Http, opened_after, far);
    let opening = async move {
        assert!(oncekv_calls::upgrade(&mut near, b"localhost").await.ok()?, "contract: a node declines to share");
        let (connection, driver) = Connection::open(near).await.ok()?;
        Some((connection.into(), tokio::spawn(driver).abort_handle()))
    };
    opening.boxed().shared()
}

impl Sharing {
    /// As [`converse`], on a connection of either kind.
    pub fn converse(
        &mut self,
        (id, opened_after, mut exchange): (u64, Moment, Exchange),
        may_break: bool,
        serve: impl Serve,
    ) -> BoxFuture<'static, Option<Answer>> {
        let body_bytes = exchange.request.body().len();
        let is_drawn = matches!(exchange.port, Port::Http) && draw(id, 2) == 0;
        if is_drawn {
            exchange.request.headers_mut().insert(EXCHANGE, id.into());
        }
        let Some(head) = RequestHead::encode(&exchange.request, body_bytes as u64).filter(|_| is_drawn) else {
            return converse(serve, opened_after, exchange).boxed();
        };
        if let Some((made_after, opening)) = &self.0 {
            let breaks = may_break && draw(id, 2 * BREAKS_EVERY) == 0;
            let opened = opening.peek();
            opened.into_iter().flatten().filter(|_| breaks).for_each(|(_, driver)| driver.abort());
            let is_fit = opened.is_none_or(|opened| !breaks && opened.as_ref().is_some_and(|(it, _)| it.is_fit()));
            if !is_fit || *made_after != opened_after {
                self.0 = None;
            }
        }
        let opening = match exchange.pause {
            // It would hold up the others' bodies.
            Pause::Uploading(_) => open(&serve, opened_after),
            _ => self.0.get_or_insert_with(|| (opened_after, open(&serve, opened_after))).1.clone(),
        };
        let call = Outgoing { head, body: in_halves(exchange.request.body().clone(), exchange.pause), body_bytes };
        async move {
            let Some((connection, _)) = opening.await else { return converse(serve, opened_after, exchange).await };
            match async { connection.call(call)?.answer().await }.await {
                Ok(response) => Some(receive(response, exchange.pause).await),
                Err(Failure::NotTaken(_)) => converse(serve, opened_after, exchange).await,
                Err(Failure::Broken(_)) => None,
            }
        }
        .boxed()
    }
}
