//! Writes an archive. One that is not finished has neither a summary nor an end mark.

use super::{
    Ending, FIELD, HEADER, Header, LATE_CHECKSUM, LISTING, Listed, MAX_HEADER_BYTES, SUMMARY, Saved, Summary, Value,
    chained, is_size_of_nothing,
    paths::{self, Paths},
};
use crate::{listing, spool::Spool};
use anyhow::{Result, ensure};
use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use oncekv_api::{encode, encode_pairs};
use oncekv_types::checksum;
use std::{
    io::{self, Read, Write},
    mem::ManuallyDrop,
    time::SystemTime,
};
use tar::Builder;
use tar_core::HEADER_SIZE;

/// What fits in a plain header. The whole path goes in the extended one.
const SHORT_PATH_BYTES: usize = 100;
/// From here on, a size needs the extended header too.
const LONG_SIZE_BYTES: u64 = 8 << 30;

struct Counted<'a> {
    out: &'a mut dyn Write,
    bytes: u64,
}

impl Write for Counted<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.out.write(bytes).inspect(|&count| self.bytes += count as u64)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}

pub struct Writer<'a> {
    /// Dropping it would write the end mark.
    tar: ManuallyDrop<Builder<Counted<'a>>>,
    id: String,
    paths: Paths,
    checksum: String,
    /// The time of the members that are not keys.
    made_unix_s: u64,
}

impl<'a> Writer<'a> {
    pub fn new(out: &'a mut dyn Write, made: SystemTime) -> Self {
        Self {
            tar: ManuallyDrop::new(Builder::new(Counted { out, bytes: 0 })),
            id: String::new(),
            paths: Paths::default(),
            checksum: "".into(),
            made_unix_s: made.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs(),
        }
    }

    /// Before anything else.
    pub fn add_header(&mut self, header: &Header) -> Result<()> {
        assert_eq!(self.tar.get_ref().bytes, 0, "the header is the first member");
        self.id = header.id.clone();
        let header = serde_json::to_vec(header)?;
        ensure!(header.len() <= MAX_HEADER_BYTES, "the buckets' settings are over {} MiB", MAX_HEADER_BYTES >> 20);
        self.append(HEADER, &Saved::default(), Value::Whole(header.into()))?;
        Ok(self.tar.get_mut().flush()?)
    }

    /// Keys must come in order.
    pub fn add(&mut self, saved: &Saved, value: Value) -> Result<()> {
        let path = match saved.lineage.order {
            Some(_) => paths::of_kept(&saved.key, &saved.version),
            None => self.paths.of(&saved.key),
        };
        self.append(&path, saved, value)
    }

    /// Gives the listing back, as it is in the archive.
    pub fn finish(
        mut self,
        listing: listing::Writer,
        summary: Summary,
        point: Option<String>,
        listed: Listed,
    ) -> Result<(Ending, Spool)> {
        let (listed_versions, listing) = (listing.versions, listing.finish()?);
        let (size, mut file) = (listing.open()?.metadata()?.len(), listing.open()?);
        self.append(LISTING, &Saved::default(), Value::read(&mut file, size)?)?;
        let ending = Ending {
            summary,
            checksum: self.checksum.clone(),
            id: Some(self.id.clone()),
            point,
            listed,
            listed_versions,
        };
        self.tar.get_mut().flush()?;
        self.append(SUMMARY, &Saved::default(), Value::Whole(serde_json::to_vec(&ending)?.into()))?;
        let mut out = ManuallyDrop::into_inner(self.tar).into_inner()?;
        if is_size_of_nothing(out.bytes) {
            out.write_all(&[0; HEADER_SIZE])?;
        }
        out.flush()?;
        Ok((ending, listing))
    }

    fn append(&mut self, path: &str, saved: &Saved, value: Value) -> Result<()> {
        let sum = match value {
            Value::Whole(bytes) => self.append_whole(path, saved, &bytes, saved.checksum(checksum(&bytes)))?,
            Value::Streamed { size, source } => {
                let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
                self.begin(path, saved, size, "")?;
                let mut buffer = vec![0; crate::input::BUFFER_BYTES];
                let mut source = source.take(size);
                while let count @ 1.. = source.read(&mut buffer)? {
                    digest.update(&buffer[..count]);
                    self.tar.get_mut().write_all(&buffer[..count])?;
                }
                ensure!(source.limit() == 0, "{:?} is shorter than its size", saved.key);
                self.pad(size)?;
                self.append_whole(LATE_CHECKSUM, &Saved::default(), &Bytes::new(), saved.checksum(digest.finalize()))?
            }
        };
        self.checksum = chained(&self.checksum, &sum);
        Ok(())
    }

    fn append_whole(&mut self, path: &str, saved: &Saved, bytes: &[u8], sum: String) -> io::Result<String> {
        self.begin(path, saved, bytes.len() as u64, &sum)?;
        self.tar.get_mut().write_all(bytes)?;
        self.pad(bytes.len() as u64).map(|()| sum)
    }

    fn begin(&mut self, path: &str, saved: &Saved, size: u64, sum: &str) -> io::Result<()> {
        let is_key = !saved.key.is_empty();
        let fields = [
            ("checksum", sum.into()),
            ("key", encode(&saved.key)),
            ("version", saved.version.clone()),
            ("modified", if is_key { saved.plain_unix_ms().to_string() } else { "".into() }),
            ("modified_shared", if saved.is_modified_shared { saved.modified_unix_ms.to_string() } else { "".into() }),
            ("attributes", encode_pairs(&saved.attributes)),
            ("lineage", saved.lineage.text()),
        ];
        let fields = fields.into_iter().filter(|(_, text)| !text.is_empty());
        let mut records: Vec<_> = fields.map(|(name, text)| (format!("SCHILY.xattr.{FIELD}{name}"), text)).collect();
        records.push(("path".into(), path.into()));
        records.extend((size >= LONG_SIZE_BYTES).then(|| ("size".into(), size.to_string())));
        self.tar.append_pax_extensions(records.iter().map(|(name, text)| (&name[..], text.as_bytes())))?;
        let (mut header, short) = (tar::Header::new_ustar(), &path[..path.floor_char_boundary(SHORT_PATH_BYTES)]);
        header.as_old_mut().name[..short.len()].copy_from_slice(short.as_bytes());
        header.set_size(size);
        header.set_mtime(if is_key { saved.modified_unix_ms / 1000 } else { self.made_unix_s });
        header.set_mode(0o644);
        header.set_uid(0);
        header.set_gid(0);
        header.set_cksum();
        self.tar.get_mut().write_all(header.as_bytes())
    }

    fn pad(&mut self, size: u64) -> io::Result<()> {
        self.tar.get_mut().write_all(&[0; HEADER_SIZE][..(size.next_multiple_of(HEADER_SIZE as u64) - size) as usize])
    }
}
