//! Carries a group's work to the log, the index and the network.

use super::{
    apply, intents, outrun, repeats,
    replica::Replica,
    table::{Notice, Replicas},
    watchers::Fate,
};
use crate::{
    env::Env,
    env::past_dates,
    records,
    task::{ANSWER_WITHIN, Served},
    writes::copies,
};
use bytes::Bytes;
use futures_channel::oneshot::Sender;
use oncekv_replication::{Action, Command, Durable, Proposal, WriteCommand};
use oncekv_storage::{Record, Result, log::NewEntry};
use oncekv_types::{
    EntryTime, Error, FirstWritten, Form, GivenDate, LogIndex, Position, RangeId, Space, Span, Value, Version,
    fix_expiry, unfixed_expiry_seconds,
};
use oncekv_wire::Message;
use std::collections::VecDeque;

/// A write that the leader has admitted.
pub struct Admitted {
    pub version: Version,
    pub command: Box<WriteCommand>,
    pub value: Option<Value>,
    pub fate: Sender<Fate>,
}

/// A write's entry, from whoever has just decoded or encoded it.
pub(super) struct Offered {
    pub command: Bytes,
    pub proposal: Proposal,
    pub value: Option<Value>,
}

/// For the entries that a leader proposes now.
pub(super) fn entry_time(replica: &Replica, env: &Env) -> EntryTime {
    let resumed = env.resumed_after(replica.stamps.last);
    EntryTime {
        cluster: env.clock.time(),
        unix_ms: if replica.stamps.rules > 0 { env.late_unix_ms() } else { env.today_unix_ms() },
        skips_tombstones: env.has_full_index_in(replica.range()),
        format_4: (!replica.stamps.covers_format_4).then(|| past_dates::of_deleted(env, replica)),
        resumed,
        run: resumed.map(|_| env.uptime.run().id),
        rules: None,
        tracks_histories: !env.makes_data_of_format_6() && !replica.stamps.tracks_histories(),
        notes_blind_spans: replica.stamps.blind.is_none(),
    }
}

/// The replica must take proposals.
pub fn propose_writes(replicas: &mut Replicas, env: &mut Env, range: RangeId, mut writes: Vec<Admitted>) -> Result<()> {
    // Or batches that queue for a key could keep its other writes out for good.
    if writes.iter().any(|write| intents::locks(&write.command)) {
        writes.sort_by_key(|write| intents::locks(&write.command));
    }
    let replica = replicas.at(range);
    let (term, last) = (replica.group.term(), replica.group.last().index);
    let (mut offered, time) = (VecDeque::with_capacity(writes.len()), entry_time(replica, env));
    let no_date = env.clocks([replica.range()].into_iter()).agreed_unix_ms().err();
    for Admitted { version, mut command, value, fate } in writes {
        let is_copy = copies::refuses(env.rules.latest(), &command).then_some(Error::IsCopy);
        if let Some(refusal) = is_copy.or(no_date.filter(|_| starts_an_expiry(env, &command))) {
            // Its first attempt may have applied. After a lock, its client would then make it again at the other site.
            let repeat = repeats::known_fate(replicas, env, range, &command);
            fate.send(repeat.unwrap_or(Fate::Refused(refusal))).ok();
            continue;
        }
        if let Some(repeat) = repeats::fate(replicas, env, range, &command, last + (offered.len() as u64 + 1)) {
            fate.send(repeat).ok();
            continue;
        }
        let replica = replicas.at(range);
        let (mut rules, is_edit) = (None, matches!(command.action, Action::Edit(..)));
        let first = command.put().filter(|_| !is_edit).and_then(|it| FirstWritten::of(&it.attributes, it.date?));
        command.follow_rules(|key| {
            rules = rules.max(env.rules.latest().serial_for(key, first));
            env.keep(key)
        });
        // These inherit attributes, of which any serial has them drop the time of the put. No rule has this one.
        let inherits = (is_edit || command.batch().is_some()) && replica.stamps.rules > 0;
        rules = rules.max(inherits.then_some(std::num::NonZeroU64::MIN));
        replica.coming_locks.note(&command, last + (offered.len() as u64 + 1));
        command.put_mut().into_iter().for_each(|put| fix_expiry(&mut put.attributes, env.late_unix_ms()));
        if !env.makes_data_of_format_6() {
            fix_date(env, &mut command, first, time.unix_ms)?;
        }
        let time = Some(EntryTime { rules, ..time });
        // A resend has needed it only for that.
        command.brief.take_if(|_| command.idempotency_key.is_some());
        command.brief.iter_mut().for_each(|brief| brief.text = Box::default());
        replica.watchers.add(version, term, env.now.moment + ANSWER_WITHIN, fate);
        let proposal = Proposal { command: Command::Write(command), id: version, time };
        offered.push_back(Offered { command: proposal.encode(env.formats.active()), proposal, value });
    }
    if offered.is_empty() {
        return Ok(());
    }
    replicas.at(range).group.propose(offered.iter().map(|offered| offered.command.clone()).collect());
    persist(replicas, env, range, offered);
    replicas.touch(range);
    Ok(())
}

