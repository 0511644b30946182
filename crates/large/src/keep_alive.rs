//! Tells the collectors that a request is still at work, through a key that is written again and again.
//!
//! A keep-alive that can't be written only makes its reader or writer liable to fail.

use crate::{Large, calls::Store, cover::Cover, layout};
use oncekv_types::{Attributes, Change, Condition, Error, Key, Outcome, Span};
use std::time::Duration;
use tokio_util::sync::{CancellationToken, DropGuard};

/// Most requests end before this, and so cost nothing. It is well within the rounds that a collector lets pass before
/// it trusts that nobody has a keep-alive.
pub(crate) const FIRST_AFTER: Duration = Duration::from_secs(2);
pub(crate) const AGAIN_AFTER: Duration = Duration::from_secs(4);

/// One request's keep-alive. It ends when it is dropped.
pub struct KeepAlive {
    key: Key,
    _ends: DropGuard,
}

impl KeepAlive {
    pub(crate) fn key(&self) -> &Key {
        &self.key
    }
}

impl Large {
    /// Keeps readable the large values that are in `span` now, even if they are replaced or deleted.
    pub fn keep_alive(&self, span: Span) -> KeepAlive {
        let (store, key, ended) = (self.store.clone(), layout::new_keep_alive(), CancellationToken::new());
        let keep_alive = KeepAlive { key: key.clone(), _ends: ended.clone().drop_guard() };
        tokio::spawn(async move {
            let mut wait = FIRST_AFTER;
            while tokio::time::timeout(wait, ended.cancelled()).await.is_err() {
                if let Err(error) = store.renew(&key, &Cover::of(&span), Attributes::new(), Condition::default()).await
                {
                    tracing::debug!(%error, "a keep-alive was not renewed");
                }
                wait = AGAIN_AFTER;
            }
            if wait != FIRST_AFTER {
                store.release(&key).await;
            }
        });
        keep_alive
    }
}

impl Store {
    pub(crate) async fn renew(
        &self,
        keep_alive: &Key,
        cover: &Cover,
        mut attributes: Attributes,
        condition: Condition,
    ) -> Result<Outcome, Error> {
        let value = cover.encode(&mut attributes);
        self.write(keep_alive, Change::Put { value, attributes, modified_unix_ms: None, guard: None }, condition).await
    }

    pub(crate) async fn release(&self, keep_alive: &Key) {
        let _or_it_expires = self.delete(keep_alive, Condition::default()).await;
    }
}
