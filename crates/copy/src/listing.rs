//! Lists a cut's rows, a page at a time.

use crate::{Result, Site, Transport, site::beside};
use async_lock::OnceCell;
use oncekv_api::copy::{Entry, MAX_RECORD_BYTES, Read, RowPage};
use oncekv_types::{CutView, Key, Point, Selection, Span};
use std::collections::{BTreeMap, VecDeque};

/// By the positions that they have once they are installed.
pub(crate) type Rows = BTreeMap<Key, Entry>;

pub(crate) struct Listing<'a, T> {
    site: &'a Site<T>,
    cut: &'a CutView,
    /// In key order.
    unlisted: VecDeque<Selection>,
    listed: VecDeque<Entry>,
}

impl<'a, T: Transport> Listing<'a, T> {
    /// All rows of these spans, which are in key order.
    pub fn of(site: &'a Site<T>, cut: &'a CutView, spans: impl IntoIterator<Item = Span>) -> Self {
        Self::selecting(site, cut, spans.into_iter().map(|span| Selection { span, after: None }))
    }

    /// Those that have changed since the point, and the tombstones.
    pub fn since(site: &'a Site<T>, cut: &'a CutView, spans: impl IntoIterator<Item = Span>, point: &Point) -> Self {
        let select = |(span, stamp)| Selection { span, after: Some(stamp) };
        Self::selecting(site, cut, spans.into_iter().flat_map(|span| point.within(&span)).map(select))
    }

    fn selecting(site: &'a Site<T>, cut: &'a CutView, selections: impl Iterator<Item = Selection>) -> Self {
        let within = |it: Selection| Selection { span: it.span.intersection(&cut.span()), ..it };
        Self {
            site,
            cut,
            unlisted: selections.map(within).filter(|it| !it.span.is_empty()).collect(),
            listed: [].into(),
        }
    }

    /// Lists one more page.
    async fn fill(&mut self) -> Result<()> {
        let (held, snapshot) = self.cut.locate(&self.unlisted[0].span.start);
        let (mut selections, mut bytes) = (Vec::new(), 0);
        for Selection { span, after } in self.unlisted.iter().take_while(|it| it.span.start < held.end) {
            let selection = Selection { span: span.intersection(&held), after: *after };
            bytes += minicbor::len(&selection);
            if bytes > MAX_RECORD_BYTES / 2 {
                break;
            }
            selections.push(selection);
        }
        let end = selections.last().expect("no selection is so long").span.end.clone();
        let RowPage { entries, next } =
            self.site.take(&mut self.site.read(&held.start, &Read::List(snapshot, selections)).await?)?;
        let (next, prefix) = (next.unwrap_or(end), self.site.span());
        // A prefix that ends with a zero byte spans the history of a key that doesn't have it.
        self.listed.extend(entries.into_iter().filter(|entry| prefix.contains(&entry.position.client_key())));
        while self.unlisted.pop_front_if(|first| first.span.end <= next).is_some() {}
        if let Some(first) = self.unlisted.front_mut() {
            first.span = first.span.from(&next);
        }
        Ok(())
    }

    /// How far it has listed once it has a page at hand, and the rest of any history in which that ends.
    pub async fn page_end(&mut self) -> Result<Key> {
        if self.listed.is_empty() && !self.unlisted.is_empty() {
            self.fill().await?;
        }
        let end = match self.unlisted.front().map(|first| &first.span.start) {
            Some(next) if next.is_in_history() => next.client_key().history().end,
            next => next.cloned().unwrap_or(Key::END),
        };
        Ok(end.min(self.cut.span().end))
    }

    /// Takes the entries before this position.
    pub async fn until(&mut self, end: &Key) -> Result<Vec<Entry>> {
        while self.unlisted.front().is_some_and(|first| first.span.start < *end) {
            self.fill().await?;
        }
        Ok(self.listed.drain(..self.listed.partition_point(|entry| entry.position < *end)).collect())
    }

    /// `None` at the end. It may be empty.
    pub async fn page(&mut self) -> Result<Option<Vec<Entry>>> {
        if self.listed.is_empty() && self.unlisted.is_empty() {
            return Ok(None);
        }
        let end = self.page_end().await?;
        self.until(&end).await.map(Some)
    }

    /// The rows that readers see in the window. It must be the next that is listed.
    pub async fn installed(&mut self, window: &Span) -> Result<Rows> {
        let entries = self.until(&window.end).await?.into_iter().filter(|it| !it.position.is_staged_row());
        Ok(entries.map(|entry| (entry.position.clone(), entry)).collect())
    }

    /// The same, for the rows that they will see once all that is staged has been installed.
    pub async fn with_staged(&mut self, window: &Span) -> Result<Rows> {
        let mut entries = self.until(&window.end).await?;
        // A key's staged rows lie after the keys that go on from it with a zero byte.
        let spans = window.end.parted_keys().flat_map(|key| [Span::only(&key.padded_staged_row()), key.staged_rows()]);
        let mut beyond = Vec::from_iter(spans.map(|span| span.from(&window.end)));
        beyond.sort_by(|one, other| one.start.cmp(&other.start));
        entries.extend(Listing::of(self.site, self.cut, beyond).until(&Key::END).await?);
        let mut rows = Rows::new();
        for entry in entries {
            let position = entry.position.installed();
            match entry.row {
                _ if !window.contains(&position) => None,
                Some(_) => rows.insert(position, entry),
                None => rows.remove(&position),
            };
        }
        Ok(rows)
    }
}

/// A cut that is taken only if it is needed.
pub(crate) struct LazyCut<T> {
    site: Site<T>,
    span: Span,
    cut: OnceCell<CutView>,
}

impl<T: Transport> LazyCut<T> {
    pub fn new(site: Site<T>, span: Span) -> Self {
        Self { site, span, cut: OnceCell::new() }
    }

    pub async fn list(&self, spans: Vec<Span>) -> Result<Listing<'_, T>> {
        Ok(Listing::of(&self.site, self.cut.get_or_try_init(|| self.site.open_cut(&self.span)).await?, spans))
    }

    /// It stays open during the work, and is closed afterwards.
    pub async fn during<R>(&self, work: impl Future<Output = R>) -> R {
        let result = beside(work, async { self.site.keep_cut(&self.cut.wait().await.cursor).await }).await;
        if let Some(cut) = self.cut.get() {
            self.site.close_cut(&cut.cursor).await;
        }
        result
    }
}

/// Whether it stands for a change that readers or rules could see.
pub(crate) fn is_change(entry: &Entry) -> bool {
    !entry.position.is_staged_row() && entry.position.destroyed_digest().is_none()
}

/// Whether the cut has any row, or with a point, any that has changed since.
pub(crate) async fn has_any<T: Transport>(site: &Site<T>, cut: &CutView, since: Option<&Point>) -> Result<bool> {
    let mut listing = match since {
        Some(point) if !point.precedes(&cut.ranges) || !point.has_tombstones_in(&cut.ranges) => {
            return site.check_settled(cut).map(|()| true);
        }
        Some(point) => Listing::since(site, cut, [cut.span()], point),
        None => Listing::of(site, cut, [cut.span()]),
    };
    while let Some(page) = listing.page().await? {
        if page.iter().any(is_change) {
            return Ok(true);
        }
    }
    Ok(false)
}