/// By a slow clock something would then go early, and by a fast one late.
fn starts_an_expiry(env: &Env, command: &WriteCommand) -> bool {
    let is_dated_here = command.mirror.is_none() && !matches!(command.action, Action::Erase(_));
    command.put().is_some_and(|put| unfixed_expiry_seconds(&put.attributes).is_some())
        || (is_dated_here && copies::changes_any(command, |key| env.rules.latest().counts_from_writes(key)))
}

/// A client can give no date that lies ahead, or that brings a spared value under its rule.
/// A mirror, a purge and a change of tags keep the one that a value has.
fn fix_date(env: &Env, command: &mut WriteCommand, first: Option<FirstWritten>, now_unix_ms: u64) -> Result<()> {
    let (key, id) = (&command.key, command.keep.as_ref().and_then(|keep| keep.first_version()));
    let is_client_s = key.is_in(Space::User) && command.mirror.is_none();
    if let Action::Put(put) = &mut command.action
        && let Some(given) = put.date
        && is_client_s
        && !matches!(put.form, Form::Rewritten { .. })
    {
        let has_it = |old: Record| Some(old.item.first_version()) == id && old.item.modified_unix_ms == given.unix_ms;
        let date = GivenDate { rule_since: None, ..given };
        put.date = Some(date);
        let expire = env.rules.latest().rule(key).and_then(|rule| rule.expire);
        let spared_unix_ms = expire.zip(first).and_then(|(expire, first)| expire.last_spared_unix_ms(first));
        let latest_unix_ms = now_unix_ms.min(spared_unix_ms.unwrap_or(u64::MAX));
        if given.unix_ms > latest_unix_ms && !env.store.view().item(key)?.is_some_and(has_it) {
            put.date = Some(date.at_most(latest_unix_ms, &mut put.attributes));
        }
    }
    Ok(())
}

pub fn settle_dirty(replicas: &mut Replicas, env: &mut Env) -> Result<()> {
    while let Some(range) = replicas.next_dirty() {
        settle(replicas, env, range)?;
    }
    replicas.forget_applied_absent();
    Ok(())
}

