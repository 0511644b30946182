//! What a backup says of the keys in its span: the version that it stands for, or that the key has been deleted
//! since the backup before. It is JSON lines in key order, compressed with zstd.
//!
//! Among them are the lines of all kept versions, in the order of their [names](kept_name). Readers take one kind or the other.

use crate::{
    archive::{Saved, unix_ms},
    span::Span,
    spool::Spool,
};
use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use oncekv_api::NULL_ID;
use oncekv_client::{Change, Record};
use serde::{Deserialize, Serialize};
use std::{
    cmp::Ordering,
    fs::File,
    io::{BufRead, BufReader, BufWriter, Read, Seek, SeekFrom, Write},
    iter::Peekable,
};

/// Enough for the longest key, even if JSON has to escape every byte of it.
const MAX_LINE_BYTES: u64 = 16 << 10;
const KEPT_MARK: &str = "\0\u{1}";
const LINES_PER_FRAME: usize = 4096;
const DAMAGED: &str = "a backup's list of keys is damaged";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Line {
    pub key: String,
    /// `None` if it has been deleted.
    pub version: Option<String>,
    /// Then `key` is its name.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_kept: bool,
    /// Its date if it is a null version's value, and otherwise its id, unless that is its version.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    id: Option<String>,
    /// The other of those two, or a marker's version. Release 0.5.0 lists none, and ignores it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    alias: Option<String>,
    /// From release 0.7.0, as in a [`Lineage`](crate::archive::Lineage). The archive with the bytes may be from an earlier one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    replaced: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    serial: Option<u64>,
    /// From the same, for a marker.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    is_named: Option<bool>,
    /// Its archive has the value, which an earlier one may have too. That is known of a listing of changes, and otherwise from release 0.7.0.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_change: bool,
}

impl Line {
    pub fn new(key: String, version: Option<String>) -> Self {
        Self { key, version, ..Self::default() }
    }

    pub fn unchanged(self) -> Self {
        Self { is_change: false, ..self }
    }

    /// Its id, without the mark of a null version. Each site drops that at its own time, when it destroys a newer one.
    pub fn lasting_id(&self) -> &str {
        [&self.id, &self.alias, &self.version].into_iter().flatten().find(|it| it.starts_with('v')).map_or("", |it| it)
    }

    /// A value's. A cluster that restored it before any rule gave it an id has only this to know it by.
    pub fn date(&self) -> Option<&str> {
        [&self.id, &self.alias].into_iter().flatten().map(String::as_str).find(|it| !it.starts_with('v'))
    }

    /// For a kept version, unless it is a marker that an earlier release listed. A null version gets a name once a newer one is destroyed.
    pub fn is_named(&self) -> Option<bool> {
        let is_value = self.date().is_some();
        self.is_named.or((self.is_kept && is_value).then(|| self.id.as_deref() != self.date()))
    }

    /// Gives a value from an earlier archive what this says of it.
    pub fn amend(&self, Saved { lineage, .. }: &mut Saved) {
        (lineage.replaced_unix_ms, lineage.serial) =
            (self.replaced.or(lineage.replaced_unix_ms), self.serial.or(lineage.serial));
        if let Some((id, is_named)) = lineage.id.as_mut().zip(self.is_named()) {
            *id = [if is_named { "" } else { NULL_ID }, id.trim_start_matches(NULL_ID)].concat();
        }
    }

    pub fn client_key(&self) -> String {
        match self.is_kept {
            true => self.key.rsplit_once(KEPT_MARK).unwrap_or_default().0.replace("\0\0", "\0"),
            false => self.key.clone(),
        }
    }
}

/// Whether a scan has `other` between the key's current value and its last kept version.
pub fn is_among_versions(other: &str, key: &str) -> bool {
    other.strip_prefix(key).is_some_and(|rest| rest.is_empty() || rest.starts_with('\0'))
}

/// These sort as a scan gives the versions: after any keys that go on from theirs with a zero byte.
pub fn kept_name(key: &str, order: &str) -> String {
    [&key.replace('\0', "\0\0"), KEPT_MARK, order].concat()
}

/// It has the names of all the kept versions of the span's keys, and maybe some more.
pub fn kept_names(Span { start, end }: &Span) -> Span {
    let end = end.split_once('\0').map_or_else(|| end.clone(), |(key, _)| format!("{key}\u{1}"));
    Span { start: start.replace('\0', "\0\0"), end }
}

