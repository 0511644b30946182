//! Serves this node's collector of large values' pieces, with the marks in the ranges that it leads.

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

/// Of the marks in all of this node's ranges, of which it leads about a third.
const PAGE_MARKS: usize = 3000;
const MARKS_IN_AN_ENTRY: usize = 1000;

pub async fn list_dirty(cx: &Cx, from: Vec<u8>) -> Served<DirtyBundles> {
    let view = cx.env(|env| env.store.view().clone());
    let list = move |view: &View| page(rows::within(view, RowKind::DirtyBundle, &Span::all(), &from), PAGE_MARKS);
    let (listed, next) = cx.unless_stalled(cx.read_index(&view, list)).await??;
    cx.with(|replicas, env| {
        let mut marks = Vec::new();
        for (name, row) in listed {
            let ((start, bundle), stamp) = (dirty::parse(&name), row.read().map_err(|_| Fail::Lost)?);
            let led = replicas.serving(&start).filter(|own| own.group().is_leader());
            marks.extend(led.map(|own| DirtyBundle { range: own.range().id, bundle, stamp }));
        }
        let (recoveries, format) = (env.routes.recoveries(), env.formats.active());
        Ok(DirtyBundles { marks, next: next.unwrap_or_default().into(), recoveries, format })
    })
}

/// What this fails to erase is listed again.
pub fn clean(cx: &Cx, marks: Vec<DirtyBundle>) {
    let mut by_range = BTreeMap::<RangeId, Vec<_>>::new();
    marks.into_iter().for_each(|mark| by_range.entry(mark.range).or_default().push((mark.bundle, mark.stamp)));
    cx.with(|replicas, env| {
        for (&range, marks) in &by_range {
            for marks in marks.chunks(MARKS_IN_AN_ENTRY) {
                // Entries that can't commit would pile up in the log.
                let own = replicas.get(range).filter(|own| own.group().has_working_quorum(&env.peers));
                if own.is_some_and(|own| env.allows_step(own.range(), marks.len())) {
                    replicas.propose(env, range, Command::CleanBundles(marks.to_vec()));
                }
            }
        }
    });
}
