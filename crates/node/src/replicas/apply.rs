//! Applies committed entries. A put only points its key at the value that the log has already written.

use super::{
    merge, receipts,
    replica::Replica,
    split,
    table::{Notice, Replicas},
    watchers::Fate,
};
use crate::{env::Env, records};
use oncekv_replication::{Command, EditCommand, Effect, Proposal, Put, SpanDeletion, WriteCommand};
use oncekv_storage::{Place, Result, Shelf, Store};
use oncekv_types::{AsOf, Condition, Descriptor, Form, Item, Key, Outcome, Position, RangeId, Step, Version};
use oncekv_wire::{Merge, Origin, Receipt};

pub(super) fn apply_committed(replicas: &mut Replicas, env: &mut Env, range: RangeId) -> Result<()> {
    let custody = replicas.custody;
    loop {
        let replica = replicas.at(range);
        let term_before = replica.group.applied().term;
        let Some((position, command)) = replica.group.take_committed() else { return Ok(()) };
        replica.note_applied();
        if position.term > term_before {
            replica.watchers.void_before(position.term);
        }
        let place = env.store.writable(custody).take_entry(range, position.index);
        let proposal = replica.decoded.take(position, &command);
        // A merge brings in writes of another log, so it is left as a gap.
        if replica.group.is_leader() && !matches!(proposal, Some(Proposal { command: Command::Absorb { .. }, .. })) {
            replica.recent.note(position.index, proposal.as_ref().map(|proposal| proposal.id));
        }
        let Some(proposal) = proposal else { continue };
        let watcher = replica.watchers.take(proposal.id);
        let fate = apply(replicas, env, range, position, proposal, place)?;
        if let Some(watcher) = watcher {
            watcher.send(fate).ok();
        }
    }
}

pub(super) fn apply(
    replicas: &mut Replicas,
    env: &mut Env,
    range: RangeId,
    position: Position,
    Proposal { command, id }: Proposal,
    place: Place,
) -> Result<Fate> {
    let custody = replicas.custody;
    let replica = replicas.at(range);
    let current = |generation| !replica.is_frozen() && generation == replica.range().generation;
    // A forced recovery applies entries that the group has not taken.
    let as_of = AsOf { index: position.index, ..replica.as_of() };
    match command {
        Command::Write(write) if !replica.is_frozen() && replica.range().span.contains(&write.key) => {
            return apply_write(replicas, env, range, as_of, id, write, place);
        }
        Command::Write(_) => {
            env.store.writable(custody).discard(place);
            return Ok(Fate::Void);
        }
        Command::DeleteSpan(deletion) if !replica.is_frozen() && replica.range().span.covers(&deletion.step) => {
            let today = env.today();
            let note = |key: &Key, item: &Item| env.past_dates.note_deleted(key, item.modified_unix_ms, today);
            return delete_span(replica, env.store.writable(custody), as_of, deletion, note).map(Fate::Stepped);
        }
        Command::Anonymize(names)
            if !replica.is_frozen() && names.iter().all(|name| replica.range().span.contains(&name.key)) =>
        {
            let (store, start) = (env.store.writable(custody), &replica.range().span.start);
            names.iter().try_for_each(|name| receipts::anonymize(store, start, name))?;
        }
        Command::Barrier => {}
        Command::Check(span) if !replica.is_frozen() => {
            let span = span.intersection(&replica.range().span);
            let (pin, view) = env.store.writable(custody).pin(span.clone());
            replica.group.announce_commit();
            replicas.notify(Notice::Check { id, span, pin, view });
        }
        Command::Age { generation, from } if current(generation) => {
            replica.note_aged(env.now.moment);
            return receipts::age(env.store.writable(custody), &replica.range().span, &from)
                .map(|next| Fate::Aged { next });
        }
        command @ (Command::Reconfigure { generation, .. }
        | Command::Split { generation, .. }
        | Command::Intend { generation, .. }
        | Command::Freeze { generation }
        | Command::Absorb { generation, .. }
        | Command::Abandon { generation })
            if current(generation) =>
        {
            apply_change(replicas, env, range, position, command)?;
        }
        _ => return Ok(Fate::Void),
    }
    Ok(Fate::Applied)
}

