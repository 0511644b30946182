//! The replicas that a node starts with: those on its disk, or a new cluster's first two.

use super::{count::Count, replica::Phase, salvage, settle, suspects::Replay, table::Replicas};
use crate::{
    Genesis,
    env::{Custody, Env},
    records::{self, SavedReplica},
};
use oncekv_replication::{Ballot, Proposal};
use oncekv_storage::Result;
use oncekv_types::{
    Descriptor, Epoch, Generation, Key, LogIndex, Member, NodeInfo, Position, REPLICAS, RangeId, ReplicaId, Role,
    Route, Span, Term,
};
use oncekv_wire::{Merge, RangeState};
use std::collections::BTreeSet;

/// Rebuilds the replicas of the last checkpoint, and applies what the log holds after it. Blocks.
pub fn load(env: &mut Env, custody: Custody) -> Result<Replicas> {
    let mut replicas = Replicas::new(custody);
    records::check_logs(&env.store)?;
    let entries = env.store.groups().values().flat_map(|log| &log.entries);
    let mut written = Vec::new();
    for proposal in entries.filter_map(|entry| Proposal::decode(&entry.command)) {
        written.extend(proposal.command.footprint().keys.into_iter().cloned());
        proposal.time.iter().for_each(|time| env.clock.begin_after(time.cluster));
    }
    env.store.writable(replicas.custody).warm_now(written)?;
    let mut saved = records::load_replicas(env.store.view())?;
    let touched = salvage::sift(env.store.writable(replicas.custody), &mut saved);
    let replay = Replay::foresee(&env.store, &saved);
    for saved in saved {
        let SavedReplica { id, state, complete, keys, bytes, stored_bytes, internal_keys, estimated, .. } = saved;
        let range = state.range.id;
        env.clock.begin_after(state.stamps.last.reached_at());
        if records::ballot(&env.store, range).is_some_and(|ballot| ballot.replica > id) {
            // It was removed, and a later replica of the range has voted since.
            records::remove_replica(env.store.writable(replicas.custody), range);
            env.store.writable(replicas.custody).drop_entries(range, LogIndex::MAX);
            continue;
        }
        if state.applied == Position::default() {
            // It has never taken an entry. These were on their way to the disk when its predecessor was removed.
            env.store.writable(replicas.custody).drop_entries(range, LogIndex::MAX);
        }
        let phase = if complete { Phase::Live } else { Phase::Copying };
        replicas.create(env, id, state, phase, Count { keys, bytes, stored_bytes, internal_keys, estimated });
        saved.stopped_by.into_iter().for_each(|forcer| replicas.set_stop(range, Some((forcer, env.unique()))));
        saved.log_end.into_iter().for_each(|end| replicas.at(range).changes.restore(*end));
    }
    for (&range, log) in env.store.groups() {
        for entry in &log.entries {
            let Some(Proposal { command, id, .. }) = Proposal::decode(&entry.command) else { continue };
            replicas.absent.note(range, entry.position.index, id, &command.footprint(), entry.value.is_some());
        }
    }
    settle::settle_dirty(&mut replicas, env)?;
    salvage::finish(&mut replicas, env, &touched, &replay)?;
    drop_stray_logs(&mut replicas, env)?;
    Ok(replicas)
}

/// Deals with the logs that belong to no replica.
fn drop_stray_logs(replicas: &mut Replicas, env: &mut Env) -> Result<()> {
    let stray = records::logs(&env.store).filter(|(range, _)| replicas.get(**range).is_none());
    for (range, had_entries) in stray.map(|(&range, log)| (range, !log.entries.is_empty())).collect::<Vec<_>>() {
        let least = records::least_replica(&env.store, range)?;
        match records::ballot(&env.store, range).filter(|ballot| ballot.replica >= least) {
            None => env.store.writable(replicas.custody).drop_group(range),
            // Entries without a state are of no use, but the replica may have acknowledged them.
            Some(ballot) if had_entries => {
                env.store.writable(replicas.custody).drop_entries(range, LogIndex::MAX);
                records::append_ballot(
                    env.store.writable(replicas.custody),
                    range,
                    &Ballot { cleared: Epoch::default(), ..ballot },
                );
                replicas.distrust(range);
            }
            Some(_) => {}
        }
    }
    Ok(())
}

/// Makes a new cluster's two ranges, if this run is one of those that founded it. Blocks.
pub fn found(replicas: &mut Replicas, env: &mut Env, genesis: &Genesis) -> Result<()> {
    let named = genesis.founders.iter().any(|(info, boot)| info.id() == env.id && Epoch(boot.0) == env.store.epoch());
    if named && replicas.iter().len() == 0 && env.store.groups().is_empty() {
        // Any later node learns its peers from a member, since a founder may have been forgotten by then.
        genesis.founders.iter().for_each(|(info, _)| env.peers.meet(info.clone(), false));
        make_first_ranges(replicas, env, genesis);
    }
    // Once this returns the node counts as having run, and founders that all forgot would have no ranges.
    env.save_peers();
    replicas.checkpoint_now(env)?;
    replicas.on_checkpoint(env.store.checkpointed());
    Ok(())
}

fn make_first_ranges(replicas: &mut Replicas, env: &mut Env, genesis: &Genesis) {
    let mut hosts = BTreeSet::new();
    let apart = genesis.founders.iter().filter(|(NodeInfo { host, .. }, _)| hosts.insert(host)).take(REPLICAS);
    let members: Vec<_> = (1..)
        .zip(apart)
        .map(|(replica, (info, boot))| Member {
            node: info.id(),
            replica: ReplicaId(replica),
            role: Role::Voter,
            born: Epoch(boot.0),
            stand_in: None,
        })
        .collect();
    let system = Span::system();
    let rest = Span { start: system.end.clone(), end: Key::END };
    for (id, span) in [(RangeId::SYSTEM, system), (RangeId(2), rest)] {
        let range = Descriptor {
            id,
            span,
            generation: Generation(REPLICAS as u64),
            members: members.clone(),
            recovered_at: None,
        };
        env.learn(&Route { range: range.clone(), term: Term(0), leader: None });
        if let Some(&Member { replica, .. }) = range.member(env.id) {
            let state = RangeState {
                range,
                applied: Position { term: Term(1), index: LogIndex(1) },
                merge: Merge::None,
                stamps: Default::default(),
            };
            let phase = Phase::AwaitingCheckpoint { number: env.store.request_checkpoint(), forced: false };
            replicas.create(env, replica, state, phase, Count::default());
        }
    }
}
