//! Gives Python a scan or a download a page at a time, since each call costs far more than an entry.

use crate::{call::Call, process::Local};
use bytes::Bytes;
use oncekv_client::{Attributes, Change, Changes, Download, Entry, Error, Record, Scanner};
use pyo3::prelude::*;
use std::sync::Arc;
use tokio::sync::Mutex;

const PAGE_ITEMS: usize = 500;
const PAGE_BYTES: usize = 1 << 20;

pub enum Source {
    Scan(Scanner),
    Changes(Changes),
    Download(Download),
}

#[derive(IntoPyObject)]
pub enum Item {
    /// Its key, version, size, date, attributes and value.
    Record(String, String, u64, String, Option<Attributes>, Option<Bytes>),
    /// A subfolder, or a deleted key.
    Name(String),
    Piece(Bytes),
}

/// A cursor and a point.
type End = (Option<String>, Option<String>);

pub fn record(it: Record, value: Option<Bytes>) -> Item {
    Item::Record(it.key, it.version, it.size, it.modified, it.attributes, value)
}

impl Source {
    async fn next(&mut self) -> Result<Option<Item>, Error> {
        Ok(match self {
            Self::Scan(scan) => scan.next().await?.map(|entry| match entry {
                Entry::Key(it, value) => record(it, value),
                Entry::Folder(name) => Item::Name(name),
            }),
            Self::Changes(changes) => changes.next().await?.map(|change| match change {
                Change::Stored(it, value) => record(it, value),
                Change::Deleted(key) => Item::Name(key),
            }),
            Self::Download(download) => download.next_bytes().await?.map(Item::Piece),
        })
    }

    fn end(&self) -> End {
        let (cursor, point) = match self {
            Self::Scan(scan) => (scan.cursor(), scan.point()),
            Self::Changes(changes) => (changes.cursor(), changes.point()),
            Self::Download(_) => (None, None),
        };
        (cursor.map(String::from), point.map(String::from))
    }
}

#[pyclass(frozen)]
pub struct Stream(Local<Arc<Mutex<Source>>>);

impl Stream {
    pub fn new(source: Source) -> Self {
        Self(Local::new(Arc::new(source.into())))
    }
}

#[pymethods]
impl Stream {
    /// The next items, and with the last of them the [`End`]. Ask for none after one that was not received.
    fn page(&self) -> PyResult<Call> {
        let shared = self.0.get()?.clone();
        Ok(Call::new(async move {
            let mut source = shared.lock().await;
            let (mut items, mut size_bytes) = (Vec::new(), 0);
            while items.len() < PAGE_ITEMS && size_bytes < PAGE_BYTES {
                let Some(item) = source.next().await? else { return Ok((items, Some(source.end()))) };
                if let Item::Record(.., Some(bytes)) | Item::Piece(bytes) = &item {
                    size_bytes += bytes.len();
                }
                items.push(item);
            }
            Ok((items, None))
        }))
    }
}
