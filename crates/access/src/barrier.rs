//! Has every range decide the entries that its leaders have proposed so far.
//!
//! A leader that has lost its majority may have left a write in some log, and no node can say that it won't commit.
//! Once a later entry of that range has committed, the write has either applied or never will.

use futures_util::{StreamExt, TryStreamExt, stream};
use oncekv_types::{Error, Key, Request, Response, Service, Span};
use std::collections::BTreeSet;

const RANGES_AT_ONCE: usize = 256;

/// It fails with [`Error::OutcomeUnknown`] if any range can't commit.
pub(crate) async fn pass_all_ranges(service: &dyn Service) -> Result<(), Error> {
    let Ok(Response::Routes { routes, .. }) = service.call(Request::Routes(Span::all())).await else {
        return Err(Error::OutcomeUnknown);
    };
    // The routes may be stale, so they only divide the work.
    let starts = routes.into_iter().map(|route| route.range.span.start);
    let bounds = Vec::from_iter(BTreeSet::from_iter(starts.chain([Key::default(), Key::END])));
    let spans = Vec::from_iter(bounds.windows(2).map(|pair| Span { start: pair[0].clone(), end: pair[1].clone() }));
    stream::iter(spans).map(Ok).try_for_each_concurrent(RANGES_AT_ONCE, |span| pass(service, span)).await
}

/// Each range gives its bounds as of its barrier, so no split or merge leaves a gap.
async fn pass(service: &dyn Service, mut span: Span) -> Result<(), Error> {
    while !span.is_empty() {
        let Ok(Response::CheckStarted { range, .. }) = service.call(Request::barrier(span.start)).await else {
            return Err(Error::OutcomeUnknown);
        };
        span.start = range.span.end;
    }
    Ok(())
}
