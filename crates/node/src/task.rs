//! What tasks are made of: how they fail, how they share state, and how long they may take.

use futures_util::future::BoxFuture;
use oncekv_storage::disk::DiskError;
use oncekv_types::Error;
pub use oncekv_types::timeouts::{FIND_WITHIN, NODE_ANSWERS_WITHIN as ANSWER_WITHIN};
use oncekv_wire::Refusal;
use std::sync::Mutex;

pub type Task = BoxFuture<'static, oncekv_storage::Result<()>>;

/// Why something was not served.
#[derive(Debug)]
pub enum Fail {
    Refused(Refusal),
    /// No answer came, or not one that fits. The other node may or may not have acted.
    Lost,
    Disk(DiskError),
}

pub type Served<T> = Result<T, Fail>;

impl From<DiskError> for Fail {
    fn from(error: DiskError) -> Self {
        Self::Disk(error)
    }
}

impl From<Error> for Fail {
    fn from(error: Error) -> Self {
        Self::Refused(Refusal::Failed(error))
    }
}

/// Keeps only the failure that ends the node.
pub fn survive<T>(served: Served<T>) -> oncekv_storage::Result<Option<T>> {
    match served {
        Ok(value) => Ok(Some(value)),
        Err(Fail::Disk(error)) => Err(error),
        Err(Fail::Refused(_) | Fail::Lost) => Ok(None),
    }
}

/// State that several tasks use in turn. It is lent only to a closure, so nothing holds it across an `await`.
#[derive(Default)]
pub struct Shared<T>(Mutex<T>);

impl<T> Shared<T> {
    pub fn new(state: T) -> Self {
        Self(Mutex::new(state))
    }

    pub fn with<R>(&self, step: impl FnOnce(&mut T) -> R) -> R {
        step(&mut self.0.try_lock().expect("a node runs one thing at a time"))
    }
}
