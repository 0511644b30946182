//! Puts whose body is shorter than their value. Each has a `Content-Encoding`, and a [`VALUE`] that describes the value.
//!
//! A node refuses either header without the other, and earlier releases refuse both. So no such body is taken for a value.

use oncekv_types::{Fingerprint, MAX_VALUE_BYTES, Version};
use std::fmt;

/// The body is the value's compressed form.
pub const ZSTD_CODING: &str = "oncekv-zstd";
/// The body is a patch to an earlier version.
pub const EDITS_CODING: &str = "oncekv-edits";
/// A [`CodedValue`].
pub const VALUE: &str = "oncekv-value";
/// The code of the refusal that asks for the value in place of edits.
pub const NEEDS_VALUE: &str = "needs_value";

/// Written `SIZE CHECKSUM`, and for edits `SIZE CHECKSUM DIGEST BASE`. The checksum and the digest are hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CodedValue {
    Compressed(Fingerprint),
    Edited { fingerprint: Fingerprint, digest: u64, base: Version },
}

impl CodedValue {
    pub fn coding(&self) -> &'static str {
        match self {
            Self::Compressed(_) => ZSTD_CODING,
            Self::Edited { .. } => EDITS_CODING,
        }
    }

    /// `None` also for a value that is over the limit.
    pub fn parse(coding: &str, text: &str) -> Option<Self> {
        let mut words = text.split(' ');
        let size_bytes = words.next()?.parse().ok().filter(|&bytes| bytes as usize <= MAX_VALUE_BYTES)?;
        let mut hexadecimal = || u64::from_str_radix(words.next()?, 16).ok();
        let fingerprint = Fingerprint { size_bytes, checksum: hexadecimal()? };
        let value = match coding {
            ZSTD_CODING => Self::Compressed(fingerprint),
            EDITS_CODING => Self::Edited { fingerprint, digest: hexadecimal()?, base: words.next()?.parse().ok()? },
            _ => return None,
        };
        words.next().is_none().then_some(value)
    }
}

impl fmt::Display for CodedValue {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (Self::Compressed(fingerprint) | Self::Edited { fingerprint, .. }) = self;
        write!(f, "{} {:x}", fingerprint.size_bytes, fingerprint.checksum)?;
        if let Self::Edited { digest, base, .. } = self { write!(f, " {digest:x} {base}") } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_garbling_is_refused_or_stands_for_a_value_within_the_limit() {
        let fingerprint = Fingerprint { size_bytes: 1_677_722, checksum: u64::MAX };
        let edited = CodedValue::Edited { fingerprint, digest: 7, base: Version::default() };
        for value in [edited, CodedValue::Compressed(fingerprint)] {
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
