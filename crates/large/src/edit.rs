//! Edits a value that is small enough for that, but came in parts and so is in pieces, which its leader can't read.
//!
//! The edited value is put whole, on the condition of the version that was read. Later edits are then like any other.
//!
//! A request goes in rounds, each with one write under an idempotency key of its own. Invariant: a round's receipt alone
//! says whether it decided the request, and how. So all attempts pass the same rounds, and get the same answer.

use crate::{Large, is_large, is_reserved, size_bytes};
use futures_util::TryStreamExt;
use oncekv_codec::Digests;
use oncekv_gate::{Download, Reservation};
use oncekv_types::{
    Change, Condition, Error, Fingerprint, Format, Item, Key, Limit, MAX_VALUE_BYTES, Misfit, Outcome, Patch, Value,
    Versions, Write, is_derived,
};

/// Each try that fails has met another write. Once the value is whole, other edits fail none.
const TRIES: usize = 8;

type Plan = (Result<Write, Misfit>, Option<Reservation>);

impl Large {
    /// For a patch whose body is yet to come. Its first round is its leader's, under the client's own idempotency key.
    pub fn for_edit(self, write: &Write) -> Self {
        let Some(text) = write.idempotency_key.clone() else { return self };
        // No header can have the others.
        let rounds = move |round: usize| Some(round.checked_sub(1).map_or(text.clone(), |it| format!("{it}\n{text}")));
        self.in_rounds(&write.key, Box::new(rounds))
    }

    /// As [`Large::write`], for a patch. Call it on what [`Large::for_edit`] gave.
    pub async fn edit(&self, write: Write, patch: Patch) -> Result<Outcome, Error> {
        match self.write(Write { change: Change::Patch(patch.clone()), ..write.clone() }).await? {
            Outcome::Misfit(Misfit::TooLarge) if self.has_further_rounds().await? => {
                Box::pin(self.edit_pieces(write, patch)).await
            }
            outcome => Ok(outcome),
        }
    }

    /// Before format 4 the leader's refusal is the answer, since a node of release 0.3.0 knows no rounds. It stays the
    /// answer for a repeat, which tells it by its receipt: those have a digest only from that format on.
    async fn has_further_rounds(&self) -> Result<bool, Error> {
        Ok(self.receipt(0).await?.map_or(self.gate.format() >= Format::FOURTH, |first| first.digest.is_some()))
    }

    async fn edit_pieces(&self, write: Write, patch: Patch) -> Result<Outcome, Error> {
        let write = Write { change: Change::Patch(patch.clone()), permit: None, ..write };
        let (mut round, mut tries) = (1, 0);
        while tries < TRIES {
            let write = Write { idempotency_key: self.idempotency_key(round), ..write.clone() };
            let (body, outcome) = match self.receipt(round).await? {
                Some(first) => (first.body, first.outcome),
                None => {
                    tries += 1;
                    let Some((planned, _reservation)) = self.plan(&write, &patch).await? else { continue };
                    let planned = match planned {
                        Ok(planned) => planned,
                        Err(misfit) if write.idempotency_key.is_none() => return Ok(Outcome::Misfit(misfit)),
                        Err(misfit) => refusal(&write, misfit),
                    };
                    match (planned.change.fingerprint(), self.write(planned).await?) {
                        // Another attempt has had this round, and its receipt says what came of that.
                        (_, Outcome::IdempotencyMismatch) => continue,
                        written => written,
                    }
                }
            };
            match verdict(&write, body, outcome) {
                Some(outcome) => return Ok(outcome),
                None => round += 1,
            }
        }
        Err(Error::Overloaded(Limit::Contention))
    }

    /// The write for the key as it is now, with the memory that it takes. `None` if the key changed meanwhile.
    async fn plan(&self, write: &Write, patch: &Patch) -> Result<Option<Plan>, Error> {
        let head = self.store.head(&write.key).await?;
        let Some(item) = head.filter(|item| write.condition.holds(Some(item.version))) else {
            return Ok(Some((Ok(write.clone()), None)));
        };
        if !is_large(&item) {
            return Ok(Some((patch.reach.size_after(&item).map(|_| write.clone()), None)));
        }
        if size_bytes(&item) > MAX_VALUE_BYTES as u64 {
            return Ok(Some((Err(Misfit::TooLarge), None)));
        }
        let reservation = self.gate.reserve(2 * size_bytes(&item) as usize + patch.edits.bytes().len()).await?;
        let found = self.find(&write.key, None, |_| true).await?.filter(|found| found.item.version == item.version);
        let Some(found) = found else { return Ok(None) };
        let put = |change| Write { change, condition: Condition::version(item.version), ..write.clone() };
        Ok(Some((self.edited(&write.key, found, patch.clone()).await?.map(put), Some(reservation))))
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

/// A write that never applies. Its receipt tells other attempts why the patch of `write` was refused.
fn refusal(write: &Write, misfit: Misfit) -> Write {
    let value = Value::new(format!("{:?}\n{misfit:?}", write.idempotency_key).into());
    let change = Change::Put { value, attributes: Default::default(), modified_unix_ms: None, guard: None };
    let condition = Condition { if_match: Some(Versions::Any), if_none_match: Some(Versions::Any) };
    Write { change, condition, ..write.clone() }
}

/// The client's answer, if a round that wrote `body` has decided the patch of `write`.
fn verdict(write: &Write, body: Option<Fingerprint>, outcome: Outcome) -> Option<Outcome> {
    match outcome {
        // The value has changed since it was looked at, and may be in pieces again.
        Outcome::Misfit(Misfit::TooLarge) => None,
        // The condition was not the client's.
        Outcome::ConditionFailed { .. } if body != write.change.fingerprint() => {
            let misfits = [Misfit::OutOfRange, Misfit::TooLarge, Misfit::WrongDigest];
            misfits.into_iter().find(|&it| refusal(write, it).change.fingerprint() == body).map(Outcome::Misfit)
        }
        outcome => Some(outcome),
    }
}
