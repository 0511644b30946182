//! A connection's calls. An id is used again only once the node has ended its call, and its caller has let go.

use super::{Failure, Outgoing, output::Output};
use crate::{ANSWER_WINDOW_BYTES, Frame, Kind, LARGE_BYTES, MAX_DATA_BYTES, MAX_OPEN_CALLS, Malformed};
use bytes::Bytes;
use hyper::body::Body;
use slab::Slab;
use std::{
    collections::VecDeque,
    error::Error,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};
use tokio::time::Instant;

/// What a call adds to the load beside its body.
const CALL_BYTES: usize = 4 << 10;
/// One with no body is mostly a get, much of whose work falls to the one thread that serves the connection.
const BODILESS_CALL_BYTES: usize = 32 << 10;
const LEAST_CREDIT_BYTES: usize = ANSWER_WINDOW_BYTES / 16;
/// A shorter chunk is copied, or it would keep a whole buffer for as long as its caller takes.
const COPIED_BYTES: usize = 4 << 10;
/// Well under the time after which a node closes a quiet connection.
const KEEP_IDLE: Duration = Duration::from_secs(20);

enum Stage {
    Queued,
    /// After this many others.
    Sent(u64),
    Ended(Result<(), Failure>),
}

struct Call<B> {
    stage: Stage,
    /// What has yet to be sent of it.
    request: Option<Outgoing<B>>,
    body_bytes: usize,
    load_bytes: usize,
    is_large: bool,
    is_wanted: bool,
    caller: Option<Waker>,
    chunks: VecDeque<Bytes>,
    /// How much more of its answer the node may send.
    credit_bytes: usize,
    /// Read since the last credit.
    read_bytes: usize,
}

pub struct Table<B> {
    calls: Slab<Call<B>>,
    /// These need no credit, so they never wait behind a body.
    bodiless: VecDeque<usize>,
    /// The first is sent whole before the next begins. So a node that has memory for a body always gets the rest of it.
    uploads: VecDeque<usize>,
    /// The part of the first upload's last chunk that has yet to be sent.
    chunk: Bytes,
    /// Resets and credits. They go before any request, which may have the id of one.
    control: Vec<u8>,
    credit_bytes: i64,
    /// The first credit.
    window_bytes: i64,
    sent_total: u64,
    sent_calls: usize,
    wanted_calls: usize,
    pub load_bytes: usize,
    pub large_calls: usize,
    /// It takes no more calls.
    pub is_retired: bool,
    /// When its last caller let go.
    used_at: Instant,
    has_work: bool,
    pub driver: Option<Waker>,
    /// The callers that the driver has news for.
    pub to_wake: Vec<Waker>,
}

impl<B> Table<B> {
    pub fn new(credit_bytes: u32) -> Self {
        Self {
            calls: Slab::new(),
            bodiless: VecDeque::new(),
            uploads: VecDeque::new(),
            chunk: Bytes::new(),
            control: Vec::new(),
            credit_bytes: credit_bytes.into(),
            window_bytes: credit_bytes.into(),
            sent_total: 0,
            sent_calls: 0,
            wanted_calls: 0,
            load_bytes: 0,
            large_calls: 0,
            is_retired: false,
            used_at: Instant::now(),
            has_work: false,
            driver: None,
            to_wake: Vec::new(),
        }
    }

    pub fn driver_to_wake(&mut self) -> Option<Waker> {
        let is_needed = std::mem::take(&mut self.has_work) || self.is_done();
        self.driver.take_if(|_| is_needed)
    }

    pub fn is_done(&self) -> bool {
        self.is_retired && self.wanted_calls == 0
    }

    /// The bodies that have been sent, and that the node has neither answered nor given credit for.
    pub fn unconfirmed_bytes(&self) -> usize {
        let open = self.calls.iter().filter(|(_, call)| matches!(call.stage, Stage::Sent(_)));
        ((self.window_bytes - self.credit_bytes).max(0) as usize).min(open.map(|(_, call)| call.body_bytes).sum())
    }

    /// Takes no more calls, and ends those that have yet to be sent.
    pub fn turn_back(&mut self, why: &Arc<str>) {
        self.close(why, Some(self.sent_total));
    }

    pub fn wanted_calls(&self) -> usize {
        self.wanted_calls
    }

    pub fn retire_if_idle(&mut self) {
        self.is_retired |= self.wanted_calls == 0 && self.used_at.elapsed() >= KEEP_IDLE;
    }

