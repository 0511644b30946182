//! Puts whose body is shorter than their value. Each has a `Content-Encoding`, and a [`VALUE`] that describes the value.
//!
//! A node refuses either header without the other, and earlier releases refuse both. So no such body is taken for a value.

use oncekv_types::{Fingerprint, MAX_VALUE_BYTES, Version};
use std::fmt;

/// The body is the value's compressed form.
pub const ZSTD_CODING: &str = "oncekv-zstd";
/// The body is a patch to an earlier version.
pub const EDITS_CODING: &str = "oncekv-edits";
/// Format 8. The same, with a checksum of that version, which spares its leader reading it.
pub const CHECKED_EDITS_CODING: &str = "oncekv-checked-edits";
/// A [`CodedValue`].
pub const VALUE: &str = "oncekv-value";
/// The code of the refusal that asks for the value in place of edits.
pub const NEEDS_VALUE: &str = "needs_value";

/// Written `SIZE CHECKSUM`, and for edits `SIZE CHECKSUM DIGEST BASE`, after which checked ones have their `base_check`.
/// Checksums and the digest are hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CodedValue {
    Compressed(Fingerprint),
    Edited { fingerprint: Fingerprint, digest: u64, base: Version, base_check: Option<u64> },
}

impl CodedValue {
    pub fn coding(&self) -> &'static str {
        match self {
            Self::Compressed(_) => ZSTD_CODING,
            Self::Edited { base_check: None, .. } => EDITS_CODING,
            Self::Edited { .. } => CHECKED_EDITS_CODING,
        }
    }

    /// `None` also for a value that is over the limit.
    pub fn parse(coding: &str, text: &str) -> Option<Self> {
        let mut words = text.split(' ');
        let size_bytes = words.next()?.parse().ok().filter(|&bytes| bytes as usize <= MAX_VALUE_BYTES)?;
        let hexadecimal = |word: Option<&str>| u64::from_str_radix(word?, 16).ok();
        let fingerprint = Fingerprint { size_bytes, checksum: hexadecimal(words.next())? };
        let value = match coding {
            ZSTD_CODING => Self::Compressed(fingerprint),
            EDITS_CODING | CHECKED_EDITS_CODING => Self::Edited {
                fingerprint,
                digest: hexadecimal(words.next())?,
                base: words.next()?.parse().ok()?,
                base_check: if coding == EDITS_CODING { None } else { Some(hexadecimal(words.next())?) },
            },
            _ => return None,
        };
        words.next().is_none().then_some(value)
    }
}

impl fmt::Display for CodedValue {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (Self::Compressed(fingerprint) | Self::Edited { fingerprint, .. }) = self;
        write!(f, "{} {:x}", fingerprint.size_bytes, fingerprint.checksum)?;
        let Self::Edited { digest, base, base_check, .. } = self else { return Ok(()) };
        write!(f, " {digest:x} {base}")?;
        base_check.iter().try_for_each(|check| write!(f, " {check:x}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_garbling_is_refused_or_stands_for_a_value_within_the_limit() {
        let fingerprint = Fingerprint { size_bytes: 1_677_722, checksum: u64::MAX };
        let edited = |base_check| CodedValue::Edited { fingerprint, digest: 7, base: Version::default(), base_check };
        for value in [edited(None), edited(Some(9)), CodedValue::Compressed(fingerprint)] {
            let text = value.to_string();
            assert_eq!(CodedValue::parse(value.coding(), &text), Some(value));
            assert_eq!(CodedValue::parse(value.coding(), &text.replacen(' ', "0 ", 1)), None);
            for (at, other) in (0..text.len()).flat_map(|at| ["", " ", "-", "é", "ff", "9"].map(|other| (at, other))) {
                let parsed = CodedValue::parse(value.coding(), &[&text[..at], other, &text[at + 1..]].concat());
                assert!(parsed.is_none_or(|it| CodedValue::parse(it.coding(), &it.to_string()) == Some(it)));
            }
        }
    }
}
