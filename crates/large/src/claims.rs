//! `Content-Digest` and its kin (RFC 9530, RFC 3230 and RFC 1864). A body is taken only if it matches each that came with it.

use crate::Digest;
use base64::prelude::*;
use http::HeaderMap;
use oncekv_codec::Digests;
use oncekv_types::{Algorithm, Claim};

/// The headers that may give any of the algorithms. With no range, the content is the whole representation.
pub const DIGEST_HEADERS: [&str; 3] = ["content-digest", "repr-digest", "digest"];

#[derive(Debug, thiserror::Error)]
pub enum ClaimError {
    #[error("{0} takes md5, sha-256 or sha-512 digests, in base64")]
    Malformed(&'static str),
    #[error("the body does not match its digest")]
    Mismatch,
}

/// What a request's headers say that its body's digests are, each beside that of the body so far.
#[derive(Clone, Default)]
pub struct Claims(Digests);

impl Digest for Claims {
    fn update(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    fn is_idle(&self) -> bool {
        self.0.is_empty()
    }
}

impl Claims {
    /// From the headers with these names: [`DIGEST_HEADERS`], and perhaps `content-md5`.
    pub fn of(headers: &HeaderMap, names: impl IntoIterator<Item = &'static str>) -> Result<Self, ClaimError> {
        Ok(Self(Digests::new(claimed(headers, names)?)))
    }

    /// Call it once the whole body has passed.
    pub fn verify(self) -> Result<(), ClaimError> {
        self.0.all_match().then_some(()).ok_or(ClaimError::Mismatch)
    }
}

/// The digests in the headers with these names. There is at most one of each algorithm.
pub fn claimed(headers: &HeaderMap, names: impl IntoIterator<Item = &'static str>) -> Result<Vec<Claim>, ClaimError> {
    let mut claims = Vec::new();
    for name in names {
        for line in oncekv_gate::header_lines(headers, name) {
            let malformed = || ClaimError::Malformed(name);
            for entry in line.to_str().map_err(|_| malformed())?.split(',') {
                claims.push(parse(name, entry.trim()).ok_or_else(malformed)?);
            }
        }
    }
    claims.sort();
    claims.dedup();
    // Two of one kind can't both be right, and a long list of them would be costly to check.
    if claims.windows(2).any(|pair| pair[0].algorithm == pair[1].algorithm) {
        return Err(ClaimError::Mismatch);
    }
    Ok(claims)
}

fn parse(header: &str, entry: &str) -> Option<Claim> {
    let (name, text) = if header == "content-md5" { ("md5", entry) } else { entry.split_once('=')? };
    let known = [("md5", Algorithm::Md5), ("sha-256", Algorithm::Sha256), ("sha-512", Algorithm::Sha512)];
    let (_, algorithm) = known.into_iter().find(|(known, _)| known.eq_ignore_ascii_case(name))?;
    Some(Claim { algorithm, digest: BASE64_STANDARD.decode(text.trim_matches(':')).ok()? })
}
