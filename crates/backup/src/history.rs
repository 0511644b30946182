//! Gathers each key's versions from one archive, for a [replay](crate::replay).
//!
//! An archive has the newest first, so a key's versions are held until its last has come.

use crate::{
    archive::{Saved, Value},
    omissions::{Omission, Omissions},
    outlook::{Outlook, Outlooks, Sequel},
    put::{Put, Writer},
    replay::Replay,
    threads::wait,
};
use anyhow::{Context, Result};
use bytes::Bytes;
use oncekv_api::UNVERSIONED;
use oncekv_command::transfer::{Meter, Totals, Uploads};
use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    sync::Arc,
};
use tokio::task::JoinSet;

const KEYS_AT_ONCE: usize = 32;
/// A key's kept versions beyond this go to a temporary file.
const MEMORY_BYTES: u64 = 1 << 20;

/// Whether a scan has `other` between the key's current value and its last kept version.
pub fn is_among_versions(other: &str, key: &str) -> bool {
    other.strip_prefix(key).is_some_and(|rest| rest.is_empty() || rest.starts_with('\0'))
}

/// Of one archive.
pub struct Restorer<'a> {
    writer: &'a Writer,
    omissions: &'a Arc<Omissions>,
    outlooks: Outlooks<'a>,
    puts: Uploads,
    /// The keys of which more versions may come. Each is [among](is_among_versions) those of the one before.
    open: Vec<History>,
    replays: JoinSet<Result<Totals>>,
    replayed: Totals,
}

impl<'a> Restorer<'a> {
    pub fn new(writer: &'a Writer, omissions: &'a Arc<Omissions>, outlooks: Outlooks<'a>, meter: &Meter) -> Self {
        let (puts, (open, replays, replayed)) = (Uploads::new(meter.sibling()), Default::default());
        Self { writer, omissions, outlooks, puts, open, replays, replayed }
    }

    /// In the archive's order. It is stored under `key`.
    pub fn add(&mut self, key: String, mut saved: Saved, value: Value) -> Result<()> {
        let (name, is_kept) = (std::mem::replace(&mut saved.key, key.clone()), saved.lineage.order.is_some());
        let is_over = |open: &mut History| !is_among_versions(&key, &open.key) || (key == open.key && !is_kept);
        while let Some(history) = self.open.pop_if(is_over) {
            self.start(history)?;
        }
        // Another program's file has no version, and is put as a client would put it.
        if !saved.version.is_empty() && self.writer.may_write_versions(&key)? {
            saved.lineage.id.get_or_insert_with(|| UNVERSIONED.into());
        } else if is_kept {
            self.omissions.add(Omission::VersionsWithoutRight, 1);
            return Ok(());
        } else {
            saved.lineage = Default::default();
        }
        if self.open.last().is_none_or(|open| open.key != key) {
            self.open.push(History { key: key.clone(), name, ..History::default() });
        }
        let history = self.open.last_mut().expect("the key is open");
        match value {
            Value::Streamed { size, source } if !is_kept && !saved.lineage.is_followed => {
                history.was_put = true;
                let stored = Put::new(self.writer, saved).streamed(size, source);
                self.count(key, size, stored)
            }
            value => history.hold(saved, value).context("can't write to a temporary file"),
        }
    }

    fn count(&mut self, key: String, size: u64, stored: Result<bool>) -> Result<()> {
        let stored = stored.with_context(|| format!("stopped at {key:?}"))?;
        wait(self.puts.start(key, size, std::future::ready(Ok(stored))))
    }

