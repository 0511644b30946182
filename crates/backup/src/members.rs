//! Reads the members of a tar archive as `tar -x` would, or fails with the cause. It knows nothing of keys.
//!
//! What a header claims is judged before anything is read or kept on the strength of it.

use crate::input::{Input, read_two_blocks};
use anyhow::{Context, Result, bail, ensure};
use oncekv_client::MAX_OBJECT_BYTES;
use std::{
    collections::{BTreeMap, VecDeque},
    io::{self, Read},
    ops::Range,
};
use tar_core::{
    EntryType, HEADER_SIZE, PaxExtensions, SparseEntry,
    parse::{Limits, ParseError, ParseEvent, ParsedEntry, Parser},
};

/// The longest path that Linux takes, so `tar -x` can make no longer one. Those in our own archives are shorter too.
const MAX_NAME_BYTES: usize = 4096;
/// All that comes before a member's contents: its names, attributes and map of holes.
const MAX_HEAD_BYTES: usize = 32 << 20;

#[derive(PartialEq)]
pub enum Kind {
    File,
    Folder,
    /// To the earlier member of this name.
    HardLink(String),
    /// It has no contents, and is what this says.
    Special(&'static str),
}

pub struct Member {
    pub path: String,
    /// If not, `path` is only near its name.
    pub is_utf8: bool,
    pub kind: Kind,
    /// With a sparse file's holes.
    pub size: u64,
    pub is_sparse: bool,
    /// 0 for any time before 1970.
    pub modified_unix_s: u64,
    pub extended_attributes: BTreeMap<Vec<u8>, Vec<u8>>,
}

/// A stretch of a file.
enum Run {
    Hole(u64),
    Stored(u64),
}

/// As a reader, it gives the contents of the latest member.
pub struct Members {
    input: Input,
    parser: Parser,
    runs: VecDeque<Run>,
    /// From here to the next header.
    unread_bytes: u64,
}

impl Members {
    pub fn new(input: Input) -> Self {
        let limits = Limits { max_metadata_size: 16 << 20, max_sparse_entries: 1 << 20, ..Limits::default() };
        Self { input, parser: Parser::new(limits), runs: VecDeque::new(), unread_bytes: 0 }
    }

    /// `None` only at the end of a whole archive. Don't call it again after that.
    pub fn next(&mut self) -> Result<Option<Member>> {
        let mut head = Vec::new();
        loop {
            if head.is_empty() {
                self.fill(&mut head, HEADER_SIZE)?;
            }
            let event = match self.parser.parse(&head) {
                Err(ParseError::InvalidPaxValue { key: "mtime", value })
                    if let Some(at) = negative_time(&head, &value) =>
                {
                    head[at].fill(b'0');
                    continue;
                }
                event => event.context("it is damaged, or is no tar archive")?,
            };
            let (consumed, member) = match event {
                ParseEvent::NeedData { min_bytes } => {
                    let bytes = min_bytes.max(head.len() + 1).next_multiple_of(HEADER_SIZE);
                    self.fill(&mut head, bytes)?;
                    continue;
                }
                ParseEvent::End { consumed } => {
                    self.input.give_back(&head[consumed..]);
                    return self.check_end().map(|()| None);
                }
                ParseEvent::GlobalExtensions { consumed, pax_data } => {
                    check_global(pax_data)?;
                    (consumed, None)
                }
                ParseEvent::Entry { consumed, entry } => (consumed, self.begin(&entry, None)?),
                ParseEvent::SparseEntry { consumed, entry, sparse_map, real_size } => {
                    (consumed, self.begin(&entry, Some((sparse_map, real_size)))?)
                }
            };
            self.input.give_back(&head[consumed..]);
            if member.is_some() {
                return Ok(member);
            }
            head.clear();
        }
    }

    /// Makes `head` at least that long.
    fn fill(&mut self, head: &mut Vec<u8>, bytes: usize) -> Result<()> {
        ensure!(bytes <= MAX_HEAD_BYTES, "a member's headers are over the limit of {} MiB", MAX_HEAD_BYTES >> 20);
        self.input.skip(std::mem::take(&mut self.unread_bytes))?;
        // The parser begins again each time, so a long map of holes must not come block by block.
        let wanted = bytes.max((2 * head.len()).min(MAX_HEAD_BYTES));
        (&mut self.input).take((wanted - head.len()) as u64).read_to_end(head)?;
        ensure!(head.len() >= bytes, "it is incomplete, or is no tar archive");
        // The parser would go on past a single block of zeros, where `tar` stops.
        let (first, rest) = head.split_at(HEADER_SIZE);
        ensure!(!is_zero(first) || is_zero(rest), "the archive is damaged: a header is all zeros");
        Ok(())
    }

    fn begin(&mut self, entry: &ParsedEntry, sparse: Option<(Vec<SparseEntry>, u64)>) -> Result<Option<Member>> {
        let longest = entry.path.len().max(entry.link_target.as_deref().map_or(0, <[u8]>::len));
        ensure!(
            longest <= MAX_NAME_BYTES,
            "a name in the archive has {longest} bytes, over the limit of {MAX_NAME_BYTES}"
        );
        self.describe(entry, sparse).with_context(|| format!("{:?} in the archive", entry.path_lossy()))
    }

