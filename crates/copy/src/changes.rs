//! Finds the rows that a pass has to stage, a batch at a time. It reads no value.
//!
//! With a point, those are the source's changes, and the differences in each history that has lost a version. Without one, they are
//! all that differs between the sites.

use crate::{
    Result, Site, Transport,
    listing::{LazyCut, Listing, Rows, is_change},
};
use oncekv_api::copy::{Entry, MAX_ROWS};
use oncekv_types::{CutView, Key, Order, Point, Row, Span};
use std::collections::{BTreeSet, VecDeque};

/// Of a batch's values, as clients see them. One that has a single key may have more.
pub(crate) const BATCH_BYTES: u64 = 4 << 20;
/// A history that has gained so much is compared, so that a pass which fails within it need not begin it again.
const LONG_HISTORY_BYTES: u64 = 64 << 20;

#[derive(Clone)]
pub(crate) struct Change {
    pub key: Key,
    pub order: Option<Order>,
    /// `None` removes it.
    pub row: Option<Row>,
    pub is_large: bool,
    /// The target is likely to have its value, in another row of the key.
    pub is_known: bool,
    /// The same, for the base of its delta.
    pub has_base: bool,
    /// The target has this very row, of a large value. Only its pieces are in doubt.
    pub is_present: bool,
}

impl Change {
    pub fn of(Entry { position, row, is_large, .. }: Entry) -> Self {
        Self {
            key: position.installed().client_key(),
            order: position.order(),
            row,
            is_large,
            is_known: is_large,
            has_base: true,
            is_present: false,
        }
    }

    pub fn has_value(&self) -> bool {
        self.row.is_some() && self.order.is_none_or(|order| !order.is_marker)
    }

    /// The size of its value, if that has to be read in a batch.
    pub fn wanted_bytes(&self) -> Option<u64> {
        Some(self.row.as_ref()?.size_bytes).filter(|_| self.has_value() && !self.is_known && !self.is_large)
    }

    /// Of its value, unless that is large.
    pub fn bytes(&self) -> u64 {
        self.row.as_ref().filter(|_| !self.is_large).map_or(0, |row| row.size_bytes)
    }
}

/// Each key's changes are in the order of its history.
pub(crate) struct Batch {
    pub changes: Vec<Change>,
    /// With this and the batches before it, all is staged up to this position.
    pub end: Key,
}

/// One key's changes that lie together, in the order of their positions.
struct Group {
    start: Key,
    changes: Vec<Change>,
    compares_history: bool,
}

pub(crate) struct Changes<'a, T> {
    source: (&'a Site<T>, &'a CutView),
    target: &'a LazyCut<T>,
    /// What is not among the `groups` yet.
    rest: Span,
    has_point: bool,
    listing: Listing<'a, T>,
    /// Of the span if there is no point, and otherwise of the groups' histories.
    at_target: Option<Listing<'a, T>>,
    /// Those at the source.
    histories: Option<Listing<'a, T>>,
    groups: VecDeque<Group>,
}

impl<'a, T: Transport> Changes<'a, T> {
    pub fn new(site: &'a Site<T>, cut: &'a CutView, target: &'a LazyCut<T>, span: Span, since: Option<&Point>) -> Self {
        let listing = match since {
            Some(point) => Listing::since(site, cut, [span.clone()], point),
            None => Listing::of(site, cut, [span.clone()]),
        };
        let (has_point, groups) = (since.is_some(), VecDeque::new());
        Self { source: (site, cut), target, rest: span, has_point, listing, at_target: None, histories: None, groups }
    }

    /// It may have no changes.
    pub async fn next(&mut self) -> Result<Option<Batch>> {
        match self.groups.is_empty() {
            true if self.rest.is_empty() => return Ok(None),
            true if self.has_point => self.list_changes().await?,
            true => self.compare().await?,
            false => {}
        }
        let (mut changes, mut bytes) = (Vec::new(), 0);
        while let Some(group) = self.groups.front_mut() {
            if std::mem::take(&mut group.compares_history) {
                let key = group.start.client_key();
                let [source, target] =
                    [&mut self.histories, &mut self.at_target].map(|it| it.as_mut().expect("it has both"));
                let (theirs, own) =
                    (source.installed(&key.history()).await?, target.with_staged(&key.history()).await?);
                // A pass may have failed before it had checked what it had staged.
                let kept = differences(theirs, &own, |own| own.position.is_staged_row());
                group.changes.retain(|change| change.order.is_none());
                group.changes.extend(kept);
            }
            bytes += group.changes.iter().map(Change::bytes).sum::<u64>();
            let is_full = bytes > BATCH_BYTES || changes.len() + group.changes.len() > MAX_ROWS;
            if (is_full || changes.iter().any(|it: &Change| it.is_large)) && !changes.is_empty() {
                break;
            }
            changes.extend(self.groups.pop_front().expect("it has one").changes.into_iter().rev());
        }
        Ok(Some(Batch { changes, end: self.groups.front().map_or(&self.rest.start, |group| &group.start).clone() }))
    }

