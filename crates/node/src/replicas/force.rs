//! Recovery beyond the promises: makes one surviving replica the whole of its range.

use super::{
    apply,
    count::Count,
    dirty, intents, merged_histories, other_logs,
    remains::{Remains, precedes},
    replica::{Phase, Replica},
    rows, settle, spares,
    standing::Title,
    table::{NEVER_AGAIN, Replicas},
    watchers::Fate,
};
use crate::{env::Env, task::Served};
use oncekv_placement::rescue::{LEAP, era};
use oncekv_replication::{Command, Proposal};
use oncekv_service::Setback;
use oncekv_storage::{Located, Place, Result};
use oncekv_types::{
    AsOf, Attributes, BatchOutcome, BlindSpan, BlindSpans, Blob, Descriptor, Error, Format, Generation, Item,
    KeptMoves, Key, LogIndex, Member, Outcome, Past, Position, RULES, RangeId, ReplicaId, Role, SERIAL, Skips, Space,
    Span, Stamp, Stamps, Term, Value, recovered_rules_key, unconfirmed_access_key, unconfirmed_rules_key,
};
use oncekv_wire::{Merge, RangeState, RowKind};
use rand::RngExt;

/// Whether a replica here still holds the lost range's first key, from before that range split off.
pub fn is_in_the_way(replicas: &Replicas, lost: &Descriptor) -> bool {
    replicas.owners_within(&lost.span).any(|other| other.id != lost.id && other.span.start < lost.span.start)
}

/// Whether the replica is frozen for a merge that a forced recovery of its lower neighbour has forgotten. Nothing else ends that.
pub fn is_frozen_in_vain(replicas: &Replicas, env: &Env, upper: &Replica) -> bool {
    let has_forgotten = |lower: &Descriptor| {
        lower.span.end == upper.range().span.start
            && era(lower.generation) > 0
            && !replicas.get(lower.id).is_some_and(|own| matches!(own.merge(), Merge::Absorbing(_)))
    };
    upper.is_frozen() && env.routes.iter().any(|route| has_forgotten(&route.range))
}

pub fn has_complete_copy(replicas: &Replicas, span: &Span) -> bool {
    replicas.owners_within(span).any(|range| replicas.get(range.id).is_some_and(|owner| owner.is_complete()))
}

