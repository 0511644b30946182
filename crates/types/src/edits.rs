//! Edits to a value, in the one form in which clients send them and nodes keep them.
//!
//! A *patch* is a run of edits. Each is a line `OFFSET REMOVED ADDED`, in decimal bytes, and then `ADDED` raw bytes.
//! Offsets are in the old value, ascend, and don't overlap. The offset `end` is the old value's length.

use crate::{Attributes, Fingerprint, Item, MAX_VALUE_BYTES, Patches, Value, Version, format};
use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};

/// No [`Tail`] is longer. One is let grow this far while appends queue for its key, since only a round's last can fold it.
pub const MAX_TAIL_BYTES: usize = 32 << 10;

/// The same, for a key that keeps every version. Each has its own copy of the tail.
pub const KEPT_TAIL_BYTES: usize = 1024;

/// Three numbers of twenty digits, with what follows each.
const MAX_LINE_BYTES: usize = 63;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Edit<'a> {
    /// `None` is the end of the old value.
    pub offset: Option<u64>,
    pub removed_bytes: u64,
    pub added: &'a [u8],
}

impl<'a> Edit<'a> {
    pub fn append(added: &'a [u8]) -> Self {
        Self { offset: None, removed_bytes: 0, added }
    }

    /// Adds it to a patch.
    pub fn write(&self, patch: &mut Vec<u8>) {
        let offset = self.offset.map_or("end".into(), |offset| offset.to_string());
        patch.extend_from_slice(format!("{offset} {} {}\n", self.removed_bytes, self.added.len()).as_bytes());
        patch.extend_from_slice(self.added);
    }

    /// Takes the first edit off a patch, unless that begins with none.
    pub fn take(patch: &mut &'a [u8]) -> Option<Self> {
        let line_bytes = patch.iter().take(MAX_LINE_BYTES).position(|&byte| byte == b'\n')?;
        let mut words = patch[..line_bytes].split(|&byte| byte == b' ');
        let offset = match words.next()? {
            b"end" => None,
            digits => Some(number(digits)?),
        };
        let removed_bytes = number(words.next()?)?;
        let added_bytes = number(words.next()?).filter(|_| words.next().is_none())?;
        let (added, rest) = patch[line_bytes + 1..].split_at_checked(added_bytes.try_into().ok()?)?;
        *patch = rest;
        Some(Self { offset, removed_bytes, added })
    }
}

fn number(digits: &[u8]) -> Option<u64> {
    digits.first()?;
    let append = |number: u64, &digit| number.checked_mul(10)?.checked_add(char::from(digit).to_digit(10)?.into());
    digits.iter().try_fold(0, append)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadPatch {
    #[error("at byte {0} of the body there must be a line `OFFSET REMOVED ADDED`, and then ADDED bytes")]
    Malformed(usize),
    #[error("the edit at byte {0} of the body begins before the last one ends")]
    Overlaps(usize),
    #[error("the edit at byte {0} of the body removes bytes beyond the end")]
    PastTheEnd(usize),
}

/// What a well-formed patch does to a value's length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Reach {
    /// The shortest old value that it fits.
    #[n(0)]
    pub least_bytes: u64,
    #[n(1)]
    pub removed_bytes: u64,
    #[n(2)]
    pub added_bytes: u64,
    /// Its one edit has the offset `end`.
    #[n(3)]
    pub is_append: bool,
}

impl Reach {
    pub fn of(patch: &[u8]) -> Result<Self, BadPatch> {
        let (mut reach, mut rest, mut is_at_end) = (Self::default(), patch, false);
        while !rest.is_empty() {
            let at = patch.len() - rest.len();
            let edit = Edit::take(&mut rest).ok_or(BadPatch::Malformed(at))?;
            match edit.offset {
                Some(offset) if is_at_end || offset < reach.least_bytes => return Err(BadPatch::Overlaps(at)),
                Some(offset) => {
                    reach.least_bytes = offset.checked_add(edit.removed_bytes).ok_or(BadPatch::PastTheEnd(at))?;
                }
                None if edit.removed_bytes > 0 => return Err(BadPatch::PastTheEnd(at)),
                None => is_at_end = true,
            }
            reach.removed_bytes += edit.removed_bytes;
            reach.added_bytes += edit.added.len() as u64;
            reach.is_append = is_at_end && at == 0;
        }
        Ok(reach)
    }

