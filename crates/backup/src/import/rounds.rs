//! Goes through the source's listing, seals what is staged every so often, and at last compares the bucket with that listing.
//!
//! Invariant: a key that the listing lacks is asked for by name, if the bucket or the source's other listing has it.

use super::{
    Report,
    listing::{self, Listing, Objects},
    transfer::{Copied, Done, Object, Transfer, digest},
};
use crate::{
    restore::each_row,
    site::Http,
    threads::{retrying_as, wait},
};
use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use oncekv_command::output::warn;
use oncekv_copy::{Feed, ListedRow};
use oncekv_types::{Key, Space, Span};
use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    time::{Duration, Instant},
};
use xxhash_rust::xxh3::xxh3_64;

pub const PROGRESS: &str = "{spinner} {decimal_bytes} at {decimal_bytes_per_sec}; {msg}";

/// Each round lasts twice as long as the one before. A kill costs at most one, and the objects that it has begun.
const FIRST_ROUND: Duration = Duration::from_secs(1);
const LONGEST_ROUND: Duration = Duration::from_secs(30);
/// As in a page of a listing.
const NAMES_AT_ONCE: usize = 1000;

pub struct Rounds<'a> {
    transfer: &'a Transfer<'a>,
    feed: &'a mut Feed<Http>,
    prefix: &'a str,
    mark: &'a str,
    lasts: Duration,
    ends_at: Instant,
    /// What has been done since the last seal.
    unsealed: Done,
    report: Report,
    /// By a hash of each key that the source has listed: the sum of the digests of the rows that it is to have.
    expected: HashMap<u64, u64>,
    /// The hashes of the keys that are left as they are.
    left_out: HashSet<u64>,
}

impl<'a> Rounds<'a> {
    pub fn new(transfer: &'a Transfer<'a>, feed: &'a mut Feed<Http>, prefix: &'a str, mark: &'a str) -> Self {
        let (lasts, ends_at) = (FIRST_ROUND, Instant::now() + FIRST_ROUND);
        let (unsealed, report, expected, left_out) = Default::default();
        Self { transfer, feed, prefix, mark, lasts, ends_at, unsealed, report, expected, left_out }
    }

    pub fn copy_all(mut self, first: (Objects, Option<Listing>)) -> Result<Report> {
        each_page(first, |page| self.copy(page))?;
        if self.transfer.has_versions {
            let current = wait(Listing::new(self.transfer.source.clone(), false).next())?;
            each_page(current, |page| self.copy_unlisted(page.into_keys()))?;
        }
        self.seal()?;
        let mut unlisted = BTreeSet::new();
        each_row(self.feed, &self.span(), |ListedRow { key, .. }| {
            unlisted.extend((!self.is_known(&key)).then(|| key.name()[self.prefix.len()..].to_owned()));
            Ok(())
        })?;
        unlisted.into_iter().chunks(NAMES_AT_ONCE).into_iter().try_for_each(|names| self.copy_unlisted(names))?;
        self.seal()?;
        self.compare()?;
        Ok(self.report)
    }

    fn key(&self, name: &str) -> Key {
        Key::new(Space::User, &format!("{}{name}", self.prefix))
    }

    fn span(&self) -> Span {
        Span::prefix(self.key(""))
    }

    fn is_known(&self, key: &Key) -> bool {
        self.expected.contains_key(&xxh3_64(key.raw())) || self.left_out.contains(&xxh3_64(key.raw()))
    }

    fn copy(&mut self, page: Objects) -> Result<()> {
        let mut objects = self.look_up(page)?.into_iter();
        while objects.len() > 0 {
            self.stage(&mut objects)?;
            if Instant::now() >= self.ends_at {
                self.seal()?;
                if self.transfer.bar.is_hidden() {
                    warn(format_args!("So far {}", self.report));
                }
            }
        }
        Ok(())
    }

    /// Asks for each of these that no listing has had so far, and gives it the versions that the source then names, if any.
    fn copy_unlisted(&mut self, names: impl Iterator<Item = String>) -> Result<()> {
        let transfer = self.transfer;
        let ask = async |(key, name): (Key, String)| {
            let versions = match listing::ask_for(&transfer.source, transfer.has_versions, &name).await {
                Ok(versions) => Ok(versions),
                Err(error) => Err(transfer.blame(&key, error).await?),
            };
            anyhow::Ok((key, name, versions))
        };
        let unknown = names.map(|name| (self.key(&name), name)).filter(|(key, _)| !self.is_known(key));
        let asking = stream::iter(unknown).map(ask).buffer_unordered(transfer.options.jobs.get().into());
        let mut page = Objects::new();
        for (key, name, versions) in wait(asking.try_collect::<Vec<_>>())? {
            match versions {
                Ok(versions) => _ = page.insert(name, versions),
                Err(why) => self.leave_out(&key, why),
            }
        }
        self.report.skipped += page.values().filter(|versions| !versions.is_empty()).count() as u64;
        self.copy(page)
    }

