//! Reads the members of a tar archive as `tar -x` would, or fails with the cause. It knows nothing of keys.

use anyhow::{Context, Result, bail, ensure};
use std::{
    collections::{BTreeMap, VecDeque},
    fs::File,
    io::{self, BufRead, BufReader, Cursor, Read},
};
use tar_core::{
    EntryType, HEADER_SIZE, Header, PaxExtensions, SparseEntry,
    parse::{Limits, ParseEvent, ParsedEntry, Parser},
};

pub const BUFFER_BYTES: usize = 128 << 10;
/// Ways to pack a file that we don't undo: how each begins, and the command that does.
const OTHER_PACKINGS: [(&[u8], &str); 6] = [
    (b"\xfd7zXZ\0", "xz -dc"),
    (b"BZh", "bzip2 -dc"),
    (b"\x04\x22\x4d\x18", "lz4 -dc"),
    (b"LZIP", "lzip -dc"),
    (b"\x1f\x9d", "uncompress -c"),
    (b"PK\x03\x04", "bsdtar -cf - @-"),
];

/// An archive's bytes, decompressed.
pub struct Input {
    /// The first two blocks, or all that there is.
    pub start: Vec<u8>,
    bytes: Bytes,
}

enum Bytes {
    File(BufReader<File>),
    Stream(Box<dyn BufRead + Send>),
}

fn read_start(source: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut start = Vec::new();
    source.take(2 * HEADER_SIZE as u64).read_to_end(&mut start)?;
    Ok(start)
}

fn is_header(start: &[u8]) -> bool {
    start.first_chunk().is_some_and(|block| Header::from_bytes(block).verify_checksum().is_ok())
}

impl Input {
    pub fn from_file(file: File) -> Result<Self> {
        let (is_regular, mut file) = (file.metadata()?.is_file(), BufReader::with_capacity(BUFFER_BYTES, file));
        let start = read_start(&mut file)?;
        if is_regular && is_header(&start) {
            file.seek_relative(-(start.len() as i64))?;
            return Ok(Self { start, bytes: Bytes::File(file) });
        }
        Self::from_stream(Cursor::new(start).chain(file))
    }

    pub fn from_stream(mut source: impl Read + Send + 'static) -> Result<Self> {
        let start = read_start(&mut source)?;
        let source = Cursor::new(start.clone()).chain(source);
        let mut source: Box<dyn Read + Send> = match start[..] {
            _ if is_header(&start) => Box::new(source),
            [0x1f, 0x8b, ..] => Box::new(flate2::read::MultiGzDecoder::new(source)),
            // The second is a frame to skip, with which pzstd begins.
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50, 0x2a, 0x4d, 0x18, ..] => Box::new(zstd::Decoder::new(source)?),
            _ => match OTHER_PACKINGS.iter().find(|(magic, _)| start.starts_with(magic)) {
                Some((_, command)) => bail!("the archive is compressed in another way; pipe it through `{command}`"),
                None => Box::new(source),
            },
        };
        let start = read_start(&mut source).context("the compressed archive is damaged")?;
        ensure!(!start.is_empty(), "the archive is empty");
        let whole = BufReader::with_capacity(BUFFER_BYTES, Cursor::new(start.clone()).chain(source));
        Ok(Self { start, bytes: Bytes::Stream(Box::new(whole)) })
    }

    fn skip(&mut self, bytes: u64) -> io::Result<()> {
        match &mut self.bytes {
            Bytes::File(file) => file.seek_relative(bytes.try_into().map_err(io::Error::other)?),
            Bytes::Stream(stream) => io::copy(&mut stream.take(bytes), &mut io::sink()).map(drop),
        }
    }
}

impl Read for Input {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match &mut self.bytes {
            Bytes::File(file) => file.read(buffer),
            Bytes::Stream(stream) => stream.read(buffer),
        }
    }
}

#[derive(PartialEq)]
pub enum Kind {
    File,
    Folder,
    /// To the earlier member of this name.
    HardLink(String),
}