fn apply_write(
    replicas: &mut Replicas,
    env: &mut Env,
    range: RangeId,
    as_of: AsOf,
    version: Version,
    write: WriteCommand,
    place: Place,
) -> Result<Fate> {
    let (body, stored_bytes) = (write.body(), write.stored_bytes());
    let WriteCommand { key, put, condition, idempotency_key, edit, digest } = write;
    let store = env.store.writable(replicas.custody);
    let replica = replicas.at(range);
    if let Some(text) = &idempotency_key
        && let Some(first) = receipts::find(store.view(), &replica.range().span.start, &key, text)?
    {
        store.discard(place);
        return Ok(Fate::Written(first.first_write().answer_for(body, digest)));
    }
    replica.meter.note_write(&key, stored_bytes.unwrap_or(0));
    let old = store.replaced_by_entry(&key)?;
    let old_item = old.as_ref().map(|old| &old.item);
    // A verdict on a row that may be lost or outdated must not outrank another replica's.
    let is_guess = (condition != Condition::default() || edit.is_some()) && store.loss().touches_item(&key);
    let outcome = match decide(old_item, version, &condition, put, edit) {
        Decision::Void => {
            store.discard(place);
            return Ok(Fate::Void);
        }
        Decision::Refuse(outcome) => {
            store.discard(place);
            outcome
        }
        Decision::Store(item) => {
            let stored = Outcome::Stored { version: item.version, modified_unix_ms: item.modified_unix_ms };
            replica.count_mut().replace(&key, old_item, Some(&item));
            let as_of = match &old {
                _ if !is_guess => Some(as_of),
                Some(old) => old.as_of,
                None => Some(AsOf::default()),
            };
            // A purge's rewrite keeps the version.
            if item.version == version {
                replicas.client_bytes += body.map_or(0, |body| u64::from(body.size_bytes));
            }
            store.put(&key, old.as_deref(), item, as_of, place);
            stored
        }
        Decision::Delete => {
            replica.count_mut().replace(&key, old_item, None);
            old.iter().for_each(|old| store.delete(&key, old));
            Outcome::Deleted
        }
    };
    // A guess that took effect must not do so again. One that was refused can be judged anew.
    if let Some(text) = idempotency_key.filter(|_| !is_guess || receipts::took_effect(&outcome)) {
        let receipt_key = receipts::key(&key, &text);
        let may_be_repeat = !store.loss().is_empty()
            && store.loss().touches_shelf(Shelf::Receipts, &receipt_key, &[&receipt_key[..], &[0]].concat());
        let origin = Some(Origin { as_of, is_guess: is_guess || may_be_repeat });
        records::save_receipt(store, &receipt_key, &Receipt { body, outcome, aged: false, step: None, origin, digest });
    }
    let today = env.today();
    match (outcome, old_item) {
        (Outcome::Stored { modified_unix_ms, .. }, _) => env.past_dates.note_stored(modified_unix_ms, today),
        (Outcome::Deleted, Some(item)) => env.past_dates.note_deleted(&key, item.modified_unix_ms, today),
        _ => {}
    }
    Ok(Fate::Written(outcome))
}

/// What a write that is no repeat does to its key.
enum Decision {
    Store(Item),
    Delete,
    Refuse(Outcome),
    /// Its leader made it for another state of the key.
    Void,
}

