//! The leader's part in a round of ageing a range's [`receipts`].

use crate::{
    cx::Cx,
    replicas::{Fate, Replica, receipts},
    task::{Fail, Served},
};
use bytes::Bytes;
use oncekv_replication::{Command, Proposal};
use oncekv_types::{Generation, RangeId, Term};

/// It ends early if the range or its leader changes.
pub async fn age_receipts(cx: Cx, range: RangeId, generation: Generation, term: Term) -> Served<()> {
    if cx.with(|replicas, _| replicas.get(range).is_some_and(has_unapplied_step)) {
        return Ok(());
    }
    let mut from = Bytes::new();
    loop {
        // The next round begins a lifetime after the last step. This one would then remove what that has just marked.
        let deadline = cx.now() + cx.env(|env| env.settings.receipt_life) / 2;
        let (_, fate) = loop {
            let proposed = cx.with(|replicas, env| -> Served<_> {
                let is_current = |replica: &&Replica| replica.group().term() == term && env.now.moment < deadline;
                let replica = replicas.get(range).filter(is_current).ok_or(Fail::Lost)?;
                receipts::within(env.store.view(), &replica.range().span, &from).next().ok_or(Fail::Lost)??;
                // Steps that can't commit would pile up in the log, and followers take only a few at a time.
                let can_commit = replica.group().has_working_quorum(&env.peers);
                // A step writes its receipts again, and the old rows stay until the index is merged.
                if !can_commit || !env.allows_step(replica.range(), receipts::PER_ENTRY) {
                    return Ok(None);
                }
                replicas
                    .propose(env, range, Command::Age { generation, from: from.clone() })
                    .ok_or(Fail::Lost)
                    .map(Some)
            })?;
            match proposed {
                Some(proposed) => break proposed,
                None => cx.tick().await,
            }
        };
        match fate.await {
            Ok(Fate::Aged { next: Some(next) }) => from = next,
            _ => return Ok(()),
        }
    }
}

/// Such a step has yet to mark its receipts, and a new round would remove them straight after.
fn has_unapplied_step(replica: &Replica) -> bool {
    let mut commands = replica.group().unapplied(replica.group().last().index);
    commands.any(|command| Proposal::decode(command).is_some_and(|it| matches!(it.command, Command::Age { .. })))
}
