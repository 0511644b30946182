//! An XML body. We read it, as any upload, and charge what it will take once parsed. Only then does the library get it.

use crate::{
    error::{bad_upload, failed},
    screen::MAX_XML_BYTES,
};
use bytes::Bytes;
use futures_util::stream;
use http_body_util::StreamBody;
use hyper::body::Frame;
use oncekv_gate::{Caller, Gate, Reservation, WRITE_BYTES};
use oncekv_large::ReceiveError;
use s3s::{Body, S3Error, S3Result, s3_error};
use std::sync::{Arc, Mutex, MutexGuard};

/// Enough for 10,000 parts, each with its number, its ETag and five checksums.
const MAX_TAGS: usize = 160_010;
/// One tag may be a whole part or object, whose fields all take room though they are absent.
const TAG_BYTES: usize = 192;

#[derive(Clone)]
pub struct XmlBody(Arc<Mutex<State>>);

struct State {
    unread: Body,
    read: Option<Bytes>,
}

fn too_long() -> S3Error {
    s3_error!(MaxMessageLengthExceeded, "an XML body may have at most {MAX_XML_BYTES} bytes, and {MAX_TAGS} tags")
}

impl XmlBody {
    /// Also gives the body for the library, which fails unless this one has been read.
    pub fn new(unread: Body) -> (Self, Body) {
        let own = Self(Arc::new(Mutex::new(State { unread, read: None })));
        let shared = own.clone();
        let frame = async move { shared.state().read.clone().map(Frame::data).ok_or("this request takes no body") };
        (own, Body::http_body_unsync(StreamBody::new(stream::once(frame))))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder panics")
    }

    /// Keep the reservation until the answer is made. It covers up to `most_writes`, of one for each object named.
    pub async fn read(
        &self,
        gate: &Gate,
        caller: &Caller,
        declared_bytes: Option<u64>,
        most_writes: usize,
    ) -> S3Result<Reservation> {
        if declared_bytes > Some(MAX_XML_BYTES as u64) {
            return Err(too_long());
        }
        let unread = std::mem::take(&mut self.state().unread);
        let (xml, _until_the_next_is_granted) =
            gate.gather(caller, unread, declared_bytes).await.map_err(|error| bad_upload(ReceiveError::Body(error)))?;
        let tags = xml.iter().filter(|&&byte| byte == b'<').count();
        if xml.len() > MAX_XML_BYTES || tags > MAX_TAGS {
            return Err(too_long());
        }
        // As it came, the library's copy, its parsed texts, and those in the answer. An object takes four tags.
        let bytes = 4 * xml.len() + tags * TAG_BYTES + most_writes.min(tags / 4) * WRITE_BYTES;
        let reservation = gate.reserve(bytes).await.map_err(failed)?;
        self.state().read = Some(xml);
        Ok(reservation)
    }

    /// The library checks none of its digests. `None` if the request has none.
    pub fn take(&self) -> Option<Bytes> {
        self.state().read.take().filter(|xml| !xml.is_empty())
    }
}
