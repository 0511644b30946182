//! Tells the collectors that a request is still at work, through a key that is written again and again.
//!
//! Most requests end before the first write is due, and so cost nothing. A hold that can't be written only makes its
//! request liable to fail.

use crate::{Large, layout};
use oncekv_types::{Condition, Key, Span, Value, format};
use std::time::Duration;
use tokio_util::sync::{CancellationToken, DropGuard};

/// Well within the rounds that a collector lets pass before it trusts that nobody has a hold.
const FIRST_AFTER: Duration = Duration::from_secs(2);
const AGAIN_AFTER: Duration = Duration::from_secs(4);

/// Ends when it is dropped.
pub struct Hold {
    key: Key,
    _ends: DropGuard,
}

impl Hold {
    pub(crate) fn key(&self) -> &Key {
        &self.key
    }
}

impl Large {
    /// Keeps readable the large values that are in `span` now, even if they are replaced or deleted.
    pub fn hold(&self, span: Span) -> Hold {
        let (store, key, ended) = (self.store.clone(), layout::new_hold(), CancellationToken::new());
        let hold = Hold { key: key.clone(), _ends: ended.clone().drop_guard() };
        tokio::spawn(async move {
            let mut wait = FIRST_AFTER;
            while tokio::time::timeout(wait, ended.cancelled()).await.is_err() {
                if let Err(error) = store.put(&key, Value::new(format::encode(&span)), Condition::default()).await {
                    tracing::debug!(%error, "a hold was not renewed");
                }
                wait = AGAIN_AFTER;
            }
            if wait != FIRST_AFTER {
                let _or_it_expires = store.delete(&key, Condition::default()).await;
            }
        });
        hold
    }
}