    pub fn add(&mut self, request: Outgoing<B>) -> Result<usize, Failure> {
        if self.is_retired {
            return Err(Failure::NotTaken("the connection is closing".into()));
        }
        let is_large = request.body_bytes > LARGE_BYTES;
        let (queue, load_bytes) = match request.body_bytes {
            0 => (&mut self.bodiless, BODILESS_CALL_BYTES),
            body_bytes => (&mut self.uploads, CALL_BYTES + body_bytes),
        };
        let id = self.calls.insert(Call {
            stage: Stage::Queued,
            body_bytes: request.body_bytes,
            request: Some(request),
            load_bytes,
            is_large,
            is_wanted: true,
            caller: None,
            chunks: VecDeque::new(),
            credit_bytes: ANSWER_WINDOW_BYTES,
            read_bytes: 0,
        });
        queue.push_back(id);
        self.load_bytes += load_bytes;
        self.large_calls += usize::from(is_large);
        self.wanted_calls += 1;
        self.has_work = true;
        Ok(id)
    }

    /// The caller has let go.
    pub fn release(&mut self, id: usize) {
        let call = &mut self.calls[id];
        (call.is_wanted, call.request, call.caller) = (false, None, None);
        call.chunks.clear();
        self.wanted_calls -= 1;
        if self.wanted_calls == 0 {
            self.used_at = Instant::now();
        }
        match call.stage {
            // It goes once it is the first in its queue.
            Stage::Queued => {}
            Stage::Sent(_) => {
                self.stop_upload(id);
                self.tell(Kind::Reset, id, 0);
            }
            Stage::Ended(_) => drop(self.calls.remove(id)),
        }
    }

    /// The next bytes of the call's answer.
    pub fn poll_chunk(&mut self, id: usize, cx: &Context<'_>) -> Poll<Result<Option<Bytes>, Failure>> {
        let call = &mut self.calls[id];
        let Some(chunk) = call.chunks.pop_front() else {
            if let Stage::Ended(end) = &call.stage {
                return Poll::Ready(end.clone().map(|()| None));
            }
            call.caller = Some(cx.waker().clone());
            return Poll::Pending;
        };
        call.read_bytes += chunk.len();
        if call.read_bytes >= LEAST_CREDIT_BYTES && matches!(call.stage, Stage::Sent(_)) {
            let read_bytes = std::mem::take(&mut call.read_bytes);
            call.credit_bytes += read_bytes;
            self.tell(Kind::Credit, id, read_bytes as u32);
        }
        Poll::Ready(Ok(Some(chunk)))
    }

    fn tell(&mut self, kind: Kind, id: usize, number: u32) {
        self.control.extend_from_slice(&kind.header(id as u32, number));
        self.has_work = true;
    }

    fn stop_upload(&mut self, id: usize) {
        if self.uploads.pop_front_if(|first| *first == id).is_some() {
            self.chunk = Bytes::new();
        }
    }

    /// A queued call must have left its queue.
    fn end(&mut self, id: usize, end: Result<(), Failure>) {
        self.stop_upload(id);
        let call = &mut self.calls[id];
        let stage = std::mem::replace(&mut call.stage, Stage::Ended(end));
        self.sent_calls -= usize::from(matches!(stage, Stage::Sent(_)));
        self.load_bytes -= call.load_bytes;
        self.large_calls -= usize::from(call.is_large);
        self.to_wake.extend(call.caller.take());
        call.request = None;
        if !call.is_wanted {
            self.calls.remove(id);
        }
    }

    /// Takes no more calls, and ends those that the node has not `taken`. Without that count, it ends all.
    pub fn close(&mut self, why: &Arc<str>, taken: Option<u64>) {
        self.is_retired = true;
        let failure = |call: &Call<B>| match (&call.stage, taken) {
            (Stage::Queued, _) => Some(Failure::NotTaken(why.clone())),
            (Stage::Sent(earlier), Some(taken)) => (*earlier >= taken).then(|| Failure::NotTaken(why.clone())),
            (Stage::Sent(_), None) => Some(Failure::Broken(why.clone())),
            (Stage::Ended(_), _) => None,
        };
        let failed = Vec::from_iter(self.calls.iter().filter_map(|(id, call)| Some((id, failure(call)?))));
        self.bodiless.clear();
        self.uploads.retain(|&id| matches!(self.calls[id].stage, Stage::Sent(_)));
        failed.into_iter().for_each(|(id, failure)| self.end(id, Err(failure)));
    }