    fn start(&mut self, mut history: History) -> Result<()> {
        let Some(((newest, _), (oldest, _))) = history.kept().first().zip(history.kept().last()) else {
            let Some((saved, held)) = history.versions.pop() else { return Ok(()) };
            let put = Put::new(self.writer, saved);
            return match held {
                Held::Memory(bytes) => wait(self.puts.start(history.key, bytes.len() as u64, put.whole(bytes))),
                Held::File { size, .. } => {
                    let stored = history.read(&held, |value| put.any(value));
                    self.count(history.key, size, stored)
                }
            };
        };
        let outlook = self.outlooks.of(&history.name, [&newest.lineage, &oldest.lineage])?;
        let outlook = match history.current() {
            Some(_) => Outlook { sequel: Sequel::Value, ..outlook },
            None if history.was_put => Outlook { sequel: Sequel::Nothing, ..outlook },
            None => outlook,
        };
        self.collect(KEYS_AT_ONCE - 1)?;
        let (writer, omissions) = (self.writer.clone(), self.omissions.clone());
        self.replays.spawn_blocking(move || {
            let replay = Replay { writer: &writer, history: &history, outlook };
            replay.run(&omissions).with_context(|| format!("stopped at the versions of {:?}", history.key))
        });
        Ok(())
    }

    fn collect(&mut self, left_running: usize) -> Result<()> {
        while self.replays.len() > left_running {
            self.replayed = self.replayed + wait(self.replays.join_next()).expect("one is running")??;
        }
        Ok(())
    }

    /// Unless the whole archive was `read`, the open keys may lack their oldest versions, which no later attempt could add.
    pub fn finish(mut self, read: Result<impl Sized>) -> Result<Totals> {
        let mut open = std::mem::take(&mut self.open).into_iter().rev();
        let done = read.and_then(|_| open.try_for_each(|history| self.start(history))).and_then(|()| self.collect(0));
        // Or they would race with the next attempt.
        while wait(self.replays.join_next()).is_some() {}
        done?;
        Ok(self.replayed + wait(self.puts.finish())?)
    }
}

pub enum Held {
    Memory(Bytes),
    File { start: u64, size: u64 },
}

impl Held {
    pub fn size(&self) -> u64 {
        match *self {
            Self::Memory(ref bytes) => bytes.len() as u64,
            Self::File { size, .. } => size,
        }
    }
}

/// One key's versions in one archive.
#[derive(Default)]
pub struct History {
    pub key: String,
    /// The key as the backup has it.
    name: String,
    /// The newest first.
    pub versions: Vec<(Saved, Held)>,
    file: Option<File>,
    memory_bytes: u64,
    /// Its current value was too large to hold, and has been put already.
    was_put: bool,
}

impl History {
    pub fn current(&self) -> Option<&(Saved, Held)> {
        self.versions.first().filter(|(saved, _)| saved.lineage.order.is_none())
    }

    pub fn kept(&self) -> &[(Saved, Held)] {
        &self.versions[usize::from(self.current().is_some())..]
    }

    fn hold(&mut self, saved: Saved, value: Value) -> io::Result<()> {
        let size = value.size();
        let fits = self.versions.is_empty() || self.memory_bytes + size <= MEMORY_BYTES;
        let held = match value {
            Value::Whole(bytes) if fits => {
                self.memory_bytes += size;
                Held::Memory(bytes)
            }
            Value::Whole(bytes) => self.spill(&mut &bytes[..])?,
            Value::Streamed { source, .. } => self.spill(&mut source.take(size))?,
        };
        self.versions.push((saved, held));
        Ok(())
    }

    fn spill(&mut self, source: &mut dyn Read) -> io::Result<Held> {
        let file = self.file.take().map_or_else(tempfile::tempfile, Ok)?;
        let file = self.file.insert(file);
        Ok(Held::File { start: file.stream_position()?, size: io::copy(source, file)? })
    }

    pub fn read<T>(&self, held: &Held, take: impl FnOnce(Value) -> Result<T>) -> Result<T> {
        match *held {
            Held::Memory(ref bytes) => take(Value::Whole(bytes.clone())),
            Held::File { start, size } => {
                let mut file = self.file.as_ref().expect("it was spilled");
                file.seek(SeekFrom::Start(start))?;
                take(Value::read(&mut file.take(size), size)?)
            }
        }
    }
}
