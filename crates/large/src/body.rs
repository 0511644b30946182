//! A request's body, taken a portion at a time, within the gate's memory budget.

use crate::Large;
use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use oncekv_gate::{Reservation, UploadError};
use oncekv_types::Error;

/// MD5 takes about 0.1 ms for this much. More would hold up the other connections on the thread.
const INLINE_BYTES: usize = 64 << 10;

/// Whatever a front end computes over a body.
pub trait Digest: Send + Sized + 'static {
    fn update(&mut self, bytes: &[u8]);

    /// Whether `update` costs next to nothing.
    fn is_idle(&self) -> bool {
        false
    }

    /// Updates it where that delays nobody else.
    fn fed(mut self, bytes: Bytes) -> impl Future<Output = Self> + Send {
        let is_quick = bytes.len() <= INLINE_BYTES || self.is_idle();
        let update = move || {
            self.update(&bytes);
            self
        };
        async move { if is_quick { update() } else { oncekv_runtime::compute(update).await } }
    }
}

/// In every case the client's key is unchanged.
#[derive(Debug, thiserror::Error)]
pub enum ReceiveError<E> {
    #[error("this body may have at most {0} bytes")]
    TooLarge(u64),
    #[error(transparent)]
    Body(#[from] UploadError<E>),
    #[error(transparent)]
    Store(#[from] Error),
}

pub struct Body<S> {
    chunks: stream::Fuse<S>,
    /// Has arrived, and has not been taken.
    ahead: Bytes,
    declared_bytes: Option<u64>,
    limit_bytes: u64,
    taken_bytes: u64,
}

impl<E, S: Stream<Item = Result<Bytes, E>> + Unpin> Body<S> {
    /// Refuses one that is declared to be over the limit, before any of it is read.
    pub fn new(chunks: S, declared_bytes: Option<u64>, limit_bytes: u64) -> Result<Self, ReceiveError<E>> {
        if declared_bytes.is_some_and(|bytes| bytes > limit_bytes) {
            return Err(ReceiveError::TooLarge(limit_bytes));
        }
        Ok(Self { chunks: chunks.fuse(), ahead: Bytes::new(), declared_bytes, limit_bytes, taken_bytes: 0 })
    }

    pub fn declared_bytes(&self) -> Option<u64> {
        self.declared_bytes
    }

    /// The next `most_bytes`, or fewer if the body ends with them.
    pub(crate) async fn take(
        &mut self,
        large: &Large,
        most_bytes: usize,
    ) -> Result<(Bytes, Reservation), ReceiveError<E>> {
        let due_bytes = self.declared_bytes.map(|bytes| (bytes - self.taken_bytes).min(most_bytes as u64));
        let portion =
            stream::try_unfold((&mut *self, due_bytes.unwrap_or(most_bytes as u64) as usize), Self::next_within);
        let (bytes, reservation) = large.gate.gather_up_to(most_bytes, &large.caller, portion, due_bytes).await?;
        self.taken_bytes += bytes.len() as u64;
        Ok((bytes, reservation))
    }

    pub(crate) async fn take_exactly(
        &mut self,
        large: &Large,
        bytes: usize,
    ) -> Result<(Bytes, Reservation), ReceiveError<E>> {
        // This keeps a body of unknown length to its limit.
        self.has_more().await?;
        let (taken, reservation) = self.take(large, bytes).await?;
        if taken.len() < bytes {
            return Err(UploadError::WrongLength.into());
        }
        Ok((taken, reservation))
    }

    async fn next_within((body, left_bytes): (&mut Self, usize)) -> Result<Option<(Bytes, (&mut Self, usize))>, E> {
        // Also after the last byte, so that a client which pauses there counts as slow, and gives up its memory.
        if !body.look_ahead().await? || left_bytes == 0 {
            return Ok(None);
        }
        let chunk = body.ahead.split_to(body.ahead.len().min(left_bytes));
        let left_bytes = left_bytes - chunk.len();
        Ok(Some((chunk, (body, left_bytes))))
    }

    async fn look_ahead(&mut self) -> Result<bool, E> {
        while self.ahead.is_empty() {
            let Some(chunk) = self.chunks.next().await else { return Ok(false) };
            self.ahead = chunk?;
        }
        Ok(true)
    }

    /// False only once the body has been read to its very end, where a signature or a trailer may still fail it.
    pub(crate) async fn has_more(&mut self) -> Result<bool, ReceiveError<E>> {
        let has_more = self.look_ahead().await.map_err(UploadError::Broken)?;
        if self.declared_bytes.is_some_and(|bytes| has_more != (self.taken_bytes < bytes)) {
            return Err(UploadError::WrongLength.into());
        }
        if has_more && self.taken_bytes >= self.limit_bytes {
            return Err(ReceiveError::TooLarge(self.limit_bytes));
        }
        Ok(has_more)
    }
}
