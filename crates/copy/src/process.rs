//! One process of a mirror. It reads the notes again and again, takes its share of the parts, and sets off whatever steps are due.
//!
//! Its clock decides only who works. A process that is wrongly taken for dead loses its parts, and does no harm.

use crate::{
    Error, Event, Progress, Result, Transport, Until,
    mirror::Shared,
    rounds::{self, Rounds},
    worker::{Step, Worker},
};
use futures_util::{
    FutureExt, StreamExt,
    future::{Either, LocalBoxFuture, select},
    stream::FuturesUnordered,
};
use oncekv_api::copy::{Note, Noted, Notes, Origin, Plan, State};
use std::{collections::BTreeMap, pin::pin, rc::Rc, time::Duration};

/// A part's generation and number.
type PartName = (u64, u32);

/// What a step gives back as it ends.
enum Ended<T> {
    Look(Result<Rc<Notes>>),
    Work(PartName, Option<Box<Worker<T>>>, Result<()>),
    Lead(Box<Rounds>, Result<()>),
    Beat(Result<()>),
}

/// Its next step goes by a look with a greater number than this, which so began after its last step had ended.
struct Idle<S> {
    state: S,
    last_look: u64,
}

pub(crate) struct Process<'a, T> {
    shared: &'a Shared<T>,
    source: Origin,
    until: Until,
    steps: FuturesUnordered<LocalBoxFuture<'a, Ended<T>>>,
    /// `None` during a step.
    workers: BTreeMap<PartName, Option<Idle<Box<Worker<T>>>>>,
    rounds: Option<Idle<Box<Rounds>>>,
    beat: Option<Idle<Option<Duration>>>,
    reaches_source: bool,
    looks: u64,
    /// When the next look is due, unless one is under way.
    look_at: Option<Duration>,
    /// Some step has ended since the last look began.
    has_news: bool,
    /// It has caught up once a later one is installed.
    first_round: Option<u64>,
}

impl<'a, T: Transport> Process<'a, T> {
    pub fn new(shared: &'a Shared<T>, source: Origin, until: Until) -> Self {
        let (steps, workers, looks, has_news, first_round) = Default::default();
        let (rounds, beat) =
            (Some(Idle { state: Box::default(), last_look: 0 }), Some(Idle { state: None, last_look: 0 }));
        let (reaches_source, look_at) = (true, Some(shared.now()));
        Self {
            shared,
            source,
            until,
            steps,
            workers,
            rounds,
            beat,
            reaches_source,
            looks,
            look_at,
            has_news,
            first_round,
        }
    }

    /// It fails with [`Error::Overtaken`] if the mirror has to be joined again.
    pub async fn run(mut self) -> Result<Progress> {
        loop {
            let shared = self.shared;
            let ended = match self.look_at.map(|at| at.saturating_sub(shared.now())) {
                Some(rest) if rest.is_zero() || self.has_news => {
                    (self.looks, self.look_at, self.has_news) = (self.looks + 1, None, false);
                    self.steps.push(shared.target.notes().map(|notes| Ended::Look(notes.map(Rc::new))).boxed_local());
                    None
                }
                Some(rest) if self.steps.is_empty() => shared.sleep(rest).map(|()| None).await,
                Some(rest) => match select(self.steps.next(), pin!(shared.sleep(rest))).await {
                    Either::Left((ended, _)) => ended,
                    Either::Right(_) => None,
                },
                None => self.steps.next().await,
            };
            let Some(ending) = ended.and_then(|ended| self.take_in(ended).transpose()) else { continue };
            if let Some(mut rounds) = self.rounds.take() {
                rounds.state.close(shared).await;
            }
            return ending;
        }
    }

