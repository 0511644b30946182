//! Gathers a request's body, with one copy and within the memory budget.
//!
//! An upload that is short of memory because of slow clients, itself among them, goes on in the spool, and asks for
//! memory again once it is whole. One that is short because the disks are behind is left unread, to hold its client back.
//!
//! One that has used so much of its time that the store might not answer in the rest is refused. Handed on, it would
//! end with an unknown outcome.

use crate::{
    Caller, Gate, Reservation,
    budget::{LEAST_TIME_TO_STORE, Wait, patience},
    ledger::Line,
};
use bytes::{BufMut, Bytes};
use futures_util::{Stream, StreamExt, future::poll_immediate};
use oncekv_types::{MAX_VALUE_BYTES, ValueBuffer};
use std::{io, pin::pin};
use tokio_util::sync::CancellationToken;

/// In every case nothing was stored.
#[derive(Debug, thiserror::Error)]
pub enum UploadError<E> {
    #[error("a value may have at most {MAX_VALUE_BYTES} bytes")]
    TooLarge,
    #[error("the node has no memory to spare for this upload; nothing changed, so try again shortly")]
    Overloaded,
    #[error("the body is not of its declared length")]
    WrongLength,
    #[error("the upload was cut short: {0}")]
    Broken(E),
}

/// A body's chunks, held to its declared length and to the limit.
struct Chunks<S> {
    stream: S,
    declared_bytes: Option<usize>,
    limit_bytes: usize,
    seen_bytes: usize,
}

impl<E, S: Stream<Item = Result<Bytes, E>> + Unpin> Chunks<S> {
    async fn next(&mut self) -> Result<Option<Bytes>, UploadError<E>> {
        let chunk = self.stream.next().await.transpose().map_err(UploadError::Broken)?;
        self.seen_bytes += chunk.as_ref().map_or(0, Bytes::len);
        match self.declared_bytes {
            Some(declared) if self.seen_bytes > declared || (chunk.is_none() && self.seen_bytes < declared) => {
                Err(UploadError::WrongLength)
            }
            _ if self.seen_bytes > self.limit_bytes => Err(UploadError::TooLarge),
            _ => Ok(chunk),
        }
    }

    /// It never waits. Returns whether that was all.
    async fn take_arrived(&mut self, value: &mut ValueBuffer) -> Result<bool, UploadError<E>> {
        while let Some(next) = poll_immediate(self.next()).await {
            let Some(chunk) = next? else { return Ok(true) };
            value.end().put_slice(&chunk);
        }
        Ok(false)
    }
}

impl Gate {
    /// Reads a whole value, into a buffer of just its size. Keep the reservation until the store has answered.
    pub async fn gather<E>(
        &self,
        caller: &Caller,
        chunks: impl Stream<Item = Result<Bytes, E>>,
        declared_bytes: Option<u64>,
    ) -> Result<(Bytes, Reservation), UploadError<E>> {
        self.gather_up_to(MAX_VALUE_BYTES, caller, chunks, declared_bytes).await
    }

    /// The same, for a body that may have several values.
    pub async fn gather_up_to<E>(
        &self,
        limit_bytes: usize,
        caller: &Caller,
        chunks: impl Stream<Item = Result<Bytes, E>>,
        declared_bytes: Option<u64>,
    ) -> Result<(Bytes, Reservation), UploadError<E>> {
        let declared_bytes = match declared_bytes {
            Some(bytes) if bytes > limit_bytes as u64 => return Err(UploadError::TooLarge),
            declared => declared.map(|bytes| bytes as usize),
        };
        let mut chunks = Chunks { stream: pin!(chunks), declared_bytes, limit_bytes, seen_bytes: 0 };
        let (mut reservation, mut value) = (self.budget.reservation(Line::Uploads), None);
        let is_whole = match declared_bytes.filter(|&bytes| reservation.try_resize(bytes)) {
            Some(bytes) => chunks.take_arrived(value.insert(ValueBuffer::with_capacity(bytes))).await?,
            None => false,
        };
        let (value, mut reservation) = match value {
            Some(value) if is_whole => (value.finish(), reservation),
            // Boxed, so that a body that has come whole doesn't carry this state about.
            so_far => Box::pin(self.await_rest(caller, &mut chunks, so_far, reservation)).await?,
        };
        reservation
            .arrived(value.len(), caller.clock.left())
            .then_some((value, reservation))
            .ok_or(UploadError::Overloaded)
    }

