//! Reads an archive of either format. No value is handed over whole unless it is as it was saved.

use super::{Ending, FIELD, HEADER, Header, LATE_CHECKSUM, LISTING, MAX_HEADER_BYTES, SUMMARY, Saved, Value, chained};
use crate::{
    input::Input,
    listing,
    members::{Member, Members},
    spool::Spool,
};
use anyhow::{Context, Result, bail, ensure};
use crc_fast::{CrcAlgorithm, Digest};
use oncekv_api::{decode_pairs, decode_text};
use oncekv_types::{MAX_VALUE_BYTES, checksum};
use serde::de::DeserializeOwned;
use std::{
    fs::File,
    io::{self, Cursor, Read},
    os::unix::fs::FileExt,
};
use tar_core::HEADER_SIZE;

const INCOMPLETE: &str = "the backup is incomplete";

/// The summary with the longest point, its headers and the end mark take less.
const TAIL_BYTES: u64 = 16 << 10;

/// Judges by the first two blocks: an extended header, with one of our attributes.
pub fn begins_as_ours(start: &[u8]) -> bool {
    let Some((header, records)) = start.split_first_chunk::<HEADER_SIZE>() else { return false };
    tar_core::Header::from_bytes(header).entry_type() == tar_core::EntryType::XHeader
        && String::from_utf8_lossy(records).contains(&format!(" SCHILY.xattr.{FIELD}"))
}

/// An archive that has lost its start may begin between the summary and its extended header.
pub fn is_ours(member: &Member, is_first: bool) -> bool {
    member.extended_attributes.keys().any(|name| name.starts_with(FIELD.as_bytes()))
        || (is_first && member.path == SUMMARY)
}

/// The ending of an archive, found without going through its members. `None` unless it has the header's id, as
/// an archive that was cut short may end in a value that is itself a backup.
pub fn ending_of_file(file: &File, header: &Header) -> Result<Option<Ending>> {
    let len_bytes = file.metadata()?.len();
    let mut tail = vec![0; len_bytes.min(TAIL_BYTES) as usize];
    file.read_exact_at(&mut tail, len_bytes.saturating_sub(TAIL_BYTES))?;
    let ending_at = |start: usize| {
        let mut reader = Reader::new(Members::new(Input::from_stream(Cursor::new(tail[start..].to_vec()))?))?;
        let ending = reader.ending()?;
        ensure!(reader.members.next()?.is_none() && ending.id.as_ref() == Some(&header.id), INCOMPLETE);
        Ok(ending)
    };
    let last_start = (0..tail.len()).step_by(HEADER_SIZE).rfind(|&start| begins_as_ours(&tail[start..]));
    let frames = (0..tail.len()).rev().filter(|&start| tail[start..].starts_with(&crate::pack::MAGIC)).take(2);
    Ok(last_start.into_iter().chain(frames).find_map(|start| ending_at(start).ok()))
}

fn field<'a>(member: &'a Member, name: &str) -> Option<&'a str> {
    str::from_utf8(member.extended_attributes.get(format!("{FIELD}{name}").as_bytes())?).ok()
}

fn is_named(member: &Member, path: &str) -> bool {
    member.path == path && field(member, "key").is_none()
}

fn saved(member: &Member) -> Result<Saved> {
    let text = |name| field(member, name).unwrap_or_default();
    Ok(Saved {
        key: decode_text(text("key"))?,
        version: text("version").into(),
        attributes: decode_pairs(text("attributes"))?.into_iter().collect(),
        modified_unix_ms: field(member, "modified_shared")
            .or(field(member, "modified"))
            .map_or(Ok(member.modified_unix_s.saturating_mul(1000)), str::parse)?,
        is_modified_shared: field(member, "modified_shared").is_some(),
        lineage: field(member, "lineage").map(serde_json::from_str).transpose()?.unwrap_or_default(),
    })
}

pub struct Reader {
    /// `None` in format 1.
    pub header: Option<Header>,
    members: Members,
    /// Begun, and not yet read.
    pending: Option<Member>,
    checksum: String,
}

impl Reader {
    pub fn new(mut members: Members) -> Result<Self> {
        let first = members.next()?.context(INCOMPLETE)?;
        let mut reader = Self { header: None, members, pending: None, checksum: String::new() };
        if is_named(&first, HEADER) {
            let header: Header = reader.json(&first)?;
            header.check_format()?;
            reader.header = Some(header);
        } else {
            reader.pending = Some(first);
        }
        Ok(reader)
    }

