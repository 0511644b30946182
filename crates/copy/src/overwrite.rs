//! Lists what only a diverged target has, so that an operator can back it up or give it up.

use crate::{
    Divergence, Result, Site, Transport,
    join::Sites,
    listing::{Listing, is_change},
};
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
    let mut has_lost = state == Some(State::Diverged(Divergence::SourceLostWrites));
    // The source has had all that the target had then. Whatever it lacks of that, its own clients have removed.
    let since = match sites.base() {
        Some(Base { source: SourceState::Cut(point), target }) => {
            has_lost |= !point.precedes(&theirs.ranges);
            Some(target).filter(|target| !has_lost && target.precedes(&own.ranges))
        }
        _ => None,
    };
    let list = async {
        let mut listing = match &since {
            Some(point) => Listing::since(target, &own, &target.span(), point),
            None => Listing::of(target, &own, [target.span()]),
        };
        while let Some(mut page) = listing.page().await? {
            page.retain(|entry| match entry.row {
                Some(_) => entry.position.order().is_none_or(|order| !order.is_marker),
                None => is_change(entry) && !entry.position.is_in_history(),
            });
            let theirs =
                rows_of(source, page.iter().map(|entry| entry.position.installed().client_key()).collect()).await?;
            page.into_iter().filter_map(|entry| loss(entry, &theirs, has_lost)).for_each(&mut *each);
        }
        Ok(())
    };
    target.using_cut(&own.cursor, list).await.map(|()| crate::site::plan_point(&theirs))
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

fn loss(entry: Entry, source: &BTreeMap<Key, Vec<Row>>, has_lost: bool) -> Option<Loss> {
    let (key, Entry { position, row, is_mirrored, .. }) = (entry.position.installed().client_key(), entry);
    let theirs = source.get(&key).map_or(&[][..], Vec::as_slice);
    let current = theirs.first().filter(|row| row.replaced_unix_ms.is_none());
    let kind = match &row {
        None => current.map(|_| LossKind::Delete)?,
        Some(own) if theirs.iter().any(|it| it.version == own.version || it.first_version == own.first_version) => {
            return None;
        }
        Some(_) if position.is_staged_row() => LossKind::Staged,
        Some(_) if position.is_in_history() => LossKind::Version,
        // It came from the source, whose clients have replaced it since. So the target is only behind.
        Some(own)
            if is_mirrored && !has_lost && current.is_some_and(|it| it.modified_unix_ms > own.modified_unix_ms) =>
        {
            return None;
        }
        Some(_) => LossKind::Value,
    };
    Some(Loss { key, kind, row })
}
