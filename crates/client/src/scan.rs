//! Scans. A scan that gives `None` has given everything, as of one point in the commit order.

use crate::{Client, Error, MAX_VALUE_BYTES, Record, ahead::Ahead, routes::Url, transport::Call};
use bytes::{Buf, Bytes};
use http::Method;
use oncekv_api::ScanLine;
use std::{collections::BTreeMap, pin::Pin};

/// A scan's options. Set them, then `await` it.
#[derive(Clone)]
#[must_use = "a scan begins when it is awaited"]
pub struct Scan {
    client: Client,
    query: BTreeMap<&'static str, String>,
    streams: bool,
    reads_ahead: bool,
    via: Option<Url>,
}

impl Client {
    /// The keys that begin with `prefix`, in the order of their bytes.
    pub fn scan(&self, prefix: &str) -> Scan {
        Scan::new(self).with("prefix", prefix)
    }

    /// Goes on from [`Scanner::cursor`], at the same point in time. Give the limit, `values` and `attributes` again.
    /// With [`Scan::start`], it skips ahead.
    pub fn resume(&self, cursor: &str) -> Scan {
        Scan::new(self).with("cursor", cursor)
    }
}

impl Scan {
    fn new(client: &Client) -> Self {
        Self { client: client.clone(), query: BTreeMap::new(), streams: false, reads_ahead: false, via: None }
    }

    pub(crate) fn with(mut self, name: &'static str, text: impl ToString) -> Self {
        self.query.insert(name, text.to_string());
        self
    }

    /// Leaves out the keys before this one.
    pub fn start(self, key: &str) -> Self {
        self.with("start", key)
    }

    /// Leaves out this key, which may not be empty, and those after it.
    pub fn end(self, key: &str) -> Self {
        self.with("end", key)
    }

    /// Gives each subfolder as one [`Entry::Folder`].
    pub fn delimiter(self, delimiter: &str) -> Self {
        self.with("delimiter", delimiter)
    }

    /// Gives the values too.
    pub fn values(self) -> Self {
        self.with("values", true)
    }

    /// Gives the values too, but leaves one of more than 16 MiB out of its entry: [`Scanner::next_bytes`] gives it.
    pub fn streamed_values(self) -> Self {
        Self { streams: true, ..self.values() }
    }

    /// Gives each key's kept versions too, the newest first. They have [`Record::replaced`].
    pub fn versions(self) -> Self {
        self.with("versions", true)
    }

    /// Gives the attributes too.
    pub fn attributes(self) -> Self {
        self.with("attributes", true)
    }

    /// Sets [`Record::modified_given`].
    pub fn modified_given(self) -> Self {
        self.with("modified_given", true)
    }

    /// Asks this node, unless it fails or no route has named it. A node reads from its own disk what it has there.
    pub fn via(self, url: &str) -> Self {
        Self { via: Some(url.into()), ..self }
    }

    /// For a caller that may be busy for minutes between reads. The scan then goes on slowly meanwhile, into up to 32 MiB
    /// of memory, so that the node doesn't give up on it.
    pub fn read_ahead(self) -> Self {
        Self { reads_ahead: true, ..self }
    }

    /// Gives at most this many entries.
    pub fn limit(self, entries: u64) -> Self {
        self.with("limit", entries)
    }
}

impl IntoFuture for Scan {
    type Output = Result<Scanner, Error>;
    type IntoFuture = Pin<Box<dyn Future<Output = Self::Output> + Send>>;

    fn into_future(self) -> Self::IntoFuture {
        Box::pin(async move {
            // A node would take it for no bound.
            if self.query.get("end").is_some_and(String::is_empty) {
                return Err(Error::invalid("the end of a scan may not be empty"));
            }
            let first_key = self.query.get("prefix").max(self.query.get("start")).cloned();
            let path = format!("/v1/scan?{}", oncekv_api::encode_pairs(&self.query));
            let wait = self.query.get("wait").and_then(|text| oncekv_api::parse_time(text)).unwrap_or_default();
            let body = self
                .client
                .0
                .open(&Call { key: first_key, via: self.via, wait, ..Call::new(Method::GET, path) })
                .await?
                .into_body();
            let body = Ahead::new(body);
            if self.reads_ahead {
                body.keep_moving();
            }
            let values = self.query.contains_key("values");
            Ok(Scanner { values, streams: self.streams, ..Scanner::new(body) })
        })
    }
}

/// What a scan gives.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "nearly all are records")]
pub enum Entry {
    /// A key, and its value if values were asked for.
    Key(Record, Option<Bytes>),
    /// A subfolder, with its closing delimiter.
    Folder(String),
}