/// Makes a new range with the lost one's span, and whatever keys this node has there. Nothing that the lost members
/// say, should they return, concerns it. It is durable once it is live.
///
/// `latest` is the latest generation that any survivor knows these keys to have had.
pub fn refound(
    replicas: &mut Replicas,
    env: &mut Env,
    lost: &Descriptor,
    latest: Generation,
    remains: &mut Remains,
) -> Served<RangeId> {
    let outdated = |other: &Descriptor| other.generation > lost.generation;
    if replicas.owners_within(&lost.span).any(outdated) || is_in_the_way(replicas, lost) {
        return Err(Error::Unavailable.into());
    }
    // Before the rest of the log is applied. The others may have gone on under another leader, while this one logged that.
    let last_entry = |it: &Descriptor| replicas.get(it.id)?.stamps.blind.as_ref().map(BlindSpans::last_entry_unix_ms);
    let known_unix_ms = replicas.owners_within(&lost.span).map(last_entry).min().flatten();
    // Likewise, only a committed entry's stamp shows that the copy has all batches before it.
    let last_stamp = |it: &Descriptor| Some(replicas.get(it.id)?.stamps.last);
    let committed = replicas.owners_within(&lost.span).map(last_stamp).min().flatten().unwrap_or_default();
    let is_merged = !has_complete_copy(replicas, &lost.span);
    if is_merged {
        remains.absences.drop_ended(env.store.writable(replicas.custody), &lost.span, &mut remains.stopgaps)?;
        remains.adopt_unreadable(replicas, env)?;
    }
    let (mut generation, mut term, mut last_index) = (latest, Term(1), LogIndex(0));
    if let Some(replica) = replicas.get_mut(lost.id) {
        // Any entry that it holds may have been acknowledged, even if it has since been elected itself.
        replica.group.resign();
        replica.group.learn_commit(replica.group.last());
        (term, last_index) = (replica.group.term(), replica.group.last().index);
        settle::settle(replicas, env, lost.id)?;
        if replicas.at(lost.id).phase() == Phase::Copying {
            apply_other_logs(replicas, env, lost.id, remains)?;
            apply_last_writes(replicas, env, lost.id, remains)?;
        }
    }
    remains.adopt_receipts(env.store.writable(replicas.custody))?;
    if is_merged {
        // The log here may be behind the other copies.
        remains.absences.drop_ended(env.store.writable(replicas.custody), &lost.span, &mut remains.stopgaps)?;
        let now_unix_ms = env.today_unix_ms();
        for hidden in remains.stopgaps.settle(env.store.writable(replicas.custody), &remains.absences, now_unix_ms)? {
            remains.note(hidden, Setback::LostVersion);
        }
        remains.name_outdated(env.store.view(), &lost.span)?;
    }
    remains.name_missed_moves(replicas, env.store.view(), committed)?;
    remains.name_torn_batches(replicas, env.store.view(), &lost.span, committed)?;
    let kept_moves = kept_moves(replicas, env, &lost.span, committed)?.filter(|_| !is_merged);
    // Those entries may have split or merged it. It still gets the span that the operator was shown.
    for other in replicas.owners_within(&lost.span).cloned().collect::<Vec<_>>() {
        generation = generation.max(other.generation);
        remains.stamps = remains.stamps.clone().and(replicas.at(other.id).stamps.clone());
        if other.id != lost.id {
            replicas.remove(env, other.id, NEVER_AGAIN);
        }
    }
    let generation = generation + LEAP;
    let replica = ReplicaId(generation.0);
    // Placement is found by its range's id, so that one keeps it.
    let id = if lost.id == RangeId::SYSTEM { lost.id } else { RangeId(env.rng.random()) };
    if replicas.get(lost.id).is_some() {
        replicas.remove(env, lost.id, if id == lost.id { replica } else { NEVER_AGAIN });
    }
    let mixes_copies = is_merged || !remains.older.is_empty();
    let has_all_values = give_up_missing_values(replicas, env, &lost.span, remains)?;
    if mixes_copies {
        let setbacks = merged_histories::mend(env.store.writable(replicas.custody), &lost.span)?;
        setbacks.into_iter().for_each(|(key, setback)| remains.note(key, setback));
    }
    remains.name_traces(env.store.view())?;
    let intents = adopt_intents(replicas, env, &lost.span, remains, is_merged)?;
    let members = vec![Member { node: env.id, replica, role: Role::Voter, born: env.store.epoch(), stand_in: None }];
    let mut stamps = stamps_after_loss(env, &lost.span, Stamps { intents, ..remains.stamps.clone() })?;
    stamps.row_horizons.iter_mut().for_each(|horizons| horizons.kept_moves = kept_moves.filter(|_| has_all_values));
    let unmarked_unix_ms =
        remains.mark_shared_dates(env.store.writable(replicas.custody), &lost.span, known_unix_ms.is_none())?;
    let now_unix_ms = env.today_unix_ms();
    let from_unix_ms = known_unix_ms.into_iter().chain(unmarked_unix_ms).fold(now_unix_ms, u64::min);
    let blind = stamps.blind.get_or_insert_with(|| BlindSpans::beginning_at(now_unix_ms));
    blind.add(BlindSpan::new(from_unix_ms, now_unix_ms, stamps.last));
    env.forget_saved_rules();
    let recovered_at = Some(stamps.last);
    let state = RangeState {
        range: Descriptor { id, span: lost.span.clone(), generation, members, recovered_at },
        // The system range's journal may still hold a commit index of its predecessor's.
        applied: Position { term: term.next(), index: last_index + LEAP },
        merge: Merge::None,
        stamps,
    };
    if id == RangeId::SYSTEM {
        ask_for_confirmation_of_rules(replicas, env, AsOf { generation, index: state.applied.index })?;
    }
    dirty::take_over(env.store.writable(replicas.custody), &lost.span, state.stamps.last)?;
    tracing::warn!(range = %lost.id, span = ?lost.span, "an operator has forced this node to stand for a lost range");
    let phase = Phase::AwaitingCheckpoint { number: env.store.request_checkpoint(), forced: true };
    replicas.create(env, replica, state, phase, Count { estimated: true, ..Count::default() });
    replicas.at(id).set_title(Title::Unconfirmed);
    Ok(id)
}

