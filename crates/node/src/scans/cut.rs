//! Where the snapshots of one point in time are.

use crate::env::Env;
use oncekv_types::{Key, NodeId, SnapshotId, Span, Unique};
use oncekv_wire::{Holder, Op};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// Keys that one node serves. They begin where the stretch before ends.
#[derive(Clone, PartialEq, Eq)]
pub struct Stretch {
    pub end: Key,
    pub node: NodeId,
}

pub struct Cut {
    /// In key order. Cuts share them while no leader changes.
    pub stretches: Arc<[Stretch]>,
    /// Each node's snapshot.
    pub parts: Vec<(NodeId, Unique)>,
    /// The batches that it shows, though snapshots still have their intents.
    pub shown_early: BTreeSet<Holder>,
}

impl Cut {
    /// The node and part that hold the key, and where their stretch ends.
    pub fn locate(&self, key: &Key) -> Option<(NodeId, Unique, Key)> {
        let stretch = self.stretches.get(self.stretches.partition_point(|stretch| stretch.end <= *key))?;
        let &(node, part) = self.parts.iter().find(|(node, _)| *node == stretch.node)?;
        Some((node, part, stretch.end.clone()))
    }

    /// In key order, those that make up a part of its span.
    pub fn snapshots(&self, span: &Span) -> Vec<(Span, SnapshotId)> {
        let (mut rest, mut snapshots) = (span.clone(), Vec::new());
        while !rest.is_empty() {
            let (node, part, end) = self.locate(&rest.start).expect("the cut covers the span");
            let start = std::mem::replace(&mut rest.start, end.clone());
            snapshots.push((Span { start, end }.intersection(span), SnapshotId { node, part }));
        }
        snapshots
    }

    /// The last scan to let go of it closes its parts.
    pub fn release(self: Arc<Self>, env: &mut Env) {
        Arc::into_inner(self).into_iter().for_each(|cut| tell(env, &cut.parts, Op::ClosePart));
    }
}

pub fn tell(env: &mut Env, parts: &[(NodeId, Unique)], op: fn(Unique) -> Op) {
    parts.iter().for_each(|&(node, part)| _ = env.call(node, op(part)));
}

/// Lays the spans that nodes claim end to end, from the start of a scan.
pub struct Cover {
    /// What is not covered yet.
    rest: Span,
    stretches: Vec<Stretch>,
    /// Claims that begin further on, by their start.
    ahead: BTreeMap<Key, Stretch>,
}

impl Cover {
    pub fn new(span: &Span) -> Self {
        Self { rest: span.clone(), stretches: Vec::new(), ahead: BTreeMap::new() }
    }

    pub fn add(&mut self, node: NodeId, spans: Vec<Span>) {
        self.ahead.extend(spans.into_iter().map(|span| (span.start, Stretch { end: span.end, node })));
        while let Some(stretch) = self.ahead.remove(&self.rest.start) {
            self.rest.start = stretch.end.clone();
            self.stretches.push(stretch);
        }
    }

    /// The first key that nobody has claimed.
    pub fn gap(&self) -> Option<&Key> {
        (!self.rest.is_empty()).then_some(&self.rest.start)
    }

    pub fn into_stretches(self) -> Vec<Stretch> {
        self.stretches
    }
}