/// A scan under way. The node gives up on one that is not read for a minute.
pub struct Scanner {
    body: Ahead,
    /// Received and not yet parsed.
    chunk: Bytes,
    values: bool,
    streams: bool,
    /// Of the latest record's value, until the line end after it has been read.
    unread_bytes: Option<u64>,
    count: u64,
    done: bool,
    cursor: Option<String>,
    point: Option<String>,
}

impl Scanner {
    pub(crate) fn new(body: Ahead) -> Self {
        let (chunk, values, streams, unread_bytes, count, done, cursor, point) = Default::default();
        Self { body, chunk, values, streams, unread_bytes, count, done, cursor, point }
    }

    /// The next entry. After an error, or if this future is dropped unfinished, begin a new scan.
    pub async fn next(&mut self) -> Result<Option<Entry>, Error> {
        self.next_line()
            .await?
            .map(|line| match line {
                (ScanLine::Record(record), value) => Ok(Entry::Key(record, value)),
                (ScanLine::Folder { prefix }, _) => Ok(Entry::Folder(prefix)),
                _ => Err(Error::invalid("this cursor is of a scan since a point; resume it with `changes`")),
            })
            .transpose()
    }

    /// Any but the last, with its value.
    pub(crate) async fn next_line(&mut self) -> Result<Option<(ScanLine, Option<Bytes>)>, Error> {
        if self.done {
            return Ok(None);
        }
        while self.next_bytes().await?.is_some() {}
        let entry = match serde_json::from_slice(&self.line().await?).map_err(Error::protocol)? {
            ScanLine::Record(record) if self.values => {
                self.unread_bytes = Some(record.size);
                let is_streamed = self.streams && record.size > MAX_VALUE_BYTES as u64;
                let value = if is_streamed { None } else { Some(self.value(record.size).await?) };
                (ScanLine::Record(record), value)
            }
            line @ (ScanLine::Record(_) | ScanLine::Folder { .. } | ScanLine::Deleted { .. }) => (line, None),
            ScanLine::End { done: true, count, cursor, point } if count == self.count => {
                (self.done, self.cursor, self.point) = (true, cursor, point);
                // Reading the body's end frees the connection for the next request.
                let _end = self.body.next_chunk().await;
                return Ok(None);
            }
            ScanLine::End { .. } => return Err(Error::protocol("the scan's count is wrong")),
        };
        self.count += 1;
        Ok(Some(entry))
    }

    /// The next piece of a value that [`Scan::streamed_values`] left out of the latest entry.
    pub async fn next_bytes(&mut self) -> Result<Option<Bytes>, Error> {
        let Some(unread_bytes @ 1..) = self.unread_bytes else {
            if self.unread_bytes.take().is_some() && self.line().await? != b"\n" {
                return Err(Error::protocol("a value is not of its stated size"));
            }
            return Ok(None);
        };
        self.fill().await?;
        let piece = self.chunk.split_to(unread_bytes.min(self.chunk.len() as u64) as usize);
        self.unread_bytes = Some(unread_bytes - piece.len() as u64);
        Ok(Some(piece))
    }

    /// Once [`Scanner::next`] has given `None`: where to [`Client::resume`], if the limit cut the scan short.
    pub fn cursor(&self) -> Option<&str> {
        self.cursor.as_deref()
    }

    /// Once [`Scanner::next`] has given `None`, unless there is a cursor: what to give [`Scan::since`], for the changes after
    /// this scan. A cluster gives none before format 5.
    pub fn point(&self) -> Option<&str> {
        self.point.as_deref()
    }

    async fn fill(&mut self) -> Result<(), Error> {
        while self.chunk.is_empty() {
            let chunk = self.body.next_chunk().await.map_err(Error::ScanBroken)?;
            self.chunk = chunk.ok_or(Error::ScanBroken("its last line never came".into()))?;
        }
        Ok(())
    }

    pub(crate) async fn line(&mut self) -> Result<Vec<u8>, Error> {
        let mut line = Vec::new();
        while line.last() != Some(&b'\n') {
            self.fill().await?;
            let taken = std::io::BufRead::read_until(&mut &self.chunk[..], b'\n', &mut line).expect("it is in memory");
            self.chunk.advance(taken);
        }
        Ok(line)
    }

    async fn value(&mut self, size: u64) -> Result<Bytes, Error> {
        let mut value = Vec::with_capacity(size.min(MAX_VALUE_BYTES as u64) as usize);
        while let Some(piece) = self.next_bytes().await? {
            value.extend_from_slice(&piece);
        }
        Ok(value.into())
    }
}
