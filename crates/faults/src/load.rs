//! Clients that fight over a few hundred keys, with every kind of request, until they are stopped.
//!
//! Each stays with one node whatever it answers, so that a node that is cut off keeps being asked.

use crate::{
    client::{BOTH, BatchPlan, Change, Client, Found, Reader, Revoker, ScanPlan, Shared, Tagged, Upload},
    text,
};
use oncekv_history::{Condition, Outcome, Span};
use rand::{
    RngExt, SeedableRng,
    rngs::SmallRng,
    seq::{IndexedRandom, SliceRandom},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

const FOLDERS: usize = 10;
const KEYS_IN_FOLDER: usize = 16;
/// Names one more key in each folder, which mostly holds text that is saved again and again.
const DRAFT: &str = "draft";
/// Well inside the five minutes for which an idempotency key is remembered.
const REPLAY_WITHIN: Duration = Duration::from_secs(120);
/// That a shared connection breaks before any one call.
const BREAK_ODDS: f64 = 0.01;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Pace {
    /// Clients that run at once
    #[arg(long, default_value_t = 12)]
    pub clients: usize,
    /// The mean time that each rests between two requests, in milliseconds
    #[arg(long, default_value_t = 10)]
    pub rest_ms: u64,
}

/// The oldest that the nodes may be of.
#[derive(Clone, Copy, PartialEq)]
pub enum Release {
    /// It may be unable to edit a value, to delete a prefix, or to make a batch.
    Any,
    /// The last release has all that the load uses, too.
    This,
}

/// Threads that each repeat a step. They end with this.
#[derive(Default)]
pub struct Crowd {
    stopping: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl Crowd {
    pub fn add(&mut self, mut step: impl FnMut() + Send + 'static) {
        let stopping = self.stopping.clone();
        self.threads.push(thread::spawn(move || {
            while !stopping.load(Ordering::Relaxed) {
                step();
            }
        }));
    }

    /// Uses keys under `prefix`: `http/` through HTTP and, if the nodes have it, `s3/` through S3 and `both/` through
    /// either.
    pub fn mixed(client: &Client, prefix: &str, pace: Pace, seed: u64) -> Self {
        Self::mixed_with(client, prefix, pace, seed, Release::This)
    }

    pub fn mixed_with(client: &Client, prefix: &str, pace: Pace, seed: u64, oldest: Release) -> Self {
        let (mut crowd, client) = (Self::default(), client.sharing(Shared::new(&client.access, BREAK_ODDS)));
        let is_seventh = oldest == Release::This;
        let has_browser = is_seventh && client.endpoint().s3.is_some();
        for id in (0..pace.clients).chain(has_browser.then_some(pace.clients + 2)) {
            // Among each node's clients, the second is impatient and the third speaks S3.
            let is_browser = id >= pace.clients;
            let (mut client, role) = (client.sibling(id), if is_browser { 2 } else { id / client.nodes() % 4 });
            if role == 1 {
                client = client.giving_up_after(Duration::from_millis(700));
            }
            let s3 = role == 2 && client.endpoint().s3.is_some();
            let has_tokens = is_seventh && client.access.token.is_some();
            let (granted, mut other) = (prefix.to_owned(), None);
            let both = format!("{prefix}{BOTH}/");
            let prefix = format!("{prefix}{}/", if s3 { "s3" } else { "http" });
            let rng = SmallRng::seed_from_u64(seed.wrapping_add(id as u64));
            let (versions, sent, abandoned, tagged) = Default::default();
            let mut user = User { client, prefix, both, s3, oldest, rng, versions, sent, abandoned, tagged };
            crowd.add(move || {
                if has_tokens && other.is_none() {
                    other = user.client.with_token(&granted);
                }
                // It goes back and forth between its access key and its token.
                other.iter_mut().for_each(|other| std::mem::swap(other, &mut user.client));
                let answered = if is_browser { user.post_or_tag() } else { user.step() };
                let rest_ms = if answered && !is_browser { user.rng.random_range(0..=pace.rest_ms * 2) } else { 50 };
                thread::sleep(Duration::from_millis(rest_ms));
            });
        }
        crowd.add_reader(client.sibling(pace.clients), Reader::new(format!("{prefix}http/"), false), seed);
        crowd.add_reader(client.sibling(pace.clients + 1), Reader::new(format!("{prefix}http/f0/"), true), !seed);
        crowd
    }

    /// For an admin's client, in a cluster that has credentials on.
    pub fn add_revoker(&mut self, client: Client) {
        let mut revoker = Revoker::default();
        self.add(move || {
            revoker.step(&client.at(rand::random_range(0..client.nodes())));
            thread::sleep(Duration::from_millis(200));
        });
    }

    /// It goes from node to node, since a point works on any.
    pub fn add_reader(&mut self, client: Client, mut reader: Reader, seed: u64) {
        let mut rng = SmallRng::seed_from_u64(seed);
        self.add(move || {
            let page_size = rng.random_bool(0.3).then(|| rng.random_range(1..30));
            reader.pass(client.at(rng.random_range(0..client.nodes())), page_size, rng.random());
            thread::sleep(Duration::from_millis(*[0, 20, 200, 800].choose(&mut rng).expect("there are four")));
        });
    }
}

impl Drop for Crowd {
    fn drop(&mut self) {
        self.stopping.store(true, Ordering::Relaxed);
        let panicked = self.threads.drain(..).filter_map(|thread| thread.join().err()).count();
        assert!(panicked == 0 || thread::panicking(), "{panicked} clients panicked");
    }
}

/// The drafts that [`Crowd::mixed`] saves through HTTP.
pub fn drafts(prefix: &str) -> impl Iterator<Item = String> {
    (0..FOLDERS).map(move |folder| format!("{prefix}http/f{folder}/{DRAFT}"))
}

fn key_in(folder: &str, number: usize) -> String {
    format!("{folder}{}k{number:02}", if number % 4 == 3 { "sub/" } else { "" })
}

fn is_definite(outcome: &Outcome) -> bool {
    !matches!(outcome, Outcome::Refused | Outcome::Unknown)
}

struct User {
    client: Client,
    prefix: String,
    both: String,
    s3: bool,
    oldest: Release,
    rng: SmallRng,
    /// The last version seen of each key.
    versions: BTreeMap<String, String>,
    /// Recent writes that had an idempotency key.
    sent: Vec<(Instant, Change)>,
    /// Uploads that failed, and would take up space for a day.
    abandoned: Vec<Upload>,
    tagged: Option<Tagged>,
}

impl User {
    /// Says whether the request got a definite answer.
    fn step(&mut self) -> bool {
        let key = self.key();
        match self.rng.random_range(0..100) {
            0..12 if self.oldest != Release::Any && !self.s3 => self.edit(key),
            12..17 if self.oldest == Release::This && !self.s3 => self.batch(),
            0..40 => self.write(key, true),
            40..48 => self.write(key, false),
            48 if self.client.access.is_token() => self.get(key),
            48 if self.oldest != Release::Any && !self.s3 && self.rng.random_bool(0.3) => self.delete_folder(),
            48 => self.delete_many(),
            49..53 => self.replay(),
            53..81 => self.get(key),
            81..89 => self.use_both(),
            _ => self.scan(),
        }
    }

    fn delete_many(&mut self) -> bool {
        let keys = Vec::from_iter((0..4).map(|_| self.key()).collect::<BTreeSet<_>>());
        match self.versions.get(&keys[0]) {
            _ if self.s3 => self.client.s3_delete_many(&keys),
            Some(version) if self.rng.random() => self.client.delete_version(&keys[0], version),
            _ => self.client.delete_many(&keys),
        }
    }

    fn delete_folder(&mut self) -> bool {
        let folder = self.folder();
        let keys = (0..KEYS_IN_FOLDER).map(|number| key_in(&folder, number));
        self.client.delete_prefix(&folder, keys.chain([folder.clone() + DRAFT]))
    }

    fn use_both(&mut self) -> bool {
        let number = self.rng.random_range(0..10);
        let key = format!("{}k{number}{}", self.both, if number < 8 { "" } else { DRAFT });
        let s3 = self.client.endpoint().s3.is_some() && self.rng.random();
        let change = match self.rng.random_range(0..20) {
            0 => return self.client.scan(&ScanPlan::whole(&self.both)).is_some(),
            1..10 => return (if s3 { self.client.s3_get(&key) } else { self.client.get(&key) }).is_some(),
            10..12 => Change::delete(&key),
            _ => self.put(&key),
        };
        is_definite(&if s3 { self.client.s3_write(&change) } else { self.client.write(&change) })
    }

    fn folder(&mut self) -> String {
        format!("{}f{}/", self.prefix, self.rng.random_range(0..FOLDERS))
    }

    /// The first key of each folder is hot, so that writes race on it and scans across folders meet writes.
    fn key(&mut self) -> String {
        if self.rng.random_bool(0.25) {
            return self.folder() + DRAFT;
        }
        let number = if self.rng.random_bool(0.4) { 0 } else { self.rng.random_range(0..KEYS_IN_FOLDER) };
        key_in(&self.folder(), number)
    }

    fn size_bytes(&mut self) -> usize {
        let sizes = match self.rng.random_range(0..100) {
            0..5 => 8..2_000,
            5..20 => 2_000..8_000,
            20..75 => 8_000..64_000,
            75..96 => 64_000..500_000,
            _ => 500_000..2_000_000,
        };
        self.rng.random_range(sizes)
    }

    /// Any key may go from any form to any other: random bytes, new text, or an edit of its own passage.
    fn put(&mut self, key: &str) -> Change {
        let size_bytes = self.size_bytes();
        match (self.rng.random_range(0..100), key.ends_with(DRAFT)) {
            (0..3, _) => {
                Change::put_value(key, text::passage(&mut SmallRng::seed_from_u64(rand::random()), size_bytes + 100))
            }
            (3..15, _) | (15..97, true) => Change::put_value(key, text::draft(key, &mut self.rng)),
            _ => Change::put(key, size_bytes),
        }
    }

    fn change(&mut self, key: &str, put: bool) -> Change {
        let mut change = if put { self.put(key) } else { Change::delete(key) };
        change.condition = match (self.rng.random_range(0..10), self.versions.get(key)) {
            (0, _) if put => Condition::Absent,
            (1 | 2, Some(version)) => Condition::Version(version.clone()),
            _ => Condition::Always,
        };
        change
    }

    /// It moves or copies only a value that it has just put, so that none comes to a key twice.
    fn batch(&mut self) -> bool {
        let mut keys = Vec::from_iter((0..self.rng.random_range(2..6)).map(|_| self.key()).collect::<BTreeSet<_>>());
        keys.shuffle(&mut self.rng);
        let (mut plan, mut rest) = (BatchPlan::default(), &keys[..]);
        if let [from, to, others @ ..] = rest
            && self.rng.random_bool(0.7)
        {
            let put = self.put(from);
            let Outcome::Stored { version } = self.client.write(&put) else { return false };
            let found = Found { version, bytes: put.value.as_deref().cloned().unwrap_or_default() };
            plan.transfer(from, &found, to, self.rng.random_bool(0.7));
            rest = others;
        }
        for key in rest {
            match self.rng.random_range(0..10) {
                0 => plan.add(&self.change(key, false)),
                _ => plan.add(&self.change(key, true)),
            }
        }
        plan.idempotency_key = self.rng.random_bool(0.8).then(|| format!("{:032x}", self.rng.random::<u128>()));
        let is_settled = self.client.batch(&plan);
        let repeats = plan.idempotency_key.is_some() && (!is_settled || self.rng.random_bool(0.1));
        if repeats { self.client.at_next().batch(&plan) } else { is_settled }
    }

    fn write(&mut self, key: String, put: bool) -> bool {
        let change = self.change(&key, put);
        match self.rng.random_range(0..10) {
            0 if self.s3 && put => return self.copy(&change),
            1 if self.s3 && put => return self.upload(change),
            _ => {}
        }
        self.send_perhaps_twice(change)
    }

    /// A few appends, edits or saves in a row, as an editor makes them.
    fn edit(&mut self, key: String) -> bool {
        (0..self.rng.random_range(1..5)).all(|_| {
            let added_bytes = *[20, 400, 400, 5000].choose(&mut self.rng).expect("there are four");
            let unique = [text::passage(&mut self.rng, added_bytes), rand::random::<u64>().to_string().into()].concat();
            if self.rng.random() {
                return self.send_perhaps_twice(Change::append(&key, &unique));
            }
            let Some(found) = self.client.get(&key) else { return false };
            let Some(found) = found else { return true };
            let start = self.rng.random_range(0..=found.bytes.len());
            let end = found.bytes.len().min(start + self.rng.random_range(0..added_bytes));
            let change = match self.rng.random_range(0..10) {
                0..5 => Change::edit(&key, &found, start..end, &unique),
                5 => Change {
                    condition: Condition::Version(found.version.clone()),
                    ..Change::save(&key, found, start..end, &unique, true)
                },
                kind => Change::save(&key, found, start..end, &unique, kind > 6),
            };
            self.send_perhaps_twice(change)
        })
    }

    fn send_perhaps_twice(&mut self, mut change: Change) -> bool {
        // S3 judges the retry of a conditional write anew.
        if (self.s3 && change.condition != Condition::Always) || self.rng.random_bool(0.6) {
            return self.send(&self.client.clone(), &change);
        }
        change.idempotency_key = Some(format!("{:032x}", self.rng.random::<u128>()));
        self.sent.push((Instant::now(), change.clone()));
        if self.sent.len() > 32 {
            self.sent.swap_remove(self.rng.random_range(0..32));
        }
        self.send(&self.client.clone(), &change) || self.send(&self.client.at_next(), &change)
    }

    /// At any node, it sends a form, or tags a key that others fight over, or its own object, whose tags it can check.
    fn post_or_tag(&mut self) -> bool {
        let (key, client) = (self.key(), self.client.at(self.rng.random_range(0..self.client.nodes())));
        if self.rng.random_bool(0.25) {
            return is_definite(&client.s3_post(&self.put(&key)));
        }
        match &mut self.tagged {
            _ if self.rng.random_bool(0.3) => is_definite(&client.s3_tag(&key, &self.rng.random::<u64>().to_string())),
            Some(tagged) => client.s3_check_and_tag(tagged),
            None => {
                self.tagged = client.s3_put_to_tag(format!("{}tagged/{:016x}", self.prefix, rand::random::<u64>()));
                self.tagged.is_some()
            }
        }
    }

    /// Copies from a new key, so that no value is put to a key twice.
    fn copy(&mut self, change: &Change) -> bool {
        let source = Change::delete(&format!("{}source/{:016x}", self.prefix, self.rng.random::<u64>()));
        let staged = self.client.at_next().s3_write(&Change { value: change.value.clone(), ..source.clone() });
        let answered = is_definite(&staged) && self.learn(change, self.client.s3_copy(&source.key, change));
        is_definite(&self.client.s3_write(&source)) && answered
    }

    fn upload(&mut self, mut change: Change) -> bool {
        if self.rng.random_bool(0.05) {
            change.value = Change::put(&change.key, (5 << 20) + self.size_bytes()).value;
        }
        let Some(upload) = self.client.s3_begin_upload(&change) else { return false };
        let outcome = self.client.s3_finish_upload(&upload, &change);
        if !matches!(outcome, Outcome::Stored { .. }) {
            self.abandoned.push(upload);
        }
        self.abandoned.retain(|upload| !self.client.s3_abort(upload));
        self.learn(&change, outcome)
    }

    /// Sends an earlier write again, to another node, and now and then with another body.
    fn replay(&mut self) -> bool {
        self.sent.retain(|(first_sent, _)| first_sent.elapsed() < REPLAY_WITHIN);
        let Some((_, mut change)) = self.sent.choose(&mut self.rng).cloned() else { return true };
        if !self.s3 && self.rng.random_bool(0.2) {
            let other = match change.condition {
                Condition::Present => Change::append(&change.key, &rand::random::<u128>().to_le_bytes()),
                _ => self.put(&change.key),
            };
            change = Change { value: other.value, patch: other.patch, ..change };
        }
        self.send(&self.client.at_next(), &change)
    }

    fn send(&mut self, client: &Client, change: &Change) -> bool {
        self.learn(change, if self.s3 { client.s3_write(change) } else { client.write(change) })
    }

    fn learn(&mut self, change: &Change, outcome: Outcome) -> bool {
        if let Outcome::Stored { version } | Outcome::ConditionFailed { current: Some(version) } = &outcome {
            self.versions.insert(change.key.clone(), version.clone());
        }
        is_definite(&outcome)
    }

    fn get(&mut self, key: String) -> bool {
        let Some(answer) = self.client.get_and_part(&key, self.s3, 0.2, &mut self.rng) else { return false };
        if let Some(found) = answer {
            self.versions.insert(key, found.version);
        }
        true
    }

    fn scan(&mut self) -> bool {
        let (wide, folders) = (self.rng.random_bool(0.5), self.rng.random_bool(0.15));
        let prefix = if wide { self.prefix.clone() } else { self.folder() };
        if self.s3 {
            let page_size = *[1000, 1000, 20].choose(&mut self.rng).expect("there are three");
            return self.client.s3_list(&prefix, folders, page_size).is_some();
        }
        let (start, end) = (self.key(), self.key());
        let between = wide && !folders && start < end && self.rng.random();
        let plan = ScanPlan {
            span: if between { Span::Between { start, end } } else { Span::Prefix(prefix) },
            folders,
            values: self.rng.random_bool(if wide { 0.04 } else { 0.4 }),
            page_size: self.rng.random_bool(0.3).then(|| self.rng.random_range(if wide { 15..80 } else { 1..10 })),
            // A slow reader's values are overwritten, and due for cleanup, before it gets to them.
            between_pages: Duration::from_millis(if self.rng.random_bool(0.05) { 300 } else { 0 }),
        };
        self.client.scan(&plan).is_some()
    }
}
