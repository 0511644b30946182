//! Brings some keys at the target up to the source's present state, under one ticket.
//!
//! A value that the source may have lost yields only to one that was written later, and has a later date.

use super::{
    link::Link,
    listing::{self, Forgotten, Listed, Reason},
    memory::{EXPIRES_WITHIN, Memory},
    moves,
    versions::first_version,
};
use crate::{
    archive::{Saved, unix_ms},
    put::restoring,
    rules::Policy,
};
use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::{Stream, StreamExt, future::try_join, stream::FuturesUnordered};
use oncekv_api::mirror::{MAX_KEYS, Permission, Read, Written};
use oncekv_client::{Client, Entry, Error, Record};
use oncekv_command::{
    output::warn,
    stream::{ScannedValue, put_reader},
};
use oncekv_types::{Format, Item, Key, MAX_VALUE_BYTES, MirrorRefusal, PIECES, StoredKey};
use std::{
    collections::HashMap,
    io::Read as _,
    pin::pin,
    sync::{Mutex, MutexGuard, atomic::Ordering::Relaxed},
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use tokio::time::Instant;

const BATCH_BYTES: u64 = 2 << 20;
const BATCHES_AT_ONCE: usize = 16;
/// A key is read again for its size, for its base, and after a failure.
const ROUNDS: usize = 6;
const AFTER_FAILURE: Duration = Duration::from_millis(100);

/// Some change was refused for its ticket, or waits for a rule. That is no fault: a neighbour's fence is enough.
#[derive(Debug, thiserror::Error)]
#[error("the target has changed since the pass began")]
pub struct Stale;

struct Wanted {
    key: String,
    reason: Reason,
    /// The size up to which its value is read.
    room_bytes: u64,
    has_base: bool,
    /// With this, it may be deleted.
    held_by: Option<u64>,
    /// The source has changed it since any `recover`.
    is_news: bool,
}

impl Wanted {
    fn new((key, reason): (String, Reason)) -> Self {
        let (size, has_base) = match &reason {
            Reason::Changed(source) => (source.as_ref().map(|it| it.size), true),
            Reason::Overtaken | Reason::Held(_) | Reason::Written(_) => (None, false),
            Reason::Differs { source, .. } => (source.as_ref().map(|it| it.size), false),
        };
        Self {
            key,
            held_by: if let Reason::Held(pass) = reason { Some(pass) } else { None },
            is_news: matches!(reason, Reason::Changed(_) | Reason::Overtaken),
            reason,
            room_bytes: size.map_or(0, room_for),
            has_base,
        }
    }
}

/// It may have grown since.
fn room_for(size: u64) -> u64 {
    if size > MAX_VALUE_BYTES as u64 { 0 } else { size + size / 8 + 256 }
}

fn is_full(batch: &[Wanted]) -> bool {
    batch.len() == MAX_KEYS || batch.iter().map(|it| it.room_bytes).sum::<u64>() >= BATCH_BYTES
}

pub struct Copier<'a> {
    pub link: &'a Link,
    pub permission: &'a Permission,
    pub memory: &'a Mutex<Memory>,
    /// That of this pass, or of the last until its changes have been listed.
    pub source_point: &'a str,
    /// By then, the scan of the source's changes had begun. `None` if the target may have some of those unknown to this worker.
    pub listed_at: Option<Instant>,
    pub is_bulk: bool,
}

