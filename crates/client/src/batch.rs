//! Several writes that take effect together, or not at all.

use crate::{Attributes, Client, Edits, Error, Write, payload::Payload, transport::Call};
use bytes::Bytes;
use http::Method;
use oncekv_api::{BatchApplied, BatchLine, CONTENT_TYPE};
use oncekv_types::{Edit, MAX_BATCH_BYTES};

/// One step of a [batch](Client::batch). Its conditions are about the key that it writes or checks.
#[derive(Clone, Debug)]
#[must_use = "an operation does nothing until it is in a batch"]
pub struct Operation {
    line: BatchLine,
    bytes: Option<Bytes>,
}

impl Operation {
    fn new(line: BatchLine, bytes: Option<Bytes>) -> Self {
        Self { line: BatchLine { size: bytes.as_ref().map(|bytes| bytes.len() as u64), ..line }, bytes }
    }

    /// As [`Client::put`].
    pub fn put(key: &str, value: impl Into<Bytes>) -> Self {
        Self::new(BatchLine { put: Some(key.into()), ..BatchLine::default() }, Some(value.into()))
    }

    /// As [`Client::patch`].
    pub fn patch(key: &str, version: &str, edits: Edits) -> Self {
        Self::new(BatchLine { edit: Some(key.into()), ..BatchLine::default() }, Some(edits.0.into()))
            .if_version(version)
    }

    /// As [`Client::append`].
    pub fn append(key: &str, added: &[u8]) -> Self {
        let mut edits = Vec::new();
        Edit::append(added).write(&mut edits);
        Self::new(BatchLine { edit: Some(key.into()), ..BatchLine::default() }, Some(edits.into()))
    }

    /// As [`Client::delete`].
    pub fn delete(key: &str) -> Self {
        Self::new(BatchLine { delete: Some(key.into()), ..BatchLine::default() }, None)
    }

    /// Changes nothing. Give it a condition, on which the whole batch then depends.
    pub fn check(key: &str) -> Self {
        Self::new(BatchLine { check: Some(key.into()), ..BatchLine::default() }, None)
    }

    /// Gives `to` the value and attributes of `from`, which must exist.
    pub fn copy(from: &str, to: &str) -> Self {
        Self::new(BatchLine { copy: Some(from.into()), to: Some(to.into()), ..BatchLine::default() }, None)
    }

    /// The same for one version of `from`. With `from` as `to`, that brings the version back, as a new one.
    pub fn copy_version(from: &str, version: &str, to: &str) -> Self {
        let mut copy = Self::copy(from, to);
        copy.line.version = Some(version.into());
        copy
    }

    /// As [`Operation::copy`], and deletes `from`.
    pub fn rename(from: &str, to: &str) -> Self {
        Self::new(BatchLine { r#move: Some(from.into()), to: Some(to.into()), ..BatchLine::default() }, None)
    }

    /// Only if the key still has this version.
    pub fn if_version(mut self, version: &str) -> Self {
        self.line.if_match = Some(version.into());
        self
    }

    /// Only if the key has no value.
    pub fn if_absent(mut self) -> Self {
        self.line.if_none_match = Some("*".into());
        self
    }

    /// For a copy or a rename: only if its source still has this version.
    pub fn if_source_version(mut self, version: &str) -> Self {
        self.line.from_match = Some(version.into());
        self
    }

    /// For a put, as [`Write::content_type`].
    pub fn content_type(self, text: &str) -> Self {
        self.attributes(&[(CONTENT_TYPE.into(), text.into())].into())
    }

    /// For a put, as [`Write::attributes`].
    pub fn attributes(mut self, attributes: &Attributes) -> Self {
        self.line.attributes.get_or_insert_default().extend(attributes.clone());
        self
    }

    fn keys(&self) -> impl Iterator<Item = &String> {
        let BatchLine { put, edit, delete, check, copy, r#move, to, .. } = &self.line;
        [put, edit, delete, check, copy, r#move, to].into_iter().flatten()
    }
}

impl Client {
    /// Applies all of up to 1,000 operations at one moment, or none of them, once. A key may appear in only one, and they
    /// may take 64 MiB together. It gives each one's new version, which a delete and a check lack.
    ///
    /// It fails with [`Error::BatchFailed`] if a condition does not hold, or a source is absent.
    ///
    /// ```no_run
    /// # use oncekv_client::{Client, Error, Operation};
    /// # async fn example(client: Client) -> Result<(), Error> {
    /// let publish = Operation::rename("drafts/plan", "published/plan").if_absent();
    /// client.batch([publish, Operation::append("published/index", b"plan\n")]).await?;
    /// # Ok(()) }
    /// ```
    pub fn batch(&self, operations: impl IntoIterator<Item = Operation>) -> Write<Vec<Option<String>>> {
        let (mut body, mut greatest) = (Vec::new(), None);
        for operation in operations {
            serde_json::to_writer(&mut body, &operation.line).expect("it is only text and numbers");
            body.push(b'\n');
            if let Some(bytes) = &operation.bytes {
                body.extend_from_slice(bytes);
                body.push(b'\n');
            }
            // That key's leader decides the batch.
            greatest = greatest.max(operation.keys().max().cloned());
        }
        let call = match body.len() as u64 > MAX_BATCH_BYTES {
            true => Err(Error::invalid("a batch may have at most 64 MiB")),
            false => Ok(Call {
                body: Payload::Whole(body.into()),
                key: greatest,
                ..Call::new(Method::POST, "/v1/batch".into())
            }),
        };
        let versions =
            |answer: http::Response<Bytes>| Some(serde_json::from_slice::<BatchApplied>(answer.body()).ok()?.versions);
        Write::new(self.clone(), call, versions).idempotency_key(&format!(
            "{}{}",
            BatchLine::SAME_BODY,
            crate::write::new_idempotency_key()
        ))
    }
}
