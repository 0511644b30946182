//! MD5 and S3's checksums. A body is stored only if it matches every digest that its sender gave.

use crate::{attributes::ETAG, call::Call, screen};
use base64::prelude::*;
use crc_fast::CrcAlgorithm;
use http::HeaderMap;
use oncekv_large::{ClaimError, DIGEST_HEADERS, Digest};
use oncekv_types::Attributes;
use s3s::{
    S3Result,
    checksum::ChecksumHasher,
    crypto::{self, Checksum},
    s3_error,
};

pub const CHECKSUM_TYPE: &str = "x-amz-checksum-type";
pub const FULL_OBJECT: &str = "FULL_OBJECT";
/// A checksum of the parts' checksums.
pub const COMPOSITE: &str = "COMPOSITE";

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
        let mut digests = Digests::new(Some(self));
        digests.update(bytes);
        digests.finish().remove(self.header()).expect("it was asked for")
    }

    /// The checksum of a whole, in base64, from those of its parts and their sizes. `None` if there is no such way.
    pub fn combine(self, parts: Vec<(Vec<u8>, u64)>) -> Option<String> {
        let (crc, width) = match self {
            _ if parts.len() == 1 => return Some(BASE64_STANDARD.encode(&parts[0].0)),
            Self::Crc32 => (CrcAlgorithm::Crc32IsoHdlc, 4),
            Self::Crc32c => (CrcAlgorithm::Crc32Iscsi, 4),
            Self::Crc64Nvme => (CrcAlgorithm::Crc64Nvme, 8),
            Self::Sha1 | Self::Sha256 => return None,
        };
        let number = |sum: &[u8]| sum.iter().fold(0, |number, &byte| number << 8 | u64::from(byte));
        let add = |whole, (sum, size_bytes): &(Vec<u8>, u64)| {
            crc_fast::checksum_combine(crc, whole, number(sum), *size_bytes)
        };
        Some(BASE64_STANDARD.encode(&parts.iter().fold(0, add).to_be_bytes()[8 - width..]))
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
            *field = $attributes.get(algorithm.header()).map(Into::into);
        }
        dto
    }};
}
pub(crate) use {checksum_fields, with_checksum};

/// For an attribute. One in other letters is a client's own, which nobody has checked.
pub fn is_checksum(name: &str) -> bool {
    oncekv_types::is_derived(name) && (name == CHECKSUM_TYPE || Algorithm::of_header(name).is_some())
}

pub fn md5_hex(bytes: &[u8]) -> String {
    hex::encode(crypto::Md5::checksum(bytes))
}

/// A body's MD5, perhaps one checksum, and any digests in HTTP's own terms, as the body passes.
pub struct Digests(Box<(crypto::Md5, ChecksumHasher)>, oncekv_large::Claims);

impl Digests {
    pub fn new(algorithm: Option<Algorithm>) -> Self {
        let mut sum = ChecksumHasher::default();
        match algorithm {
            Some(Algorithm::Crc32) => sum.crc32 = Some(Checksum::new()),
            Some(Algorithm::Crc32c) => sum.crc32c = Some(Checksum::new()),
            Some(Algorithm::Crc64Nvme) => sum.crc64nvme = Some(Checksum::new()),
            Some(Algorithm::Sha1) => sum.sha1 = Some(Checksum::new()),
            Some(Algorithm::Sha256) => sum.sha256 = Some(Checksum::new()),
            None => {}
        }
        Self(Box::new((Checksum::new(), sum)), Default::default())
    }

    /// As the attributes that keep them.
    pub fn finish(self) -> Attributes {
        let (md5, mut sums) = (self.0.0.finalize(), self.0.1.finalize());
        let sums = checksum_fields!(sums).filter_map(|(algorithm, sum)| Some((algorithm.header().into(), sum.take()?)));
        sums.chain([(ETAG.into(), hex::encode(md5))]).collect()
    }
}

impl Digest for Digests {
    fn update(&mut self, bytes: &[u8]) {
        self.0.0.update(bytes);
        self.0.1.update(bytes);
        self.1.update(bytes);
    }
}

/// What a request's headers say about its body.
pub struct Claims {
    pub algorithm: Option<Algorithm>,
    md5_hex: Option<String>,
    http: oncekv_large::Claims,
}

fn bad_claim(error: ClaimError) -> s3s::S3Error {
    match error {
        ClaimError::Malformed(_) => s3_error!(InvalidDigest, "{error}"),
        ClaimError::Mismatch => s3_error!(BadDigest, "{error}"),
    }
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
        let http = oncekv_large::Claims::of(headers, DIGEST_HEADERS).map_err(bad_claim)?;
        Ok(Self { algorithm: named.pop(), md5_hex: md5.transpose()?, http })
    }

    pub fn digests(&self) -> Digests {
        Digests(Digests::new(self.algorithm).0, self.http.clone())
    }

    /// Call it once the body has been read to its end, where the trailers are.
    pub fn verify(&self, call: &Call<'_>, mut digests: Digests) -> S3Result<Attributes> {
        std::mem::take(&mut digests.1).verify().map_err(bad_claim)?;
        let digests = digests.finish();
        if self.md5_hex.as_ref().is_some_and(|md5| *md5 != digests[ETAG]) {
            return Err(s3_error!(BadDigest, "the body does not match Content-MD5"));
        }
        let Some(name) = self.algorithm.map(Algorithm::header) else { return Ok(digests) };
        let trailers = call.trailers.as_ref().and_then(|trailers| trailers.take()).unwrap_or_default();
        if call.headers.contains_key("x-amz-trailer") && !trailers.contains_key(name) {
            return Err(s3_error!(IncompleteBody, "the body lacks its trailer {name}"));
        }
        if [&call.headers, &trailers].iter().flat_map(|h| h.get_all(name)).any(|sum| *sum != digests[name]) {
            return Err(s3_error!(BadDigest, "the body does not match {name}"));
        }
        Ok(digests)
    }
}

#[test]
fn an_attribute_counts_as_a_checksum_only_if_no_client_may_give_it() {
    assert_eq!(["x-amz-checksum-sha256", "X-Amz-Checksum-Sha256"].map(is_checksum), [true, false]);
}
