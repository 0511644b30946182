//! Lists what only a diverged target has, so that an operator can back it up or give it up.

use crate::{
    Divergence, Result, Site, Transport,
    join::Sites,
    listing::{Listing, is_change},
    site::plan_point,
};
use oncekv_api::copy::{Base, Entry, SourceState, State};
use oncekv_types::{CutView, Key, Point, Row, Span, Stamp, TAGS};
use std::collections::{BTreeMap, BTreeSet};

/// Something that following the source would take from the target.
#[derive(Clone, Debug, PartialEq)]
pub struct Loss {
    pub key: Key,
    pub kind: LossKind,
    /// For a delete or a destroyed version, it is the source's.
    pub row: Option<Row>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LossKind {
    /// The source has no row with its current value.
    Value,
    /// The same, for a kept version.
    Version,
    /// The same, for a row that has not been installed. No reader or backup sees it.
    Staged,
    /// The source still has the key.
    Delete,
    /// The source still has the version.
    Destroyed,
}

/// What a listing has shown besides.
pub(crate) struct Listed {
    /// Of the source, from before it was listed.
    pub point: Point,
    /// Neither site has lost a write since they were last equal.
    pub has_base: bool,
}

/// Tells of each in turn.
pub(crate) async fn list_losses<T: Transport>(
    (source, target): (&Site<T>, &Site<T>),
    sites: &Sites,
    each: &mut dyn FnMut(Loss),
) -> Result<Listed> {
    let (theirs, own) = (source.stamps(&source.span()).await?, target.open_cut(&target.span()).await?);
    let state = sites.own().map(|plan| plan.state);
    let is_upgraded = state == Some(State::Diverged(Divergence::EarlierMirror)) || sites.here.earlier_source.is_some();
    // The source has had all that the target had then. Whatever it lacks of that, its own clients have removed.
    let base = match sites.base() {
        Some(Base { source: SourceState::Cut(point), target }) => {
            (point.precedes(&theirs.ranges) && target.precedes(&own.ranges)).then_some((point, target))
        }
        _ => None,
    };
    let (comparison, span) = (Comparison { source, target, own: &own }, target.span());
    let list = async {
        let mut rows = match &base {
            Some((_, since)) => Listing::since(target, &own, [span.clone()], since),
            None => Listing::of(target, &own, [span.clone()]),
        };
        while let Some(page) = rows.page().await? {
            comparison.list_own(page, is_upgraded, each).await?;
        }
        let since = match &base {
            Some((then, since)) if !since.has_tombstones_in(&own.ranges) => {
                return comparison.list_missing(vec![span], Some(then), each).await;
            }
            Some((_, since)) => since,
            // The earlier mirror would have copied such a key again.
            None if is_upgraded => return Ok(()),
            None => &Point::default(),
        };
        let (mut changes, then) = (Listing::since(target, &own, [span], since), base.as_ref().map(|(then, _)| then));
        while let Some(page) = changes.page().await? {
            let changes = page.into_iter().filter(is_change);
            let spans = match then {
                // A put leaves no sign of a destroyed value before it.
                Some(_) => rows_of(changes.map(|entry| entry.position.client_key())),
                // A version that the target lacks may just be new.
                None => {
                    let deletes = changes.filter(|entry| entry.row.is_none() && !entry.position.is_in_history());
                    deletes.map(|entry| Span::only(&entry.position)).collect()
                }
            };
            comparison.list_missing(spans, then, each).await?;
        }
        Ok(())
    };
    target.using_cut(&own.cursor, list).await.map(|()| Listed { point: plan_point(&theirs), has_base: base.is_some() })
}

struct Comparison<'a, T> {
    source: &'a Site<T>,
    target: &'a Site<T>,
    /// The target's. The source's are brief.
    own: &'a CutView,
}

fn has_value(entry: &Entry) -> bool {
    entry.row.is_some() && entry.position.order().is_none_or(|order| !order.is_marker)
}

/// Where these keys' values and kept versions lie, in key order.
fn rows_of(keys: impl Iterator<Item = Key>) -> Vec<Span> {
    let mut spans =
        Vec::from_iter(BTreeSet::from_iter(keys).iter().flat_map(|it| [Span::only(it), it.kept_versions()]));
    spans.sort_by(|one, other| one.start.cmp(&other.start));
    spans
}

fn by_key(entries: impl IntoIterator<Item = Entry>) -> BTreeMap<Key, Vec<Entry>> {
    let mut keys = BTreeMap::<_, Vec<_>>::new();
    for entry in entries.into_iter().filter(|entry| has_value(entry) && is_change(entry)) {
        keys.entry(entry.position.client_key()).or_default().push(entry);
    }
    keys
}

