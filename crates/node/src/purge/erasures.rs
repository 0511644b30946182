//! Runs the store's erasures, one at a time.
//!
//! A receipt is filed under its key's name, and must outlive the key, or a repeated write would take effect twice. So an
//! erasure that leaves receipts of deleted keys is followed by a second once those have expired. The node keeps a note that
//! it owes one, in case it restarts meanwhile.

use crate::{cx::Cx, records, replicas::receipts, task::Served};
use futures_util::lock::Mutex;
use oncekv_storage::{Erasing, Result, View};
use oncekv_types::{Span, checksum};
use std::{collections::BTreeSet, sync::Arc};

pub struct Erasures {
    cx: Cx,
    turn: Mutex<()>,
}

impl Erasures {
    pub fn start(cx: Cx) -> Arc<Self> {
        let this = Arc::new(Self { cx, turn: Mutex::new(()) });
        let resumed = this.clone();
        this.cx.spawn(async move {
            if resumed.cx.env(|env| records::owes_erasure(env.store.view()))? {
                let _turn = resumed.turn.lock().await;
                let left = resumed.read(receipts_of_deleted_keys).await?;
                resumed.cx.env(|env| env.doom_names(left));
            }
            resumed.erase_names_forever().await
        });
        this
    }

    /// Erases what is dead. It gives the reason if that fails, and `show`s what it is doing until then.
    pub async fn erase(&self, show: impl Fn(&'static str)) -> Served<std::result::Result<(), String>> {
        let _turn = self.turn.lock().await;
        let left = self.read(receipts_of_deleted_keys).await?;
        if !left.is_empty() {
            self.cx.env(|env| env.doom_names(left));
        }
        self.cx.env(|env| env.store.start_erasing());
        Ok(self.ending(show).await)
    }

    async fn ending(&self, show: impl Fn(&'static str)) -> std::result::Result<(), String> {
        loop {
            match self.cx.env(|env| env.store.erasing()) {
                Erasing::UnderWay(doing) => show(doing),
                Erasing::Finished => return Ok(()),
                Erasing::Failed(reason) => return Err(reason),
            }
            self.cx.tick().await;
        }
    }

    async fn erase_names_forever(&self) -> Served<()> {
        loop {
            self.cx.sleep(self.cx.env(|env| env.settings.receipt_life) / 10).await;
            let _turn = self.turn.lock().await;
            let Some(doomed) = self.cx.env(|env| env.doomed_names.receipts().cloned()) else { continue };
            let awaited = doomed.clone();
            if self.read(move |view| has_any(view, &awaited)).await? {
                continue;
            }
            self.cx.env(|env| env.store.start_erasing_names());
            if let Err(reason) = self.ending(|_| ()).await {
                tracing::warn!(reason, "the names that the last purge had to leave are not erased yet");
            } else if self.cx.env(|env| env.note_names_erased(&doomed)) {
                tracing::info!("the names that the last purge had to leave are erased");
            }
        }
    }

    async fn read<T: Send + 'static>(&self, read: impl FnOnce(&View) -> Result<T> + Send + 'static) -> Result<T> {
        self.cx.read_index(&self.cx.env(|env| env.store.view().clone()), read).await
    }
}

fn receipts_of_deleted_keys(view: &View) -> Result<BTreeSet<u64>> {
    let mut found = BTreeSet::new();
    for row in receipts::within(view, &Span::all(), &[]) {
        let (receipt_key, _) = row?;
        let owner = receipts::owner(&receipt_key);
        if view.item(&owner)?.is_none() {
            found.insert(checksum(&receipt_key));
        }
    }
    Ok(found)
}

fn has_any(view: &View, awaited: &BTreeSet<u64>) -> Result<bool> {
    for row in receipts::within(view, &Span::all(), &[]) {
        if awaited.contains(&checksum(&row?.0)) {
            return Ok(true);
        }
    }
    Ok(false)
}