/// For the copy that is kept, once it has applied its log. An intent may yet end as if its batch had failed, since its decision may be gone.
fn kept_moves(replicas: &Replicas, env: &Env, span: &Span, committed: Stamp) -> Result<Option<KeptMoves>> {
    let own = replicas.owner(&span.start).filter(|own| own.is_complete() && own.range().span.covers(span));
    let Some(own) = own.filter(|_| env.formats.active() >= Format::EIGHTH) else { return Ok(None) };
    let recoveries = env.lasting_routes.recovered_within(span).chain([own.range()]);
    let (began_after, mut had_by) = (recoveries.filter_map(|it| it.recovered_at).max().unwrap_or_default(), committed);
    for row in intents::within(env.store.view(), span) {
        if let intents::Aim::Take(taking) = row?.1.aim {
            had_by = had_by.min(Stamp(taking.stamped.stamp.0.saturating_sub(1)));
        }
    }
    Ok(Some(KeptMoves { began_after, had_by }))
}

/// See `env/revived_rules.rs`, and [`unconfirmed_access_key`].
fn ask_for_confirmation_of_rules(replicas: &Replicas, env: &mut Env, as_of: AsOf) -> Result<()> {
    let rules = env.store.view().item(&Key::new(Space::System, RULES))?;
    let serial = rules.iter().flat_map(|rules| rules.item.attributes.get(SERIAL));
    let attributes = Attributes::from_iter(serial.map(|serial| (SERIAL.into(), serial.into())));
    // What an earlier recovery has undone stays so until it is confirmed. Release 0.5.0 puts no era into a serial.
    let is_first = env.store.view().item(&recovered_rules_key())?.is_none();
    let recovered = is_first.then(recovered_rules_key);
    let has_asked = env.store.view().item(&unconfirmed_rules_key())?.is_some();
    let of_rules = recovered.into_iter().chain(rules.map(|_| unconfirmed_rules_key())).filter(|_| !has_asked);
    for key in of_rules.chain([unconfirmed_access_key()]) {
        if env.store.view().item(&key)?.is_none() {
            let (fingerprint, modified_unix_ms) = (Value::new(Default::default()).fingerprint(), env.today_unix_ms());
            let (version, attributes, (form, tail, stamped, versioning)) =
                (env.unique(), attributes.clone(), Default::default());
            let item = Item { version, fingerprint, modified_unix_ms, attributes, form, tail, stamped, versioning };
            env.store.writable(replicas.custody).put_empty(&key, item, as_of)?;
        }
    }
    Ok(())
}