    /// Gives the progress once it has caught up.
    fn take_in(&mut self, ended: Ended<T>) -> Result<Option<Progress>> {
        let (shared, last_look) = (self.shared, self.looks);
        self.has_news |= matches!(ended, Ended::Work(..) | Ended::Lead(..));
        let result = match ended {
            Ended::Look(notes) => {
                let rest = self.rounds.as_ref().and_then(|rounds| rounds.state.rest(shared));
                self.look_at = Some(shared.now() + rest.unwrap_or(Duration::MAX).min(shared.pace.look));
                match notes {
                    Ok(notes) => return self.look(notes),
                    Err(error) => {
                        self.has_news = false;
                        Err(error)
                    }
                }
            }
            Ended::Work(name, worker, result) => {
                match worker {
                    Some(state) => self.workers.insert(name, Some(Idle { state, last_look })),
                    None => self.workers.remove(&name),
                };
                result
            }
            Ended::Lead(state, result) => {
                self.rounds = Some(Idle { state, last_look });
                result
            }
            Ended::Beat(result) => {
                (self.beat, self.reaches_source) =
                    (Some(Idle { state: Some(shared.now()), last_look }), result.is_ok());
                result
            }
        };
        match result {
            Ok(()) | Err(Error::Overtaken) => {}
            Err(error) if error.may_pass() => shared.tell(Event::Trouble(error)),
            Err(error) => return Err(error),
        }
        Ok(None)
    }

    fn look(&mut self, notes: Rc<Notes>) -> Result<Option<Progress>> {
        let plan = notes.plan().filter(|plan| plan.source == self.source).ok_or(Error::Overtaken)?;
        match plan.state {
            State::Joining { .. } => return Err(Error::Overtaken),
            State::Promoting | State::Promoted => return Err(Error::Ended),
            State::Diverged(why) if self.until == Until::CaughtUp && notes.is_installed() => {
                return Err(Error::Diverged(why));
            }
            State::Following | State::Diverged(_) => {}
        }
        let (shared, progress) = (self.shared, notes.progress().expect("it is a mirror's plan"));
        let is_done = if self.until == Until::Installed {
            // A later seal is another process's.
            notes.is_installed()
                || plan.sealed() > *self.first_round.get_or_insert(plan.sealed())
                || plan.eras != notes.eras
        } else {
            shared.tell(Event::Progress { progress, own_parts: self.workers.len(), copied: shared.copied() });
            self.first_round.take_if(|_| shared.unchecked.has_shrunk());
            let is_new = plan.sealed() > *self.first_round.get_or_insert(plan.round) && plan.sealed_point().is_some();
            self.until == Until::CaughtUp && is_new && notes.is_installed() && plan.eras == notes.eras
        };
        if is_done {
            return Ok(Some(progress));
        }
        let is_alive =
            |beat: &&Noted<u64>| notes.now_unix_ms.abs_diff(beat.unix_ms) < shared.pace.patience.as_millis() as u64;
        let others =
            Vec::from_iter(notes.heartbeats.iter().filter(is_alive).map(|it| it.note).filter(|&id| id != shared.id));
        if self.until != Until::Installed {
            self.beat(&notes);
        }
        self.lead(&notes, &others);
        self.share_out(&notes, plan, &others);
        Ok(None)
    }

    fn beat(&mut self, notes: &Rc<Notes>) {
        let (shared, notes) = (self.shared, notes.clone());
        let is_due = |at: Option<Duration>| at.is_none_or(|at| shared.now() >= at + shared.pace.patience / 4);
        if self.beat.take_if(|beat| beat.last_look < self.looks && is_due(beat.state)).is_some() {
            self.steps.push(async move { Ended::Beat(beat(shared, &notes).await) }.boxed_local());
        }
    }

    fn lead(&mut self, notes: &Rc<Notes>, others: &[u64]) {
        let (shared, notes) = (self.shared, notes.clone());
        let leads = others.iter().all(|&other| self.reaches_source && shared.id < other);
        let rounds = self.rounds.as_ref().filter(|rounds| rounds.last_look < self.looks);
        let step = rounds.and_then(|rounds| rounds.state.next_step(shared, &notes, leads));
        let is_wanted = |step: &_| self.until != Until::Installed || matches!(step, rounds::Step::WriteSettings);
        let Some(step) = step.filter(is_wanted) else { return };
        let mut rounds = self.rounds.take().expect("it is idle").state;
        let lead = async move {
            let result = rounds.take_step(shared, &notes, step).await;
            Ended::Lead(rounds, result)
        };
        self.steps.push(lead.boxed_local());
    }

