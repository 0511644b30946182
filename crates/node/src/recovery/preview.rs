//! Tells `recover` what each replica here would leave, were it kept.

use crate::{
    cx::Cx,
    env::Env,
    replicas::{
        Replica, Replicas,
        decide::{Decision, decide},
    },
    task::{FIND_WITHIN, Served, survive},
};
use oncekv_replication::{Action, Command, Group, Proposal, WriteCommand};
use oncekv_service::{ReplicaState, Request, Response};
use oncekv_storage::{Result, View};
use oncekv_types::{NodeId, Span, Tally};
use oncekv_wire::{Op, Reply};
use std::collections::BTreeMap;

/// Those with a leader too, so that no old copy is forced over keys that another range still serves.
pub fn replica_states(replicas: &Replicas, env: &Env) -> Served<Response> {
    let worst_drive = env.store.metrics().worst_drive();
    let state = |replica: &Replica| {
        Ok(ReplicaState {
            range: replica.range().clone(),
            last: replica.group().last(),
            applied: Some(replica.group().applied().index),
            whole: replica.is_complete(),
            tally: tally_after_log(replica, env.store.view())?,
            was_written_off: env.settings.was_written_off.then_some(true),
            worst_drive,
            must_apply_log: None,
            format: Some(env.formats.active()),
            unapplied: Some(unapplied(replica.group())),
        })
    };
    Ok(Response::Replicas(replicas.iter().map(state).collect::<Served<_>>()?))
}

/// For the node that `recover` asks. One that has started empty would otherwise learn a few more ranges with each preview,
/// so that no two agree.
pub async fn fill_gaps_in_routes(cx: &Cx, from: NodeId) -> Served<()> {
    if cx.env(|env| env.roll.keepers().complete || !env.peers.knows(from)) {
        return Ok(());
    }
    let reply = survive(cx.call(from, Op::Client(Request::Routes(Span::all())), cx.now() + FIND_WITHIN).await)?;
    if let Some(Reply::Client(Response::Routes { routes, .. })) = reply {
        for route in routes {
            if cx.env(|env| env.routes.overlapping(&route.range.span).next().is_none()) {
                cx.env(|env| env.learn(&route));
            }
        }
    }
    Ok(())
}

fn unapplied(group: &Group) -> Vec<Span> {
    let mut spans = Vec::new();
    for Proposal { command, .. } in group.unapplied(group.last().index).filter_map(|it| Proposal::decode(it)) {
        // It changes no value.
        if !matches!(command, Command::EraseTombstones { .. } | Command::EraseKept(_)) {
            let footprint = command.footprint();
            spans.extend(
                footprint
                    .keys
                    .into_iter()
                    .map(|key| Span::only(&key.staged_for().unwrap_or_else(|| key.client_key())))
                    .chain(footprint.deletes.cloned()),
            );
        }
    }
    spans
}

/// A forced recovery applies the whole log, of which a replica that has restarted knows less to be committed. Only the
/// writes of single keys there are counted.
fn tally_after_log(replica: &Replica, view: &View) -> Result<Tally> {
    let (group, mut count, mut latest) = (replica.group(), replica.count(), BTreeMap::new());
    for Proposal { command, id, .. } in group.unapplied(group.last().index).filter_map(|it| Proposal::decode(it)) {
        let is_for_range = command.is_for(replica.range());
        let Command::Write(write) = command else { continue };
        let WriteCommand { key, action, condition, .. } = *write;
        if matches!(action, Action::Erase(_) | Action::Rebase { .. } | Action::StageRow(_)) {
            continue;
        }
        let old = match latest.get(&key) {
            Some(item) => Option::clone(item),
            None => view.item(&key)?.map(|record| record.item),
        };
        let new = match decide(old.as_ref(), id, &condition, action) {
            Decision::Store(item) if is_for_range => Some(item),
            Decision::Delete if is_for_range => None,
            _ => continue,
        };
        count.replace(&key, old.as_ref(), new.as_ref());
        latest.insert(key, new);
    }
    Ok(count.tally())
}