/// Writes, applies and sends all that the replica can.
pub(super) fn settle(replicas: &mut Replicas, env: &mut Env, range: RangeId) -> Result<()> {
    if replicas.get(range).is_none_or(Replica::is_being_forced) {
        return Ok(());
    }
    persist(replicas, env, range, VecDeque::new());
    if !replicas.holds.includes(range) {
        note_synced(replicas, env, range);
    }
    apply::apply_committed(replicas, env, range)?;
    persist(replicas, env, range, VecDeque::new());
    outrun::note(replicas, env, range);
    let replica = replicas.at(range);
    replica.coming_locks.forget_applied(if replica.group.is_leader() {
        replica.group.applied().index
    } else {
        LogIndex::MAX
    });
    let (applied, last) = (replica.group.applied().index, replica.group.last().index);
    env.store.settle_promises(range, applied, last, replica.stamps.intents > 0);
    let (synced, leads) = (replica.group.is_synced(), replica.group.is_leader());
    let (messages, route) = (replica.group.take_messages(), replica.take_new_route());
    if !synced {
        replicas.await_sync(range);
    }
    if let Some(route) = route {
        env.learn(&route);
        route.range.nodes().for_each(|node| env.peers.watch(node));
        if leads {
            replicas.notify(Notice::Changed);
        }
    }
    for (node, message) in messages {
        match message.body.is_ordered() {
            true => replicas.notify(Notice::Ship(node, message)),
            false => env.peers.send(node, Message::Group(message)),
        }
    }
    Ok(())
}

/// A replica that makes a majority by itself has no peer to show it what damage has taken from its log's end. So its
/// records count only once the log's mark would show that.
fn note_synced(replicas: &mut Replicas, env: &mut Env, range: RangeId) {
    let (id, store) = (env.id, env.store.writable(replicas.custody));
    let group = &mut replicas.at(range).group;
    let is_alone = group.range().has_quorum(|node| node == id);
    group.on_synced(if is_alone { store.marked() } else { store.synced() });
    if is_alone && !group.is_synced() {
        store.hurry_mark();
    }
}

/// Appends the group's new records to the log. `offered` has its writes, in the same order.
pub(super) fn persist(replicas: &mut Replicas, env: &mut Env, range: RangeId, mut offered: VecDeque<Offered>) {
    if !replicas.at(range).group.has_news() {
        return;
    }
    let date_unix_ms = env.late_unix_ms();
    let store = env.store.writable(replicas.custody);
    let Replica { group, decoded, .. } = replicas.at(range);
    group.persist(|record| match record {
        Durable::Ballot(ballot) => records::append_ballot(store, range, &ballot),
        Durable::Entry { position, commit, command } => {
            // Those before it belong to entries that the log already had. A command holds its version, so it is unique.
            let at = offered.iter().position(|offered| offered.command == command);
            let found = at.and_then(|at| std::iter::from_fn(|| offered.pop_front()).nth(at));
            let (proposal, value) = found.map(|found| (found.proposal, found.value)).unzip();
            let keys = proposal.iter().flat_map(|it| it.command.footprint().keys).cloned().collect();
            let value = proposal.as_ref().map(|proposal| proposal.id).zip(value.flatten());
            decoded.note(position, proposal);
            env.clock.take_note().into_iter().for_each(|time| records::append_time(store, time));
            env.calendar
                .take_note(env.now.moment, date_unix_ms)
                .into_iter()
                .for_each(|it| records::append_calendar(store, it));
            store.append_entry(range, NewEntry { position, commit, command, keys, value })
        }
    });
}

/// The part of the span that the replica holds, if it has applied every entry up to `commit` that touches it.
pub fn current_part(
    replicas: &mut Replicas,
    env: &mut Env,
    range: RangeId,
    span: &Span,
    commit: Position,
) -> Served<Span> {
    let reached = replicas.get_mut(range).is_some_and(|replica| replica.group.learn_commit(commit));
    settle(replicas, env, range)?;
    let current = replicas.get_mut(range).filter(|replica| {
        let serves = replica.standing().serves() && replica.range().span.contains(&span.start);
        let group = &replica.group;
        let is_touched = |(command, index): (&Bytes, _)| {
            replica.may_change(span, group.position(index).expect("the log holds it"), command)
        };
        serves && reached && !group.unapplied(commit.index).zip(group.applied().index.following()).any(is_touched)
    });
    let replica = current.ok_or_else(|| env.elsewhere(&span.start))?;
    replica.meter.note_read(&span.start.client_key());
    Ok(span.intersection(&replica.range().span))
}
