//! Applies a purge's rewrite of a kept version, as a delta on the base of a newer one. A client sees no change.

use super::{guesses::Certainty, watchers::Fate, write::Applying};
use oncekv_replication::{Put, WriteCommand};
use oncekv_storage::{Place, Result};
use oncekv_types::{Form, Item, Key, Outcome, Stamped, Version, VersionInfo};

impl Applying<'_> {
    /// The entry's `id` names the new blob. It changes nothing if the lender has lost the base since.
    pub fn rebase(
        &mut self,
        id: Version,
        WriteCommand { key, condition, .. }: &WriteCommand,
        (put, lender): (Put, &Key),
        certainty: &Certainty,
        place: Place,
    ) -> Result<Fate> {
        let Put { form: form @ Form::Delta { base, .. }, fingerprint, .. } = put else {
            panic!("{put:?} has no base to borrow")
        };
        let view = self.env.store.view();
        let has_base = view.item(lender)?.is_some_and(|lent| lent.item.blobs().any(|blob| blob == base.blob));
        let Some(old) = view.item(key)?.filter(|old| has_base && condition.holds(Some(&old.item))) else {
            return Ok(self.refuse(place, Fate::Written(Outcome::Unchanged)));
        };
        let stamped = Stamped { origin: Some(id), has_moved_base: false, ..old.item.stamped.unwrap_or_default() };
        let versioning = Some(VersionInfo { shared_bytes: 0, ..old.item.versioning() }.into());
        let item = Item { fingerprint, form, tail: None, stamped: Some(stamped), versioning, ..old.item.clone() };
        let stored = Outcome::Stored { version: item.version, modified_unix_ms: item.modified_unix_ms, is_kept: None };
        self.store(key, Some(&old), item, certainty.as_of(Some(&old)), place)?;
        self.env.store.share_blob(lender, key, base.blob)?;
        Ok(Fate::Written(stored))
    }
}
