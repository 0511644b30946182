//! A node's parts in `oncekv purge`: first each [`step`] in the ranges that it leads, and then [`Purges`].

mod bases;
mod local;
mod names;

pub use local::Purges;

use crate::{cx::Cx, reads, recovery::ValueRepair, task::Served, writes::Leader};
use oncekv_types::{Span, Step};

/// The keys that it passes keep nothing of what was deleted or overwritten before it began.
pub async fn step(cx: &Cx, repair: &ValueRepair, leader: &Leader, span: Span) -> Served<Step> {
    let part = reads::confirm(cx, &span).await?;
    let end = names::drop_names(cx, part.clone()).await?;
    if end == part.start {
        return Ok(Step { keys: 0, next: end });
    }
    bases::drop_bases(cx, repair, leader, Span { end, ..part }).await
}
