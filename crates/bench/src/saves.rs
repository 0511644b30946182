//! What each document's editor knows of it, so that a save can be sent as edits.

use super::{check::WriteId, workload::Op};
use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
};
use tokio::sync::{Mutex as Turn, OwnedMutexGuard};

/// A save that was acknowledged. Its bytes follow from the first two.
pub struct LastSave {
    pub op: Op,
    pub write: WriteId,
    pub version: String,
}

#[derive(Default)]
pub struct Saves(Mutex<HashMap<u64, Arc<Turn<Option<LastSave>>>>>);

impl Saves {
    /// A document's saves take turns, as each builds on the last.
    pub async fn turn(&self, document: u64) -> OwnedMutexGuard<Option<LastSave>> {
        let turn = self.0.lock().expect("nothing panics under this lock").entry(document).or_default().clone();
        turn.lock_owned().await
    }
}