    fn leave_out(&mut self, key: &Key, why: impl std::fmt::Display) {
        if self.left_out.insert(xxh3_64(key.raw())) {
            self.report.left_out += 1;
            self.transfer.bar.suspend(|| warn(format_args!("left out {:?}: {why}", key.name())));
        }
    }

    fn look_up(&mut self, page: Objects) -> Result<Vec<Object>> {
        let mut objects = BTreeMap::new();
        for (name, theirs) in page {
            let key = self.key(&name);
            ensure!(self.expected.insert(xxh3_64(key.raw()), 0).is_none(), "the source has listed {name:?} twice");
            self.report.objects += u64::from(!theirs.is_empty());
            match key.could_be_stored() && !name.is_empty() {
                true => _ = objects.insert(key.clone(), Object { name, key, theirs, own: Vec::new() }),
                false => self.leave_out(&key, "a name has 1 to 1,024 bytes, with its bucket's and a slash"),
            }
        }
        if let Some((least, greatest)) = objects.keys().next().zip(objects.keys().next_back()) {
            each_row(self.feed, &Span { start: least.clone(), end: greatest.successor() }, |own| {
                objects.get_mut(&own.key).into_iter().for_each(|object| object.own.push(own.clone()));
                Ok(())
            })?;
        }
        Ok(objects.into_values().collect())
    }

    /// Takes one object, and more until the round's time is up, and finishes those.
    fn stage(&mut self, objects: &mut impl Iterator<Item = Object>) -> Result<()> {
        let (transfer, feed, ends_at) = (self.transfer, &*self.feed, self.ends_at);
        let stage = async |object: Object| {
            let (key, mut done) = (object.key.clone(), Done::default());
            let left_out = match transfer.stage(feed, object, &mut done).await {
                Ok(()) => None,
                Err(error) => Some(transfer.blame(&key, error).await?),
            };
            anyhow::Ok((key, done, left_out))
        };
        let first = objects.next();
        let in_time =
            first.into_iter().chain(std::iter::from_fn(|| (Instant::now() < ends_at).then(|| objects.next())?));
        let staging = stream::iter(in_time).map(stage).buffer_unordered(transfer.options.jobs.get().into());
        for (key, done, left_out) in wait(staging.try_collect::<Vec<_>>())? {
            let Some(why) = left_out else {
                self.expected.insert(xxh3_64(key.raw()), done.digest);
                self.report.add(done.report);
                self.unsealed.copied.extend(done.copied);
                self.unsealed.has_staged |= done.has_staged;
                continue;
            };
            self.leave_out(&key, why);
            if done.has_staged {
                retrying_as("trying again", || Ok(wait(self.feed.drop_staged(&Span::only(&key)))?))?;
            }
        }
        self.transfer.bar.set_message(self.report.to_string());
        Ok(())
    }

    fn seal(&mut self) -> Result<()> {
        let Done { copied, has_staged, .. } = std::mem::take(&mut self.unsealed);
        if has_staged {
            retrying_as("trying again", || Ok(wait(self.feed.seal(self.mark.into(), None))?))?;
        }
        let (jobs, read_back) =
            (usize::from(self.transfer.options.jobs.get()), |it: Copied| self.transfer.read_back(it));
        wait(stream::iter(copied).map(Ok).try_for_each_concurrent(jobs, read_back))?;
        self.lasts = (self.lasts * 2).min(LONGEST_ROUND);
        self.ends_at = Instant::now() + self.lasts;
        Ok(())
    }

    /// Checks that each key has just the rows that it is to have.
    fn compare(&mut self) -> Result<()> {
        each_row(self.feed, &self.span(), |ListedRow { key, order, row, .. }| {
            let rest = self.expected.entry(xxh3_64(key.raw())).or_default();
            *rest = rest.wrapping_sub(digest(order, &row));
            Ok(())
        })?;
        let wrong = self.expected.iter().filter(|(key, rest)| **rest != 0 && !self.left_out.contains(key)).count();
        ensure!(wrong == 0, "the cluster lists other versions than it was given, for {wrong} of the objects");
        Ok(())
    }
}

/// The next is fetched meanwhile.
fn each_page(
    (mut page, mut rest): (Objects, Option<Listing>),
    mut each: impl FnMut(Objects) -> Result<()>,
) -> Result<()> {
    loop {
        let next = rest.map(|rest| tokio::spawn(rest.next()));
        each(page)?;
        let Some(next) = next else { return Ok(()) };
        (page, rest) = wait(next)??;
    }
}
