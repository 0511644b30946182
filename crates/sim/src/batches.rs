//! Batches: how the load draws them, and how they are recorded.

use crate::{Cluster, Load, ms, record::Record, secs};
use oncekv_history::{self as history, Body, Effect, Part};
use oncekv_service::{Answer, Request, Response};
use oncekv_types::{
    Action, Batch, BatchOutcome, Change, Condition, Error, Key, Misfit, Operation, Source, Space, Version, Write,
};
use std::{collections::BTreeSet, time::Duration};

impl Cluster {
    /// The same put, edit or delete, for a batch.
    pub fn batched(&mut self, Write { key, change, condition, .. }: Write) -> Operation {
        let action = match change {
            Change::Put { value, attributes, .. } => Action::Put { value, attributes },
            Change::Patch(patch) => Action::Edit(patch),
            Change::Delete => Action::Delete,
            Change::Nothing => Action::Check,
            Change::Batch(_) | Change::Erase(_) | Change::Mirror(_) | Change::Stage(_) => {
                panic!("a batch has no {change:?}")
            }
        };
        Operation { key, condition, action }
    }

    /// A copy or a move of this version, which holds these bytes. The checks need `to` never to have had them.
    pub fn transfer(
        &mut self,
        how: fn(Source) -> Action,
        from: &Key,
        (version, bytes): (Version, &[u8]),
        to: &Key,
    ) -> Operation {
        self.record.transferred.insert(version, Body::of(bytes));
        Operation::new(to.clone(), how(Source { condition: Condition::version(version), ..Source::new(from.clone()) }))
    }

    pub(crate) fn wait_for_batches(&mut self) {
        self.eventually("open batch", |cluster| {
            let mut running = cluster.machines.iter().flat_map(|machine| &machine.process);
            let is_open =
                running.any(|it| it.paused_by(cluster.now) == it.paused_by(Duration::MAX) && it.node.has_open_batch());
            if is_open { Err("a range still has an intent or a decision".into()) } else { Ok(()) }
        });
    }

    /// Of keys near this one, or of any.
    pub(crate) fn draw_batch(&mut self, first: usize, load: &Load) -> Request {
        let numbers = if self.dice.chance(40) { first..load.keys.end.min(first + 6) } else { load.keys.clone() };
        let count = self.dice.pick(&[1, 2, 2, 2, 3, 4, 12]);
        let numbers = BTreeSet::from_iter((0..count).map(|_| self.dice.within(numbers.clone())));
        let mut keys = Vec::from_iter(numbers.into_iter().map(|number| Key::new(Space::User, &Load::key(number))));
        if self.dice.chance(50) {
            keys.reverse();
        }
        let mut operations = Vec::new();
        while let Some(key) = keys.pop() {
            let transfer = keys.last().filter(|_| self.dice.chance(50)).and_then(|from| self.draw_transfer(from, &key));
            operations.push(transfer.inspect(|_| _ = keys.pop()).unwrap_or_else(|| self.draw_operation(&key, load)));
        }
        let (idempotency_key, digest) = (self.draw_name(85), self.dice.within(0..u64::MAX));
        Request::Batch(Box::new(Batch { idempotency_key, digest, ..Batch::new(operations) }))
    }

    fn draw_transfer(&mut self, from: &Key, to: &Key) -> Option<Operation> {
        let (version, bytes) = self.clients.last_values.get(from)?.clone();
        let holders = self.clients.holders.entry(oncekv_types::checksum(&bytes)).or_default();
        holders.insert(from.clone());
        let how = if self.dice.chance(50) { Action::Move } else { Action::Copy };
        holders.insert(to.clone()).then(|| self.transfer(how, from, (version, &bytes), to))
    }

    fn draw_operation(&mut self, key: &Key, load: &Load) -> Operation {
        let write = match (self.dice.within(0..10), self.clients.last_values.get(key).cloned()) {
            (0, Some((version, old))) => self.edit(&key.name(), version, &old, 400).0,
            (1, Some(_)) => self.append(&key.name(), 100),
            (2, last) => {
                let condition = last.map_or_else(Condition::absent, |(version, _)| Condition::version(version));
                Write::new(key.clone(), Change::Nothing, condition)
            }
            _ => self.draw_write(key, load),
        };
        self.batched(write)
    }

