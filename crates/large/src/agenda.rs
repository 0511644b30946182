//! Chooses the bundles that a collector looks at: those that the ranges which its node leads have [flagged](DirtyBundle).
//!
//! Format 4 left no flags, and a forced recovery may lose them. So a collector also *walks* each stretch of bundles that it
//! comes to lead, once after it has started or heard of a recovery. A bundle that it meets so is looked at until it is
//! finished, as a flagged one is.

use crate::{BundleId, calls::Store, layout};
use oncekv_service::{Request, Response};
use oncekv_types::{BundleName, DirtyBundle, DirtyBundles, Error, Key, NodeId, ScanEntry, Span};
use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};
use tokio::time::Instant;

const PAGES_IN_A_ROUND: usize = 64;
/// Of those that the walk meets.
pub(crate) const BUNDLES_IN_A_ROUND: usize = 1000;
/// An entry of format 4 that was still in a log at the start may replace a manifest behind the first walk, and leaves no flag.
const WALK_AGAIN_AFTER: Duration = Duration::from_secs(600);

pub(crate) struct Agenda {
    /// Where the next page of flags begins.
    next_flag: Vec<u8>,
    /// As of the last round.
    recoveries: u64,
    /// In order. They include all that this node doesn't lead.
    unwalked: Vec<Span>,
    /// Where the walk goes on.
    next_key: Key,
    /// When all is to be walked once more.
    again_at: Option<Instant>,
    /// The walk has met these, and they may have no flag.
    unfinished: VecDeque<BundleId>,
}

/// What one round looks at.
#[derive(Default)]
pub(crate) struct Due {
    flags: Vec<DirtyBundle>,
    met: BTreeSet<BundleId>,
}

impl Due {
    pub fn bundles(&self) -> impl Iterator<Item = BundleId> {
        self.flags.iter().map(|flag| flag.bundle.into()).chain(self.met.iter().copied())
    }
}

impl Default for Agenda {
    fn default() -> Self {
        let (next_flag, next_key, unfinished) = Default::default();
        let again_at = Some(Instant::now() + WALK_AGAIN_AFTER);
        Self { next_flag, recoveries: 0, unwalked: vec![layout::all_bundles()], next_key, again_at, unfinished }
    }
}

impl Agenda {
    /// What it has added to `due` counts even if it fails.
    pub async fn begin_round(&mut self, store: &Store, node: NodeId, due: &mut Due) -> Result<(), Error> {
        due.met.extend(self.unfinished.drain(..self.unfinished.len().min(BUNDLES_IN_A_ROUND / 2)));
        let DirtyBundles { flags, next, recoveries, .. } = store.dirty_bundles(self.next_flag.clone()).await?;
        (due.flags, self.next_flag) = (flags, next);
        let has_recovered = std::mem::replace(&mut self.recoveries, recoveries) != recoveries;
        let is_due_again = self.again_at.take_if(|at| *at <= Instant::now()).is_some();
        if is_due_again || has_recovered {
            self.unwalked = vec![layout::all_bundles()];
        }
        self.walk(store, node, &mut due.met).await
    }

    /// `finished` have no piece that is unwanted, and can get none but by an entry that flags them anew.
    pub async fn end_round(&mut self, store: &Store, due: Due, finished: &BTreeSet<BundleId>) -> Result<(), Error> {
        let waiting = BTreeSet::from_iter(self.unfinished.iter().copied());
        self.unfinished.extend(due.met.difference(finished).filter(|bundle| !waiting.contains(bundle)));
        let clean = Vec::from_iter(due.flags.into_iter().filter(|flag| finished.contains(&flag.bundle.into())));
        if !clean.is_empty() {
            store.service().call(Request::CleanBundles(clean)).await?;
        }
        Ok(())
    }

    async fn walk(&mut self, store: &Store, node: NodeId, met: &mut BTreeSet<BundleId>) -> Result<(), Error> {
        let ahead = layout::all_bundles().from(&self.next_key);
        let routes =
            if ahead.is_empty() || self.unwalked.is_empty() { Vec::new() } else { store.routes(&ahead).await? };
        let led = routes.iter().filter(|route| route.leader == Some(node)).map(|it| it.range.span.intersection(&ahead));
        let parts = led.flat_map(|led| self.unwalked.iter().map(move |span| span.intersection(&led)));
        let mut pages = 0;
        for part in Vec::from_iter(parts.filter(|part| !part.is_empty())) {
            let mut rest = Some(part);
            while let Some(span) = rest.take() {
                if pages >= PAGES_IN_A_ROUND || met.len() >= BUNDLES_IN_A_ROUND {
                    self.next_key = span.start;
                    return Ok(());
                }
                // A range that fails is left for the next pass.
                self.next_key = span.end.clone();
                let page;
                (page, rest) = store.page(span.clone(), Some(layout::by_bundle()), false).await?;
                pages += 1;
                let bundle = |entry: &ScanEntry| BundleName::of_key(entry.key());
                met.extend(page.iter().filter_map(bundle).map(BundleId::from));
                self.note_walked(&Span { end: rest.as_ref().map_or(span.end, |rest| rest.start.clone()), ..span });
            }
        }
        self.next_key = Key::default();
        Ok(())
    }

    fn note_walked(&mut self, walked: &Span) {
        let around = |span: &Span| {
            [span.intersection(&Span { end: walked.start.clone(), ..Span::all() }), span.from(&walked.end)]
        };
        self.unwalked = self.unwalked.iter().flat_map(around).filter(|span| !span.is_empty()).collect();
    }
}

impl Store {
    async fn dirty_bundles(&self, from: Vec<u8>) -> Result<DirtyBundles, Error> {
        match self.service().call(Request::DirtyBundles(from)).await? {
            Response::DirtyBundles(page) => Ok(page),
            other => panic!("a request for flags was answered with {other:?}"),
        }
    }

    /// The ids of all the bundle's runs that have pieces.
    pub(crate) async fn runs(&self, bundle: BundleId) -> Result<Vec<u64>, Error> {
        let mut runs = Vec::new();
        for span in self.by_range(bundle.pieces()).await? {
            let mut rest = Some(span);
            while let Some(span) = rest {
                let page;
                (page, rest) = self.page(span, Some(layout::by_run()), false).await?;
                let run = |entry: &ScanEntry| BundleId::of_entry(entry.key())?.1;
                runs.extend(page.iter().filter_map(run));
            }
        }
        runs.dedup();
        Ok(runs)
    }
}
