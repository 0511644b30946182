//! `Content-Digest` and its kin (RFC 9530, RFC 3230 and RFC 1864). A body is taken only if it matches each that came with it.

use crate::Digest;
use base64::prelude::*;
use http::HeaderMap;
use md5::{Digest as _, Md5};
use ring::digest;

/// The headers that may give any of the algorithms. With no range, the content is the whole representation.
pub const DIGEST_HEADERS: [&str; 3] = ["content-digest", "repr-digest", "digest"];

#[derive(Debug, thiserror::Error)]
pub enum ClaimError {
    #[error("{0} takes md5, sha-256 or sha-512 digests, in base64")]
    Malformed(&'static str),
    #[error("the body does not match its digest")]
    Mismatch,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Algorithm {
    Md5,
    Sha256,
    Sha512,
}

impl Algorithm {
    fn named(name: &str) -> Option<Self> {
        let known = [("md5", Self::Md5), ("sha-256", Self::Sha256), ("sha-512", Self::Sha512)];
        known.into_iter().find_map(|(known, algorithm)| known.eq_ignore_ascii_case(name).then_some(algorithm))
    }

    fn hasher(self) -> Hasher {
        match self {
            Self::Md5 => Hasher::Md5(Md5::new()),
            Self::Sha256 => Hasher::Sha(digest::Context::new(&digest::SHA256)),
            Self::Sha512 => Hasher::Sha(digest::Context::new(&digest::SHA512)),
        }
    }
}

#[derive(Clone)]
enum Hasher {
    Md5(Md5),
    Sha(digest::Context),
}

/// What a request's headers say that its body's digests are, each beside that of the body so far.
#[derive(Clone, Default)]
pub struct Claims(Vec<(Hasher, Vec<u8>)>);

impl Digest for Claims {
    fn update(&mut self, bytes: &[u8]) {
        for (hasher, _) in &mut self.0 {
            match hasher {
                Hasher::Md5(md5) => md5.update(bytes),
                Hasher::Sha(sha) => sha.update(bytes),
            }
        }
    }

    fn is_idle(&self) -> bool {
        self.0.is_empty()
    }
}

impl Claims {
    /// From the headers with these names: [`DIGEST_HEADERS`], and perhaps `content-md5`.
    pub fn of(headers: &HeaderMap, names: impl IntoIterator<Item = &'static str>) -> Result<Self, ClaimError> {
        let mut claims = Vec::new();
        for name in names {
            for line in headers.get_all(name) {
                let malformed = || ClaimError::Malformed(name);
                for entry in line.to_str().map_err(|_| malformed())?.split(',') {
                    claims.push(parse(name, entry.trim()).ok_or_else(malformed)?);
                }
            }
        }
        claims.sort();
        claims.dedup();
        // Two of one kind can't both be right, and a long list of them would be costly to check.
        if claims.windows(2).any(|pair| pair[0].0 == pair[1].0) {
            return Err(ClaimError::Mismatch);
        }
        Ok(Self(claims.into_iter().map(|(algorithm, claimed)| (algorithm.hasher(), claimed)).collect()))
    }

    /// Call it once the whole body has passed.
    pub fn verify(self) -> Result<(), ClaimError> {
        let matches = self.0.into_iter().all(|(hasher, claimed)| match hasher {
            Hasher::Md5(md5) => md5.finalize()[..] == claimed,
            Hasher::Sha(sha) => sha.finish().as_ref() == claimed,
        });
        matches.then_some(()).ok_or(ClaimError::Mismatch)
    }
}

fn parse(header: &str, entry: &str) -> Option<(Algorithm, Vec<u8>)> {
    let (name, text) = if header == "content-md5" { ("md5", entry) } else { entry.split_once('=')? };
    Some((Algorithm::named(name)?, BASE64_STANDARD.decode(text.trim_matches(':')).ok()?))
}
