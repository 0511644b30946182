//! A range's first bound is the beginning of some key's name. Once that key is deleted, the bound has to move to a live one.
//!
//! So the range splits at its first key, and placement has the empty part absorbed by the range before.

use crate::{
    cx::Cx,
    reads,
    replicas::{boundary, steer},
    task::Served,
};
use oncekv_storage::View;
use oncekv_types::{Bound, Key, Span};

/// For a range that is led here.
pub async fn trim(cx: &Cx, bound: Key) -> Served<Bound> {
    let span = reads::confirm(cx, &Span::all().from(&bound)).await?;
    let (view, range) = cx.with(|replicas, env| {
        let range = replicas.owner(&bound).map(|own| own.range()).filter(|range| range.span.start == bound);
        (env.store.view().clone(), range.map(|range| range.id))
    });
    let Some(range) = range else { return Ok(Bound::Gone) };
    let within = span.clone();
    let first =
        move |view: &View| view.items(&within).find(|row| !matches!(row, Ok((key, _)) if key.is_staged())).transpose();
    let Some((first, _)) = cx.read_index(&view, first).await? else { return Ok(Bound::Empty) };
    if first.raw().starts_with(bound.raw()) {
        return Ok(Bound::InUse);
    }
    cx.with(|replicas, env| {
        if replicas.get(range).is_some_and(|own| own.range().span == span) {
            steer::propose_splits(replicas, env, range, vec![boundary(&bound, &first)]);
        }
    });
    Ok(Bound::Splitting)
}