    /// The length of what it makes of this item's value.
    pub fn size_after(&self, item: &Item) -> Result<u64, Misfit> {
        if item.attributes.contains_key(PIECES) {
            return Err(Misfit::TooLarge);
        }
        if item.size_bytes() < self.least_bytes {
            return Err(Misfit::OutOfRange);
        }
        let size_bytes = item.size_bytes() - self.removed_bytes + self.added_bytes;
        if size_bytes > MAX_VALUE_BYTES as u64 { Err(Misfit::TooLarge) } else { Ok(size_bytes) }
    }
}

/// A client's patch, as its front end has read it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Patch {
    #[n(0)]
    pub edits: Value,
    #[n(1)]
    pub reach: Reach,
    /// About the new value.
    #[n(2)]
    pub claims: Vec<Claim>,
    /// Format 7.
    #[n(3)]
    pub put: Option<Box<PatchedPut>>,
}

/// A put whose client sends only a patch to an earlier value. It is judged, remembered and answered as that put would be,
/// or else refused with [`Error::NeedsValue`](crate::Error::NeedsValue).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct PatchedPut {
    /// The version that the patch is to.
    #[n(0)]
    pub base: Version,
    #[n(1)]
    pub attributes: Attributes,
    /// The new value's, on its client's word. So this and the digest go into its receipt, and are never given out.
    #[n(2)]
    pub fingerprint: Fingerprint,
    #[n(3)]
    pub digest: u64,
    /// Format 8. The checksum of the client's copy of the base, followed by the patch.
    #[n(4)]
    pub base_check: Option<u64>,
}

impl Patch {
    pub fn new(edits: Bytes, claims: Vec<Claim>) -> Result<Self, BadPatch> {
        Ok(Self { reach: Reach::of(&edits)?, edits: Value::new(edits), claims, put: None })
    }
}

/// Why a patch could not be made to the value that its key had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen, thiserror::Error)]
#[cbor(index_only)]
pub enum Misfit {
    #[n(0)]
    #[error("the key has no value")]
    Absent,
    #[n(1)]
    #[error("an edit reaches beyond the end of the value")]
    OutOfRange,
    #[n(2)]
    #[error("a value that is edited may have {MAX_VALUE_BYTES} bytes, before and after")]
    TooLarge,
    #[n(3)]
    #[error("the new value would not match its digest")]
    WrongDigest,
    /// Format 5. Only a front end can read the value, so this leaves no receipt.
    #[n(5)]
    #[error("the value is in pieces")]
    InPieces,
}

/// What a client says that some bytes' digest is.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Claim {
    #[n(0)]
    pub algorithm: Algorithm,
    #[cbor(n(1), with = "minicbor::bytes")]
    pub digest: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(index_only)]
pub enum Algorithm {
    #[n(0)]
    Md5,
    #[n(1)]
    Sha256,
    #[n(2)]
    Sha512,
}

/// The attribute of a value that is only the manifest of a large one.
pub const PIECES: &str = "oncekv-pieces";
/// The attribute in which the S3 API lists the sizes of an object's parts.
pub const PART_SIZES: &str = "s3-part-sizes";

/// Whether the S3 API worked this attribute out from a value's bytes, so that it is wrong for any others.
pub fn is_derived(attribute: &str) -> bool {
    matches!(attribute, crate::S3_ETAG | "s3-upload" | PART_SIZES) || attribute.starts_with("x-amz-checksum-")
}

/// The patches that a value has had since it last got a blob. They are kept in its item.
///
/// Nobody has read the value in order to add one. So the item's checksum is not the value's: it is that of the formed
/// value followed by these patches.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Tail {
    /// Of the value that the item's form and blobs give.
    #[n(0)]
    pub version: Version,
    #[n(1)]
    pub fingerprint: Fingerprint,
    #[n(2)]
    pub patches: Patches,
    /// Format 7. That of the item's value, if a copy has made the tail from that.
    #[n(3)]
    pub checksum: Option<u64>,
    /// Format 8. The same on a client's word, if its put has made the last patch. It serves only to check the next such put's base.
    #[n(4)]
    pub claimed_checksum: Option<u64>,
}

/// A patch that goes into an item's tail, and all else that it changes there.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Extension {
    #[cbor(n(0), with = "format::bytes")]
    pub patch: Bytes,
    /// The item's new one.
    #[n(1)]
    pub fingerprint: Fingerprint,
    /// From format 5 on, its entry's time counts instead.
    #[n(2)]
    pub unix_ms: u64,
    /// The names of attributes that go.
    #[cbor(n(3), default, skip_if = "Vec::is_empty")]
    pub dropped: Vec<String>,
    /// Format 8. See [`Tail::claimed_checksum`].
    #[n(4)]
    pub claimed_checksum: Option<u64>,
}