/// Writes until now may be lost, and with them their stamps, dates and tombstones. So may the range's own record, and what
/// is not `known` of it is not absent. So each field comes from the rows, or is the cautious one.
fn stamps_after_loss(env: &Env, span: &Span, known: Stamps) -> Result<Stamps> {
    let (mut last, mut has_kept, mut greatest_order) = (known.last, known.has_kept, known.greatest_order);
    let mut has_staged = known.has_staged();
    for row in env.store.view().items(span) {
        let (key, record) = row?;
        (last, has_kept) = (last.max(record.item.stamp()), has_kept || key.installed().is_in_history());
        has_staged |= key.is_staged_row();
        greatest_order = greatest_order.max(record.item.versioning().order);
    }
    let (kept, last, now_unix_ms) = (last, Stamp(last.0 + 1).max(Stamp::at(env.clock.time())), env.today_unix_ms());
    // An earlier recovery from the same copies had the same era.
    let skipped = Some(Skips::between(kept, last));
    Ok(Stamps {
        last,
        horizon: last,
        purged: None,
        mirror_fence: last,
        last_move: last,
        marks_all_bases: false,
        erased: known.erased.and(Past::of(now_unix_ms, now_unix_ms)),
        covers_format_4: false,
        has_had_tombstones: true,
        has_had_expiries: true,
        has_kept,
        row_horizons: Some(oncekv_types::RowHorizons {
            history: last,
            staged: last,
            has_staged,
            has_moves: true,
            last_unrecorded_move: last,
            kept_moves: None,
        }),
        greatest_order: greatest_order.filter(|order| *order >= last),
        // With any serial, a leader reads the rules before it takes a write.
        rules: match crate::env::revived_rules::must_stay_noted(known.rules, env) {
            true => known.rules,
            false => known.rules.max(env.rules.serial()).max(1),
        },
        latest_brief_ms: known.latest_brief_ms.max(now_unix_ms),
        intents: known.intents,
        delays: known.delays,
        own_delays: known.own_delays,
        blind: known.blind,
        skips: skipped.into_iter().fold(known.skips, Skips::and),
        dropped_skip_end: known.dropped_skip_end,
        // A purge that was under way has to be run again anyway, since deleted keys may be back.
        bases_stay_until: known.bases_stay_until,
    })
}

/// Returns how many the span then has. Each will be resolved as its home says, but merged copies may lack others of its batch.
fn adopt_intents(
    replicas: &Replicas,
    env: &mut Env,
    span: &Span,
    remains: &mut Remains,
    is_merged: bool,
) -> Result<u64> {
    let store = env.store.writable(replicas.custody);
    for (name, row) in std::mem::take(&mut remains.intents) {
        if rows::get(store.view(), RowKind::Intent, &name)?.is_none() {
            rows::save(store, RowKind::Intent, &name, &row);
        }
    }
    if is_merged {
        intents::mend_staged(store, span)?;
    }
    let all: Vec<_> = intents::within(store.view(), span).collect::<Result<_>>()?;
    let changed = all.iter().filter(|(_, intent)| is_merged && intent.aim.changes());
    changed.for_each(|(key, _)| remains.note(key.clone(), Setback::Torn));
    Ok(all.len() as u64)
}

/// Whether a batch's entry is later than the merged rows of all its keys. If it is later than only some, those are named.
fn precedes_none(env: &Env, command: &Command, entry: AsOf, remains: &mut Remains) -> Result<bool> {
    let (keys, mut older) = (command.footprint().keys, Vec::new());
    for &key in keys.iter() {
        let as_of = env.store.view().item(key)?.and_then(|record| record.as_of);
        older.extend(as_of.is_none_or(|as_of| precedes(as_of, entry)).then_some(key));
    }
    if older.len() < keys.len() {
        older.iter().for_each(|&key| remains.note(key.clone(), Setback::Torn));
    }
    Ok(older.len() == keys.len())
}

