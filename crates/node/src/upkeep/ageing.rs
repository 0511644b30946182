//! The leader's part in a round of ageing a range's [`receipts`].

use crate::{
    cx::Cx,
    replicas::{Fate, receipts},
    task::{Fail, Served},
};
use bytes::Bytes;
use oncekv_replication::Command;
use oncekv_types::{Generation, RangeId, Term};

/// It ends early if the range or its leader changes.
pub async fn age_receipts(cx: Cx, range: RangeId, generation: Generation, term: Term) -> Served<()> {
    let mut from = Bytes::new();
    loop {
        let (_, fate) = cx.with(|replicas, env| -> Served<_> {
            let replica = replicas.get(range).filter(|replica| replica.group().term() == term).ok_or(Fail::Lost)?;
            receipts::within(env.store.view(), &replica.range().span, &from).next().ok_or(Fail::Lost)??;
            replicas.propose(env, range, Command::Age { generation, from }).ok_or(Fail::Lost)
        })?;
        match fate.await {
            Ok(Fate::Aged { next: Some(next) }) => from = next,
            _ => return Ok(()),
        }
    }
}
