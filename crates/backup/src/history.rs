//! Restores an archive's values with their kept versions, by writing each key's versions again, the oldest first.
//!
//! An archive has the newest first, so a key's versions are held until its last has come. Each is written with its id, by which a
//! later restore knows it. A key whose current value is in another archive is left with none.

use crate::{
    archive::{self, Saved, Value},
    prune::{destroy, was_restored},
    put::{Existing, Put},
    threads::wait,
};
use anyhow::{Context, Result};
use bytes::Bytes;
use oncekv_api::{NO_ID, NULL_ID, UNVERSIONED};
use oncekv_client::{Client, Error, Record};
use oncekv_command::{
    output::{counted, warn},
    transfer::{Meter, Totals, Uploads},
};
use oncekv_types::Version;
use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};
use tokio::task::JoinSet;

const KEYS_AT_ONCE: usize = 32;
/// A key's kept versions beyond this go to a temporary file.
const MEMORY_BYTES: u64 = 1 << 20;

/// Whether a scan has `other` between the key's current value and its last kept version.
pub fn is_among_versions(other: &str, key: &str) -> bool {
    other.strip_prefix(key).is_some_and(|rest| rest.is_empty() || rest.starts_with('\0'))
}

/// What all the archives of a restore share.
#[derive(Default)]
pub struct Histories {
    is_allowed: OnceLock<bool>,
    left_out: AtomicU64,
    not_destroyed: AtomicU64,
}

impl Histories {
    pub fn restorer<'a>(&'a self, client: &'a Client, existing: Existing, meter: &Meter) -> Restorer<'a> {
        let puts = Uploads::new(meter.sibling());
        Restorer {
            shared: self,
            client,
            existing,
            puts,
            open: Vec::new(),
            replays: JoinSet::new(),
            replayed: Totals::default(),
        }
    }

    /// Asks once, with a delete whose condition can't hold.
    pub fn is_allowed(&self, client: &Client, key: &str) -> Result<bool> {
        if let Some(&known) = self.is_allowed.get() {
            return Ok(known);
        }
        let is_allowed = match wait(client.delete(key).restoring_id(NO_ID).if_version(&Version::default().to_string()))
        {
            Err(Error::Refused { status: 400 | 403 | 409, .. }) => false,
            Err(Error::ConditionFailed { .. }) => true,
            other => other.map(|()| true)?,
        };
        Ok(*self.is_allowed.get_or_init(|| is_allowed))
    }

    /// For one version of the key. It is counted if not.
    pub fn may_destroy(&self, client: &Client, key: &str) -> Result<bool> {
        let is_allowed = self.is_allowed(client, key)?;
        self.not_destroyed.fetch_add(u64::from(!is_allowed), Relaxed);
        Ok(is_allowed)
    }

    pub fn warn_of_those_left_out(self) {
        if let count @ 1.. = self.not_destroyed.into_inner() {
            let versions = counted(count, "version");
            warn(format_args!("Kept {versions} that the backup no longer has, as destroying needs an owner's key"));
        }
        let reason = match self.is_allowed.get() {
            Some(false) => "that needs an owner's key, and format 5",
            _ => "their keys have values that must stay",
        };
        if let count @ 1.. = self.left_out.into_inner() {
            warn(format_args!("Left out {}, as {reason}", counted(count, "kept version")));
        }
    }
}

/// Of one archive.
pub struct Restorer<'a> {
    shared: &'a Histories,
    client: &'a Client,
    existing: Existing,
    puts: Uploads,
    /// The keys of which more versions may come. Each is [among](is_among_versions) those of the one before.
    open: Vec<History>,
    replays: JoinSet<Result<Replayed>>,
    replayed: Totals,
}

