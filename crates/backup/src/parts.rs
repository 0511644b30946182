//! Saves a plan's parts into a repository, beside any other machines that do the same.
//!
//! | File | Meaning |
//! |---|---|
//! | `plan.json` | The backup has begun |
//! | `work/ID-begun` | Its parts are being saved |
//! | `work/ID-N.claim-G` | Someone is saving part N, and touches this file meanwhile. Whoever takes over makes the next G |
//! | `parts/ID-N-ATTEMPT.tar`, `.keys` | An archive, and a copy of its listing |
//! | `work/ID-N.json` | Part N is saved, in that attempt's files |
//! | `backup.json` | The backup is finished. It names every part, and the plan's other files can go |
//!
//! Once all the parts are saved, the [closing archive](Manifest::closing) is claimed and saved as one more.
//!
//! Invariant: each JSON file is created once, after all that it names. Claims only spare work: if two machines save
//! one part, the first to say so counts. A claim can lapse while its holder is at work, so a command deletes others'
//! half-written files only with its first claim of a part. Or two could undo each other's work for ever.
//!
//! ID is the plan's. A command counts and deletes only files with its own, since the backup that it began may have been
//! deleted, and another begun in its place.

use crate::{
    archive::{Header, buckets::with_buckets},
    manifest::{MANIFEST, Manifest, PLAN, Part, listing_checksum},
    plan::Plan,
    queues::Queues,
    repository::Repository,
    save::{Job, Role, Written},
    source::Backup,
    space::retrying_scan,
    span::Span,
    threads::{for_each, in_parallel},
};
use anyhow::{Context, Result, bail, ensure};
use oncekv_api::Registries;
use serde::{Deserialize, Serialize};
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

const REPLACED: &str = "this backup has been deleted meanwhile, or another has taken its place";

/// What the last step of a plan has found.
#[derive(Serialize, Deserialize)]
struct Closed {
    archive: Option<Part>,
    /// Those at the backup's point.
    registries: Option<Registries>,
}

pub struct Worker<'a> {
    pub repository: &'a Repository,
    pub plan: &'a Plan,
    pub job: &'a Job,
    pub jobs: usize,
}