    pub(crate) fn after_batch(&mut self, client: u32, batch: Box<Batch>, answer: &Answer) {
        if let Ok(Response::Batched(BatchOutcome::Applied(id))) = answer {
            for (number, Operation { key, action, .. }) in batch.operations.iter().enumerate() {
                let values = &mut self.clients.last_values;
                let known = action
                    .source()
                    .and_then(|it| values.get(&it.key).filter(|last| it.condition == Condition::version(last.0)));
                let bytes =
                    if let Action::Put { value, .. } = action { Some(value.bytes()) } else { known.map(|it| &it.1) }
                        .cloned();
                match action {
                    Action::Check => continue,
                    Action::Move(source) => _ = values.remove(&source.key),
                    _ => {}
                }
                values.remove(key);
                if action.stores() {
                    self.note_value(key, id.version(number), bytes);
                }
            }
        }
        let retry_percent = if *answer == Err(Error::OutcomeUnknown) { 95 } else { 20 };
        if batch.idempotency_key.is_some() && self.remembers_retries() && self.dice.chance(retry_percent) {
            let wait = self.dice.spread(ms(1)..secs(3));
            self.after(wait, move |cluster| cluster.ask_if_loaded(client, Request::Batch(batch)));
        }
    }
}

impl Record {
    /// An operation's own part comes after its source's.
    pub fn batch(&mut self, batch: &Batch, answer: &Answer) -> history::Batch {
        let (mut parts, mut places) = (Vec::new(), Vec::new());
        for operation in &batch.operations {
            let value = if let Action::Put { value, .. } = &operation.action { Some(value) } else { None };
            operation.keys().for_each(|key| self.note_written(key, value));
            parts.extend(self.parts(operation));
            places.push(parts.len() - 1);
        }
        let failed = |operation: u16, is_source, outcome| history::BatchOutcome::Failed {
            part: places[usize::from(operation)] - usize::from(is_source),
            outcome,
        };
        let outcome = match *answer {
            Ok(Response::Batched(BatchOutcome::Applied(id))) => {
                let stored = |at| places.binary_search(&at).ok().filter(|&it| batch.operations[it].action.stores());
                history::BatchOutcome::Applied(
                    (0..parts.len()).map(|at| Some(id.version(stored(at)?).to_string())).collect(),
                )
            }
            Ok(Response::Batched(BatchOutcome::ConditionFailed { operation, is_source, current })) => failed(
                operation,
                is_source,
                history::Outcome::ConditionFailed { current: current.map(|it| it.to_string()) },
            ),
            Ok(Response::Batched(BatchOutcome::Misfit { operation, misfit: Misfit::Absent })) => {
                failed(operation, false, history::Outcome::NotFound)
            }
            Ok(Response::Batched(BatchOutcome::GuardFailed)) if !batch.guards.is_empty() => {
                history::BatchOutcome::Refused
            }
            Ok(Response::Batched(BatchOutcome::IdempotencyMismatch))
            | Err(
                Error::Overloaded(_)
                | Error::Unavailable
                | Error::NoSpace
                | Error::Unreadable
                | Error::TooManyVersions
                | Error::IsCopy,
            ) => history::BatchOutcome::Refused,
            Err(Error::OutcomeUnknown | Error::OutcomeForgotten) => history::BatchOutcome::Unknown,
            ref other => panic!("wrong answer: {batch:?} got {other:?}"),
        };
        history::Batch { parts, idempotency_key: batch.idempotency_key.clone(), outcome }
    }

    fn parts(&self, Operation { key, condition, action }: &Operation) -> Vec<Part> {
        let part = |key: &Key, condition: &Condition, change, effect: Option<Effect>| {
            let write = Write::new(key.clone(), change, condition.clone());
            let history::Write { key, body, condition, .. } =
                crate::record::write(&write, &Err(Error::Unavailable), &self.patched);
            Part { key, condition, effect: effect.or(body.map(Effect::Store)).unwrap_or(Effect::Delete) }
        };
        let own = |change, effect| part(key, condition, change, effect);
        match action.clone() {
            Action::Put { value, attributes } => {
                vec![own(Change::Put { value, attributes, modified_unix_ms: None, guard: None }, None)]
            }
            Action::Edit(patch) => vec![own(Change::Patch(patch), None)],
            Action::Delete => vec![own(Change::Delete, None)],
            Action::Check => vec![own(Change::Nothing, Some(Effect::Check))],
            Action::Copy(from) | Action::Move(from) => {
                let source = part(
                    &from.key,
                    &from.condition,
                    Change::Delete,
                    matches!(action, Action::Copy(_)).then_some(Effect::Check),
                );
                let history::Condition::Version(version) = &source.condition else {
                    panic!("the checker can't know the bytes of {from:?}")
                };
                let body = self.transferred[&version.parse().expect("it has just been printed")];
                vec![source, own(Change::Nothing, Some(Effect::Store(body)))]
            }
        }
    }
}
