//! What a write may demand of its key. Every replica judges that as the write's entry applies, by the key's item alone.

use crate::{Few, Item, Version, format};
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};

/// The attribute that has the ETag of a value that came through S3.
pub const S3_ETAG: &str = "s3-etag";

/// What must be true of the key, in commit order, for a write to take effect. The default is nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Condition {
    #[cbor(n(0), decode_with = "format::strict")]
    pub if_match: Option<Versions>,
    #[cbor(n(1), decode_with = "format::strict")]
    pub if_none_match: Option<Versions>,
    /// Format 5. Any value must be unmodified since this second, and from an earlier one, as two writes can share a second.
    #[n(2)]
    pub unmodified_since_unix_s: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Versions {
    #[n(0)]
    Any,
    #[n(1)]
    OneOf(#[n(0)] Few<Version>),
    /// Format 5. Those whose [`Item::s3_etag`] is one of these.
    #[n(2)]
    WithS3Etag(#[n(0)] Vec<String>),
}

impl Versions {
    /// An absent key matches nothing.
    pub fn matches(&self, current: Option<&Item>) -> bool {
        current.is_some_and(|item| match self {
            Self::Any => true,
            Self::OneOf(versions) => versions.contains(&item.version),
            Self::WithS3Etag(etags) => etags.contains(&item.s3_etag()),
        })
    }
}

impl Condition {
    pub fn absent() -> Self {
        Self { if_none_match: Some(Versions::Any), ..Self::default() }
    }

    pub fn version(version: Version) -> Self {
        Self { if_match: Some(Versions::OneOf(version.into())), ..Self::default() }
    }

    /// That of a [flush](crate::Request::Flush).
    pub fn never() -> Self {
        Self { if_match: Some(Versions::OneOf(Few::default())), ..Self::default() }
    }

    pub fn holds(&self, current: Option<&Item>) -> bool {
        let is_older =
            |(item, unix_s): (&Item, u64)| item.modified_unix_ms / 1000 < unix_s && item.is_unmodified_since(unix_s);
        self.if_match.as_ref().is_none_or(|wanted| wanted.matches(current))
            && self.if_none_match.as_ref().is_none_or(|unwanted| !unwanted.matches(current))
            && current.zip(self.unmodified_since_unix_s).is_none_or(is_older)
    }
}

/// Whether S3 gives it out, if a value has it as its [`S3_ETAG`].
pub fn is_plain_etag(etag: &str) -> bool {
    etag.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b'-')
}

impl Item {
    /// Without its quotes. A value that did not come through S3 gets one made from its version. The dash tells clients that
    /// this is no MD5, and they take what follows for the count of parts.
    pub fn s3_etag(&self) -> String {
        self.attributes
            .get(S3_ETAG)
            .filter(|etag| is_plain_etag(etag))
            .map_or_else(|| format!("{}-1", self.first_version()), Into::into)
    }
}