impl Worker<'_> {
    /// How the names of this plan's files in `subfolder` begin.
    fn own(&self, subfolder: &str) -> String {
        format!("{subfolder}/{}-", self.plan.header.id)
    }

    fn begun_name(&self) -> String {
        format!("{}begun", self.own("work"))
    }

    fn saved_name(&self, number: usize) -> String {
        format!("{}{number:06}.json", self.own("work"))
    }

    fn claim_name(&self, number: usize, generation: u32) -> String {
        format!("{}{number:06}.claim-{generation}", self.own("work"))
    }

    /// Returns once every part is saved, by whichever machine.
    pub fn run(&self) -> Result<Manifest> {
        self.begin()?;
        let (mut first_seen, claimed) = (HashMap::new(), Mutex::default());
        let manifest = loop {
            let files = self.repository.list("work")?;
            if let Some(manifest) = self.manifest()? {
                break manifest;
            }
            self.check_plan()?;
            let (closing, is_unsaved) =
                (self.plan.parts.len(), |it: &usize| !files.contains_key(&self.saved_name(*it)));
            let mut unsaved: Vec<_> = (0..closing).filter(is_unsaved).collect();
            if !is_unsaved(&closing) {
                self.finish()?;
                continue;
            }
            if unsaved.is_empty() {
                unsaved.push(closing);
            }
            let claims: HashMap<_, _> = unsaved
                .into_iter()
                .filter_map(|number| Some((number, self.next_claim(number, &files, &mut first_seen)?)))
                .collect();
            if claims.is_empty() {
                thread::sleep(LOOK_EVERY);
            }
            // The machine that finishes deletes what others still write.
            if let Err(error) = self.save_all(claims, &claimed) {
                break self.manifest().ok().flatten().ok_or(error)?;
            }
        };
        self.tidy(&manifest)?;
        Ok(manifest)
    }

    fn manifest(&self) -> Result<Option<Manifest>> {
        let manifest = self.repository.read_json::<Manifest>(MANIFEST)?;
        ensure!(manifest.as_ref().is_none_or(|it| it.header.id == self.plan.header.id), REPLACED);
        Ok(manifest)
    }

    fn check_plan(&self) -> Result<()> {
        ensure!(
            self.repository.read_json::<Plan>(PLAN)?.is_some_and(|it| it.header.id == self.plan.header.id),
            REPLACED
        );
        Ok(())
    }

    /// Only a finished backup has archives and no work. To save it again would destroy it, and reuse its id for other
    /// values. Each look is later than the one before, as each of those files is made or deleted later.
    fn begin(&self) -> Result<()> {
        let was_finished = !self.repository.list("parts")?.is_empty() && self.repository.list("work")?.is_empty();
        if !self.repository.has(MANIFEST)? {
            ensure!(
                !was_finished,
                "it holds a finished backup that has lost its {MANIFEST}; put a copy of that back, or name another folder"
            );
            self.repository.create_json(&self.begun_name(), &())?;
        }
        Ok(())
    }

    /// The generation to claim, or `None` while someone holds the part. `first_seen` has when we first saw each claim
    /// with each of its times.
    fn next_claim(
        &self,
        number: usize,
        files: &BTreeMap<String, SystemTime>,
        first_seen: &mut HashMap<(String, SystemTime), Instant>,
    ) -> Option<u32> {
        let claim = |generation| self.claim_name(number, generation);
        let next = (0..).find(|&generation| !files.contains_key(&claim(generation))).expect("files are not endless");
        let is_held = next.checked_sub(1).map(claim).is_some_and(|latest| {
            let touched = files[&latest];
            first_seen.entry((latest, touched)).or_insert_with(Instant::now).elapsed() < LAPSE_AFTER
        });
        (!is_held).then_some(next)
    }

    /// `claimed` has the parts that we have ever held.
    fn save_all(&self, claims: HashMap<usize, u32>, claimed: &Mutex<HashSet<usize>>) -> Result<()> {
        let nodes = |number: usize| self.plan.parts.get(number).map_or(&[][..], |part| &part.nodes);
        let queues = Mutex::new(Queues::new(claims.keys().map(|&number| (number, nodes(number)))));
        let queues = || queues.lock().expect("nothing panics under this lock");
        let work = |(number, node): (usize, &str)| {
            self.claim_and_save(number, claims[&number], node, claimed)?;
            queues().release(node);
            Ok(())
        };
        in_parallel(self.jobs, || queues().take(), work).map(drop)
    }

    fn claim_and_save(
        &self,
        number: usize,
        generation: u32,
        node: &str,
        claimed: &Mutex<HashSet<usize>>,
    ) -> Result<()> {
        // The plan itself may be too long to read each time.
        ensure!(self.repository.has(&self.begun_name())?, REPLACED);
        let claim = self.claim_name(number, generation);
        // Claims are deleted once the backup is finished.
        if !self.repository.create_json(&claim, &())? || self.repository.has(MANIFEST)? {
            return Ok(());
        }
        let start = format!("{}{number:06}-", self.own("parts"));
        let is_our_first = claimed.lock().expect("nothing panics under this lock").insert(number);
        if is_our_first && generation > 0 {
            // The destination may have no room for both.
            self.repository.delete_unfinished(&start);
        }
        let save = || self.save(number, format!("{start}{:08x}", rand::random::<u32>()), node);
        let advice = match number < self.plan.parts.len() {
            true => "Begin another backup with a smaller --part-size",
            false => {
                "The parts are saved, and only the changes since are left. Run the command again when less is being overwritten"
            }
        };
        let span = self.plan.parts.get(number).map(|part| part.span.clone()).unwrap_or_default();
        match self.holding(&claim, || retrying_scan(self.job, &span, advice, save)) {
            // Whoever has taken over has deleted what we were writing.
            Err(_) if self.repository.has(&self.claim_name(number, generation + 1)).unwrap_or(false) => Ok(()),
            // So that nobody has to wait for it to lapse.
            saved => saved.inspect_err(|_| drop(self.repository.delete(&claim))),
        }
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

    fn save(&self, number: usize, name: String, node: &str) -> Result<()> {
        let Some(planned) = self.plan.parts.get(number) else {
            return self.repository.create_json(&self.saved_name(number), &self.close(name)?).map(drop);
        };
        let (part, _) = self.write(self.job, Role::Part, &planned.span, name, node)?;
        self.repository.create_json(&self.saved_name(number), &part).map(drop)
    }

    fn close(&self, name: String) -> Result<Closed> {
        let registries = self.job.registries()?;
        if self.job.installed_seals()?.is_some() && self.plan.is_one_point(&self.job.client, registries.as_ref())? {
            self.plan.check_cluster(&self.job.client)?;
            return Ok(Closed { archive: None, registries });
        }
        let parts = self.saved_parts()?.context(REPLACED)?;
        let saved = Manifest { header: self.plan.header.clone(), parts, closing: None };
        let job = Job {
            client: self.job.client.clone(),
            header: self.job.header.clone(),
            earlier: Some(Backup::in_parts("its parts".into(), self.repository, saved)),
            first_point: self.plan.point.clone(),
            site: self.job.site.clone(),
            meter: self.job.meter.sibling(),
            ..*self.job
        };
        let (archive, registries) = self.write(&job, Role::Closing, &Span::default(), name, "")?;
        Ok(Closed { archive: Some(archive), registries })
    }

    fn write(
        &self,
        job: &Job,
        role: Role,
        span: &Span,
        name: String,
        node: &str,
    ) -> Result<(Part, Option<Registries>)> {
        let archive = format!("{name}.tar");
        let Written { ending, listing, registries } =
            self.repository.write(&archive, |out| job.save_part(role, span, node, out))?;
        let describe = || {
            // Another cluster may have taken the address meanwhile.
            self.plan.check_cluster(&self.job.client)?;
            let listing = std::fs::read(listing.path())?;
            let part = Part { span: span.clone(), name, ending, listing_checksum: listing_checksum(&listing) };
            self.repository.write(&part.listing(), |out| Ok(io::copy(&mut &listing[..], out)?)).map(|_| part)
        };
        let part = describe().inspect_err(|_| drop(self.repository.delete(&archive)))?;
        Ok((part, registries))
    }

    /// `None` if the record of one has been deleted.
    fn saved_parts(&self) -> Result<Option<Vec<Part>>> {
        let numbers: Vec<_> = (0..self.plan.parts.len()).collect();
        let parts = for_each(self.jobs, &numbers, |&it| Ok((it, self.repository.read_json(&self.saved_name(it))?)))?;
        Ok(BTreeMap::from_iter(parts).into_values().collect())
    }

    fn finish(&self) -> Result<()> {
        let closed = self.repository.read_json(&self.saved_name(self.plan.parts.len()))?;
        let Some((parts, Closed { archive, registries })) = self.saved_parts()?.zip(closed) else {
            // Another machine may have finished meanwhile. If not, a part that was saved again would be later than the closing archive.
            ensure!(
                self.repository.has(MANIFEST)?,
                "some of its files have been deleted; delete the rest, and begin again"
            );
            return Ok(());
        };
        let registries = registries.map(|it| with_buckets(it, self.plan.buckets.clone()));
        let header = Header { registries, ..self.plan.header.clone() };
        let (manifest, files) = (Manifest { header, parts, closing: archive }, self.repository.list("parts")?);
        if let Some(name) = manifest.files().find(|name| !files.contains_key(name)) {
            bail!("{name} has been deleted since it was saved; delete the rest, and begin again");
        }
        self.plan.check_cluster(&self.job.client)?;
        self.check_plan()?;
        self.repository.create_json(MANIFEST, &manifest).map(drop)
    }

    fn tidy(&self, manifest: &Manifest) -> Result<()> {
        let needed: HashSet<_> = manifest.files().collect();
        for subfolder in ["parts", "work"] {
            let (own, files) = (self.own(subfolder), self.repository.list(subfolder)?.into_keys());
            let spare: Vec<_> = files.filter(|name| name.starts_with(&own) && !needed.contains(name)).collect();
            self.repository.delete_unfinished(&own);
            for_each(self.jobs, &spare, |name| self.repository.delete(name)).context("can't delete spare files")?;
        }
        Ok(())
    }
}
