//! Edits a value that is small enough for that, but came in parts and so is in pieces, which its leader can't read.
//!
//! The edited value is put whole, on the condition of the version that was read. Later edits are then like any other.
//!
//! Invariant: only the write that decides the request leaves a receipt. So every attempt first asks the leader, and meets that.

use crate::{Large, is_large, is_reserved, size_bytes};
use futures_util::TryStreamExt;
use oncekv_codec::Digests;
use oncekv_gate::{Download, Reservation};
use oncekv_types::{
    Change, Condition, Error, FirstWrite, Item, Key, Limit, MAX_VALUE_BYTES, Misfit, Outcome, Patch, ReceiptOptions,
    Value, Write, is_derived,
};

/// Each try that fails has met another write. Once the value is whole, other edits fail none.
pub(crate) const TRIES: usize = 8;

/// The put of an edited value, with the memory that it takes.
type Edited = (Result<Change, Misfit>, Option<Reservation>);

/// The answer in the receipt of an edit that was refused so.
const TOO_MANY_VERSIONS: &str = "TooManyVersions";

impl Large {
    /// For a patch whose body is yet to come.
    pub fn for_edit(self, write: &Write) -> Self {
        self.keyed(&write.key, write.idempotency_key.clone())
    }

    /// As [`Large::write`], for a patch. Call it on what [`Large::for_edit`] gave.
    pub async fn edit(&self, write: Write, patch: Patch) -> Result<Outcome, Error> {
        let write = Write { change: Change::Patch(patch.clone()), ..write };
        for _ in 0..TRIES {
            let decided = match self.write(write.clone()).await? {
                Outcome::Misfit(Misfit::InPieces) => Box::pin(self.edit_pieces(&write, &patch)).await?,
                Outcome::IdempotencyMismatch => Box::pin(self.receipt()).await?.map(|first| answer(&first, &write)),
                outcome => Some(outcome),
            };
            if let Some(outcome) = decided {
                return Ok(outcome);
            }
        }
        Err(Error::Overloaded(Limit::Contention))
    }

    /// `None` if the key has changed meanwhile, or a receipt now has the answer.
    async fn edit_pieces(&self, write: &Write, patch: &Patch) -> Result<Option<Outcome>, Error> {
        let head = self.store.head(&write.key).await?;
        let Some(item) = head.filter(|item| is_large(item) && write.condition.holds(Some(item))) else {
            return Ok(None);
        };
        let Some((edited, _reservation)) = self.edit_whole(&write.key, &item, patch).await? else { return Ok(None) };
        let options = ReceiptOptions { request: write.change.digest(), ..ReceiptOptions::default() };
        let refusal = match edited {
            Ok(change) => {
                let tentative = || Box::new(ReceiptOptions { is_tentative: true, ..options.clone() });
                let options = write.idempotency_key.is_some().then(tentative);
                let put = Write { change, condition: Condition::version(item.version), options, ..write.clone() };
                match self.write(put).await {
                    Err(Error::TooManyVersions) if write.idempotency_key.is_some() => TOO_MANY_VERSIONS.into(),
                    outcome => return Ok(Some(outcome?).filter(Outcome::took_effect)),
                }
            }
            Err(misfit) if write.idempotency_key.is_none() => return Ok(Some(Outcome::Misfit(misfit))),
            Err(misfit) => format!("{misfit:?}"),
        };
        self.settle(ReceiptOptions { answer: Some(refusal), ..options }).await.map(|_| None)
    }

    /// For the item of a value in pieces. `None` if the key no longer has it.
    pub(crate) async fn edit_whole(&self, key: &Key, item: &Item, patch: &Patch) -> Result<Option<Edited>, Error> {
        if size_bytes(item) > MAX_VALUE_BYTES as u64 {
            return Ok(Some((Err(Misfit::TooLarge), None)));
        }
        let reservation = self.gate.reserve(2 * size_bytes(item) as usize + patch.edits.bytes().len()).await?;
        let found = self.find(key, None, |_| true).await?.filter(|found| found.item.version == item.version);
        let Some(found) = found else { return Ok(None) };
        Ok(Some((self.edited(key, found, patch.clone()).await?, Some(reservation))))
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
        Ok(oncekv_runtime::compute(edit).await)
    }
}

/// For a patch whose receipt has another body. It is still that patch's if a front end has made the edit.
fn answer(first: &FirstWrite, patch: &Write) -> Outcome {
    let misfits = [Misfit::OutOfRange, Misfit::TooLarge, Misfit::WrongDigest];
    match first.request == patch.change.digest() {
        true if first.answer.as_deref() == Some(TOO_MANY_VERSIONS) => Outcome::TooManyVersions,
        true => misfits
            .into_iter()
            .find(|it| first.answer == Some(format!("{it:?}")))
            .map_or(first.outcome, Outcome::Misfit),
        false => Outcome::IdempotencyMismatch,
    }
}
