//! Large values that have arrived whole, and whose tickets a fence has voided meanwhile. Each waits for its writer's next ticket.

use oncekv_large::KeptPieces;
use oncekv_types::Key;
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};
use tokio::time::Instant;

const KEPT_FOR: Duration = Duration::from_secs(10);

/// By each one's key, and the id that its writer has chosen.
type Values = BTreeMap<(Key, u64), (KeptPieces, Instant)>;

#[derive(Clone, Default)]
pub(crate) struct KeptValues(Arc<Mutex<Values>>);

impl KeptValues {
    fn all(&self) -> MutexGuard<'_, Values> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub fn add(&self, name: (Key, u64), pieces: KeptPieces) {
        let (values, until) = (self.clone(), Instant::now() + KEPT_FOR);
        self.all().insert(name, (pieces, until));
        tokio::spawn(async move {
            tokio::time::sleep_until(until).await;
            values.all().retain(|_, value| value.1 > until);
        });
    }

    pub fn take(&self, name: &(Key, u64)) -> Option<KeptPieces> {
        self.all().remove(name).map(|value| value.0)
    }
}