fn decide(
    old_item: Option<&Item>,
    version: Version,
    condition: &Condition,
    put: Option<Put>,
    edit: Option<EditCommand>,
) -> Decision {
    let current = old_item.map(|item| item.version);
    if !condition.holds(current) {
        return Decision::Refuse(Outcome::ConditionFailed { current });
    }
    if let Some(edit) = edit {
        match (edit.effect, old_item) {
            _ if edit.from != current => return Decision::Void,
            (Effect::Put, _) => {}
            (Effect::Extend(extension), Some(item)) if item.takes(&extension) => {
                return Decision::Store(item.extended(version, &extension));
            }
            (Effect::Refuse(misfit), _) => return Decision::Refuse(Outcome::Misfit(misfit)),
            (Effect::Nothing | Effect::Extend(_), _) => return Decision::Void,
        }
    }
    let Some(Put { fingerprint, unix_ms, attributes, form }) = put else { return Decision::Delete };
    if matches!(form, Form::Delta { base, .. } if old_item.map(Item::base_version) != Some(base.blob.version)) {
        return Decision::Void;
    }
    // A rewrite's condition names the version, which stays.
    let version = current.filter(|_| matches!(form, Form::Rewritten { .. })).unwrap_or(version);
    Decision::Store(Item { version, fingerprint, modified_unix_ms: unix_ms, attributes, form, tail: None })
}

fn delete_span(
    replica: &mut Replica,
    store: &mut Store,
    as_of: AsOf,
    deletion: SpanDeletion,
    mut note: impl FnMut(&Key, &Item),
) -> Result<Step> {
    let (owner, text) = (&deletion.step.start, &deletion.idempotency_key);
    if let Some(first) = receipts::find(store.view(), &replica.range().span.start, owner, text)?.and_then(|it| it.step)
    {
        return Ok(first);
    }
    let receipt_key = receipts::key(owner, text);
    let (view, mut step) = (store.view().clone(), Step { keys: 0, next: deletion.step.end });
    for row in view.items(&deletion.found) {
        let (key, record) = row?;
        replica.count_mut().replace(&key, Some(&record.item), None);
        store.delete(&key, &record);
        note(&key, &record.item);
        step.keys += 1;
    }
    let origin = Some(Origin { as_of, is_guess: false });
    let receipt =
        Receipt { body: None, outcome: Outcome::Deleted, aged: false, step: Some(step.clone()), origin, digest: None };
    records::save_receipt(store, &receipt_key, &receipt);
    Ok(step)
}

/// A change of bounds or members, for the range's current generation. A node has one index, so none moves a value.
fn apply_change(
    replicas: &mut Replicas,
    env: &mut Env,
    range: RangeId,
    position: Position,
    command: Command,
) -> Result<()> {
    let (replica, now) = (replicas.at(range), env.now.moment);
    let free = *replica.merge() == Merge::None;
    let settled = free && replica.range().is_settled();
    replica.set_steered_at(None, None);
    match (command, replica.merge().clone()) {
        (Command::Reconfigure { members, .. }, _) if free => replica.group.reconfigure(members),
        (Command::Split { at, right, epochs, .. }, _) if settled => {
            split::split(replicas, env, range, position, at, right, &epochs)?;
        }
        (Command::Intend { right, .. }, _) if settled => replica.set_merge(Merge::Absorbing(right), now),
        (Command::Freeze { .. }, _) if settled => replica.set_merge(Merge::Frozen(position), now),
        (Command::Absorb { frozen, .. }, Merge::Absorbing(right)) => {
            if let Some(upper) = replicas.get_mut(right.id) {
                upper.group.learn_commit(frozen);
                upper.group.on_synced(env.store.synced());
                apply_committed(replicas, env, right.id)?;
            }
            merge::absorb(replicas, env, range, &right, frozen)?;
        }
        (Command::Abandon { .. }, Merge::Absorbing(_)) => {
            // A new generation, so that a late `Absorb` or `Abandon` can't meet a later intent.
            let old = replica.range().clone();
            replica.group.set_range(Descriptor { generation: old.generation.next(), ..old });
            replica.set_merge(Merge::None, now);
        }
        _ => {}
    }
    replicas.at(range).group.announce_commit();
    replicas.notify(Notice::Changed);
    Ok(())
}
