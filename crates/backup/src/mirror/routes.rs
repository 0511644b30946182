//! Where a prefix is cut into parts: at bounds of the source's ranges, into two to four parts for each of its nodes.

use super::link::Site;
use crate::{plan, span::Span};
use anyhow::{Context, Result};
use std::collections::HashSet;
use tokio::time::Instant;

pub const MOST_PARTS: usize = 1000;

pub struct Routes {
    pub read_at: Instant,
    /// Of the source's ranges, in order.
    starts: Vec<String>,
    nodes: usize,
}

impl Routes {
    pub async fn read(source: &Site) -> Result<Self> {
        let hints = plan::routes(&source.client, &source.prefix).await.context(source.name)?;
        let ranges = plan::ranges(hints.routes, &source.prefix)?;
        let nodes = ranges.iter().flat_map(|range| &range.nodes).collect::<HashSet<_>>().len();
        Ok(Self { read_at: Instant::now(), starts: ranges.into_iter().map(|it| it.span.start).collect(), nodes })
    }

    /// `None` if the span is narrow enough for one part.
    pub fn split_key(&self, span: &Span) -> Option<String> {
        let inner = Vec::from_iter(self.starts.iter().filter(|start| **start != span.start && span.contains(start)));
        inner
            .get(inner.len() / 2)
            .filter(|_| (inner.len() + 1) * 2 * self.nodes.min(MOST_PARTS / 4) > self.starts.len())
            .map(|&key| key.clone())
    }

    /// What all its splits would leave of the span.
    pub fn parts(&self, span: Span) -> Vec<Span> {
        let Some(key) = self.split_key(&span) else { return vec![span] };
        let halves = [Span { start: span.start, end: key.clone() }, Span { start: key, end: span.end }];
        halves.map(|half| self.parts(half)).concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_source_of_very_many_nodes_is_cut_into_no_more_parts_than_a_mirror_may_have() {
        for ranges in [999, 1499, 2000, 9000] {
            let starts = (0..ranges).map(|number| format!("{number:05}")).collect();
            let parts = Routes { read_at: Instant::now(), starts, nodes: 900 }.parts(Span::default()).len();
            assert!((MOST_PARTS / 2..=MOST_PARTS).contains(&parts), "{parts} parts for {ranges} ranges");
        }
    }
}
