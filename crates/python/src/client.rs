//! Turns Python's arguments into the Rust client's requests.

use crate::{
    call::{Call, exception},
    process::Local,
    streams::{self, Source, Stream},
};
use bytes::Bytes;
use oncekv_client::{self as rust, Attributes, Edits, History, Period, Rule, Write, file::Contents};
use pyo3::prelude::*;
use std::{path::PathBuf, time::Duration};

#[pyclass(frozen)]
pub struct Client(Local<rust::Client>);

#[derive(FromPyObject)]
pub struct WriteOptions {
    if_version: Option<String>,
    if_source_version: Option<String>,
    if_absent: bool,
    idempotency_key: Option<String>,
    attributes: Option<Attributes>,
    expires: Option<String>,
}

fn period(text: Option<&str>) -> PyResult<Option<Period>> {
    let parse = |text: &str| text.parse().map_err(|error| exception(rust::Error::Invalid(format!("{error}"))));
    text.map(parse).transpose()
}

impl WriteOptions {
    fn for_any<T>(&self, write: Write<T>) -> Write<T> {
        let write = self.idempotency_key.as_deref().into_iter().fold(write, Write::idempotency_key);
        self.if_version.as_deref().into_iter().fold(write, Write::if_version)
    }

    fn for_value(&self, write: Write<String>, expires: Option<Period>) -> Write<String> {
        let write = self.attributes.iter().fold(self.for_any(write), Write::attributes);
        let write = expires.into_iter().fold(write, Write::expires_in);
        if self.if_absent { write.if_absent() } else { write }
    }

    fn call(self, write: Write<String>) -> PyResult<Call> {
        Ok(Call::new(self.for_value(write, period(self.expires.as_deref())?).into_future()))
    }
}

/// A version, a range's start and end, and the versions that the key must and must not have.
#[derive(Default, PartialEq, FromPyObject)]
pub struct ReadOptions(Option<String>, u64, Option<u64>, Option<String>, Option<String>);

impl ReadOptions {
    fn read(self, client: &rust::Client, key: &str) -> rust::Read {
        let Self(version, start, end, if_version, unless_version) = self;
        let read = match (client.read(key, version.as_deref()), end) {
            (read, Some(end)) => read.range(start..end),
            (read, None) if start > 0 => read.range(start..),
            (read, None) => read,
        };
        let read = if_version.as_deref().into_iter().fold(read, rust::Read::if_version);
        unless_version.as_deref().into_iter().fold(read, rust::Read::unless_version)
    }
}

#[derive(FromPyObject)]
#[pyo3(from_item_all)]
pub struct ScanOptions {
    #[pyo3(default)]
    prefix: String,
    #[pyo3(default)]
    start: Option<String>,
    #[pyo3(default)]
    end: Option<String>,
    values: bool,
    attributes: bool,
    #[pyo3(default)]
    delimiter: Option<String>,
    #[pyo3(default)]
    limit: Option<u64>,
    #[pyo3(default)]
    cursor: Option<String>,
}

impl ScanOptions {
    fn scan(self, client: &rust::Client) -> rust::Scan {
        let mut scan = self.cursor.map_or_else(|| client.scan(&self.prefix), |cursor| client.resume(&cursor));
        scan = self.start.as_deref().into_iter().fold(scan, rust::Scan::start);
        scan = self.end.as_deref().into_iter().fold(scan, rust::Scan::end);
        scan = self.delimiter.as_deref().into_iter().fold(scan, rust::Scan::delimiter);
        scan = self.limit.into_iter().fold(scan, rust::Scan::limit);
        scan = if self.values { scan.values() } else { scan };
        // A Python program may well take minutes over one page.
        if self.attributes { scan.attributes() } else { scan }.read_ahead()
    }
}

/// Converts one of everything. PyO3 looks up each type and name at its first use, under a lock that it holds while other threads
/// run. A process that one of those forks would wait for it for ever.
#[pyfunction]
pub fn warm_up(
    py: Python<'_>,
    _arguments: (WriteOptions, ScanOptions, Duration, PathBuf, Vec<String>),
) -> std::time::SystemTime {
    crate::call::import_exceptions(py);
    std::time::SystemTime::now()
}

