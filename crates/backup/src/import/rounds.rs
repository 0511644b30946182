//! Goes through the source's listing, seals what is staged every so often, and at last compares the bucket with that listing.

use super::{
    LeftOut, Report,
    listing::{Listing, Objects},
    transfer::{Copied, Done, Object, Transfer, digest, flush},
};
use crate::{
    restore::each_row,
    site::Http,
    threads::{retrying_as, wait},
};
use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use oncekv_api::copy::MAX_ROWS;
use oncekv_command::output::warn;
use oncekv_copy::{Feed, ListedRow, StagedRow};
use oncekv_types::{Key, Space, Span};
use std::{
    collections::{BTreeMap, HashMap, HashSet},
    time::{Duration, Instant},
};
use xxhash_rust::xxh3::xxh3_64;

pub const PROGRESS: &str = "{spinner} {decimal_bytes} at {decimal_bytes_per_sec}; {msg}";

/// Each round lasts twice as long as the one before. A kill costs at most one, and the objects that it has begun.
const FIRST_ROUND: Duration = Duration::from_secs(1);
const LONGEST_ROUND: Duration = Duration::from_secs(30);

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

    pub fn copy_all(mut self, (mut page, mut rest): (Objects, Option<Listing>)) -> Result<Report> {
        loop {
            let next = rest.map(|rest| tokio::spawn(rest.next()));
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
            let Some(next) = next else { break };
            (page, rest) = wait(next)??;
        }
        self.seal()?;
        self.compare()?;
        self.seal()?;
        Ok(self.report)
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
            let key = Key::new(Space::User, &format!("{}{name}", self.prefix));
            ensure!(self.expected.insert(xxh3_64(key.raw()), 0).is_none(), "the source has listed {name:?} twice");
            self.report.objects += 1;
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
            let left_out = transfer.stage(feed, object, &mut done).await.err().map(anyhow::Error::downcast::<LeftOut>);
            let left_out =
                left_out.transpose().map_err(|error| error.context(format!("can't import {:?}", key.name())));
            anyhow::Ok((key, done, left_out?))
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

    /// Checks that each listed key has just its rows. It stages the removal of any other key's, if it may.
    fn compare(&mut self) -> Result<()> {
        let (mut removals, mut unlisted) = (Vec::new(), Vec::new());
        each_row(
            self.feed,
            &Span::prefix(Key::new(Space::User, self.prefix)),
            |ListedRow { key, order, row, .. }| {
                match self.expected.get_mut(&xxh3_64(key.raw())) {
                    Some(rest) => *rest = rest.wrapping_sub(digest(order, &row)),
                    None if self.transfer.options.overwrite => {
                        self.report.removed += 1;
                        removals.push(StagedRow { key, order, row: None, content: None });
                    }
                    None => unlisted.push(key),
                }
                if removals.len() < MAX_ROWS {
                    Ok(())
                } else {
                    wait(flush(self.feed, &mut removals, &mut self.unsealed))
                }
            },
        )?;
        wait(flush(self.feed, &mut removals, &mut self.unsealed))?;
        let wrong = self.expected.iter().filter(|(key, rest)| **rest != 0 && !self.left_out.contains(key)).count();
        ensure!(wrong == 0, "the cluster lists other versions than it was given, for {wrong} of the objects");
        unlisted.iter().for_each(|key| self.leave_out(key, "the source no longer has it; see --overwrite"));
        Ok(())
    }
}