/// Applies again those of [the other logs' writes](other_logs) that no merged row shows. Their blobs are fetched later.
fn apply_other_logs(replicas: &mut Replicas, env: &mut Env, range: RangeId, remains: &mut Remains) -> Result<()> {
    // This goes first, since a write that is applied again gets a new stamp.
    let (mut unshown, horizon) = (Vec::new(), replicas.at(range).stamps.horizon);
    for (position, proposal) in std::mem::take(&mut remains.other_logs.0).into_values() {
        if let (Command::Write(write), Some(time)) = (&proposal.command, proposal.time)
            && other_logs::is_unchanged_since(env.store.view(), &write.key, horizon, Stamp::at(time.cluster))?
            && remains.absences.deletes.get(&write.key) < Some(&Stamp::at(time.cluster))
            && !remains.absences.is_gone_after(&write.key, range, position.index)
        {
            match write.batch() {
                None => unshown.push((position, write.clone(), proposal)),
                Some(_) => {
                    proposal.command.footprint().keys.iter().for_each(|&key| remains.note(key.clone(), Setback::Torn))
                }
            }
        }
    }
    for (position, write, proposal) in unshown {
        // With its generation unknown, only the index can tell its own receipt from another's.
        let entry = AsOf { generation: Generation(0), index: position.index };
        // A put without its blob would cost the key its earlier value too.
        let lacks_blob = write.put().is_some() && !remains.elsewhere.contains(&proposal.id);
        if !lacks_blob && !remains.did_nothing(&write, proposal.id, entry) {
            other_logs::drop_own_receipt(env.store.writable(replicas.custody), &write, position.index)?;
            apply::apply(replicas, env, range, position, proposal, Place::default())?;
        }
    }
    Ok(())
}

/// An incomplete replica applies no entries, and the last that were acknowledged may be in no member's index. This
/// applies them to the merged keys. The replica must be removed straight after.
fn apply_last_writes(replicas: &mut Replicas, env: &mut Env, range: RangeId, remains: &mut Remains) -> Result<()> {
    let group = &replicas.at(range).group;
    let generation = group.range().generation;
    let commands = group.applied().index.following().zip(group.unapplied(group.last().index));
    let entries = commands.map(|(index, command)| (group.position(index), Proposal::decode(command)));
    for (position, proposal) in Vec::from_iter(entries) {
        let position = position.expect("the log holds it");
        let place = env.store.writable(replicas.custody).take_entry(range, position.index);
        let Some(mut proposal) = proposal else { continue };
        let entry = AsOf { generation, index: position.index };
        if let Command::Install(install) = &mut proposal.command {
            for key in std::mem::take(&mut install.keys) {
                let as_of = env.store.view().item(&key)?.and_then(|record| record.as_of);
                let is_gone = remains.absences.is_gone_after(&key, range, entry.index);
                install.keys.extend((as_of.is_none_or(|as_of| precedes(as_of, entry)) && !is_gone).then_some(key));
            }
        }
        let is_wanted = match &proposal.command {
            Command::Install(_) | Command::FenceMirrors { .. } | Command::NoteBlind { .. } => true,
            Command::Write(write) if write.batch().is_some() => {
                precedes_none(env, &proposal.command, entry, remains)?
                    && !remains.did_nothing(write, proposal.id, entry)
            }
            Command::Resolve(_) => precedes_none(env, &proposal.command, entry, remains)?,
            Command::Write(write) => {
                let store = env.store.writable(replicas.custody);
                let as_of = store.view().item(&write.key)?.and_then(|record| record.as_of);
                if as_of.is_none_or(|as_of| precedes(as_of, entry))
                    && !remains.absences.is_gone_after(&write.key, range, entry.index)
                {
                    remains.drop_expired(store, write, entry)?;
                    !remains.did_nothing(write, proposal.id, entry)
                } else {
                    remains.pass_over(store, write);
                    false
                }
            }
            Command::DeleteSpan(_) | Command::EraseDecision(_) | Command::NoteRules(_) | Command::NoteDelays(_) => true,
            // The writes after it did nothing.
            Command::Freeze { .. } => break,
            // No client was told of these, and the new range starts afresh.
            Command::Age { .. } | Command::Anonymize(_) | Command::EraseTombstones { .. } | Command::EraseKept(_) => {
                false
            }
            Command::Barrier
            | Command::Check(_)
            | Command::CleanBundles(_)
            | Command::EraseMoves { .. }
            | Command::KeepBasesInPlace(_)
            | Command::NoteBasesMarked { .. } => false,
            Command::Reconfigure { .. }
            | Command::Split { .. }
            | Command::Intend { .. }
            | Command::Absorb { .. }
            | Command::Abandon { .. } => false,
        };
        if !is_wanted {
            proposal.time.iter().for_each(|time| replicas.at(range).stamps.advance(time));
            env.store.writable(replicas.custody).discard(place);
            continue;
        }
        let keys = Vec::from_iter(proposal.command.footprint().keys.into_iter().cloned());
        let fate = apply::apply(replicas, env, range, position, proposal, place)?;
        // It may have been acknowledged, and depend on a row that no copy has any more.
        if matches!(
            fate,
            Fate::Void
                | Fate::Conflict
                | Fate::Written(Outcome::ConditionFailed { .. } | Outcome::Batch(BatchOutcome::ConditionFailed { .. }))
        ) {
            keys.into_iter().for_each(|key| remains.note(key, Setback::Older));
        }
    }
    Ok(())
}