pub struct Member {
    pub path: String,
    pub kind: Kind,
    /// With a sparse file's holes.
    pub size: u64,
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
        self.fill(&mut head, HEADER_SIZE)?;
        loop {
            let (entry, sparse) = match self.parser.parse(&head).context("it is damaged, or is no tar archive")? {
                ParseEvent::NeedData { min_bytes } => {
                    let bytes = min_bytes.max(head.len() + 1).next_multiple_of(HEADER_SIZE);
                    self.fill(&mut head, bytes)?;
                    continue;
                }
                ParseEvent::End { .. } => return self.check_end().map(|()| None),
                ParseEvent::GlobalExtensions { pax_data, .. } => {
                    check_global(pax_data)?;
                    head.clear();
                    continue;
                }
                ParseEvent::Entry { entry, .. } => (entry, None),
                ParseEvent::SparseEntry { entry, sparse_map, real_size, .. } => (entry, Some((sparse_map, real_size))),
            };
            match self.begin(&entry, sparse).with_context(|| format!("{:?} in the archive", entry.path_lossy()))? {
                Some(member) => return Ok(Some(member)),
                None => head.clear(),
            }
        }
    }

    fn fill(&mut self, head: &mut Vec<u8>, bytes: usize) -> Result<()> {
        self.input.skip(std::mem::take(&mut self.unread_bytes))?;
        let had = head.len();
        (&mut self.input).take((bytes - had) as u64).read_to_end(head)?;
        ensure!(head.len() == bytes, "it is incomplete, or is no tar archive");
        // The parser would go on past a single block of zeros, where `tar` stops.
        let (first, rest) = head.split_at(HEADER_SIZE);
        ensure!(!is_zero(first) || is_zero(rest), "the archive is damaged: a header is all zeros");
        Ok(())
    }

    /// `None` for what `tar -x` makes nothing of.
    fn begin(&mut self, entry: &ParsedEntry, sparse: Option<(Vec<SparseEntry>, u64)>) -> Result<Option<Member>> {
        let name = |bytes: &[u8]| String::from_utf8(bytes.into()).context("its name is not UTF-8");
        let has_contents = !matches!(entry.entry_type, EntryType::Directory);
        self.unread_bytes = entry.size.checked_next_multiple_of(HEADER_SIZE as u64).context("its size is damaged")?;
        self.unread_bytes *= u64::from(has_contents);
        let kind = match entry.entry_type {
            // The second lists a folder in an incremental archive.
            EntryType::Directory | EntryType::Other(b'D') => Kind::Folder,
            EntryType::Regular if entry.path.ends_with(b"/") => Kind::Folder,
            EntryType::Regular | EntryType::Continuous | EntryType::GnuSparse => Kind::File,
            EntryType::Link if entry.size == 0 => Kind::HardLink(name(entry.link_target.as_deref().unwrap_or(b""))?),
            // A label.
            EntryType::Other(b'V') => return Ok(None),
            EntryType::Other(b'M') => bail!("it is continued from another volume; unpack them all, and use `cp -r`"),
            EntryType::Symlink => bail!("it is a symbolic link, which no key can be; `tar -ch` stores its target"),
            _ => bail!("it is not a regular file"),
        };
        let mut records = PaxExtensions::new(entry.pax.unwrap_or_default()).flatten();
        let says_sparse = records.any(|record| record.key_bytes().starts_with(b"GNU.sparse."));
        ensure!(sparse.is_some() || !says_sparse, "it is sparse in a format that is not known");
        let (map, size) = sparse.unwrap_or((vec![SparseEntry { offset: 0, length: entry.size }], entry.size));
        self.runs = runs(&map, size, entry.size).context("its map of holes does not fit its size")?;
        let extended_attributes = entry.xattrs.iter().map(|(name, text)| (name.to_vec(), text.to_vec())).collect();
        Ok(Some(Member { path: name(&entry.path)?, kind, size, modified_unix_s: entry.mtime, extended_attributes }))
    }

    fn check_end(&mut self) -> Result<()> {
        loop {
            let rest = read_start(&mut self.input)?;
            ensure!(is_zero(&rest), "the archive is damaged, or another follows it");
            if rest.is_empty() {
                return Ok(());
            }
        }
    }
}

fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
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
