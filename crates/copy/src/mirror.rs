//! What an operator can ask of a mirror.

use crate::{
    Divergence, Error, Loss, Progress, Promotion, Result, Site, Transport, Unsealed,
    changes::Change,
    join::{Consent, Sites, begin, has_changed, join},
    overwrite::list_losses,
    process::Process,
    promote::promote_if,
    rounds::check_pieces,
    site::beside,
    transfer::Pause,
    unreadable::Unchecked,
};
use async_lock::Semaphore;
use oncekv_api::copy::{Note, Noted, Origin, Plan, State};
use std::{cell::Cell, convert::Infallible, rc::Rc, time::Duration};

const CHECK_PIECES_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// From the beginning of one round to that of the next, at least. A longer one skips more saves, and costs less for each.
    pub round: Duration,
    /// How often a process reads the notes, unless it has news of its own.
    pub look: Duration,
    /// How long a pass reads one cut.
    pub budget: Duration,
    /// A process that has been silent for this long has died.
    pub patience: Duration,
}

impl Default for Pace {
    fn default() -> Self {
        let [round, look, budget, patience] = [400, 50, 10_000, 3000].map(Duration::from_millis);
        Self { round, look, budget, patience }
    }
}

#[derive(Clone, Debug)]
pub struct Options {
    /// Batches under way at a time.
    pub jobs: usize,
    pub pace: Pace,
    /// What each site's status calls the other, while it is its copy.
    pub source_name: String,
    pub target_name: String,
}

