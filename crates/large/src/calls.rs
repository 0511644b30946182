//! The few kinds of request that this crate makes of the store.

use futures_util::{StreamExt, TryStreamExt, stream};
use oncekv_gate::Urgency;
use oncekv_service::{Request, Response, Service};
use oncekv_types::{
    Change, Condition, Cursor, Error, Folders, Item, Key, Outcome, PageSize, Route, Scan, ScanEntry, Space, Span,
    Value, Version, Write,
};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const DELETES_AT_ONCE: usize = 128;

#[derive(Clone)]
pub struct Store(Arc<dyn Service>);

impl Store {
    pub fn new(service: Arc<dyn Service>) -> Self {
        Self(service)
    }

    pub fn service(&self) -> &dyn Service {
        &*self.0
    }

    pub async fn head(&self, key: &Key) -> Result<Option<Item>, Error> {
        Ok(self.read(key, false).await?.map(|(item, _)| item))
    }

    /// Only for a value that is known to be small.
    pub async fn get(&self, key: &Key) -> Result<Option<(Item, Value)>, Error> {
        self.read(key, true).await
    }

    async fn read(&self, key: &Key, value: bool) -> Result<Option<(Item, Value)>, Error> {
        match self.0.call(Request::Get { key: key.clone(), value }).await? {
            Response::Found { item, value } => Ok(Some((item, value.unwrap_or_default()))),
            Response::Absent => Ok(None),
            other => panic!("a get was answered with {other:?}"),
        }
    }

    /// `None` if the condition failed.
    pub async fn put(&self, key: &Key, value: Value, condition: Condition) -> Result<Option<Version>, Error> {
        let outcome = self
            .write(
                key,
                Change::Put { value, attributes: Default::default(), modified_unix_ms: None, guard: None },
                condition,
            )
            .await?;
        Ok(if let Outcome::Stored { version, .. } = outcome { Some(version) } else { None })
    }

    /// False if the condition failed.
    pub async fn delete(&self, key: &Key, condition: Condition) -> Result<bool, Error> {
        Ok(self.write(key, Change::Delete, condition).await? == Outcome::Deleted)
    }

    /// Returns once no write to `key` can take effect whose guard was void before.
    pub async fn flush(&self, key: &Key) -> Result<(), Error> {
        self.0.call(Request::Flush(key.clone())).await.map(drop)
    }

    pub async fn write(&self, key: &Key, change: Change, condition: Condition) -> Result<Outcome, Error> {
        let write = Write::new(key.clone(), change, condition);
        match self.0.call(Request::Write(write)).await? {
            Response::Written(outcome) => Ok(outcome),
            other => panic!("a write was answered with {other:?}"),
        }
    }

    /// The first entries of a span, and the rest of the span if there may be more. Clients' keys come with their kept versions.
    pub async fn page(
        &self,
        span: Span,
        folders: Option<Folders>,
        values: bool,
    ) -> Result<(Vec<ScanEntry>, Option<Span>), Error> {
        let page = PageSize { entries: PageSize::MAX_ENTRIES, values, room_bytes: PageSize::VALUE_BYTES as u32 };
        let page = match self
            .0
            .call(Request::Scan {
                scan: Scan { folders, versions: span.start.is_in(Space::User), ..Scan::of(span.clone()) },
                page,
            })
            .await?
        {
            Response::Page(page) => page,
            other => panic!("a scan was answered with {other:?}"),
        };
        let Some(cursor) = page.cursor else { return Ok((page.entries, None)) };
        let rest = span.from(&cursor.next);
        self.0.call(Request::CloseScan(cursor)).await?;
        Ok((page.entries, Some(rest).filter(|rest| !rest.is_empty())))
    }

    /// Whether a scan has such an item at its cursor's very key, as the current value or as a kept version.
    pub async fn has_at(&self, cursor: Cursor, is_wanted: impl Fn(&Item) -> bool) -> Result<bool, Error> {
        let (at, mut next, mut entries) = (cursor.next.clone(), Some(cursor), 1);
        let end = at.history().end;
        while let Some(cursor) = next.filter(|cursor| cursor.next < end) {
            let page = PageSize { entries, values: false, room_bytes: PageSize::VALUE_BYTES as u32 };
            let page = match self.0.call(Request::NextPage { cursor, page }).await? {
                Response::Page(page) => page,
                other => panic!("a scan was answered with {other:?}"),
            };
            if page
                .entries
                .iter()
                .any(|it| matches!(it, ScanEntry::Item { key, item, .. } if *key == at && is_wanted(item)))
            {
                return Ok(true);
            }
            (next, entries) = (page.cursor, (entries * 8).min(PageSize::MAX_ENTRIES));
        }
        Ok(false)
    }

    /// The ranges that this node knows within a span. A scan of one range holds up no writes, as one of several may.
    pub async fn routes(&self, span: &Span) -> Result<Vec<Route>, Error> {
        match self.0.call(Request::Routes(span.clone())).await? {
            Response::Routes { routes, .. } => Ok(routes),
            other => panic!("a request for routes was answered with {other:?}"),
        }
    }

    /// A span in pieces, so that each is likely to lie in one range. They cover it, whatever this node knows.
    pub async fn by_range(&self, span: Span) -> Result<Vec<Span>, Error> {
        let starts = self.routes(&span).await?.into_iter().map(|route| route.range.span.start);
        let cuts = starts.filter(|cut| span.start < *cut);
        let bounds: Vec<Key> = [span.start.clone()].into_iter().chain(cuts).chain([span.end.clone()]).collect();
        Ok(bounds.windows(2).map(|pair| Span { start: pair[0].clone(), end: pair[1].clone() }).collect())
    }

    pub async fn delete_span(&self, span: &Span) -> Result<(), Error> {
        for route in self.routes(span).await? {
            let mut rest = Some(route.range.span.intersection(span));
            while let Some(span) = rest {
                let entries;
                (entries, rest) = self.page(span, None, false).await?;
                let delete =
                    |entry: ScanEntry| async move { self.delete(entry.key(), Condition::default()).await.map(drop) };
                stream::iter(entries).map(delete).buffer_unordered(DELETES_AT_ONCE).try_collect::<()>().await?;
            }
        }
        Ok(())
    }
}

/// Sits out an election or a burst of load, for a call that does no harm if it takes effect twice.
pub async fn patiently<T, F>(patience: Duration, call: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let began = Instant::now();
    loop {
        match call().await {
            Err(refusal @ Error::Overloaded(_)) if Urgency::is_over() => return Err(refusal),
            Err(Error::Overloaded(_) | Error::Unavailable | Error::OutcomeUnknown) if began.elapsed() < patience => {
                sleep(Duration::from_millis(100)).await;
            }
            result => return result.map_err(not_applied),
        }
    }
}

/// Whatever became of one of our own writes, the client's has not been tried.
pub fn not_applied(error: Error) -> Error {
    if error == Error::OutcomeUnknown { Error::Unavailable } else { error }
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_gate::with_urgency;
    use oncekv_types::Limit;

    #[tokio::test(start_paused = true)]
    async fn a_refusal_is_not_sat_out_beyond_the_callers_deadline() {
        let (began, refusal) = (Instant::now(), Err::<(), _>(Error::Overloaded(Limit::Disk)));
        let mut urgency = Urgency::default();
        urgency.deadline = Some(began + Duration::from_millis(250));
        assert_eq!(with_urgency(urgency, patiently(Duration::from_secs(7), || async { refusal })).await, refusal);
        assert!(began.elapsed() < Duration::from_millis(400), "{:?}", began.elapsed());
    }
}