pub(super) fn absent_blob(proposal: &Proposal) -> Option<Located> {
    let (key, put) = proposal.command.footprint().blob?;
    let fingerprint = put.form.stored().unwrap_or(put.fingerprint);
    Some(Located::absent(key, Blob { version: proposal.id, fingerprint }))
}

fn borrowed_blobs(proposal: &Proposal) -> Vec<Located> {
    let Command::Write(write) = &proposal.command else { return Vec::new() };
    let borrowed =
        write.batch().into_iter().flat_map(|it| &it.clauses).filter_map(|it| Some((&it.key, it.borrowed()?.1)));
    borrowed.flat_map(|(staged, item)| item.blobs().map(|blob| Located::absent(staged, blob))).collect()
}

/// The blobs that the range's keys and its log's last writes lack here, in key order.
pub fn missing_blobs(env: &Env, lost: &Descriptor, remains: &Remains) -> Result<Vec<Located>> {
    let mut missing = Vec::new();
    for key in env.store.needing_repair(&lost.span, usize::MAX)? {
        let record = env.store.view().item(&key)?.expect("it waits for repair");
        missing.extend(record.locate_missing(&key));
    }
    let entries = env.store.groups().get(&lost.id).into_iter().flat_map(|log| &log.entries);
    let proposals = entries.filter(|entry| entry.value.is_none()).filter_map(|entry| Proposal::decode(&entry.command));
    missing.extend(
        proposals
            .flat_map(|proposal| absent_blob(&proposal).into_iter().chain(borrowed_blobs(&proposal)))
            .chain(remains.other_logs.blobs()),
    );
    missing.sort_by(|a, b| a.key.cmp(&b.key));
    Ok(missing)
}

/// Every survivor has been asked for these. Waiting on would keep the range degraded for good. One that a survivor has,
/// and that found no room here, stays missing: that node keeps and lends it until the range's voters have it.
/// Returns whether there were none.
fn give_up_missing_values(replicas: &mut Replicas, env: &mut Env, span: &Span, remains: &mut Remains) -> Served<bool> {
    spares::reuse(replicas, env)?;
    let (store, mut has_all) = (env.store.writable(replicas.custody), true);
    for key in store.needing_repair(span, usize::MAX)? {
        let record = store.view().item(&key)?.expect("it waits for repair");
        if record.locate_missing(&key).all(|blob| remains.elsewhere.contains(&blob.version)) {
            continue;
        }
        has_all = false;
        if let Some(older) = remains.older.remove(&key) {
            store.put(&key, Some(&record), older, record.as_of, Place::default())?;
            remains.note(key, Setback::Older);
        } else {
            store.delete(&key, &record)?;
            remains.note(key, Setback::Removed);
        }
    }
    Ok(has_all)
}