impl From<&Record> for Line {
    fn from(record: &Record) -> Self {
        let name = record.order.as_ref().map_or_else(|| record.key.clone(), |order| kept_name(&record.key, order));
        let id = record.id.as_deref().map(|id| id.trim_start_matches(NULL_ID)).filter(|id| *id != record.version);
        let names = match &record.id {
            _ if record.deleted => [id, Some(&*record.version)],
            Some(marked) if marked.starts_with(NULL_ID) => [Some(&*record.modified), id],
            _ => [id, Some(&*record.modified)],
        };
        let [id, alias] = names.map(|it| it.map(String::from));
        let replaced = record.replaced.as_deref().and_then(|time| unix_ms(time).ok());
        let is_named = record.id.as_ref().filter(|_| record.deleted).map(|id| !id.starts_with(NULL_ID));
        Self {
            is_kept: record.order.is_some(),
            id,
            alias,
            replaced,
            serial: record.rule_serial,
            is_named,
            ..Self::new(name, Some(record.version.clone()))
        }
    }
}

impl From<&Change> for Line {
    fn from(change: &Change) -> Self {
        match change {
            Change::Stored(record, _) => record.into(),
            Change::Deleted(key) => Self::new(key.clone(), None),
        }
    }
}

/// In key order.
pub type Lines<'a> = Box<dyn Iterator<Item = Result<Line>> + 'a>;

/// Each key's line from `changes`, or else from `earlier`.
pub fn overlay<'a>(earlier: Lines<'a>, changes: Lines<'a>) -> Lines<'a> {
    let order = |earlier: &Result<Line>, change: &Result<Line>| match (earlier, change) {
        (Ok(earlier), Ok(change)) => earlier.key.cmp(&change.key),
        (Err(_), _) => Ordering::Less,
        (_, Err(_)) => Ordering::Greater,
    };
    let changes = changes.map_ok(|line| Line { is_change: true, ..line });
    Box::new(earlier.merge_join_by(changes, order).map(|pair| pair.into_right()))
}

pub struct Writer {
    out: BufWriter<zstd::Encoder<'static, File>>,
    pub versions: u64,
}

impl Writer {
    pub fn new() -> Result<Self> {
        Self::to(tempfile::tempfile().context("can't make a temporary file")?)
    }

    fn to(file: File) -> Result<Self> {
        let mut encoder = zstd::Encoder::new(file, 1)?;
        encoder.include_checksum(true)?;
        Ok(Self { out: BufWriter::new(encoder), versions: 0 })
    }

    pub fn add(&mut self, line: &Line) -> Result<()> {
        self.versions += u64::from(line.is_kept);
        serde_json::to_writer(&mut self.out, line)?;
        Ok(self.out.write_all(b"\n")?)
    }

    pub fn into_lines(self) -> Result<Lines<'static>> {
        Ok(Box::new(lines(self.finish()?.open()?)?))
    }

    pub fn finish(self) -> Result<Spool> {
        Ok(Spool::new(self.out.into_inner().map_err(|error| error.into_error())?.finish()?))
    }
}

pub fn lines(compressed: impl Read) -> Result<impl Iterator<Item = Result<Line>>> {
    let mut source = BufReader::new(zstd::Decoder::new(compressed)?);
    let mut text = Vec::new();
    let mut next = move || -> Result<Option<Line>> {
        text.clear();
        (&mut source).take(MAX_LINE_BYTES).read_until(b'\n', &mut text)?;
        Ok(if text.is_empty() { None } else { Some(serde_json::from_slice(&text)?) })
    };
    Ok(std::iter::from_fn(move || next().context(DAMAGED).transpose()))
}

/// Line by line, so that only a real listing can take up room in the temporary folder.
pub fn copy(compressed: impl Read) -> Result<Spool> {
    let mut copy = Writer::new()?;
    let mut latest = [String::new(), String::new()];
    for line in lines(compressed)? {
        let line = line?;
        let latest = &mut latest[usize::from(line.is_kept)];
        ensure!(line.key > *latest, DAMAGED);
        copy.add(&line)?;
        *latest = line.key;
    }
    copy.finish()
}

/// A copy of some lines that can be read from any key on. Without it, each of many parts would read one long listing from its start.
pub struct Index {
    frames: Spool,
    /// Each frame's first key, and its offset.
    starts: Vec<(String, u64)>,
}

impl Index {
    pub fn new(lines: Lines) -> Result<Self> {
        let (mut file, mut starts) = (tempfile::tempfile().context("can't make a temporary file")?, Vec::new());
        for frame in &lines.chunks(LINES_PER_FRAME) {
            let (frame, offset): (Vec<_>, _) = (frame.try_collect()?, file.stream_position()?);
            let mut writer = Writer::to(file.try_clone()?)?;
            frame.iter().try_for_each(|line| writer.add(line))?;
            writer.finish()?;
            starts.push((frame[0].key.clone(), offset));
        }
        Ok(Self { frames: Spool::new(file), starts })
    }