impl Copier<'_> {
    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().expect("nothing panics under this lock")
    }

    fn clients(&self) -> [&Client; 2] {
        [&self.link.source, &self.link.target].map(|site| if self.is_bulk { &site.bulk } else { &site.client })
    }

    /// A key that fails keeps no other from being copied. It returns only once no request is under way.
    pub async fn copy(&self, keys: impl Stream<Item = Result<(String, Reason)>>) -> Result<()> {
        let (mut keys, mut batch, mut running) = (pin!(keys.fuse()), Vec::new(), FuturesUnordered::new());
        let mut result = Ok(());
        loop {
            tokio::select! {
                Some(copied) = running.next() => result = result.and(copied),
                key = keys.next(), if !keys.is_done() && running.len() < BATCHES_AT_ONCE => {
                    result = result.and(key.transpose().map(|key| batch.extend(key.map(Wanted::new))));
                    if keys.is_done() || is_full(&batch) {
                        running.push(self.copy_batch(std::mem::take(&mut batch)));
                    }
                }
                else => return result,
            }
        }
    }

    /// The next pass would hear of them too. But this one must not end with a value from before it began.
    pub async fn copy_overtaken(&self) -> Result<()> {
        let keys = std::mem::take(&mut self.memory().overtaken);
        self.copy(futures_util::stream::iter(Vec::from_iter(keys.into_iter().map(|key| Ok((key, Reason::Overtaken))))))
            .await
    }

    async fn copy_batch(&self, batch: Vec<Wanted>) -> Result<()> {
        let _job = self.link.jobs.acquire().await?;
        self.copy_in_rounds(batch).await
    }

    async fn copy_in_rounds(&self, mut left: Vec<Wanted>) -> Result<()> {
        let mut round = Round::default();
        for _ in 0..ROUNDS {
            if !left.is_empty() && round.failure.take().is_some() {
                tokio::time::sleep(AFTER_FAILURE).await;
            }
            left.sort_by_key(|wanted| wanted.has_base);
            while let Some(has_bases) = left.first().map(|first| first.has_base) {
                let fitting = (1..left.len()).find(|&at| left[at].has_base != has_bases || is_full(&left[..at]));
                let batch = left.drain(..fitting.unwrap_or(left.len())).collect();
                self.try_batch(batch, has_bases, &mut round).await?;
            }
            left = std::mem::take(&mut round.again);
        }
        if let Some(Wanted { key, .. }) = left.first() {
            bail!("can't copy {key:?}: {}", round.failure.as_deref().unwrap_or("it keeps growing"));
        }
        self.settle_conflicts(round.conflicts).await?;
        if round.is_stale { Err(Stale.into()) } else { Ok(()) }
    }

    /// Destroying a version at the target brings the one before it back, as if a client had written it. If the source has that
    /// version too, it is no conflict. The ticket makes sure that the key still has it.
    async fn settle_conflicts(&self, refused: Vec<Wanted>) -> Result<()> {
        let present = self.at_target(refused.iter().map(|it| it.key.clone()).collect()).await?;
        let mut copies = Vec::new();
        for (wanted, item) in refused.into_iter().zip(present) {
            let may_retry = self.permission.replaces.as_ref() != Some(&self.permission.seen);
            let is_like = |item: &Item, record: &Record| {
                first_version(record) == item.first_version().to_string()
                    && unix_ms(record).is_ok_and(|unix_ms| unix_ms == item.modified_unix_ms)
            };
            if let Some(item) = item.filter(|it| may_retry && !it.is_restored() && it.first_version() != it.version)
                && self.clients()[0].versions(&wanted.key).await?.iter().any(|record| is_like(&item, record))
            {
                copies.push(wanted);
            } else {
                self.memory().note_conflict(&wanted.key, "it was written there");
            }
        }
        if copies.is_empty() {
            return Ok(());
        }
        let permission = &Permission { replaces: Some(self.permission.seen.clone()), ..self.permission.clone() };
        Box::pin(Copier { permission, ..*self }.copy_in_rounds(copies)).await
    }

    async fn try_batch(&self, mut batch: Vec<Wanted>, has_bases: bool, round: &mut Round) -> Result<()> {
        self.compare_doubted(&mut batch).await?;
        let found = self.read(&batch, has_bases).await?;
        let may_lose = |it: &Wanted| {
            matches!(
                it.reason,
                Reason::Overtaken
                    | Reason::Held(_)
                    | Reason::Written(Some(_))
                    | Reason::Differs { target: Some(_), .. }
            )
        };
        if batch.iter().any(may_lose) {
            self.check_source().await?;
        }
        let mut changes = Vec::new();
        for wanted in batch {
            let Some(stored) = found.get(&Key::user(&wanted.key)?).cloned() else {
                round.fail(wanted, "the source can't read it".into());
                continue;
            };
            match &stored.item {
                item if !self.is_to_send(&wanted, item.as_ref()) => {}
                None if wanted.held_by.is_none() && self.link.format >= Format::SIXTH => {
                    self.memory().hold_delete(&wanted.key)?
                }
                // Before it is asked whether it must wait. After a wait has ended, a second try would begin another.
                Some(item) if stored.blob.is_none() && !item.attributes.contains_key(PIECES) => {
                    round.again.push(Wanted { room_bytes: room_for(item.size_bytes()), ..wanted })
                }
                _ => changes.push((wanted, stored)),
            }
        }
        self.leave_out_deleted(&mut changes).await?;
        self.leave_out_waiting(&mut changes, round).await?;
        let (mut sent, mut body) = (Vec::new(), Vec::new());
        for (wanted, stored) in changes {
            match &stored.item {
                Some(item) if item.attributes.contains_key(PIECES) => {
                    let (written, size) = self.copy_pieces(&wanted.key, item.version.to_string()).await?;
                    self.account(wanted, Some((item.version.to_string(), size)), written, round);
                }
                item => {
                    stored.encode_onto(&mut body);
                    sent.push((wanted, item.as_ref().map(|item| (item.version.to_string(), item.size_bytes()))));
                }
            }
        }
        let Some((first, _)) = sent.first() else { return Ok(()) };
        self.link.copied.sent_bytes.fetch_add(body.len() as u64, Relaxed);
        let written =
            self.noting_doubt(self.clients()[1].write_stored(self.permission, &first.key, body.into()).await)?;
        ensure!(written.len() == sent.len(), "the target answered for {} of {} keys", written.len(), sent.len());
        sent.into_iter()
            .zip(written)
            .for_each(|((wanted, value), written)| self.account(wanted, value, written, round));
        Ok(())
    }

    /// A delete that the target made before a switch, and that never reached the other site, is a conflict.
    async fn leave_out_deleted(&self, changes: &mut Vec<(Wanted, StoredKey)>) -> Result<()> {
        let is_from_before = |(wanted, stored): &&(Wanted, StoredKey)| {
            let before_unix_ms = self.memory().may_have_unsent_delete(&wanted.key);
            stored.item.as_ref().zip(before_unix_ms).is_some_and(|(item, before_unix_ms)| {
                let is_old = !wanted.is_news && Listed::from(item).written_unix_ms < before_unix_ms;
                (is_old || item.mirrored().is_some()) && !self.link.overwrites && !self.is_due(&wanted.key, item)
            })
        };
        let keys = Vec::from_iter(changes.iter().filter(is_from_before).map(|(wanted, _)| wanted.key.clone()));
        for (item, key) in self.at_target(keys.clone()).await?.into_iter().zip(keys) {
            if item.is_none() {
                self.memory().note_unsent_delete(&key);
                changes.retain(|(wanted, _)| wanted.key != key);
            }
        }
        Ok(())
    }

    /// Whether the source is about to expire it.
    fn is_due(&self, key: &str, item: &Item) -> bool {
        let policy = Policy::of(&self.link.source_rules.latest(), key);
        let expiry = policy.expiry_unix_ms(item.modified_unix_ms, item.attributes.clone());
        expiry.is_some_and(|unix_ms| UNIX_EPOCH + Duration::from_millis(unix_ms) <= SystemTime::now() + EXPIRES_WITHIN)
    }

    /// Leaves the keys that wait for [a rule](super::source_rules), or whose present values are [on their way](moves) to others, for a later pass.
    async fn leave_out_waiting(&self, changes: &mut Vec<(Wanted, StoredKey)>, round: &mut Round) -> Result<()> {
        // By then, the target's value had left its key at the source.
        let left_by = |(wanted, _): &(Wanted, _)| match wanted.reason {
            Reason::Written(None) | Reason::Differs { target: None, .. } => None,
            Reason::Changed(_) if self.listed_at.is_some() => self.listed_at,
            _ => Some(Instant::now()),
        };
        let Some(time) = changes.iter().filter_map(left_by).max() else { return Ok(()) };
        let Link { source, source_rules, .. } = self.link;
        let hold_up =
            source_rules.hold_up(source, time, changes.iter().map(|(wanted, _)| wanted.key.clone()).collect());
        let (without_rule, ()) = try_join(hold_up, moves::catch_up(self.link, time)).await?;
        // This pass must count for no round, as it may leave out a value's new name.
        round.is_stale |= !without_rule.is_empty();
        changes.retain(|(wanted, _)| !without_rule.contains(&wanted.key));
        if self.link.moves.arrivals().is_empty() {
            return Ok(());
        }
        let present = self.at_target(changes.iter().map(|(wanted, _)| wanted.key.clone()).collect()).await?;
        let (mut present, mut arrivals) = (present.into_iter(), self.link.moves.arrivals());
        changes.retain(|(Wanted { key, held_by, .. }, new)| {
            let (new, now) = (new.item.as_ref().map(|it| it.version), self.link.rounds.last_begun());
            let old = present.next().flatten().filter(|old| Some(old.version) != new);
            let waits = old.is_some_and(|old| {
                arrivals.must_keep(key, (old.version.to_string(), (&old).into()), new.is_some(), now)
            });
            if waits {
                self.memory().note_waiting(key, *held_by);
            }
            !waits
        });
        Ok(())
    }

    /// A change at the source says nothing of a value that the source has never seen again. So it is judged as a difference is.
    async fn compare_doubted(&self, batch: &mut [Wanted]) -> Result<()> {
        for Wanted { key, .. } in batch.iter().filter(|it| matches!(it.reason, Reason::Changed(None))) {
            self.memory().note_listed_delete(key);
        }
        let is_doubted = |it: &&mut Wanted| {
            !matches!(it.reason, Reason::Written(None) | Reason::Differs { target: None, .. })
                && self.memory().doubts(&it.key)
        };
        let doubted = Vec::from_iter(batch.iter_mut().filter(is_doubted));
        let present = self.at_target(doubted.iter().map(|it| it.key.clone()).collect()).await?;
        for (wanted, item) in doubted.into_iter().zip(present) {
            wanted.reason = match (&wanted.reason, item.as_ref().map(Listed::from)) {
                (Reason::Written(_), target) => Reason::Written(target),
                (_, target) => Reason::Differs { source: None, target },
            };
        }
        Ok(())
    }

    async fn at_target(&self, keys: Vec<String>) -> Result<Vec<Option<Item>>> {
        let found = read_items(self.clients()[1], &keys).await.context(self.link.target.name)?;
        let item = |key: String| {
            found.get(&Key::user(&key)?).cloned().with_context(|| format!("the target can't read {key:?}"))
        };
        keys.into_iter().map(item).collect()
    }

    /// A key that the source can't read is left out.
    async fn read(&self, batch: &[Wanted], has_bases: bool) -> Result<HashMap<Key, StoredKey>> {
        let (mut found, mut keys) = (HashMap::new(), Vec::new());
        for Wanted { key: name, reason, room_bytes, .. } in batch {
            match (reason, Key::user(name)?) {
                (Reason::Changed(None), key) => {
                    _ = found.insert(key.clone(), StoredKey { key, item: None, blob: None })
                }
                _ => keys.push((name.clone(), *room_bytes as u32)),
            }
        }
        found.extend(read_stored(self.clients()[0], Read { keys, has_bases }).await.context(self.link.source.name)?);
        Ok(found)
    }

    /// Fails unless `recover` has left the source alone until now, and so until after what has been read.
    async fn check_source(&self) -> Result<()> {
        let (changes, forgotten) =
            listing::changes(&self.link.source, &self.permission.seen.span, Some(self.source_point)).await?;
        ensure!(forgotten != Forgotten::All, "the source has just been through `recover`");
        listing::point_after(&self.link.source, changes).await.map(drop)
    }

    fn is_to_send(&self, Wanted { key, reason, is_news, .. }: &Wanted, item: Option<&Item>) -> bool {
        let is = |listed: &Listed| item.is_some_and(|item| item.version.to_string() == listed.version);
        let follows = |listed: &Listed| item.is_some_and(|item| item.modified_unix_ms > listed.modified_unix_ms);
        // The target's value may have brought an old date along, and `recover` may have revived the one before it.
        let outdates = |target: &Listed| {
            follows(target) && (*is_news || item.is_some_and(|it| it.modified_unix_ms > target.written_unix_ms))
        };
        match reason {
            Reason::Changed(Some(listed)) if !is(listed) && !follows(listed) => {
                self.memory().overtaken.insert(key.clone());
                false
            }
            Reason::Changed(_) | Reason::Overtaken | Reason::Held(_) => true,
            // It may be one of the target's own last writes before a switch, which must become the mirror's.
            Reason::Written(Some(target)) if is(target) && self.permission.replaces.is_some() => true,
            Reason::Written(target) | Reason::Differs { target, .. } => match target {
                _ if target.as_ref().map_or(item.is_none(), is) => {
                    self.memory().note_equal(key, target.as_ref().map(|it| &*it.version));
                    false
                }
                Some(target) if !self.link.overwrites && !outdates(target) && self.memory().doubts(key) => {
                    self.memory().note_last_copy(key);
                    false
                }
                _ => true,
            },
        }
    }

    /// `value` is the version and the size of what was sent.
    fn account(&self, wanted: Wanted, value: Option<(String, u64)>, written: Written, round: &mut Round) {
        let copied = &self.link.copied;
        if written == Written::Done {
            (if value.is_some() { &copied.keys } else { &copied.deleted }).fetch_add(1, Relaxed);
            copied.bytes.fetch_add(value.as_ref().map_or(0, |&(_, size)| size), Relaxed);
            if let Reason::Written(None) = wanted.reason {
                warn(format_args!("{:?} was missing at the target, and has been copied again", wanted.key));
            }
        }
        match written {
            Written::Done | Written::Unchanged => {
                self.memory().note_equal(&wanted.key, value.as_ref().map(|(version, _)| &**version))
            }
            Written::Refused(MirrorRefusal::Conflict) => round.conflicts.push(wanted),
            Written::Refused(MirrorRefusal::Expired) => self.memory().note_expired(&wanted.key),
            Written::Refused(MirrorRefusal::Stale) => round.is_stale = true,
            Written::Refused(_) if wanted.has_base => round.again.push(Wanted { has_base: false, ..wanted }),
            Written::Refused(_) => round.fail(wanted, "the target can't decode it".into()),
            Written::NoSpace if value.is_none() => round.fail(wanted, "the target is full".into()),
            Written::NoSpace => self.memory().lacks_room = true,
            Written::Failed(why) => round.fail(wanted, why),
            Written::Unknown => {
                self.memory().needs_fence = true;
                round.fail(wanted, "the target gave no answer in time".into());
            }
        }
    }

    fn noting_doubt<T>(&self, answer: Result<T, Error>) -> Result<T> {
        self.memory().needs_fence |= matches!(answer, Err(Error::OutcomeUnknown(_) | Error::Protocol(_)));
        answer.context(self.link.target.name)
    }

    /// Streams a large value as a backup and its restore would. Also gives its size.
    async fn copy_pieces(&self, key: &str, version: String) -> Result<(Written, u64)> {
        let [source, target] = self.clients().map(Client::clone);
        let mut scanner = source.scan(key).end(&format!("{key}\0")).streamed_values().attributes().read_ahead().await?;
        let (record, whole) = match scanner.next().await? {
            Some(Entry::Key(record, whole)) if record.version == version => (record, whole.unwrap_or_default()),
            _ => return Ok((Written::Failed("it keeps changing".into()), 0)),
        };
        let (size, mut saved) = (record.size, Saved::of(record)?);
        let id = saved
            .lineage
            .id
            .take()
            .filter(|id| self.link.format >= Format::SIXTH || !id.starts_with(oncekv_api::NULL_ID));
        let permission = Permission { version: Some(version), id, ..self.permission.clone() };
        let stream = move || {
            let list = saved.take_list(size);
            let mut body = list.chain(&whole[..]).chain(ScannedValue::new(&mut scanner));
            let options = |put| restoring(put, &saved, &list).mirrored(&permission);
            put_reader(&target, &saved.key, Some(list.len() as u64 + size), &mut body, options)
        };
        self.link.copied.sent_bytes.fetch_add(size, Relaxed);
        // The source may fail after the last byte has gone.
        let streamed = tokio::task::spawn_blocking(stream).await?.inspect_err(|_| self.memory().needs_fence = true);
        let written = match streamed.with_context(|| format!("the source's {key:?}"))? {
            Err(Error::Refused { status: 409, code, message }) => match &code[..] {
                "unchanged" => Written::Unchanged,
                "conflict" => Written::Refused(MirrorRefusal::Conflict),
                "expired" => Written::Refused(MirrorRefusal::Expired),
                "stale" => Written::Refused(MirrorRefusal::Stale),
                _ => return Err(anyhow!(message)),
            },
            Err(Error::Refused { status: 507, .. }) => Written::NoSpace,
            answer => self.noting_doubt(answer).map(|_| Written::Done)?,
        };
        Ok((written, size))
    }
}

/// A key that the site can't read is left out.
pub async fn read_items(client: &Client, keys: &[String]) -> Result<HashMap<Key, Option<Item>>> {
    let read = Read { keys: keys.iter().map(|key| (key.clone(), 0)).collect(), has_bases: true };
    Ok(read_stored(client, read).await?.into_iter().map(|(key, stored)| (key, stored.item)).collect())
}

async fn read_stored(client: &Client, read: Read) -> Result<HashMap<Key, StoredKey>> {
    let mut body = if read.keys.is_empty() { Default::default() } else { client.read_stored(&read).await? };
    let mut found = HashMap::new();
    while !body.is_empty() {
        let stored = StoredKey::take(&mut body).context("a value was damaged on its way")?;
        found.insert(stored.key.clone(), stored);
    }
    Ok(found)
}

/// What is left of a batch after one try at each of its keys.
#[derive(Default)]
struct Round {
    again: Vec<Wanted>,
    conflicts: Vec<Wanted>,
    failure: Option<String>,
    is_stale: bool,
}

impl Round {
    fn fail(&mut self, wanted: Wanted, why: String) {
        self.again.push(wanted);
        self.failure = Some(why);
    }
}
