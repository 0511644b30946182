//! MD5 and S3's checksums. A body is stored only if it matches every digest that its sender gave.

use crate::{attributes::ETAG, call::Call, screen};
use base64::prelude::*;
use bytes::Bytes;
use http::HeaderMap;
use oncekv_types::{Attributes, Value};
use s3s::{
    S3Result,
    crypto::{self, Checksum},
    s3_error,
};

pub const CHECKSUM_TYPE: &str = "x-amz-checksum-type";
pub const FULL_OBJECT: &str = "FULL_OBJECT";
/// A checksum of the parts' checksums.
pub const COMPOSITE: &str = "COMPOSITE";

/// MD5 takes about 0.1 ms for this much. More would hold up the other connections on the thread.
const INLINE_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Algorithm {
    Crc32,
    Crc32c,
    Crc64Nvme,
    Sha1,
    Sha256,
}

impl Algorithm {
    pub const ALL: [Self; 5] = [Self::Crc32, Self::Crc32c, Self::Crc64Nvme, Self::Sha1, Self::Sha256];

    /// Also the name of the attribute that keeps it.
    pub fn header(self) -> &'static str {
        match self {
            Self::Crc32 => "x-amz-checksum-crc32",
            Self::Crc32c => "x-amz-checksum-crc32c",
            Self::Crc64Nvme => "x-amz-checksum-crc64nvme",
            Self::Sha1 => "x-amz-checksum-sha1",
            Self::Sha256 => "x-amz-checksum-sha256",
        }
    }

    pub fn name(self) -> String {
        self.header().trim_start_matches("x-amz-checksum-").to_ascii_uppercase()
    }

    pub fn of_header(header: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|algorithm| algorithm.header().eq_ignore_ascii_case(header))
    }

    pub fn named(name: &str) -> S3Result<Self> {
        let found = Self::ALL.into_iter().find(|algorithm| algorithm.name().eq_ignore_ascii_case(name));
        found.ok_or_else(|| s3_error!(NotImplemented, "the checksum {name:?} is not supported"))
    }

    pub fn stored(attributes: &Attributes) -> Option<Self> {
        Self::ALL.into_iter().find(|algorithm| attributes.contains_key(algorithm.header()))
    }

    /// In base64.
    pub fn checksum(self, bytes: &[u8]) -> String {
        match self {
            Self::Crc32 => BASE64_STANDARD.encode(crypto::Crc32::checksum(bytes)),
            Self::Crc32c => BASE64_STANDARD.encode(crypto::Crc32c::checksum(bytes)),
            Self::Crc64Nvme => BASE64_STANDARD.encode(crypto::Crc64Nvme::checksum(bytes)),
            Self::Sha1 => BASE64_STANDARD.encode(crypto::Sha1::checksum(bytes)),
            Self::Sha256 => BASE64_STANDARD.encode(crypto::Sha256::checksum(bytes)),
        }
    }
}

/// The checksum fields of any of the library's types that has them, in the order of [`Algorithm::ALL`].
macro_rules! checksum_fields {
    ($dto:expr) => {
        $crate::digests::Algorithm::ALL.into_iter().zip([
            &mut $dto.checksum_crc32,
            &mut $dto.checksum_crc32c,
            &mut $dto.checksum_crc64nvme,
            &mut $dto.checksum_sha1,
            &mut $dto.checksum_sha256,
        ])
    };
}

/// `$dto`, with the checksum that is among the attributes.
macro_rules! with_checksum {
    ($dto:expr, $attributes:expr) => {{
        let mut dto = $dto;
        for (algorithm, field) in $crate::digests::checksum_fields!(dto) {
            *field = $attributes.get(algorithm.header()).cloned();
        }
        dto
    }};
}
pub(crate) use {checksum_fields, with_checksum};

pub fn is_checksum(name: &str) -> bool {
    name == CHECKSUM_TYPE || Algorithm::of_header(name).is_some()
}

pub fn md5_hex(bytes: &[u8]) -> String {
    hex::encode(crypto::Md5::checksum(bytes))
}

/// Runs work that passes over `size_bytes` where it delays nobody else.
pub async fn crunch<T: Send + 'static>(size_bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
    if size_bytes <= INLINE_BYTES {
        return work();
    }
    tokio::task::spawn_blocking(work).await.expect("hashing does not panic")
}

/// A value, with its MD5 and any checksum as attributes.
pub struct Digested {
    pub value: Value,
    pub digests: Attributes,
}

pub async fn digest(bytes: Bytes, algorithm: Option<Algorithm>) -> Digested {
    crunch(bytes.len(), move || {
        let mut digests = Attributes::from([(ETAG.into(), md5_hex(&bytes))]);
        digests.extend(algorithm.map(|algorithm| (algorithm.header().into(), algorithm.checksum(&bytes))));
        Digested { value: Value::new(bytes), digests }
    })
    .await
}

/// What a request's headers say about its body.
pub struct Claims {
    pub algorithm: Option<Algorithm>,
    md5_hex: Option<String>,
}

impl Claims {
    pub fn of(headers: &HeaderMap) -> S3Result<Self> {
        let md5 = headers.get("content-md5").map(|md5| match BASE64_STANDARD.decode(md5) {
            Ok(md5) if md5.len() == 16 => Ok(hex::encode(md5)),
            _ => Err(s3_error!(InvalidDigest, "Content-MD5 is not 16 bytes in base64")),
        });
        let mut named: Vec<_> = Algorithm::ALL.into_iter().filter(|a| headers.contains_key(a.header())).collect();
        if let Some(trailer) = screen::text(headers, "x-amz-trailer") {
            let unknown = || s3_error!(NotImplemented, "the trailer {trailer:?} is not supported");
            named.push(Algorithm::of_header(trailer).ok_or_else(unknown)?);
        }
        // SDKs send their default algorithm's name beside a checksum that the caller computed with another.
        if named.is_empty() {
            let names = ["x-amz-checksum-algorithm", "x-amz-sdk-checksum-algorithm"];
            named.extend(names.iter().find_map(|name| screen::text(headers, name)).map(Algorithm::named).transpose()?);
        }
        named.dedup();
        if named.len() > 1 {
            return Err(s3_error!(InvalidRequest, "a request may carry only one checksum"));
        }
        Ok(Self { algorithm: named.pop(), md5_hex: md5.transpose()? })
    }

    /// Call it once the body has been read to its end, where the trailers are.
    pub async fn verify(&self, call: &Call<'_>, body: Bytes) -> S3Result<Digested> {
        let digested = digest(body, self.algorithm).await;
        if self.md5_hex.as_ref().is_some_and(|md5| *md5 != digested.digests[ETAG]) {
            return Err(s3_error!(BadDigest, "the body does not match Content-MD5"));
        }
        let Some(name) = self.algorithm.map(Algorithm::header) else { return Ok(digested) };
        let trailers = call.trailers.as_ref().and_then(|trailers| trailers.take()).unwrap_or_default();
        if call.headers.contains_key("x-amz-trailer") && !trailers.contains_key(name) {
            return Err(s3_error!(IncompleteBody, "the body lacks its trailer {name}"));
        }
        if [&call.headers, &trailers].iter().flat_map(|h| h.get_all(name)).any(|sum| *sum != digested.digests[name]) {
            return Err(s3_error!(BadDigest, "the body does not match {name}"));
        }
        Ok(digested)
    }
}
