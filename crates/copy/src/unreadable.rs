//! Sends the values again that the target can no longer read. A row outlives the bytes that a dead drive has taken, so no
//! comparison of rows finds those.
//!
//! Invariant: only a part's worker sends one, after a whole pass and from that pass's cut. So it replaces no newer row.

use crate::{
    Error, Event, Result, Transport,
    changes::Change,
    listing::{Listing, is_change},
    transfer::Transfer,
};
use futures_util::future::join_all;
use oncekv_types::Span;
use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

/// In each round, which waits for it.
const READS_FOR: Duration = Duration::from_secs(1);
const ROWS_AT_ONCE: usize = 16;

/// The positions whose values this process has yet to have read.
#[derive(Default)]
pub(crate) struct Unchecked {
    /// In key order.
    spans: RefCell<Vec<Span>>,
    has_shrunk: Cell<bool>,
}

impl Unchecked {
    pub fn set(&self, span: Span) {
        self.spans.replace(vec![span]);
    }

    /// Since the last call.
    pub fn has_shrunk(&self) -> bool {
        self.has_shrunk.take()
    }

    fn first_within(&self, part: &Span) -> Option<Span> {
        self.spans.borrow().iter().map(|span| span.intersection(part)).find(|span| !span.is_empty())
    }

    fn remove(&self, done: Span) {
        let around =
            |span: Span| [Span { end: done.start.clone().min(span.end.clone()), ..span.clone() }, span.from(&done.end)];
        self.spans.replace(self.spans.take().into_iter().flat_map(around).filter(|span| !span.is_empty()).collect());
        self.has_shrunk.set(true);
    }
}

impl<T: Transport> Transfer<'_, T> {
    /// A failure stops no round, and its rows wait for the next check: the source may have lost that value too.
    pub async fn resend_unreadable(&self) {
        if let Err(error) = self.check_next_rows().await {
            self.shared.tell(Event::Trouble(Error::Passing(format!("can't replace an unreadable value: {error}"))));
        }
    }

    async fn check_next_rows(&self) -> Result<()> {
        let (unchecked, deadline) = (&self.shared.unchecked, self.shared.now() + READS_FOR);
        while let Some(span) = unchecked.first_within(&self.writer.span).filter(|_| self.shared.now() < deadline) {
            let mut listing = Listing::of(self.source, self.cut, [span.clone()]);
            let end = listing.page_end().await?.min(span.end.clone());
            let entries = Vec::from_iter(listing.until(&end).await?.into_iter().filter(is_change));
            for entries in entries.chunks(ROWS_AT_ONCE) {
                let changes = entries.iter().cloned().map(Change::of).filter(Change::has_value);
                let results = join_all(changes.map(|change| self.resend_if_unreadable(change))).await;
                unchecked.remove(Span { end: entries[entries.len() - 1].position.successor(), ..span.clone() });
                results.into_iter().collect::<Result<()>>()?;
                if self.shared.now() >= deadline {
                    return Ok(());
                }
            }
            unchecked.remove(Span { end, ..span });
        }
        Ok(())
    }

    async fn resend_if_unreadable(&self, change: Change) -> Result<()> {
        let _job = self.shared.jobs.acquire().await;
        match self.writer.site.can_read(&change.key, change.order).await? {
            true => Ok(()),
            false => self.stage_whole(change).await,
        }
    }
}