impl Item {
    /// See [`Patches::runs`].
    pub fn patches(&self) -> Vec<&[u8]> {
        self.tail.as_ref().map_or(Vec::new(), |tail| tail.patches.runs())
    }

    pub fn tail_bytes(&self) -> usize {
        self.tail.as_ref().map_or(0, |tail| tail.patches.size_bytes())
    }

    /// The checksum of its value, unless only reading that would tell.
    pub fn checksum(&self) -> Option<u64> {
        self.tail.as_ref().map_or(Some(self.fingerprint.checksum), |tail| tail.checksum)
    }

    /// Whether it shows, without reading the value, that the put's client has made the patch from this item's very bytes.
    pub fn is_base_of(&self, put: &PatchedPut, patch: &[u8]) -> bool {
        let checksum = self.checksum().or_else(|| self.tail.as_ref()?.claimed_checksum);
        let base = checksum.map(|checksum| Fingerprint { checksum, ..self.fingerprint });
        base.is_some_and(|base| put.base_check == Some(base.after_append(patch).checksum))
    }

    /// For a patch that leaves the value with this size.
    pub fn extension(&self, patch: Bytes, size_bytes: u32, unix_ms: u64) -> Extension {
        let checksum = self.checksum_with(&patch);
        let dropped = self.attributes.keys().filter(|name| is_derived(name)).map(Into::into).collect();
        Extension { patch, fingerprint: Fingerprint { size_bytes, checksum }, unix_ms, dropped, claimed_checksum: None }
    }

    /// Whether the extension was made for the item as it is stored. Its version doesn't tell: a purge's rewrite keeps
    /// that, and folds the tail that the extension's checksum goes on from.
    pub fn takes(&self, extension: &Extension) -> bool {
        self.checksum_with(&extension.patch) == extension.fingerprint.checksum
    }

    fn checksum_with(&self, patch: &[u8]) -> u64 {
        self.fingerprint.after_append(patch).after_append(b"\n").checksum
    }

    /// Without its tail: the value that its form and its blobs give.
    pub fn formed(&self) -> Self {
        let stamped = Some(crate::Stamped { origin: Some(self.formed_version()), ..self.stamped.unwrap_or_default() });
        Self { fingerprint: self.formed_fingerprint(), tail: None, stamped, ..self.clone() }
    }

    /// It has the same blobs.
    pub fn extended(&self, version: Version, extension: &Extension) -> Self {
        let patches = Patches::after(self.tail.as_ref().map(|tail| &tail.patches), &extension.patch);
        let tail = Tail {
            version: self.formed_version(),
            fingerprint: self.formed_fingerprint(),
            patches,
            checksum: None,
            claimed_checksum: extension.claimed_checksum,
        };
        let mut attributes = self.attributes.clone();
        if !extension.dropped.is_empty() {
            attributes.retain(|name, _| !extension.dropped.iter().any(|dropped| dropped == name));
        }
        Self {
            version,
            fingerprint: extension.fingerprint,
            modified_unix_ms: extension.unix_ms,
            attributes,
            form: self.form,
            tail: Some(Box::new(tail)),
            stamped: None,
            versioning: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_patch_is_well_formed_or_says_where_it_is_not() {
        let reach = |patch: &str| Reach::of(patch.as_bytes());
        let two = Reach { least_bytes: 7, removed_bytes: 5, added_bytes: 3, is_append: false };
        assert_eq!(reach("2 3 1\n\n5 2 2\nab"), Ok(two));
        assert_eq!(reach(""), Ok(Reach::default()));
        assert!(reach("end 0 1\na").unwrap().is_append);
        assert!(!reach("0 0 0\nend 0 1\na").unwrap().is_append && !reach("end 0 0\nend 0 0\n").unwrap().is_append);
        for bad in ["1 2\n", "1 2 0 0\n", "+1 0 0\n", "-1 0 0\n", "1  0 0\n", "1 0 0\r\n", "0 0 2\na", "0 0 0", "\n"] {
            assert_eq!(reach(bad), Err(BadPatch::Malformed(0)), "{bad:?}");
        }
        assert_eq!(reach("0 0 1\nab"), Err(BadPatch::Malformed(7)));
        assert_eq!(reach("2 3 0\n4 0 0\n"), Err(BadPatch::Overlaps(6)));
        assert_eq!(reach("end 0 0\n4 0 0\n"), Err(BadPatch::Overlaps(8)));
        assert_eq!(reach("end 1 0\n"), Err(BadPatch::PastTheEnd(0)));
        assert_eq!(reach("18446744073709551615 1 0\n"), Err(BadPatch::PastTheEnd(0)));
    }
}