    fn sent_call(&mut self, id: u32) -> Result<&mut Call<B>, Malformed> {
        let call = self.calls.get_mut(id as usize).filter(|call| matches!(call.stage, Stage::Sent(_)));
        call.ok_or(Malformed("the node answered a call that it did not have"))
    }

    pub fn receive(&mut self, frame: Frame) -> Result<(), Malformed> {
        match frame {
            Frame::Data { call: id, bytes, is_last } => {
                let call = self.sent_call(id)?;
                let left = call.credit_bytes.checked_sub(bytes.len());
                call.credit_bytes = left.ok_or(Malformed("the node sent more than it had credit for"))?;
                let becomes_large = !call.is_large && ANSWER_WINDOW_BYTES - call.credit_bytes > LARGE_BYTES;
                call.is_large |= becomes_large;
                if call.is_wanted && !bytes.is_empty() {
                    call.chunks.push_back(if bytes.len() < COPIED_BYTES {
                        Bytes::copy_from_slice(&bytes)
                    } else {
                        bytes
                    });
                }
                let caller = call.caller.take();
                self.to_wake.extend(caller);
                self.large_calls += usize::from(becomes_large);
                if is_last {
                    self.end(id as usize, Ok(()));
                }
            }
            Frame::Reset { call: id } => {
                self.sent_call(id)?;
                self.end(id as usize, Err(Failure::Broken("the node broke the answer off".into())));
            }
            Frame::Credit { bytes, .. } => self.credit_bytes = self.credit_bytes.saturating_add(bytes.into()),
            Frame::Closing { taken } => self.close(&"the node is closing the connection".into(), Some(taken)),
            Frame::Hello | Frame::Request { .. } => return Err(Malformed("the node sent a client's frame")),
        }
        Ok(())
    }
}

impl<B: Body<Data = Bytes, Error: Into<Box<dyn Error + Send + Sync>>> + Unpin> Table<B> {
    /// Moves what may be sent to `output`, while that has room. Until then, a call can still be withdrawn.
    pub fn fill(&mut self, output: &mut Output, cx: &mut Context<'_>) {
        output.copy(&self.control);
        self.control.clear();
        while output.has_room()
            && self.sent_calls < MAX_OPEN_CALLS
            && let Some(id) = self.bodiless.pop_front()
        {
            self.begin(id, output);
        }
        while output.has_room()
            && self.credit_bytes > 0
            && let Some(&id) = self.uploads.front()
        {
            match matches!(self.calls[id].stage, Stage::Queued) {
                true if self.sent_calls >= MAX_OPEN_CALLS => break,
                true => self.begin(id, output),
                false if self.poll_upload(id, output, cx).is_pending() => break,
                false => {}
            }
        }
    }

    fn begin(&mut self, id: usize, output: &mut Output) {
        let call = &mut self.calls[id];
        let Some(request) = &call.request else { return self.end(id, Ok(())) };
        output.copy(&Kind::Request.header(id as u32, request.head.len() as u32));
        output.copy(&request.head);
        call.stage = Stage::Sent(self.sent_total);
        self.sent_total += 1;
        self.sent_calls += 1;
    }

    /// Sends one frame of the first upload's body.
    fn poll_upload(&mut self, id: usize, output: &mut Output, cx: &mut Context<'_>) -> Poll<()> {
        let request = self.calls[id].request.as_mut().expect("an upload that loses its request leaves the queue");
        if self.chunk.is_empty() {
            let frame = std::task::ready!(Pin::new(&mut request.body).poll_frame(cx));
            let chunk = frame.and_then(|frame| frame.ok()?.into_data().ok());
            let Some(chunk) = chunk.filter(|chunk| chunk.len() <= request.body_bytes) else {
                // The node refuses a call whose body has not ended.
                output.copy(&Kind::Reset.header(id as u32, 0));
                self.stop_upload(id);
                return Poll::Ready(());
            };
            self.chunk = chunk;
        }
        let data = self.chunk.split_to(MAX_DATA_BYTES.min(self.chunk.len()));
        request.body_bytes -= data.len();
        self.credit_bytes -= data.len() as i64;
        if request.body_bytes == 0 {
            self.stop_upload(id);
        }
        output.copy(&Kind::Data.header(id as u32, data.len() as u32));
        output.push(data);
        Poll::Ready(())
    }
}