    fn share_out(&mut self, notes: &Rc<Notes>, plan: &Plan, others: &[u64]) {
        let (shared, looks, count) = (self.shared, self.looks, plan.starts.len() as u32);
        let is_lost = |idle: &Idle<Box<Worker<T>>>| idle.last_look < looks && !idle.state.claim.holds(notes);
        self.workers.retain(|_, worker| !worker.as_ref().is_some_and(is_lost));
        let only_installs = self.until == Until::Installed;
        let sharers = if only_installs { 1 } else { others.len() as u32 + 1 };
        // One that is cut off from the source leaves its parts to any that isn't.
        let share = if self.reaches_source { count.div_ceil(sharers) } else { 0 };
        let mut kept = self.workers.keys().filter(|(generation, _)| *generation == plan.generation).count() as u32;
        // So that processes seldom want the same part.
        let first = (shared.id % u64::from(count.max(1))) as u32;
        for number in (first..count).chain(0..first).filter(|_| plan.eras == notes.eras) {
            let (name, part) =
                ((plan.generation, number), notes.parts.get(&(plan.generation, number)).map(|it| &it.note));
            let is_free = part.and_then(|part| part.process).is_none_or(|process| !others.contains(&process));
            let awaits_install = part.is_none_or(|part| !part.has_installed(plan.sealed()));
            if only_installs && !awaits_install {
                continue;
            }
            let (worker, step) = match self.workers.get_mut(&name) {
                None if is_free && (kept < share || (awaits_install && others.is_empty())) => {
                    kept += 1;
                    (Worker::new(shared, plan, number).into(), Step::Take)
                }
                Some(slot) => {
                    let Some(idle) = slot.as_ref().filter(|idle| idle.last_look < looks) else { continue };
                    let step = match kept > share && !others.is_empty() {
                        true => Some(Step::Release).inspect(|_| kept -= 1),
                        false => idle.state.next_step(plan, part.expect("its claim holds")),
                    };
                    let Some(step) = step else { continue };
                    (slot.take().expect("it is idle").state, step)
                }
                None => continue,
            };
            self.workers.insert(name, None);
            self.steps.push(work(shared, notes.clone(), name, worker, step).boxed_local());
        }
    }
}

async fn work<T: Transport>(
    shared: &Shared<T>,
    notes: Rc<Notes>,
    name: PartName,
    worker: Box<Worker<T>>,
    step: Step,
) -> Ended<T> {
    let (takes, releases) = (matches!(step, Step::Take), matches!(step, Step::Release));
    let result = worker.take_step(shared, &notes, name.1, step).await;
    if result.as_ref().is_err_and(|error| *error != Error::Overtaken) {
        shared.sleep(shared.pace.round).await;
    }
    let has_part = !releases && (!takes || result.is_ok());
    Ended::Work(name, has_part.then_some(worker), result)
}

/// Shows that this process can work, and deletes the notes of dead processes and of earlier generations' parts.
async fn beat<T: Transport>(shared: &Shared<T>, notes: &Notes) -> Result<()> {
    let Shared { source, target, id, pace, .. } = shared;
    source.check_ready().await?;
    let own = notes.heartbeats.iter().find(|beat| beat.note == *id).map(|beat| beat.version);
    let is_dead = |beat: &&Noted<u64>| notes.now_unix_ms.abs_diff(beat.unix_ms) > 4 * pace.patience.as_millis() as u64;
    let dead = notes.heartbeats.iter().filter(is_dead).filter(|beat| beat.note != *id);
    let old =
        notes.parts.values().filter(|part| notes.plan().is_some_and(|plan| part.note.generation < plan.generation));
    let dead = dead.map(|beat| (Note::Heartbeat(beat.note), beat.version));
    let unwanted = dead.chain(old.map(|part| (Note::Part(part.note.clone().into()), part.version)));
    let deletes = unwanted.map(async |(note, version)| _ = target.delete_note(&note, version).await);
    futures_util::future::join_all(deletes).await;
    match target.write_note(&Note::Heartbeat(*id), own).await {
        Ok(_) | Err(Error::Overtaken) => Ok(()),
        Err(error) => Err(error),
    }
}
