//! Bounds what requests hold beside their bodies: the operations of batches, and the buffers of readers that wait.

use oncekv_types::{Error, Limit};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

const OPERATIONS_BYTES: usize = 64 << 20;
const PATIENCE: Duration = Duration::from_secs(2);
/// Five eighths of the connections may wait for changes, or this many. Over TLS each keeps about 40 KB.
const LEAST_WAITING_READERS: usize = 10_240;
const REFUSAL: Error = Error::Overloaded(Limit::Memory);

pub struct Shares {
    operations: Arc<Semaphore>,
    waiting_readers: Arc<Semaphore>,
    is_memory_short: AtomicBool,
}

/// Given back once its last clone is dropped.
#[derive(Clone)]
pub struct Allotment {
    _permit: Arc<OwnedSemaphorePermit>,
}

impl From<OwnedSemaphorePermit> for Allotment {
    fn from(permit: OwnedSemaphorePermit) -> Self {
        Self { _permit: permit.into() }
    }
}

impl Shares {
    pub(crate) fn new(connections: usize) -> Self {
        Self {
            operations: Semaphore::new(OPERATIONS_BYTES).into(),
            waiting_readers: Semaphore::new(LEAST_WAITING_READERS.max(connections / 8 * 5)).into(),
            is_memory_short: false.into(),
        }
    }

    pub(crate) fn set_memory_short(&self, is_short: bool) {
        self.is_memory_short.store(is_short, Relaxed);
    }

    /// `None` if it would have to wait. A batch that needs more than there is runs alone.
    pub fn try_operations(&self, bytes: usize) -> Option<Allotment> {
        Some(self.operations.clone().try_acquire_many_owned(bytes.min(OPERATIONS_BYTES) as u32).ok()?.into())
    }

    pub async fn operations(&self, bytes: usize) -> Result<Allotment, Error> {
        let granted = self.operations.clone().acquire_many_owned(bytes.min(OPERATIONS_BYTES) as u32);
        Ok(timeout(PATIENCE, granted).await.map_err(|_| REFUSAL)?.expect("it is never closed").into())
    }

    pub fn waiting_reader(&self) -> Result<Allotment, Error> {
        let seat = self.waiting_readers.clone().try_acquire_owned().ok();
        Ok(seat.filter(|_| !self.is_memory_short.load(Relaxed)).ok_or(REFUSAL)?.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_waits_only_if_it_has_a_seat_and_memory_is_not_short() {
        let shares = Shares::new(16_384);
        let mut seated = Vec::from_iter(std::iter::from_fn(|| shares.waiting_reader().ok()));
        assert_eq!(seated.len(), 10_240);
        seated.pop();
        assert!(shares.waiting_reader().is_ok());
        shares.set_memory_short(true);
        assert!(shares.waiting_reader().is_err());
    }
}
