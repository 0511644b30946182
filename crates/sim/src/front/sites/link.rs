//! A copy's way to one site. Beside the site's own faults, it loses answers, and holds requests until long after their process has gone.

use super::super::client::{Client, Exchange};
use crate::{ms, secs};
use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use oncekv_copy::{Lost, Request, Response, Transport};
use std::time::Duration;

#[derive(Clone)]
pub(super) struct Link(pub Client);

impl Link {
    fn strikes(&self, per_mille: u32) -> bool {
        !self.0.is_calm() && self.0.dice().within(0..1000) < per_mille
    }
}

impl Transport for Link {
    async fn send(&self, Request { method, path, body, rest, .. }: Request) -> Result<Response, Lost> {
        let rest = rest.map_or_else(|| stream::empty().boxed(), |(_, chunks)| chunks);
        let chunks = stream::iter([Ok(body)]).chain(rest).try_collect::<Vec<Bytes>>().await;
        let body = chunks.map_err(|error| Lost::NotSent(error.to_string()))?.concat();
        let exchange = Exchange::http(http::Request::builder().method(method).uri(path), body.into());
        let delay = if self.strikes(8) { self.0.dice().spread(ms(200)..secs(15)) } else { Duration::ZERO };
        let answer = self.0.send_after(delay, exchange);
        if !delay.is_zero() && self.strikes(500) {
            self.0.hit("sites: a request outlived its sender's patience");
            return Err(Lost::Unknown("it timed out".into()));
        }
        match answer.map(|answer| (answer.status, answer.body)).await {
            (status, Some(body)) if !self.strikes(5) => Ok(Response { status, body: stream::iter([Ok(body)]).boxed() }),
            (503, None) => Err(Lost::NotSent("the connection was refused".into())),
            _ => Err(Lost::Unknown("the connection broke".into())),
        }
    }

    fn now(&self) -> Duration {
        self.0.now()
    }

    async fn sleep(&self, time: Duration) {
        self.0.sleep(time).await;
    }

    fn random(&self) -> u64 {
        self.0.dice().within(0..=u64::MAX)
    }
}
