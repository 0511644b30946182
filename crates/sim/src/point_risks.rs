//! What may end a reader's point, by the manual. Any other 410 is a wrong answer.

use crate::{Cluster, secs};
use oncekv_placement::rescue::era;
use oncekv_service::Request;
use oncekv_types::Span;
use std::time::Duration;

/// A step of a purge has ended this long after a node was given it.
const STEP: Duration = secs(10);
/// A point outlasts fewer.
const FULL_STOPS: usize = 4;

#[derive(Default)]
pub(crate) struct PointRisks {
    /// A purge, a short index, a recovery or a rollback may have ended the points from before then.
    until: Duration,
    is_recovering: bool,
    has_recovered: bool,
    /// When each ended.
    pub full_stops: Vec<Duration>,
}

/// When a scan was sent, and the era of each range as its node then knew it.
#[derive(Clone, Default)]
pub(crate) struct Origin {
    pub sent: Duration,
    eras: Vec<(Span, u64)>,
}

impl PointRisks {
    /// Call it whenever a node is given the request, and at its answer.
    pub fn note_request(&mut self, request: &Request, now: Duration) {
        match request {
            Request::ForceRange { .. } => self.begin_recovery(),
            Request::DropBases(_) | Request::EraseMoves(_) | Request::PurgeStep { .. } => self.extend(now + STEP),
            _ => {}
        }
    }

    /// Its peers believe that until they count its node as down.
    pub fn note_short_index(&mut self, until: Duration) {
        self.extend(until + secs(2));
    }

    /// Or a rollback of all disks.
    pub fn begin_recovery(&mut self) {
        (self.is_recovering, self.has_recovered) = (true, true);
    }

    pub fn end_recovery(&mut self, now: Duration) {
        self.is_recovering = false;
        self.extend(now);
    }

    fn extend(&mut self, until: Duration) {
        self.until = self.until.max(until);
    }
}

impl Cluster {
    /// For a scan of the span that is sent to the node now.
    pub(crate) fn origin(&self, node: usize, span: &Span) -> Origin {
        Origin { sent: self.now, eras: self.eras(node, span) }
    }

    fn eras(&self, node: usize, span: &Span) -> Vec<(Span, u64)> {
        let Some(process) = &self.machines[node].process else { return Vec::new() };
        let routes = process.node.routes();
        let ranges = routes.iter().map(|route| &route.range).filter(|range| range.span.overlaps(span));
        ranges.map(|range| (range.span.intersection(span), era(range.generation))).collect()
    }

    pub(crate) fn may_have_ended_point(&self, span: &Span, Origin { sent, eras }: &Origin) -> bool {
        let risks = &self.point_risks;
        // Its range has merged with one that was recovered.
        let is_later = |(part, now): (Span, u64)| eras.iter().any(|(old, then)| old.overlaps(&part) && *then < now);
        self.now - *sent >= self.shape.settings.keep_changes
            || risks.until > *sent
            || risks.is_recovering
            || risks.full_stops.iter().filter(|end| *end > sent).count() >= FULL_STOPS
            || (risks.has_recovered && self.nodes().flat_map(|node| self.eras(node, span)).any(is_later))
    }
}