#[pymethods]
impl Client {
    #[new]
    #[expect(clippy::too_many_arguments, reason = "they are the settings that Python has by name")]
    fn new(
        endpoints: Vec<String>,
        token: Option<&str>,
        ca_pem: Option<Vec<u8>>,
        timeout: Duration,
        deadline: Option<Duration>,
        bulk: bool,
        zone: Option<&str>,
        cache_bytes: Option<usize>,
        whole_values: bool,
    ) -> PyResult<Self> {
        let mut urls = endpoints.iter().map(String::as_str);
        let mut builder = rust::Client::builder(urls.next().unwrap_or_default()).timeout(timeout);
        builder = urls.fold(builder, rust::Builder::endpoint);
        builder = token.into_iter().fold(builder, rust::Builder::token);
        builder = ca_pem.into_iter().fold(builder, rust::Builder::ca_pem);
        builder = zone.into_iter().fold(builder, rust::Builder::zone);
        builder = cache_bytes.into_iter().fold(builder, rust::Builder::cache_bytes);
        builder = if whole_values { builder.whole_values() } else { builder };
        builder = deadline.into_iter().fold(builder, rust::Builder::deadline);
        Ok(Self(Local::new(if bulk { builder.bulk() } else { builder }.build().map_err(exception)?)))
    }

    fn head(&self, key: String) -> PyResult<Call> {
        let client = self.0.get()?.clone();
        Ok(Call::new(async move { Ok(client.head(&key).await?.map(|it| streams::record(it, None))) }))
    }

    fn get(&self, key: String, options: ReadOptions) -> PyResult<Call> {
        let client = self.0.get()?.clone();
        Ok(Call::new(async move {
            // Only a plain get uses the client's hot values.
            let found = match options == ReadOptions::default() {
                true => client.get(&key).await?,
                false => options.read(&client, &key).get().await?,
            };
            Ok(found.map(|it| (it.value, it.version, it.modified, it.attributes)))
        }))
    }

    fn download(&self, key: &str, options: ReadOptions) -> PyResult<Call> {
        let read = options.read(self.0.get()?, key);
        let parts = |it: rust::Download| {
            (it.size, it.version.clone(), it.modified, it.attributes.clone(), Stream::new(Source::Download(it)))
        };
        Ok(Call::new(async move { Ok(read.download().await?.map(parts)) }))
    }

    fn put(&self, key: &str, value: &[u8], options: WriteOptions) -> PyResult<Call> {
        options.call(self.0.get()?.put(key, Bytes::copy_from_slice(value)))
    }

    fn put_file(&self, key: String, path: PathBuf, options: WriteOptions) -> PyResult<Call> {
        // A second attempt would get only the rest of a pipe.
        if !path.metadata()?.is_file() {
            return Err(exception(rust::Error::Invalid(format!("{} is not a regular file", path.display()))));
        }
        let (client, expires) = (self.0.get()?.clone(), period(options.expires.as_deref())?);
        Ok(Call::new(async move {
            let opened = tokio::task::spawn_blocking(move || Contents::of_file(&path)).await.expect("it doesn't panic");
            let write = match opened {
                Ok(Contents::Whole(value)) => client.put(&key, value),
                Ok(Contents::Large(file)) => file.put(&client, &key),
                Ok(Contents::Piped(_)) => return Err(rust::Error::Invalid("the file is longer than its size".into())),
                Err(why) => return Err(rust::Error::Invalid(format!("the value could not be read: {why}"))),
            };
            options.for_value(write, expires).await
        }))
    }

    fn save(
        &self,
        py: Python<'_>,
        key: &str,
        version: &str,
        old: &[u8],
        new: &[u8],
        options: WriteOptions,
    ) -> PyResult<Call> {
        options.call(self.0.get()?.patch(key, version, py.detach(|| Edits::between(old, new))))
    }

    fn append(&self, key: &str, added: &[u8], options: WriteOptions) -> PyResult<Call> {
        options.call(self.0.get()?.append(key, added))
    }

    fn delete(&self, key: &str, options: WriteOptions) -> PyResult<Call> {
        Ok(Call::new(options.for_any(self.0.get()?.delete(key)).into_future()))
    }

