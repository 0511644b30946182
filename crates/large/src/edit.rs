//! Edits a value that is small enough for that, but came in parts and so is in pieces, which its leader can't read.
//!
//! The edited value is put whole, on the condition of the version that was read. Later edits are then like any other.

use crate::{Large, is_large, is_reserved, size_bytes};
use futures_util::TryStreamExt;
use oncekv_codec::Digests;
use oncekv_gate::Download;
use oncekv_types::{
    Change, Condition, Error, Item, Key, Limit, MAX_VALUE_BYTES, Misfit, Outcome, Patch, Value, Write, is_derived,
};

/// Each round that fails has met another write.
const ROUNDS: usize = 8;

impl Large {
    /// As [`Large::write`], for a patch.
    pub async fn edit(&self, write: Write, patch: Patch) -> Result<Outcome, Error> {
        match self.write(Write { change: Change::Patch(patch.clone()), ..write.clone() }).await? {
            Outcome::Misfit(Misfit::TooLarge) => Box::pin(self.edit_pieces(write, patch)).await,
            outcome => Ok(outcome),
        }
    }

    async fn edit_pieces(&self, write: Write, patch: Patch) -> Result<Outcome, Error> {
        let Write { key, condition, idempotency_key, .. } = write;
        // The client's own key has the refusal as its receipt. No header can have these.
        let of_rounds = |text| (0..ROUNDS).map(move |round| format!("{round}\n{text}"));
        let large = self.clone().keyed(&key, idempotency_key.into_iter().flat_map(of_rounds).collect());
        for round in 0..ROUNDS {
            let head = self.store.head(&key).await?;
            if let Some(first) = large.first_write().await? {
                return Ok(first.outcome);
            }
            let current = head.as_ref().map(|item| item.version);
            if !condition.holds(current) {
                return Ok(Outcome::ConditionFailed { current });
            }
            let Some(item) = head else { return Ok(Outcome::Misfit(Misfit::Absent)) };
            let (mut change, mut _reservation) = (Change::Patch(patch.clone()), None);
            if is_large(&item) && size_bytes(&item) <= MAX_VALUE_BYTES as u64 {
                _reservation =
                    Some(self.gate.reserve(2 * size_bytes(&item) as usize + patch.edits.bytes().len()).await?);
                let found = self.find(&key, None, |_| true).await?.filter(|found| found.item.version == item.version);
                // Otherwise the patch goes as it is, and fails its condition.
                if let Some(found) = found {
                    change = match self.edited(&key, found, patch.clone()).await? {
                        Ok(put) => put,
                        Err(misfit) => return Ok(Outcome::Misfit(misfit)),
                    };
                }
            }
            let (condition, idempotency_key) = (Condition::version(item.version), large.idempotency_key(round));
            match large.write(Write { key: key.clone(), change, condition, idempotency_key, permit: None }).await? {
                // Another attempt may have had this round, and read another version.
                Outcome::ConditionFailed { .. } | Outcome::IdempotencyMismatch => {}
                outcome => return Ok(outcome),
            }
        }
        Err(Error::Overloaded(Limit::Contention))
    }

    async fn edited(&self, key: &Key, found: Download, patch: Patch) -> Result<Result<Change, Misfit>, Error> {
        let (mut item, old_bytes) = (found.item.clone(), size_bytes(&found.item));
        item.attributes.retain(|name, _| !is_derived(name) && !is_reserved(name));
        let mut pieces = self.read(key, found, 0..old_bytes).await?.into_stream();
        let mut old = Vec::with_capacity(old_bytes as usize);
        while let Some(piece) = pieces.try_next().await? {
            old.extend_from_slice(&piece);
        }
        let edit = move || {
            let old = Value::new(old.into());
            let whole = Item { fingerprint: old.fingerprint(), form: Default::default(), tail: None, ..item };
            patch.reach.size_after(&whole)?;
            let value = oncekv_codec::patch(&whole, &[old], patch.edits.bytes()).ok_or(Misfit::OutOfRange)?;
            let mut digests = Digests::new(patch.claims);
            digests.update(value.bytes());
            let put = Change::Put { value, attributes: whole.attributes, modified_unix_ms: None, guard: None };
            digests.all_match().then_some(put).ok_or(Misfit::WrongDigest)
        };
        Ok(tokio::task::spawn_blocking(edit).await.expect("it can't panic"))
    }
}