/// What the target has removed of one key since the sites were equal. The source's range then had at most this stamp.
fn removed<'a>(theirs: &'a [Entry], own: &[Entry], then: Stamp) -> Vec<(LossKind, &'a Entry)> {
    let id = |entry: &Entry| entry.row.as_ref().map(|row| row.first_version);
    let (ids, places) =
        (BTreeSet::from_iter(own.iter().map(id)), BTreeSet::from_iter(own.iter().map(|it| &it.position)));
    let is_current = |entry: &Entry| !entry.position.is_in_history();
    let is_new = |own: &Entry| theirs.iter().all(|it| id(it) != id(own));
    let is_overwritten = own.iter().any(|it| is_current(it) && it.row.iter().all(|row| !row.is_named) && is_new(it));
    let is_displaced = |entry: &Entry| entry.stamps.0 <= then && !places.contains(&entry.position);
    let kind = |entry: &Entry| match is_current(entry) {
        true if is_displaced(entry) => Some(LossKind::Delete),
        // Its new value is listed.
        true if is_overwritten => None,
        _ => (entry.stamps.1 <= then && !ids.contains(&id(entry))).then_some(LossKind::Destroyed),
    };
    let mut removed = Vec::from_iter(theirs.iter().filter_map(|entry| Some((kind(entry)?, entry))));
    if removed.is_empty() {
        // It has destroyed a marker, and so brought this back.
        removed.extend(theirs.iter().filter(|it| is_displaced(it)).map(|entry| (LossKind::Destroyed, entry)));
    }
    removed
}

impl<T: Transport> Comparison<'_, T> {
    /// `None` if there are no spans. They are in key order.
    async fn cut_of_source(&self, spans: &[Span]) -> Result<Option<CutView>> {
        let Some((first, last)) = spans.first().zip(spans.last()) else { return Ok(None) };
        self.source.open_cut(&Span { start: first.start.clone(), end: last.end.clone() }).await.map(Some)
    }

    /// Those of the target's rows whose values the source has under no row of their keys.
    async fn list_own(&self, mut page: Vec<Entry>, is_upgraded: bool, each: &mut dyn FnMut(Loss)) -> Result<()> {
        page.retain(has_value);
        let spans = rows_of(page.iter().map(|entry| entry.position.installed().client_key()));
        let (Some(cut), mut theirs) = (self.cut_of_source(&spans).await?, BTreeMap::<_, Vec<_>>::new()) else {
            return Ok(());
        };
        for entry in self.source.using_cut(&cut.cursor, Listing::of(self.source, &cut, spans).until(&Key::END)).await? {
            theirs.entry(entry.position.client_key()).or_default().extend(entry.row);
        }
        for Entry { position, row, is_mirrored, .. } in page {
            let (key, own) = (position.installed().client_key(), row.expect("it has a value"));
            let mut theirs = theirs.get(&key).into_iter().flatten();
            let has_its_tags = |it: &Row| it.attributes.get(TAGS) == own.attributes.get(TAGS);
            let is_same =
                |it: &Row| it.version == own.version || (it.first_version == own.first_version && has_its_tags(it));
            let replaces = |it: &Row| it.replaced_unix_ms.is_none() && it.modified_unix_ms > own.modified_unix_ms;
            let kind = match position {
                _ if theirs.clone().any(is_same) => continue,
                _ if position.is_staged_row() => LossKind::Staged,
                _ if position.is_in_history() => LossKind::Version,
                // The target is only behind: the earlier mirror would have replaced it next.
                _ if is_upgraded && is_mirrored && theirs.any(replaces) => continue,
                _ => LossKind::Value,
            };
            each(Loss { key, kind, row: Some(own) });
        }
        Ok(())
    }

    /// The source's rows in these spans that the target has had, and lacks. It has had those from before the point, or with none, all.
    async fn list_missing(&self, spans: Vec<Span>, since: Option<&Point>, each: &mut dyn FnMut(Loss)) -> Result<()> {
        let Some(cut) = self.cut_of_source(&spans).await? else { return Ok(()) };
        let list = async {
            let mut all = Listing::of(self.source, &cut, spans);
            while let Some(page) = all.page().await? {
                let theirs = by_key(page);
                let own =
                    by_key(Listing::of(self.target, self.own, rows_of(theirs.keys().cloned())).until(&Key::END).await?);
                for (key, theirs) in &theirs {
                    let then = since.map_or(Stamp(u64::MAX), |point| point.upper_bound(key));
                    for (kind, entry) in removed(theirs, own.get(key).map_or(&[], Vec::as_slice), then) {
                        each(Loss { key: key.clone(), kind, row: entry.row.clone() });
                    }
                }
            }
            Ok(())
        };
        self.source.using_cut(&cut.cursor, list).await
    }
}