impl Restorer<'_> {
    /// In the archive's order. `is_listed` says that the archive lists the key's last value, whether or not it holds that.
    pub fn add(&mut self, mut saved: Saved, value: Value, is_listed: bool) -> Result<()> {
        let (key, is_kept) = (saved.key.clone(), saved.lineage.order.is_some());
        let is_over = |open: &mut History| !is_among_versions(&key, &open.key) || (key == open.key && !is_kept);
        while let Some(history) = self.open.pop_if(is_over) {
            self.start(history)?;
        }
        // Another program's file has no version, and is put as a client would put it.
        if !saved.version.is_empty() && self.shared.is_allowed(self.client, &key)? {
            saved.lineage.id.get_or_insert_with(|| UNVERSIONED.into());
        } else if is_kept {
            self.shared.left_out.fetch_add(1, Relaxed);
            return Ok(());
        } else {
            saved.lineage = Default::default();
        }
        match value {
            Value::Streamed { size, source } if !is_kept && !saved.lineage.is_followed => {
                let put = Put::new(self.client.clone(), saved, self.existing);
                let stored = put.streamed(size, source).with_context(|| format!("stopped at {key:?}"))?;
                wait(self.puts.start(key, size, std::future::ready(Ok(stored))))
            }
            value => {
                if self.open.last().is_none_or(|open| open.key != key) {
                    self.open.push(History { key, has_earlier_value: is_kept && is_listed, ..History::default() });
                }
                self.open
                    .last_mut()
                    .expect("the key is open")
                    .hold(saved, value)
                    .context("can't write to a temporary file")
            }
        }
    }

    fn start(&mut self, mut history: History) -> Result<()> {
        let (client, existing) = (self.client.clone(), self.existing);
        if let [(saved, Held::Memory(bytes))] = &mut history.versions[..]
            && saved.lineage.order.is_none()
        {
            let put = Put::new(client, std::mem::take(saved), existing);
            return wait(self.puts.start(history.key, bytes.len() as u64, put.whole(bytes.clone())));
        }
        self.collect(KEYS_AT_ONCE - 1)?;
        let place = format!("stopped at the versions of {:?}", history.key);
        self.replays.spawn_blocking(move || history.replay(&client, existing).context(place));
        Ok(())
    }

    fn collect(&mut self, left_running: usize) -> Result<()> {
        while self.replays.len() > left_running {
            let Replayed { totals, left_out } = wait(self.replays.join_next()).expect("one is running")??;
            self.replayed = self.replayed + totals;
            self.shared.left_out.fetch_add(left_out, Relaxed);
        }
        Ok(())
    }

    /// Unless the whole archive was `read`, the open keys may lack their oldest versions, which no later attempt could add.
    pub fn finish(mut self, read: Result<impl Sized>) -> Result<Totals> {
        let mut open = std::mem::take(&mut self.open).into_iter();
        let done = read.and_then(|_| open.try_for_each(|history| self.start(history))).and_then(|()| self.collect(0));
        // Or they would race with the next attempt.
        while wait(self.replays.join_next()).is_some() {}
        done?;
        Ok(self.replayed + wait(self.puts.finish())?)
    }
}

enum Held {
    Memory(Bytes),
    File { start: u64, size: u64 },
}

/// One key's versions in one archive, the newest first.
#[derive(Default)]
struct History {
    key: String,
    versions: Vec<(Saved, Held)>,
    file: Option<File>,
    memory_bytes: u64,
    /// Its current value is in an earlier backup, by a release that saved no versions. Nothing would put that again.
    has_earlier_value: bool,
}

struct Replayed {
    totals: Totals,
    left_out: u64,
}

/// A value that no rule had touched when it was saved is restored with no id.
fn is_same(found: &Record, saved: &Saved) -> bool {
    let is_null = |id: &Option<String>| id.as_ref().is_none_or(|id| id.starts_with(NULL_ID));
    let has_its_date = found.modified_given && archive::unix_ms(found).is_ok_and(|it| it == saved.modified_unix_ms);
    found.id == saved.lineage.id
        || (has_its_date && is_null(&saved.lineage.id) && !saved.lineage.is_marker && found.order.is_none())
}

impl History {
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

    fn read<T>(&self, held: &Held, take: impl FnOnce(Value) -> Result<T>) -> Result<T> {
        match *held {
            Held::Memory(ref bytes) => take(Value::Whole(bytes.clone())),
            Held::File { start, size } => {
                let mut file = self.file.as_ref().expect("it was spilled");
                file.seek(SeekFrom::Start(start))?;
                take(Value::read(&mut file.take(size), size)?)
            }
        }
    }

