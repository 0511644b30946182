//! Has every range of a span take one step.
//!
//! A leader that has lost its majority may have left a write in some log, and no node can say that it won't commit.
//! Once a later entry of that range has committed, the write has either applied or never will.

use futures_util::{StreamExt, TryStreamExt, stream};
use oncekv_service::{Request, Response, Service};
use oncekv_types::{Error, Span};
use std::collections::BTreeSet;

const RANGES_AT_ONCE: usize = 256;

/// Has every range decide the entries that its leaders have proposed so far.
pub(crate) async fn pass_all_ranges(service: &dyn Service) -> Result<(), Error> {
    pass_ranges(service, Span::all(), |span| Request::barrier(span.start)).await
}

/// `step` is for the first range of its span. It fails with [`Error::OutcomeUnknown`] if any range can't commit.
pub(crate) async fn pass_ranges(
    service: &dyn Service,
    span: Span,
    step: impl Fn(Span) -> Request + Copy,
) -> Result<(), Error> {
    ask_ranges(service, span, step).await.map(drop)
}

/// The same, with their answers in any order.
pub(crate) async fn ask_ranges(
    service: &dyn Service,
    span: Span,
    step: impl Fn(Span) -> Request + Copy,
) -> Result<Vec<Response>, Error> {
    let Ok(Response::Routes { routes, .. }) = service.call(Request::Routes(span.clone())).await else {
        return Err(Error::OutcomeUnknown);
    };
    // The routes may be stale, so they only divide the work.
    let starts = routes.into_iter().map(|route| route.range.span.start).filter(|start| span.contains(start));
    let bounds = Vec::from_iter(BTreeSet::from_iter(starts.chain([span.start.clone(), span.end.clone()])));
    let spans = Vec::from_iter(bounds.windows(2).map(|pair| Span { start: pair[0].clone(), end: pair[1].clone() }));
    stream::iter(spans).map(|span| pass(service, span, step)).buffer_unordered(RANGES_AT_ONCE).try_concat().await
}

/// Each range gives its bounds as of its step, so no split or merge leaves a gap.
async fn pass(service: &dyn Service, mut span: Span, step: impl Fn(Span) -> Request) -> Result<Vec<Response>, Error> {
    let mut answers = Vec::new();
    while !span.is_empty() {
        let answer = service.call(step(span.clone())).await.map_err(|_| Error::OutcomeUnknown)?;
        span.start = match &answer {
            Response::CheckStarted { range, .. } => range.span.end.clone(),
            Response::Step(step) => step.next.clone(),
            Response::Copies(copies) => copies.next.clone(),
            _ => return Err(Error::OutcomeUnknown),
        };
        answers.push(answer);
    }
    Ok(answers)
}