    /// They may begin a little earlier.
    pub fn lines_from(&self, key: &str) -> Result<Lines<'static>> {
        let frame = self.starts.partition_point(|(first, _)| **first <= *key).saturating_sub(1);
        let Some(&(_, offset)) = self.starts.get(frame) else { return Ok(Box::new(std::iter::empty())) };
        let mut file = self.frames.open()?;
        file.seek(SeekFrom::Start(offset))?;
        Ok(Box::new(lines(file)?))
    }
}

/// A backup's two kinds of lines.
pub struct Listings<'a> {
    pub keys: Walk<'a>,
    pub versions: Walk<'a>,
}

/// Walks along the keys that have a value, beside other keys that come in order.
pub struct Walk<'a> {
    lines: Lines<'a>,
    next: Option<Line>,
}

impl<'a> Walk<'a> {
    pub fn new(lines: impl Iterator<Item = Result<Line>> + 'a) -> Result<Self> {
        let mut lines = Box::new(lines.filter(|line| !matches!(line, Ok(Line { version: None, .. }))));
        Ok(Self { next: lines.next().transpose()?, lines })
    }

    fn take_if(&mut self, wanted: impl FnOnce(&str) -> bool) -> Result<Option<Line>> {
        let taken = self.next.take_if(|line| wanted(&line.key));
        if taken.is_some() {
            self.next = self.lines.next().transpose()?;
        }
        Ok(taken)
    }

    pub fn is_next(&self, key: &str, version: &str) -> bool {
        self.next.as_ref().is_some_and(|line| line.key == key && line.version.as_deref() == Some(version))
    }

    /// The next line, if it comes before `key`. With no `key`, any does.
    pub fn next_before(&mut self, key: Option<&str>) -> Result<Option<Line>> {
        self.take_if(|next| key.is_none_or(|key| next < key))
    }

    /// Moves past `key`.
    pub fn line_of(&mut self, key: &str) -> Result<Option<Line>> {
        while self.next_before(Some(key))?.is_some() {}
        self.take_if(|next| next == key)
    }

    /// The same.
    pub fn version_of(&mut self, key: &str) -> Result<Option<String>> {
        Ok(self.line_of(key)?.and_then(|line| line.version))
    }

    /// For a walk along kept versions: moves past those of the key, and gives them.
    pub fn kept_of(&mut self, key: &str) -> Result<Vec<Line>> {
        let [start, end] = ["", &char::MAX.to_string()].map(|order| kept_name(key, order));
        std::iter::from_fn(|| self.next_before(Some(&end)).transpose()).filter_ok(|line| line.key >= start).collect()
    }
}

/// Finds the lines of keys that come as in a scan with versions: in order, but for one that comes again after those
/// [among](is_among_versions) its versions.
pub struct Lookup<'a> {
    lines: Peekable<Lines<'a>>,
    passed: Vec<Line>,
}

impl<'a> Lookup<'a> {
    pub fn new(lines: Lines<'a>) -> Self {
        Self { lines: lines.peekable(), passed: Vec::new() }
    }

    pub fn line_of(&mut self, key: &str) -> Result<Option<&Line>> {
        let may_come = |line: &Line| is_among_versions(key, &line.key);
        self.passed.retain(may_come);
        while let Some(line) = self.lines.next_if(|line| line.as_ref().map_or(true, |line| *line.key <= *key)) {
            self.passed.extend(Some(line?).filter(may_come));
        }
        Ok(self.passed.last().filter(|line| line.key == key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_index_gives_every_line_from_a_key_on_and_under_a_frame_before_it() {
        let keys = Vec::from_iter((0..2 * LINES_PER_FRAME + 7).map(|number| format!("{number:05}")));
        let index = Index::new(Box::new(keys.iter().map(|key| Ok(Line::new(key.clone(), None))))).unwrap();
        for first in [0, LINES_PER_FRAME - 1, LINES_PER_FRAME, keys.len() - 1] {
            let given = Vec::from_iter(index.lines_from(&keys[first]).unwrap().map(|line| line.unwrap().key));
            assert!(given == keys[first - first % LINES_PER_FRAME..], "from {first}");
        }
    }

    #[test]
    fn the_names_of_a_spans_versions_lie_within_its_kept_names() {
        let keys = ["\0", "a", "a\0", "a\0\0", "a\0\u{1}", "a\0b", "a\0b\0", "a\u{1}", "ab"];
        for (start, end, key) in itertools::iproduct!(keys, keys, keys) {
            let span = Span { start: start.into(), end: end.into() };
            assert!(!span.contains(key) || kept_names(&span).contains(&kept_name(key, "f")), "{key:?} in {span:?}");
        }
    }
}
