//! Serves a connection that no listener has accepted, as those of the simulator's clients are.

use crate::{Gate, Upload, dating::OPENED_AFTER, socket::Link};
use http::{Request, Response};
use hyper::body::Body;
use oncekv_types::Moment;
use std::{error::Error, sync::Arc};
use tokio::io::{AsyncRead, AsyncWrite};

impl Gate {
    /// `opened_after` is the end of the node's last absence before the connection was made.
    pub async fn serve<H, F, B>(&self, stream: impl AsyncRead + AsyncWrite + Unpin, opened_after: Moment, handler: H)
    where
        H: Fn(Request<Upload>) -> F,
        F: Future<Output = Response<B>>,
        B: Body<Error: Into<Box<dyn Error + Send + Sync>>> + 'static,
    {
        let link = Arc::new(Link::default());
        let Some(_seat) = self.seats.open(&link).await else { return };
        let conversation = link.hang_up.run_until_cancelled(self.converse(stream, &link, handler, || ()));
        OPENED_AFTER.scope(opened_after, conversation).await;
    }
}
