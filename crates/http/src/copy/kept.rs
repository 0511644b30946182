//! Large values that have arrived whole, and whose tickets a fence has voided meanwhile. Each waits for its writer's next ticket.

use oncekv_large::KeptPieces;
use oncekv_types::Key;
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, Weak},
    time::Duration,
};

const KEPT_FOR: Duration = Duration::from_secs(10);

/// By each one's key, and the id that its writer has chosen. A task owns each, as only one may let pieces go.
type Values = BTreeMap<(Key, u64), Weak<KeptPieces>>;

#[derive(Default)]
pub(crate) struct KeptValues(Mutex<Values>);

impl KeptValues {
    fn all(&self) -> MutexGuard<'_, Values> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub fn add(&self, name: (Key, u64), pieces: KeptPieces) {
        let (mut all, pieces) = (self.all(), Arc::new(pieces));
        all.retain(|_, pieces| pieces.strong_count() > 0);
        all.insert(name, Arc::downgrade(&pieces));
        tokio::spawn(async move {
            tokio::time::sleep(KEPT_FOR).await;
            drop(pieces);
        });
    }

    pub fn take(&self, name: &(Key, u64)) -> Option<KeptPieces> {
        self.all().remove(name)?.upgrade().as_deref().cloned()
    }
}