    fn replay(mut self, client: &Client, existing: Existing) -> Result<Replayed> {
        let current = self.versions[0].0.lineage.order.is_none().then(|| self.versions.remove(0));
        let mut totals = Totals::default();
        let left_out = loop {
            match self.add_kept(client, existing, &mut totals)? {
                Some(left_out) => break left_out,
                None => self.undo_expiry(client, &mut totals)?,
            }
        };
        if let Some((mut saved, held)) = current {
            if saved.lineage.id.as_deref() == Some(UNVERSIONED) {
                saved.lineage.id = Some(format!("{NULL_ID}{}", saved.version));
            }
            let put = Put::new(client.clone(), saved, existing);
            let (size, is_stored) = self.read(&held, |value| match value {
                Value::Whole(bytes) => Ok((bytes.len() as u64, wait(put.whole(bytes))?)),
                Value::Streamed { size, source } => Ok((size, put.streamed(size, source)?)),
            })?;
            match is_stored {
                true => (totals.keys, totals.bytes) = (1, totals.bytes + size),
                false => totals.skipped = 1,
            }
        }
        Ok(Replayed { totals, left_out })
    }

    /// Returns how many it left out, or `None` if one was deleted in the moment for which it was current.
    fn add_kept(&self, client: &Client, existing: Existing, totals: &mut Totals) -> Result<Option<u64>> {
        let found = wait(client.versions(&self.key))?;
        let value = found.first().filter(|record| record.order.is_none());
        // As after an interrupted restore, or on a standby.
        let is_kept_here = |value| self.versions.iter().any(|(saved, _)| is_same(value, saved));
        let is_outdated = value.is_some_and(|value| value.modified_given && is_kept_here(value));
        let may_replace = value.is_none_or(|value| {
            let is_ours = existing == Existing::Update && value.modified_given;
            !self.has_earlier_value && (is_outdated || is_ours || existing == Existing::Overwrite)
        });
        // Nothing can be put beneath a version that is there.
        let missing = self.versions.iter().take_while(|(saved, _)| !found.iter().any(|it| is_same(it, saved))).count();
        let wanted = totals.versions + missing as u64;
        if may_replace && (missing > 0 || is_outdated) {
            let version = value.map(|value| value.version.clone());
            if let Err(error) = self.write_kept(client, missing, version, totals) {
                match error.downcast_ref() {
                    Some(Error::ConditionFailed { current: None }) => return Ok(None),
                    // A client has written the key meanwhile.
                    Some(Error::ConditionFailed { .. }) => {}
                    _ => return Err(error),
                }
            }
        }
        Ok(Some(wanted - totals.versions))
    }

    /// An old value is often past its expiry. Under a rule, that has kept it and left a marker. Otherwise it must be put again.
    fn undo_expiry(&self, client: &Client, totals: &mut Totals) -> Result<()> {
        match wait(client.versions(&self.key))?.into_iter().next().filter(|it| it.deleted && !was_restored(it)) {
            Some(marker) => _ = wait(destroy(client.clone(), marker))?,
            None => totals.versions = totals.versions.saturating_sub(1),
        }
        Ok(())
    }

    /// Writes the newest `count`. It begins at a key with this version, and leaves it with no value.
    fn write_kept(
        &self,
        client: &Client,
        count: usize,
        mut version: Option<String>,
        totals: &mut Totals,
    ) -> Result<()> {
        let delete = |id, version: Option<String>| {
            let delete = client.delete(&self.key).restoring_id(id);
            wait(match version {
                Some(version) => delete.if_version(&version),
                None => delete.if_absent(),
            })
        };
        for (saved, held) in self.versions[..count].iter().rev() {
            let id = saved.lineage.id.as_deref().context("a kept version has no id")?;
            if saved.lineage.is_marker {
                delete(id, version.take())?;
            } else {
                let put = Put::new(client.clone(), saved.clone(), Existing::Keep);
                let (size, stored) =
                    self.read(held, |value| Ok((value.size(), put.replace(version.take(), value)??)))?;
                (version, totals.bytes) = (Some(stored), totals.bytes + size);
            }
            totals.versions += 1;
        }
        Ok(version.map_or(Ok(()), |version| delete(NO_ID, Some(version)))?)
    }
}
