//! `Content-Digest` and its kin (RFC 9530, RFC 3230 and RFC 1864). A body is taken only if it matches each that came with it.

use crate::failure::Failure;
use base64::prelude::*;
use bytes::Bytes;
use http::HeaderMap;
use md5::{Digest, Md5};
use ring::digest;

/// Hashing more than this would hold up the other connections on the thread.
const INLINE_BYTES: usize = 64 << 10;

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

    fn digest(self, bytes: &[u8]) -> Vec<u8> {
        match self {
            Self::Md5 => Md5::digest(bytes).to_vec(),
            Self::Sha256 => digest::digest(&digest::SHA256, bytes).as_ref().into(),
            Self::Sha512 => digest::digest(&digest::SHA512, bytes).as_ref().into(),
        }
    }
}

/// What a request's headers say that its body's digests are.
pub struct Claims(Vec<(Algorithm, Vec<u8>)>);

impl Claims {
    pub fn of(headers: &HeaderMap) -> Result<Self, Failure> {
        let mut claims = Vec::new();
        // With no content coding and no range, the content is the whole representation.
        for name in ["content-md5", "content-digest", "repr-digest", "digest"] {
            for line in headers.get_all(name) {
                let malformed =
                    || Failure::bad("bad_header", format!("{name} takes md5, sha-256 or sha-512 digests, in base64"));
                for entry in line.to_str().map_err(|_| malformed())?.split(',') {
                    claims.push(parse(name, entry.trim()).ok_or_else(malformed)?);
                }
            }
        }
        claims.sort();
        claims.dedup();
        Ok(Self(claims))
    }

    pub async fn verify(self, body: &Bytes) -> Result<(), Failure> {
        let (is_quick, body) = (self.0.is_empty() || body.len() <= INLINE_BYTES, body.clone());
        let check = move || self.0.iter().all(|(algorithm, claimed)| algorithm.digest(&body) == *claimed);
        let matches = match is_quick {
            true => check(),
            false => tokio::task::spawn_blocking(check).await.expect("hashing does not panic"),
        };
        matches.then_some(()).ok_or_else(|| Failure::bad("bad_digest", "the body does not match its digest"))
    }
}

fn parse(header: &str, entry: &str) -> Option<(Algorithm, Vec<u8>)> {
    let (name, text) = if header == "content-md5" { ("md5", entry) } else { entry.split_once('=')? };
    Some((Algorithm::named(name)?, BASE64_STANDARD.decode(text.trim_matches(':')).ok()?))
}
