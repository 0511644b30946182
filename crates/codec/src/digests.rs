//! Digests, and checking bytes against those that a client gave for them.

use md5::{Digest as _, Md5};
use oncekv_types::{Algorithm, Claim};
use ring::digest;

/// Of the parts, joined.
pub fn sha256(parts: &[&[u8]]) -> [u8; 32] {
    let mut sha = digest::Context::new(&digest::SHA256);
    parts.iter().for_each(|part| sha.update(part));
    sha.finish().as_ref().try_into().expect("it has 32 bytes")
}

#[derive(Clone)]
enum Hasher {
    Md5(Md5),
    Sha(digest::Context),
}

/// Claimed digests, each beside that of the bytes so far.
#[derive(Clone, Default)]
pub struct Digests(Vec<(Hasher, Vec<u8>)>);

impl Digests {
    pub fn new(claims: Vec<Claim>) -> Self {
        let hasher = |algorithm| match algorithm {
            Algorithm::Md5 => Hasher::Md5(Md5::new()),
            Algorithm::Sha256 => Hasher::Sha(digest::Context::new(&digest::SHA256)),
            Algorithm::Sha512 => Hasher::Sha(digest::Context::new(&digest::SHA512)),
        };
        Self(claims.into_iter().map(|claim| (hasher(claim.algorithm), claim.digest)).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn update(&mut self, bytes: &[u8]) {
        for (hasher, _) in &mut self.0 {
            match hasher {
                Hasher::Md5(md5) => md5.update(bytes),
                Hasher::Sha(sha) => sha.update(bytes),
            }
        }
    }

    /// Call it once all the bytes have passed.
    pub fn all_match(self) -> bool {
        self.0.into_iter().all(|(hasher, claimed)| match hasher {
            Hasher::Md5(md5) => md5.finalize()[..] == claimed,
            Hasher::Sha(sha) => sha.finish().as_ref() == claimed,
        })
    }
}
