//! Saves a plan's parts into a repository, beside any other machines that do the same.
//!
//! | File | Meaning |
//! |---|---|
//! | `plan.json` | The backup has begun |
//! | `work/N.claim-G` | Someone is saving part N, and touches this file meanwhile. Whoever takes over makes the next G |
//! | `parts/N-ATTEMPT.tar`, `.keys` | An archive, and a copy of its listing |
//! | `work/N.json` | Part N is saved, in that attempt's files |
//! | `backup.json` | The backup is finished. It names every part, and all other files can go |
//!
//! Invariant: each JSON file is created once, after all that it names. Claims only spare work: if two machines save
//! one part, the first to say so counts.

use crate::{
    archive::Header,
    manifest::{MANIFEST, Manifest, Part, listing_checksum},
    plan::Plan,
    queues::Queues,
    repository::Repository,
    save::Job,
    threads::{for_each, in_parallel, retrying},
};
use anyhow::{Context, Result};
use oncekv_api::Registries;
use std::{
    collections::{BTreeMap, HashMap, HashSet},
    io,
    sync::{Mutex, mpsc},
    thread,
    time::{Duration, Instant, SystemTime},
};
use tokio::runtime::Handle;

const TOUCH_EVERY: Duration = Duration::from_secs(2);
/// A claim lapses once we have seen it untouched for this long, by our own clock.
const LAPSE_AFTER: Duration = Duration::from_secs(8);
pub const LOOK_EVERY: Duration = Duration::from_millis(500);

fn saved_name(number: usize) -> String {
    format!("work/{number:06}.json")
}

pub struct Worker<'a> {
    pub repository: &'a Repository,
    pub plan: &'a Plan,
    pub job: &'a Job,
    pub jobs: usize,
}

impl Worker<'_> {
    /// Returns once every part is saved, by whichever machine.
    pub fn run(&self, registries: impl Fn() -> Result<Option<Registries>>) -> Result<Manifest> {
        let mut first_seen = HashMap::new();
        let manifest = loop {
            let files = self.repository.list()?;
            if let Some(manifest) = self.repository.read_json(MANIFEST)? {
                break manifest;
            }
            let mut unsaved = (0..self.plan.parts.len()).filter(|&it| !files.contains_key(&saved_name(it))).peekable();
            if unsaved.peek().is_none() {
                self.finish(&registries)?;
                continue;
            }
            let claims: HashMap<_, _> =
                unsaved.filter_map(|number| Some((number, next_claim(number, &files, &mut first_seen)?))).collect();
            if claims.is_empty() {
                thread::sleep(LOOK_EVERY);
            }
            // The machine that finishes deletes what others still write.
            if let Err(error) = self.save_all(claims) {
                break self.repository.read_json(MANIFEST).ok().flatten().ok_or(error)?;
            }
        };
        self.tidy(&manifest)?;
        Ok(manifest)
    }

    fn save_all(&self, claims: HashMap<usize, String>) -> Result<()> {
        let queues = Mutex::new(Queues::new(claims.keys().map(|&number| (number, &self.plan.parts[number].nodes[..]))));
        let queues = || queues.lock().expect("nothing panics under this lock");
        let work = |(number, node): (usize, &str)| {
            let claim = &claims[&number];
            // Claims are deleted once the backup is finished.
            if self.repository.create_json(claim, &())? && !self.repository.has(MANIFEST)? {
                let saved = self.holding(claim, || retrying(|| self.save(number, node)));
                // So that nobody has to wait for it to lapse.
                saved.inspect_err(|_| drop(self.repository.delete(claim)))?;
            }
            queues().release(node);
            Ok(())
        };
        in_parallel(self.jobs, || queues().take(), work).map(drop)
    }

    fn holding<T>(&self, claim: &str, work: impl FnOnce() -> T) -> T {
        let ((working, ended), runtime) = (mpsc::channel::<()>(), Handle::current());
        thread::scope(|scope| {
            scope.spawn(move || {
                let _entered = runtime.enter();
                while ended.recv_timeout(TOUCH_EVERY) == Err(mpsc::RecvTimeoutError::Timeout) {
                    let _at_worst_it_is_saved_twice = self.repository.touch(claim);
                }
            });
            let _working = working;
            work()
        })
    }

    fn save(&self, number: usize, node: &str) -> Result<()> {
        let (span, name) = (&self.plan.parts[number].span, format!("parts/{number:06}-{:08x}", rand::random::<u32>()));
        let (ending, listing) = self.repository.write(&format!("{name}.tar"), |out| self.job.save(span, node, out))?;
        // Another cluster may have taken the address meanwhile.
        self.plan.check_cluster(&self.job.client)?;
        let listing = std::fs::read(listing.path())?;
        let part = Part { span: span.clone(), name, ending, listing_checksum: listing_checksum(&listing) };
        self.repository.write(&part.listing(), |out| Ok(io::copy(&mut &listing[..], out)?))?;
        self.repository.create_json(&saved_name(number), &part).map(drop)
    }

    fn finish(&self, registries: impl Fn() -> Result<Option<Registries>>) -> Result<()> {
        let numbers: Vec<_> = (0..self.plan.parts.len()).collect();
        let parts = for_each(self.jobs, &numbers, |&it| Ok((it, self.repository.read_json(&saved_name(it))?)))?;
        // One is missing only if another machine has finished meanwhile.
        if let Some(parts) = BTreeMap::from_iter(parts).into_values().collect() {
            let header = Header { registries: registries()?, ..self.plan.header.clone() };
            self.plan.check_cluster(&self.job.client)?;
            self.repository.create_json(MANIFEST, &Manifest { header, parts })?;
        }
        Ok(())
    }

    fn tidy(&self, manifest: &Manifest) -> Result<()> {
        let needed: HashSet<_> = manifest.parts.iter().flat_map(|part| [part.archive(), part.listing()]).collect();
        let is_spare =
            |name: &String| name.starts_with("work/") || (name.starts_with("parts/") && !needed.contains(name));
        let spare: Vec<_> = self.repository.list()?.into_keys().filter(is_spare).collect();
        self.repository.delete_unfinished("parts");
        self.repository.delete_unfinished("work");
        for_each(self.jobs, &spare, |name| self.repository.delete(name)).context("can't delete spare files").map(drop)
    }
}

/// `None` while someone holds the part. `first_seen` has when we first saw each claim with each of its times.
fn next_claim(
    number: usize,
    files: &BTreeMap<String, SystemTime>,
    first_seen: &mut HashMap<(String, SystemTime), Instant>,
) -> Option<String> {
    let claim = |generation: u32| format!("work/{number:06}.claim-{generation}");
    let next = (0..).find(|&generation| !files.contains_key(&claim(generation))).expect("files are not endless");
    let is_held = next.checked_sub(1).map(claim).is_some_and(|latest| {
        let touched = files[&latest];
        first_seen.entry((latest, touched)).or_insert_with(Instant::now).elapsed() < LAPSE_AFTER
    });
    (!is_held).then(|| claim(next))
}
