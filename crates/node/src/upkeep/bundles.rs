//! Serves this node's collector of large values' pieces, with the flags in the ranges that it leads.

use crate::{
    cx::Cx,
    records::page,
    replicas::{dirty, rows},
    task::{Fail, Served},
};
use oncekv_replication::Command;
use oncekv_storage::View;
use oncekv_types::{DirtyBundle, DirtyBundles, RangeId, Span};
use oncekv_wire::RowKind;
use std::collections::BTreeMap;

/// Of the flags in all of this node's ranges, of which it leads about a third.
const PAGE_FLAGS: usize = 3000;
const FLAGS_IN_AN_ENTRY: usize = 1000;

pub async fn list_dirty(cx: &Cx, from: Vec<u8>) -> Served<DirtyBundles> {
    let view = cx.env(|env| env.store.view().clone());
    let list = move |view: &View| page(rows::within(view, RowKind::DirtyBundle, &Span::all(), &from), PAGE_FLAGS);
    let (listed, next) = cx.read_index(&view, list).await?;
    cx.with(|replicas, env| {
        let mut flags = Vec::new();
        for (name, row) in listed {
            let ((start, bundle), stamp) = (dirty::parse(&name), row.read().map_err(|_| Fail::Lost)?);
            let led = replicas.serving(&start).filter(|own| own.group().is_leader());
            flags.extend(led.map(|own| DirtyBundle { range: own.range().id, bundle, stamp }));
        }
        let (recoveries, format) = (env.routes.recoveries(), env.formats.active());
        Ok(DirtyBundles { flags, next: next.unwrap_or_default().into(), recoveries, format })
    })
}

/// What this fails to erase is listed again.
pub fn clean(cx: &Cx, flags: Vec<DirtyBundle>) {
    let mut by_range = BTreeMap::<RangeId, Vec<_>>::new();
    flags.into_iter().for_each(|flag| by_range.entry(flag.range).or_default().push((flag.bundle, flag.stamp)));
    cx.with(|replicas, env| {
        for (&range, flags) in &by_range {
            for flags in flags.chunks(FLAGS_IN_AN_ENTRY) {
                // Entries that can't commit would pile up in the log.
                let own = replicas.get(range).filter(|own| own.group().has_working_quorum(&env.peers));
                if own.is_some_and(|own| env.allows_step(own.range(), flags.len())) {
                    replicas.propose(env, range, Command::CleanBundles(flags.to_vec()));
                }
            }
        }
    });
}