    async fn list_changes(&mut self) -> Result<()> {
        self.rest.start = self.listing.page_end().await?;
        for entry in self.listing.until(&self.rest.start).await?.into_iter().filter(is_change) {
            let group = self.group_at(&entry.position);
            match entry.row.is_none() && entry.position.is_in_history() {
                true => group.compares_history = true,
                false => group.changes.push(Change::of(entry)),
            }
        }
        for Group { changes, compares_history, .. } in &mut self.groups {
            *compares_history |= changes.iter().map(Change::bytes).sum::<u64>() > LONG_HISTORY_BYTES;
            // It was the current value at the point, if the key had any.
            let oldest = changes.iter_mut().rfind(|change| change.order.is_some() && change.has_value());
            oldest.into_iter().for_each(|oldest| oldest.is_known = true);
        }
        let compared = self.groups.iter().filter(|group| group.compares_history);
        let histories = Vec::from_iter(compared.map(|group| group.start.client_key().history()));
        if !histories.is_empty() {
            self.at_target = Some(self.target.list(histories.clone()).await?);
            self.histories = Some(Listing::of(self.source.0, self.source.1, histories));
        }
        Ok(())
    }

    async fn compare(&mut self) -> Result<()> {
        let target = match &mut self.at_target {
            Some(listing) => listing,
            none => none.insert(self.target.list(vec![self.rest.clone()]).await?),
        };
        let end = self.listing.page_end().await?.min(target.page_end().await?);
        let window = Span { start: std::mem::replace(&mut self.rest.start, end.clone()), end };
        let (theirs, own) = (self.listing.installed(&window).await?, target.with_staged(&window).await?);
        for change in differences(theirs, &own, |_| true) {
            self.group_at(&change.key.row(change.order)).changes.push(change);
        }
        Ok(())
    }

    fn group_at(&mut self, position: &Key) -> &mut Group {
        if self.groups.back().is_none_or(|last| last.start.client_key() != position.client_key()) {
            self.groups.push_back(Group { start: position.clone(), changes: Vec::new(), compares_history: false });
        }
        self.groups.back_mut().expect("it has one")
    }
}

/// What would give the target the source's rows, in the order of their positions.
fn differences(mut source: Rows, target: &Rows, may_lack_pieces: fn(&Entry) -> bool) -> Vec<Change> {
    let name = |entry: &Entry| Some((entry.position.installed().client_key(), entry.row.as_ref()?.version));
    let known = BTreeSet::from_iter(target.values().filter_map(name));
    let mut present = BTreeSet::new();
    for (position, own) in target {
        let is_same = |(wanted, own): (&Row, &Row)| wanted.is_same_as(own) && (own.shares_date || !wanted.shares_date);
        match source.get(position) {
            Some(wanted) if wanted.row.as_ref().zip(own.row.as_ref()).is_some_and(is_same) => {
                let is_in_doubt = own.is_large && may_lack_pieces(own) && present.insert(position);
                if is_in_doubt { None } else { source.remove(position) }
            }
            Some(_) => None,
            None => source.insert(position.clone(), Entry { row: None, is_large: false, ..own.clone() }),
        };
    }
    let is_known = |entry: &Entry| entry.is_large || name(entry).is_some_and(|name| known.contains(&name));
    let change = |(position, entry)| Change {
        is_known: is_known(&entry),
        is_present: present.contains(&position),
        ..Change::of(entry)
    };
    let mut changes = Vec::from_iter(source.into_iter().map(change));
    let keys = BTreeSet::from_iter(known.into_iter().map(|(key, _)| key));
    for group in changes.chunk_by_mut(|one, next| one.key == next.key) {
        let oldest = group.iter_mut().rfind(|change| change.has_value());
        oldest.into_iter().for_each(|oldest| oldest.has_base = keys.contains(&oldest.key));
    }
    changes
}
