//! How requests with an idempotency key go in format 4, whose receipts keep too little to decide one with a single write.
//! Delete this module with that format.
//!
//! A request that may lose a race goes in *rounds*, each with one write under an idempotency key of its own. Invariant: a
//! round's receipt alone says whether it decided the request, and how. So all attempts pass the same rounds, and get the same answer.
//!
//! In format 5 the request has one idempotency key, which is that of its first round. So the receipt there
//! says in which way it goes, whichever format each attempt finds: one of format 5 has a digest of the request.

use crate::{Large, attempts::Attempts, calls::Store, edit::TRIES, is_large};
use oncekv_gate::Reservation;
use oncekv_types::{
    Change, Condition, Error, Fingerprint, FirstWrite, Limit, Misfit, Outcome, Patch, Value, Versions, Write,
};

/// Gives each round's idempotency key.
pub(crate) struct Rounds(Box<dyn Fn(usize) -> Option<String> + Send + Sync>);

impl Rounds {
    /// The receipt that has decided the request, given the one under its own idempotency key.
    pub async fn decided(
        &self,
        attempts: &Attempts,
        store: &Store,
        own: Option<FirstWrite>,
    ) -> Result<Option<FirstWrite>, Error> {
        if own.as_ref().is_none_or(|own| own.request.is_some()) {
            return Ok(own);
        }
        for round in 0.. {
            let Some(text) = self.0(round) else { break };
            let Some(first) = attempts.receipt(store, &text).await? else { break };
            let goes_on = matches!(first.outcome, Outcome::ConditionFailed { .. } | Outcome::Misfit(Misfit::TooLarge));
            if !goes_on || self.0(round + 1).is_none() {
                return Ok(Some(first));
            }
        }
        Ok(None)
    }
}

type Plan = (Result<Write, Misfit>, Option<Reservation>);

impl Large {
    /// Call it straight after [`Large::keyed`], for a request that format 4 makes in these rounds.
    pub fn or_in_rounds(mut self, idempotency_keys: impl Fn(usize) -> Option<String> + Send + Sync + 'static) -> Self {
        if let Some(attempts) = &mut self.attempts {
            let attempts = std::sync::Arc::get_mut(attempts).expect("it has just been made");
            attempts.rounds = Some(Rounds(Box::new(idempotency_keys)));
        }
        self
    }

    /// Whether the request has an idempotency key, and format 4 makes it in rounds.
    pub fn has_rounds(&self) -> bool {
        self.attempts.as_ref().is_some_and(|attempts| attempts.rounds.is_some())
    }

    /// Any other request has just one round.
    pub fn key_of_round(&self, round: usize) -> Option<String> {
        let attempts = self.attempts.as_ref()?;
        let only = || (round == 0).then(|| attempts.idempotency_key.clone());
        attempts.rounds.as_ref().map_or_else(only, |rounds| rounds.0(round))
    }

    pub async fn receipt_of_round(&self, round: usize) -> Result<Option<FirstWrite>, Error> {
        let Some((attempts, text)) = self.attempts.as_ref().zip(self.key_of_round(round)) else { return Ok(None) };
        attempts.receipt(&self.store, &text).await
    }

    /// A patch's first round is its leader's, under the client's own idempotency key. No header can have the others.
    pub(crate) fn or_as_edit_in_rounds(self) -> Self {
        let text = self.idempotency_key().unwrap_or_default();
        self.or_in_rounds(move |round| Some(round.checked_sub(1).map_or(text.clone(), |it| format!("{it}\n{text}"))))
    }

    /// For a patch that its leader has found too large, as it does one of a value in pieces.
    pub(crate) async fn edit_in_rounds(&self, write: &Write, patch: &Patch) -> Result<Outcome, Error> {
        let (mut round, mut tries) = (1, 0);
        while tries < TRIES {
            let write = Write { idempotency_key: self.key_of_round(round), ..write.clone() };
            let (body, outcome) = match self.receipt_of_round(round).await? {
                Some(first) => (first.body, first.outcome),
                None => {
                    tries += 1;
                    let Some((planned, _reservation)) = self.plan(&write, patch).await? else { continue };
                    let planned = match planned {
                        Ok(planned) => planned,
                        Err(misfit) if write.idempotency_key.is_none() => return Ok(Outcome::Misfit(misfit)),
                        Err(misfit) => refusal(&write, misfit),
                    };
                    match (planned.change.fingerprint(), self.write(planned).await?) {
                        // Another attempt has had this round, and its receipt says what came of that.
                        (_, Outcome::IdempotencyMismatch) => continue,
                        // The value is in pieces again, and that leaves no receipt.
                        (_, Outcome::Misfit(Misfit::InPieces)) => continue,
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
        let Some(item) = self.store.head(&write.key).await?.filter(|item| write.condition.holds(Some(item))) else {
            return Ok(Some((Ok(write.clone()), None)));
        };
        if !is_large(&item) {
            return Ok(Some((patch.reach.size_after(&item).map(|_| write.clone()), None)));
        }
        let put = |change| Write { change, condition: Condition::version(item.version), ..write.clone() };
        Ok(self.edit_whole(&write.key, &item, patch).await?.map(|(change, reservation)| (change.map(put), reservation)))
    }
}

/// A write that never applies. Its receipt tells other attempts why the patch of `write` was refused.
fn refusal(write: &Write, misfit: Misfit) -> Write {
    let value = Value::new(format!("{:?}\n{misfit:?}", write.idempotency_key).into());
    let change = Change::Put { value, attributes: Default::default(), modified_unix_ms: None, guard: None };
    let condition =
        Condition { if_match: Some(Versions::Any), if_none_match: Some(Versions::Any), unmodified_since_unix_s: None };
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