    /// Checks everything. Format 1 has no ending.
    pub fn each_value(mut self, mut each: impl FnMut(Saved, Value) -> Result<()>) -> Result<Option<Ending>> {
        let mut count = 0u64;
        let ending = loop {
            let member = self.next()?;
            count += 1;
            if self.header.is_some() && is_named(&member, LISTING) {
                self.open(&member, |_, _| Ok(()))?;
                let (expected, ending) = (self.checksum.clone(), self.ending()?);
                ensure!(ending.checksum == expected, "files are missing from the backup, or have changed places");
                break Some(ending);
            }
            ensure!(field(&member, "key").is_some(), "{:?} has been added to the backup, or is damaged", member.path);
            self.open(&member, &mut each)?;
            if let Some(stated) = field(&member, "count") {
                ensure!(stated == count.to_string(), INCOMPLETE);
                break None;
            }
        };
        if let Some(Member { path, .. }) = self.members.next()? {
            bail!("{path:?} has been added to the backup since it was made; `tar --delete` takes it out again");
        }
        Ok(ending)
    }

    /// Goes through the archive to its end, but skips the values.
    pub fn listing(mut self) -> Result<(Spool, Ending)> {
        let mut member = self.next()?;
        while !is_named(&member, LISTING) {
            member = self.next()?;
        }
        let listing = self.open(&member, |_, value| match value {
            Value::Whole(bytes) => listing::copy(&bytes[..]),
            Value::Streamed { source, .. } => listing::copy(source),
        })?;
        let ending = self.ending()?;
        while self.members.next()?.is_some() {}
        Ok((listing, ending))
    }

    fn ending(&mut self) -> Result<Ending> {
        let member = self.next()?;
        ensure!(is_named(&member, SUMMARY), INCOMPLETE);
        self.json(&member)
    }

    fn next(&mut self) -> Result<Member> {
        self.pending.take().map_or_else(|| self.members.next()?.context(INCOMPLETE), Ok)
    }

    fn json<T: DeserializeOwned>(&mut self, member: &Member) -> Result<T> {
        self.open(member, |_, value| match value {
            Value::Whole(bytes) => Ok(serde_json::from_slice(&bytes)?),
            Value::Streamed { .. } => bail!("{:?} in the backup is damaged", member.path),
        })
    }

    /// Whatever `take` leaves unread is checked too.
    fn open<T>(&mut self, member: &Member, take: impl FnOnce(Saved, Value) -> Result<T>) -> Result<T> {
        let damaged = || format!("{:?} in the backup is damaged", member.path);
        let saved = saved(member).with_context(damaged)?;
        ensure!(!member.is_sparse, damaged());
        if let Some(stated) = field(member, "checksum") {
            let limit_bytes = if is_named(member, HEADER) { MAX_HEADER_BYTES } else { MAX_VALUE_BYTES };
            ensure!(member.size <= limit_bytes as u64, damaged());
            let mut bytes = vec![0; member.size as usize];
            self.members.read_exact(&mut bytes)?;
            ensure!(stated == saved.checksum(checksum(&bytes)), damaged());
            self.checksum = chained(&self.checksum, stated);
            return take(saved, Value::Whole(bytes.into()));
        }
        ensure!(member.size > 0, damaged());
        let digest = Digest::new(CrcAlgorithm::Crc64Nvme);
        let mut source = Checked { reader: self, saved: saved.clone(), left_bytes: member.size, digest };
        let taken = take(saved, Value::Streamed { size: member.size, source: &mut source })?;
        io::copy(&mut source, &mut io::sink())?;
        Ok(taken)
    }
}

/// A large member's contents.
struct Checked<'a> {
    reader: &'a mut Reader,
    saved: Saved,
    left_bytes: u64,
    digest: Digest,
}

impl Read for Checked<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.left_bytes == 0 {
            return Ok(0);
        }
        let count = self.reader.members.read(buffer)?;
        self.digest.update(&buffer[..count]);
        if count as u64 == self.left_bytes {
            let (next, sum) =
                (self.reader.next().map_err(io::Error::other)?, self.saved.checksum(self.digest.finalize()));
            if !is_named(&next, LATE_CHECKSUM) || field(&next, "checksum") != Some(&sum) {
                return Err(io::Error::other(format!("{:?} in the backup is damaged", self.saved.key)));
            }
            self.reader.checksum = chained(&self.reader.checksum, &sum);
        }
        self.left_bytes -= count as u64;
        Ok(count)
    }
}