impl Default for Options {
    fn default() -> Self {
        Self { jobs: 16, pace: Pace::default(), source_name: "a mirror".into(), target_name: "a mirror".into() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Until {
    /// It is dropped, or the target is promoted.
    Stopped,
    /// The target shows all that was written before.
    CaughtUp,
    /// The target shows all of its last seal. It needs no source for that.
    Installed,
}

#[derive(Clone, Copy, Debug)]
pub struct Overwrite {
    /// Otherwise it fails if the target would lose anything.
    pub gives_up: bool,
    /// Otherwise it fails if the target has been promoted.
    pub resumes: bool,
}

#[derive(Clone, Debug)]
pub enum Event {
    /// It goes on trying.
    Trouble(Error),
    /// Many times a second.
    Progress { progress: Progress, own_parts: usize, copied: Copied },
}

/// What this process has staged.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize)]
pub struct Copied {
    /// Current values.
    pub keys: u64,
    /// Kept versions and markers.
    pub versions: u64,
    /// Keys and versions.
    pub deleted: u64,
    /// Of the current values, as clients see them.
    pub bytes: u64,
    /// Of all values, as they went to the target.
    pub sent_bytes: u64,
}

impl Copied {
    pub(crate) fn add(&mut self, change: &Change) {
        match &change.row {
            None => self.deleted += 1,
            Some(_) if change.order.is_some() => self.versions += 1,
            Some(row) => (self.keys, self.bytes) = (self.keys + 1, self.bytes + row.size_bytes),
        }
    }
}

/// What all the steps of one process use.
pub(crate) struct Shared<T> {
    pub source: Site<T>,
    pub target: Site<T>,
    pub id: u64,
    pub pace: Pace,
    pub jobs: Semaphore,
    pub unchecked: Unchecked,
    pub pause: Cell<Option<Pause>>,
    /// A seal of its own may still apply.
    pub may_be_sealing: Cell<bool>,
    copied: Cell<Copied>,
    on_event: Rc<dyn Fn(Event)>,
}

impl<T: Transport> Shared<T> {
    pub fn now(&self) -> Duration {
        self.target.transport.now()
    }

    pub async fn sleep(&self, time: Duration) {
        self.target.transport.sleep(time).await;
    }

    pub fn tell(&self, event: Event) {
        (self.on_event)(event);
    }

    pub fn copied(&self) -> Copied {
        self.copied.get()
    }

    pub fn count(&self, add: impl FnOnce(&mut Copied)) {
        let mut copied = self.copied.get();
        add(&mut copied);
        self.copied.set(copied);
    }
}

/// One process. Any number may run for one prefix, and any call may be dropped, or stall.
pub struct Mirror<T> {
    shared: Shared<T>,
    options: Options,
}

impl<T: Transport> Mirror<T> {
    pub fn new(source: Site<T>, target: Site<T>, options: Options, on_event: impl Fn(Event) + 'static) -> Self {
        let (id, jobs, on_event) = (target.transport.random(), Semaphore::new(options.jobs), Rc::new(on_event));
        let (pace, (unchecked, pause, may_be_sealing, copied)) = (options.pace, Default::default());
        let shared = Shared { source, target, id, pace, jobs, unchecked, pause, may_be_sealing, copied, on_event };
        Self { shared, options }
    }

    pub fn copied(&self) -> Copied {
        self.shared.copied()
    }

    /// From now on, its rounds have the target read each value of this process's parts, and send those again that it can't.
    /// [Catching up](Until::CaughtUp) includes that. The target needs format 8.
    pub fn check_values(&self) {
        self.shared.unchecked.set(self.shared.target.span());
    }

    async fn join(&self, consent: Consent) -> Result<Sites> {
        join(&self.shared.source, &self.shared.target, &self.options.source_name, consent).await
    }

    /// It waits out failures. But somebody waits for it to catch up, and should hear at once of a site that is down, or mistyped.
    pub async fn run(&self, until: Until) -> Result<Progress> {
        let mut has_joined = false;
        loop {
            let run = async {
                let source = self.join(Consent::default()).await?.there.cluster;
                has_joined = true;
                if until == Until::CaughtUp {
                    check_pieces(&self.shared.target).await?;
                }
                let progress = beside(Process::new(&self.shared, source, until).run(), self.watch_pieces()).await?;
                let (theirs, own) = (self.shared.source.settings().await?, self.shared.target.settings().await?);
                own.inherited.check_bucket_against(&theirs.inherited).map(|()| progress).map_err(Error::BucketDiffers)
            };
            match run.await {
                Err(Error::Promoted) if has_joined => return Err(Error::Ended),
                Err(Error::Overtaken) => {}
                Err(error) if error.may_pass() && (has_joined || until == Until::Stopped) => {
                    self.shared.tell(Event::Trouble(error));
                }
                ending => return ending,
            }
            self.shared.sleep(self.shared.pace.round).await;
        }
    }

    async fn watch_pieces(&self) -> Infallible {
        loop {
            self.shared.sleep(CHECK_PIECES_EVERY).await;
            if let Err(error) = check_pieces(&self.shared.target).await {
                self.shared.tell(Event::Trouble(error));
            }
        }
    }

    /// For when it has stopped: says whether a seal waits to be [installed](Self::install). None of its own applies afterwards.
    pub async fn has_left_a_seal(&self) -> Result<bool> {
        let Shared { target, may_be_sealing, .. } = &self.shared;
        let is_open = |plan: &Noted<Plan>| plan.note.state == State::Following && plan.note.source != Origin::Backups;
        if may_be_sealing.get()
            && let Some(mut plan) = target.notes().await?.plan.filter(is_open)
        {
            target
                .revise(&mut plan, |_| {})
                .await
                .or_else(|it| if it == Error::Overtaken { Ok(()) } else { Err(it) })?;
        }
        let notes = target.notes().await?;
        Ok(notes.plan.as_ref().is_some_and(is_open) && !notes.is_installed())
    }

    /// Until the last seal is installed, the target has no state that a backup could save. It waits out failures.
    pub async fn install(&self) -> Result<()> {
        let source = self.shared.target.notes().await?.plan.map(|plan| plan.note.source);
        let source = source.filter(|source| *source != Origin::Backups).ok_or(Error::Overtaken)?;
        Process::new(&self.shared, source, Until::Installed).run().await.map(drop)
    }

    /// Lets the other processes take its parts at once.
    pub async fn leave(&self) -> Result<()> {
        let Shared { target, id, .. } = &self.shared;
        match target.notes().await?.heartbeats.iter().find(|beat| beat.note == *id) {
            Some(own) => target.delete_note(&Note::Heartbeat(*id), own.version).await,
            None => Ok(()),
        }
    }

    /// Makes a promoted target a copy again. It has diverged if it has been written to.
    pub async fn resume(&self) -> Result<()> {
        let undoes = self.shared.target.notes().await?.plan.map(|plan| plan.version);
        self.join(Consent { undoes, locks_any: false }).await.map(drop)
    }

    /// Tells of all that the target would lose by following the source.
    pub async fn only_at_target(&self, mut each: impl FnMut(Loss)) -> Result<()> {
        let Shared { source, target, .. } = &self.shared;
        list_losses((source, target), &Sites::read(source, target).await?, &mut each).await.map(drop)
    }

    /// Has a diverged target follow the source. It first tells of each loss.
    pub async fn overwrite(
        &self,
        Overwrite { gives_up, resumes }: Overwrite,
        mut each: impl FnMut(Loss),
    ) -> Result<()> {
        let Shared { source, target, .. } = &self.shared;
        let mut list = async |sites: &Sites| {
            let mut count = 0;
            let listed =
                list_losses((source, target), sites, &mut |loss| (count, ()) = (count + 1, each(loss))).await?;
            if count == 0 || gives_up { Ok(listed.point) } else { Err(Error::WouldLose(count)) }
        };
        let sites = Sites::read(source, target).await?;
        let consent =
            Consent { undoes: sites.here.plan.as_ref().map(|it| it.version).filter(|_| resumes), locks_any: true };
        sites.check_direction()?;
        if sites.has_taken_over(consent) {
            return Err(Error::Promoted);
        }
        // A refusal should leave a site that is in use as it is.
        let is_unlocked = |plan: &Plan| matches!(plan.state, State::Promoted | State::Diverged(Divergence::Unlocked));
        if !gives_up && sites.own().is_none_or(is_unlocked) {
            list(&sites).await?;
        }
        let mut sites = self.join(consent).await?;
        if sites.own().is_some_and(|plan| plan.state == State::Following) {
            // No round may have looked at the source since its `recover`.
            match self.run(Until::CaughtUp).await {
                Err(Error::Diverged(_)) => sites = self.join(Consent::default()).await?,
                ending => return ending.map(drop),
            }
        }
        let Some(plan) = sites.here.plan.as_ref().filter(|plan| matches!(plan.note.state, State::Diverged(_))) else {
            return Ok(());
        };
        // It may have lost its lock.
        target.lock(&self.options.source_name, Some(plan.version)).await?;
        let (source_seen, seal) = (Some(list(&sites).await?), plan.note.seal.clone());
        let overwrite = |new: &mut Plan| {
            (new.state, new.seal, new.source_seen) = (State::Joining { overwrites: true }, seal, source_seen)
        };
        begin(target, &sites.here, sites.there.cluster, 0, overwrite).await?;
        self.join(Consent::default()).await.map(drop)
    }

    /// Locks the source, lets the target catch up, promotes it, and makes the source its copy. It goes on from wherever it has failed.
    pub async fn switch(&self) -> Result<Promotion> {
        let Shared { source, target, .. } = &self.shared;
        let sites = Sites::read(source, target).await?;
        let has_turned = sites.opposite().is_some_and(|plan| plan.state != State::Promoted);
        if !has_turned && sites.there.plan().is_some_and(|plan| plan.state != State::Promoted) {
            return Err(Error::Unfit("the source is a copy itself; end that with --promote first"));
        }
        let own = sites.own().ok_or(Error::Unfit("the target is no copy of this source"))?;
        let promotion = if !own.state.has_ended() {
            // The mirror back would replace the only whole rules.
            if source.settings().await?.lacks_unconfirmed {
                return Err(Error::Unfit(
                    "the source has been through `recover`; check its rules, and run `oncekv rule confirm` there first",
                ));
            }
            // So that the source takes no writes for as short a time as can be.
            self.run(Until::CaughtUp).await?;
            source.lock_for_switch(&self.options.target_name, &sites.there).await?;
            self.promote_once_equal().await?
        } else if source.settings().await?.copy_of.is_some() {
            promote_if(target, Unsealed::Drop, Some(own.generation)).await?
        } else {
            return Err(Error::Promoted);
        };
        let Options { source_name, target_name, .. } = self.options.clone();
        let (options, on_event) = (
            Options { source_name: target_name, target_name: source_name, ..self.options },
            self.shared.on_event.clone(),
        );
        let back = Mirror::new(target.clone(), source.clone(), options, move |event| on_event(event));
        back.run(Until::CaughtUp).await?;
        if back.has_left_a_seal().await == Ok(true) {
            let _or_the_next_does = back.install().await;
        }
        let _or_the_next_waits = back.leave().await;
        Ok(promotion)
    }

    /// It reads the plan before it checks the source, so that after a stall it promotes no later copy, whose source is in use.
    async fn promote_once_equal(&self) -> Result<Promotion> {
        let Shared { source, target, .. } = &self.shared;
        loop {
            // The plan may have no room for an exact point, and a fitted one can show changes for ever.
            let before = source.stamps(&source.span()).await?.point();
            let round = target.notes().await?.plan().ok_or(Error::Overtaken)?.round;
            self.run(Until::CaughtUp).await?;
            let sites = Sites::read(source, target).await?;
            let plan = sites.own().ok_or(Error::Overtaken)?;
            if source.settings().await?.copy_of.is_none() {
                return Err(Error::Unfit("the source has been unlocked meanwhile"));
            }
            if plan.sealed_point().is_some() && plan.sealed() > round && !has_changed(source, Some(&before)).await? {
                match promote_if(target, Unsealed::Drop, Some(plan.generation)).await {
                    Err(Error::Overtaken) => {}
                    promotion => return promotion,
                }
            }
        }
    }
}