    /// With `so_far`, the reservation has room for the declared length.
    async fn await_rest<E>(
        &self,
        caller: &Caller,
        chunks: &mut Chunks<impl Stream<Item = Result<Bytes, E>> + Unpin>,
        so_far: Option<ValueBuffer>,
        mut reservation: Reservation,
    ) -> Result<(Bytes, Reservation), UploadError<E>> {
        let gather = async {
            match into_memory(caller, chunks, so_far, &mut reservation).await? {
                (bytes, true) => Ok((bytes, reservation)),
                (bytes, false) => Box::pin(self.through_spool(caller, chunks, bytes, reservation)).await,
            }
        };
        tokio::select! {
            biased;
            gathered = gather => gathered,
            () = caller.clock.run_down_to(LEAST_TIME_TO_STORE, &caller.link.haste) => Err(UploadError::Overloaded),
        }
    }

    async fn through_spool<E>(
        &self,
        caller: &Caller,
        chunks: &mut Chunks<impl Stream<Item = Result<Bytes, E>> + Unpin>,
        so_far: Bytes,
        reservation: Reservation,
    ) -> Result<(Bytes, Reservation), UploadError<E>> {
        let refused = |error: io::Error| {
            tracing::debug!(%error, "a slow upload can't be spooled");
            UploadError::Overloaded
        };
        let mut spooled = self.spool.empty().append(so_far).await.map_err(refused)?;
        drop(reservation);
        while let Some(chunk) = chunks.next().await? {
            spooled = spooled.append(chunk).await.map_err(refused)?;
        }
        // It took long to send, so it waits for as long as it can.
        let filled = self.budget.reservation(Line::Uploads).filled(spooled.len_bytes(), caller.clock.left());
        let reservation = filled.await.map_err(|_| UploadError::Overloaded)?;
        Ok((spooled.read().await.map_err(refused)?, reservation))
    }
}

/// Gives what has arrived, and whether that is all. If not, the rest must go to the spool.
async fn into_memory<E>(
    caller: &Caller,
    chunks: &mut Chunks<impl Stream<Item = Result<Bytes, E>> + Unpin>,
    so_far: Option<ValueBuffer>,
    reservation: &mut Reservation,
) -> Result<(Bytes, bool), UploadError<E>> {
    let mut room_bytes = chunks.declared_bytes.unwrap_or(0);
    if so_far.is_none() && !has_room(caller, reservation, room_bytes).await? {
        return Ok((Bytes::new(), false));
    }
    let (mut value, too_slow) =
        (so_far.unwrap_or_else(|| ValueBuffer::with_capacity(room_bytes)), CancellationToken::new());
    reservation.begin_transfer(caller, Some(too_slow.clone()));
    let read = async {
        while let Some(chunk) = chunks.next().await? {
            value.end().put_slice(&chunk);
            if chunks.seen_bytes > room_bytes {
                room_bytes = chunks.seen_bytes.next_power_of_two();
                if !has_room(caller, reservation, room_bytes).await? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    };
    let is_whole = too_slow.run_until_cancelled(read).await.unwrap_or(Ok(false))?;
    Ok((value.finish(), is_whole))
}

/// False if slow clients hold the memory.
async fn has_room<E>(caller: &Caller, reservation: &mut Reservation, bytes: usize) -> Result<bool, UploadError<E>> {
    let patience = patience(bytes).saturating_sub(caller.clock.spent());
    match reservation.wait_for(bytes, patience, true).await {
        Wait::Granted => Ok(true),
        Wait::BehindSlowClients => Ok(false),
        Wait::TooLong => Err(UploadError::Overloaded),
    }
}
