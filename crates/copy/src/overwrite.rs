//! Lists what only a diverged target has, so that an operator can back it up or give it up.

use crate::{Divergence, Result, Site, Transport, join::Sites, listing::Listing};
use oncekv_api::copy::{Base, Entry, SourceState, State};
use oncekv_types::{CutView, Key, Point, Row, Span};
use std::collections::{BTreeMap, BTreeSet};

/// Something that following the source would take from the target.
#[derive(Clone, Debug, PartialEq)]
pub struct Loss {
    pub key: Key,
    pub kind: LossKind,
    /// `None` for a delete.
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
}

/// Tells of each in turn. Also gives a point of the source from before it was listed.
pub(crate) async fn list_losses<T: Transport>(
    (source, target): (&Site<T>, &Site<T>),
    sites: &Sites,
    each: &mut dyn FnMut(Loss),
) -> Result<Point> {
    let (theirs, own) = (source.stamps(&source.span()).await?, target.open_cut(&target.span()).await?);
    let state = sites.own().map(|plan| plan.state);
    let is_upgraded = state == Some(State::Diverged(Divergence::EarlierMirror)) || sites.here.earlier_source.is_some();
    // The source has had all that the target had then. Whatever it lacks of that, its own clients have removed.
    let since = match sites.base() {
        Some(Base { source: SourceState::Cut(point), target }) => {
            (point.precedes(&theirs.ranges) && target.precedes(&own.ranges)).then_some((target, point))
        }
        _ => None,
    };
    let list = async {
        let mut listing = match &since {
            Some((point, _)) => Listing::since(target, &own, &target.span(), point),
            None => Listing::of(target, &own, [target.span()]),
        };
        while let Some(mut page) = listing.page().await? {
            page.retain(|entry| entry.row.is_some() && entry.position.order().is_none_or(|order| !order.is_marker));
            let theirs =
                rows_of(source, page.iter().map(|entry| entry.position.installed().client_key()).collect()).await?;
            page.into_iter().filter_map(|entry| loss(entry, &theirs, is_upgraded)).for_each(&mut *each);
        }
        let mut delete = |key| each(Loss { key, kind: LossKind::Delete, row: None });
        match &since {
            Some((point, then)) if !point.has_tombstones_in(&own.ranges) => {
                list_missing(source, then, (target, &own), &mut delete).await
            }
            // The earlier mirror would have copied such a key again.
            None if is_upgraded => Ok(()),
            _ => list_deleted(source, (target, &own), since.as_ref().map(|(point, _)| point), &mut delete).await,
        }
    };
    target.using_cut(&own.cursor, list).await.map(|()| crate::site::plan_point(&theirs))
}

/// The keys that the source has, and that the target remembers to have deleted.
async fn list_deleted<T: Transport>(
    source: &Site<T>,
    (target, cut): (&Site<T>, &CutView),
    since: Option<&Point>,
    each: &mut dyn FnMut(Key),
) -> Result<()> {
    let mut listing = Listing::since(target, cut, &target.span(), since.unwrap_or(&Point::default()));
    while let Some(page) = listing.page().await? {
        let deleted = page.into_iter().filter(|entry| entry.row.is_none() && !entry.position.is_hidden());
        let theirs = rows_of(source, deleted.map(|entry| entry.position).collect()).await?;
        theirs.into_iter().filter(|(_, rows)| current(rows).is_some()).for_each(|(key, _)| each(key));
    }
    Ok(())
}

/// The same, for a target that has forgotten: those that it lacks, though the source has not changed them since they were equal.
async fn list_missing<T: Transport>(
    source: &Site<T>,
    since: &Point,
    (target, own): (&Site<T>, &CutView),
    each: &mut dyn FnMut(Key),
) -> Result<()> {
    let (span, cut) = (source.span(), source.open_cut(&source.span()).await?);
    let list = async {
        let (mut all, mut changed) =
            (Listing::of(source, &cut, [span.clone()]), Listing::since(source, &cut, &span, since));
        while let Some(page) = all.page().await? {
            let mut keys = BTreeSet::from_iter(page.into_iter().map(|it| it.position).filter(|it| !it.is_hidden()));
            let Some(end) = keys.last().map(Key::successor) else { continue };
            changed.until(&end).await?.iter().for_each(|entry| _ = keys.remove(&entry.position));
            let present = Listing::of(target, own, keys.iter().map(Span::only)).until(&Key::END).await?;
            present.iter().for_each(|entry| _ = keys.remove(&entry.position));
            keys.into_iter().for_each(&mut *each);
        }
        Ok(())
    };
    source.using_cut(&cut.cursor, list).await
}

fn current(rows: &[Row]) -> Option<&Row> {
    rows.first().filter(|row| row.replaced_unix_ms.is_none())
}

/// Each key's rows, with the current value first.
async fn rows_of<T: Transport>(site: &Site<T>, keys: BTreeSet<Key>) -> Result<BTreeMap<Key, Vec<Row>>> {
    let (Some(first), mut rows) = (keys.first(), BTreeMap::<_, Vec<_>>::new()) else { return Ok(BTreeMap::new()) };
    let mut spans = Vec::from_iter(keys.iter().flat_map(|key| [Span::only(key), key.kept_versions()]));
    spans.sort_by(|one, other| one.start.cmp(&other.start));
    let end = spans.last().expect("it has a key").end.clone();
    let cut: CutView = site.open_cut(&Span { start: first.clone(), end }).await?;
    for entry in site.using_cut(&cut.cursor, Listing::of(site, &cut, spans).until(&Key::END)).await? {
        rows.entry(entry.position.client_key()).or_default().extend(entry.row);
    }
    Ok(rows)
}

fn loss(entry: Entry, source: &BTreeMap<Key, Vec<Row>>, is_upgraded: bool) -> Option<Loss> {
    let (key, own) = (entry.position.installed().client_key(), entry.row?);
    let theirs = source.get(&key).map_or(&[][..], Vec::as_slice);
    let is_replaced = current(theirs).is_some_and(|it| it.modified_unix_ms > own.modified_unix_ms);
    let kind = match entry.position {
        _ if theirs.iter().any(|it| it.version == own.version || it.first_version == own.first_version) => return None,
        position if position.is_staged_row() => LossKind::Staged,
        position if position.is_in_history() => LossKind::Version,
        // The target is only behind: the earlier mirror would have replaced it next.
        _ if is_upgraded && entry.is_mirrored && is_replaced => return None,
        _ => LossKind::Value,
    };
    Some(Loss { key, kind, row: Some(own) })
}
