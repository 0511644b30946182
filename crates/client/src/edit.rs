//! Sends only what has changed in a value.

use crate::{
    Client, Error, MAX_VALUE_BYTES, Write,
    payload::Payload,
    transport::{Call, version},
};
use bytes::Bytes;
use http::{Method, header};
use oncekv_api::EDITS;
use oncekv_types::Edit;

/// Changes to a value of up to 16 MiB. Add them in the order of their places in the old value.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Edits(pub(crate) Vec<u8>);

impl Edits {
    /// Those that turn `old` into `new`. They are few and short if the change is, and never much longer than `new`.
    pub fn between(old: &[u8], new: &[u8]) -> Self {
        Self(oncekv_types::patch_between(old, new))
    }

    /// Puts `added` in place of these bytes of the old value. Either may be empty.
    pub fn replace(&mut self, removed: std::ops::Range<usize>, added: &[u8]) -> &mut Self {
        Edit { offset: Some(removed.start as u64), removed_bytes: removed.len() as u64, added }.write(&mut self.0);
        self
    }

    /// What they take in a request.
    pub fn size_bytes(&self) -> usize {
        self.0.len()
    }
}

impl Client {
    /// Edits this version of a value, and gives the new version. The content type and attributes stay.
    ///
    /// It fails with [`Error::ConditionFailed`] if the key has another version by now.
    pub fn patch(&self, key: &str, version: &str, edits: Edits) -> Write<String> {
        self.send_patch(key, edits.0.into()).if_version(version)
    }

    /// Like [`Client::patch`], with the edits that turn `old`, which that version holds, into `new`.
    ///
    /// To store a new value that has nothing in common with the old one, [`Client::put`] is cheaper.
    pub fn save(&self, key: &str, version: &str, old: &[u8], new: &[u8]) -> Write<String> {
        self.patch(key, version, Edits::between(old, new))
    }

    /// Adds bytes to the end of a value, once, whatever its version. An absent key is [`Error::Refused`] with 404.
    pub fn append(&self, key: &str, added: &[u8]) -> Write<String> {
        let mut patch = Vec::new();
        Edit::append(added).write(&mut patch);
        self.send_patch(key, patch.into()).exactly_once()
    }

    fn send_patch(&self, key: &str, patch: Bytes) -> Write<String> {
        let call = match patch.len() > MAX_VALUE_BYTES {
            true => Err(Error::invalid("edits may have at most 16 MiB")),
            false => Call::for_key(Method::PATCH, key).map(|call| Call { body: Payload::Whole(patch), ..call }),
        };
        Write::new(self.clone(), call, |response| version(&response)).header(header::CONTENT_TYPE, EDITS)
    }
}
