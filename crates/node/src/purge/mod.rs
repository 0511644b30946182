//! A node's parts in `oncekv purge`: first each [`step`] in the ranges that it leads, and then [`Purges`].

mod bases;
mod bounds;
mod local;
mod names;
mod old_names;
mod rebase;
mod unmarked;

pub use bounds::trim;
pub use local::Purges;
pub use old_names::{erase_moves, list_moves};
pub use unmarked::Unmarked;

use crate::{
    reads::{self, Sources},
    task::Served,
    upkeep::erase_tombstones,
    writes::Leader,
};
use oncekv_types::{Span, Stamp, Step, VersionsLeft};
use oncekv_wire::RowKind;

/// The keys that it passes keep nothing of what was deleted or overwritten before it began. Unless the purge covers them,
/// that holds only for what other keys had.
pub async fn step(
    Sources { cx, router, repair, .. }: Sources<'_>,
    leader: &Leader,
    passed: &Unmarked,
    span: Span,
    is_covered: bool,
    names_up_to: Option<Stamp>,
    keeps_moves: bool,
) -> Served<(Step, VersionsLeft)> {
    let part = reads::confirm(cx, &span).await?;
    let mut end = part.end.clone();
    if is_covered {
        end = leader.installs.drop_outside_copies(cx, part.clone()).await?;
    } else if let Some(up_to) = names_up_to {
        end = old_names::erase_all_up_to(cx, router, part.clone(), up_to).await?;
    }
    if end == span.start {
        return Ok((Step { keys: 0, next: end }, VersionsLeft::default()));
    }
    for kind in RowKind::ALL.iter().filter(|_| is_covered) {
        let part = Span { start: part.start.clone(), end };
        end = match kind {
            RowKind::Tombstone => erase_tombstones(cx, part, |_| true).await?,
            // It names only its range's bound.
            RowKind::DirtyBundle => part.end,
            // Dropping the bases begins with a wait for these.
            RowKind::Intent => part.end,
            RowKind::Move if keeps_moves => part.end,
            RowKind::Move => old_names::erase_moves_from(cx, router, part).await?,
            RowKind::Receipt => names::drop_names(cx, part).await?,
        };
        if end == span.start {
            return Ok((Step { keys: 0, next: end }, VersionsLeft::default()));
        }
    }
    bases::drop_bases(cx, repair, leader, passed, Span { end, ..part }, is_covered).await
}