    /// `None` for what `tar -x` makes nothing of.
    fn describe(&mut self, entry: &ParsedEntry, sparse: Option<(Vec<SparseEntry>, u64)>) -> Result<Option<Member>> {
        let name = |bytes: &[u8]| String::from_utf8(bytes.into()).unwrap_or_else(|_| bytes.escape_ascii().to_string());
        let has_contents = !matches!(entry.entry_type, EntryType::Directory);
        self.unread_bytes = entry.size.checked_next_multiple_of(HEADER_SIZE as u64).context("its size is damaged")?;
        self.unread_bytes *= u64::from(has_contents);
        let kind = match entry.entry_type {
            // The second lists a folder in an incremental archive.
            EntryType::Directory | EntryType::Other(b'D') => Kind::Folder,
            EntryType::Regular if entry.path.ends_with(b"/") => Kind::Folder,
            EntryType::Regular | EntryType::Continuous | EntryType::GnuSparse => Kind::File,
            EntryType::Link if entry.size == 0 => Kind::HardLink(name(entry.link_target.as_deref().unwrap_or(b""))),
            // A label.
            EntryType::Other(b'V') => return Ok(None),
            EntryType::Other(b'M') => bail!("it is continued from another volume; unpack them all, and use `cp -r`"),
            EntryType::Symlink => Kind::Special("a symbolic link"),
            EntryType::Char | EntryType::Block => Kind::Special("a device"),
            EntryType::Fifo => Kind::Special("a named pipe"),
            _ => bail!("it is of a kind that is not known"),
        };
        let mut records = PaxExtensions::new(entry.pax.unwrap_or_default()).flatten();
        let says_sparse = records.any(|record| record.key_bytes().starts_with(b"GNU.sparse."));
        ensure!(sparse.is_some() || !says_sparse, "it is sparse in a format that is not known");
        let is_sparse = sparse.is_some();
        let (map, size) = sparse.unwrap_or((vec![SparseEntry { offset: 0, length: entry.size }], entry.size));
        ensure!(size <= MAX_OBJECT_BYTES, "it is larger than the 1 TiB that a value may have");
        self.runs = runs(&map, size, entry.size).context("its map of holes does not fit its size")?;
        let extended_attributes = entry.xattrs.iter().map(|(name, text)| (name.to_vec(), text.to_vec())).collect();
        Ok(Some(Member {
            path: name(&entry.path),
            is_utf8: str::from_utf8(&entry.path).is_ok(),
            kind,
            size,
            is_sparse,
            // In GNU's format, a negative time comes wrapped round.
            modified_unix_s: if entry.mtime.cast_signed() < 0 { 0 } else { entry.mtime },
            extended_attributes,
        }))
    }

    fn check_end(&mut self) -> Result<()> {
        loop {
            let rest = read_two_blocks(&mut self.input)?;
            ensure!(is_zero(&rest), "the archive is damaged, or another follows it");
            if rest.is_empty() {
                return Ok(());
            }
        }
    }
}

pub fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}

/// Where the headers have this time, if it is before 1970. The parser takes none of those.
fn negative_time(head: &[u8], time: &str) -> Option<Range<usize>> {
    let record = format!(" mtime={time}\n");
    let end = head.windows(record.len()).position(|bytes| bytes == record.as_bytes())? + record.len() - 1;
    (time.starts_with('-') && time.parse::<f64>().is_ok()).then(|| end - time.len()..end)
}

/// The parser doesn't apply these to the members that follow.
fn check_global(records: &[u8]) -> Result<()> {
    for record in PaxExtensions::new(records) {
        let name = record?.key()?.to_string();
        let changes_files = matches!(&name[..], "path" | "linkpath" | "size" | "GNU.volume.filename");
        ensure!(
            !changes_files && !name.starts_with("GNU.sparse."),
            "a global header that sets {name:?} is not supported"
        );
    }
    Ok(())
}

fn runs(map: &[SparseEntry], size: u64, stored_bytes: u64) -> Option<VecDeque<Run>> {
    let (mut runs, mut end, mut left_bytes) = (VecDeque::new(), 0, stored_bytes);
    for &SparseEntry { offset, length } in map {
        runs.extend([Run::Hole(offset.checked_sub(end)?), Run::Stored(length)]);
        (end, left_bytes) = (offset.checked_add(length)?, left_bytes.checked_sub(length)?);
    }
    runs.push_back(Run::Hole(size.checked_sub(end)?));
    (left_bytes == 0).then_some(runs)
}

impl Read for Members {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.runs.pop_front_if(|run| matches!(run, Run::Hole(0) | Run::Stored(0))).is_some() {}
        let Some(run) = self.runs.front_mut() else { return Ok(0) };
        let is_hole = matches!(run, Run::Hole(_));
        let (Run::Hole(left_bytes) | Run::Stored(left_bytes)) = run;
        let count = (buffer.len() as u64).min(*left_bytes);
        let buffer = &mut buffer[..count as usize];
        if is_hole {
            buffer.fill(0);
        } else {
            self.input.read_exact(buffer).map_err(|error| match error.kind() {
                io::ErrorKind::UnexpectedEof => io::Error::other("the archive is incomplete"),
                _ => error,
            })?;
            self.unread_bytes -= count;
        }
        *left_bytes -= count;
        Ok(buffer.len())
    }
}