    fn versions(&self, key: String) -> PyResult<Call> {
        let (client, parts) =
            (self.0.get()?.clone(), |it: rust::Record| (it.version, it.size, it.modified, it.replaced, it.deleted));
        Ok(Call::new(async move { Ok(Vec::from_iter(client.versions(&key).await?.into_iter().map(parts))) }))
    }

    fn delete_version(&self, key: &str, version: &str) -> PyResult<Call> {
        Ok(Call::new(self.0.get()?.delete_version(key, version).into_future()))
    }

    fn set_rule(
        &self,
        prefix: String,
        history: bool,
        every: Option<&str>,
        keep_for: Option<&str>,
        expire: Option<&str>,
    ) -> PyResult<Call> {
        let (every, keep_for, expire) = (period(every)?, period(keep_for)?, period(expire)?);
        let (client, history) = (self.0.get()?.clone(), history.then_some(History { every, keep_for }));
        Ok(Call::new(async move { client.set_rule(&prefix, &Rule { history, expire }).await }))
    }

    fn remove_rule(&self, prefix: String) -> PyResult<Call> {
        let client = self.0.get()?.clone();
        Ok(Call::new(async move { client.remove_rule(&prefix).await }))
    }

    fn delete_prefix(&self, prefix: &str) -> PyResult<Call> {
        Ok(Call::new(self.0.get()?.delete_prefix(prefix).into_future()))
    }

    fn batch(&self, operations: Vec<PyRef<'_, Operation>>, options: WriteOptions) -> PyResult<Call> {
        Ok(Call::new(options.for_any(self.0.get()?.batch(operations.iter().map(|it| it.0.clone()))).into_future()))
    }

    fn scan(&self, options: ScanOptions) -> PyResult<Call> {
        let scan = options.scan(self.0.get()?);
        Ok(Call::new(async { Ok(Stream::new(Source::Scan(scan.await?))) }))
    }

    fn changes(
        &self,
        since: Option<&str>,
        wait: Duration,
        may_miss_deletes: bool,
        options: ScanOptions,
    ) -> PyResult<Call> {
        let changes = match (options.scan(self.0.get()?), since) {
            (scan, Some(point)) if may_miss_deletes => scan.since(point).wait(wait).may_miss_deletes(),
            (scan, Some(point)) => scan.since(point).wait(wait),
            (scan, None) => scan.changes(),
        };
        Ok(Call::new(async { Ok(Stream::new(Source::Changes(changes.await?))) }))
    }
}

#[pyclass(frozen)]
pub struct Operation(rust::Operation);

#[pymethods]
impl Operation {
    #[staticmethod]
    fn put(key: &str, value: &[u8]) -> Self {
        Self(rust::Operation::put(key, Bytes::copy_from_slice(value)))
    }

    #[staticmethod]
    fn save(key: &str, version: &str, old: &[u8], new: &[u8]) -> Self {
        Self(rust::Operation::patch(key, version, Edits::between(old, new)))
    }

    #[staticmethod]
    fn append(key: &str, added: &[u8]) -> Self {
        Self(rust::Operation::append(key, added))
    }

    #[staticmethod]
    fn delete(key: &str) -> Self {
        Self(rust::Operation::delete(key))
    }

    #[staticmethod]
    fn check(key: &str) -> Self {
        Self(rust::Operation::check(key))
    }

    #[staticmethod]
    fn copy(source: &str, version: Option<&str>, key: &str) -> Self {
        Self(match version {
            Some(version) => rust::Operation::copy_version(source, version, key),
            None => rust::Operation::copy(source, key),
        })
    }

    #[staticmethod]
    fn rename(source: &str, key: &str) -> Self {
        Self(rust::Operation::rename(source, key))
    }

    fn with_options(&self, options: WriteOptions) -> Self {
        let mut operation = options.attributes.iter().fold(self.0.clone(), rust::Operation::attributes);
        operation = options.if_version.as_deref().into_iter().fold(operation, rust::Operation::if_version);
        operation =
            options.if_source_version.as_deref().into_iter().fold(operation, rust::Operation::if_source_version);
        Self(if options.if_absent { operation.if_absent() } else { operation })
    }
}
