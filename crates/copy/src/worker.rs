//! One part's worker. It installs the last seal, and then makes a *pass*: it stages the part's changes up to a cut.
//!
//! Only a whole pass on the round's own cut counts for a seal. A part that is far behind, or has no such cut, takes cuts of its own
//! keys, so that the source pins nothing wide for long. Before it stages from one, it notes that no round that has begun may count.

use crate::{
    Divergence, Error, Result, Transport,
    changes::Changes,
    listing::LazyCut,
    mirror::Shared,
    promote::is_much_later,
    settings::content_digest,
    stamps,
    transfer::Transfer,
    writer::{Claim, Writer},
};
use futures_util::{StreamExt, TryStreamExt, stream};
use oncekv_api::copy::{Backlog, Note, Noted, Notes, Part, Plan, RoundCut, State};
use oncekv_types::{Cursor, CutView, Installing, Key, Point, Version};
use std::{
    pin::pin,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

const BATCHES_AT_ONCE: usize = 16;

pub(crate) struct Worker<T> {
    pub claim: Claim,
    writer: Writer<T>,
    /// The part may have staged rows that its note doesn't tell of, as an earlier worker's.
    has_staged: AtomicBool,
    /// The greatest of the rows that it has staged.
    serial: AtomicU64,
}

/// What a worker can do next.
pub(crate) enum Step {
    Take,
    Release,
    Install,
    /// On the round's cut, for so long.
    Pass(Cursor, Duration),
    OwnPass,
}

impl<T: Transport> Worker<T> {
    pub fn new(shared: &Shared<T>, plan: &Plan, number: u32) -> Self {
        let claim = Claim::Part { generation: plan.generation, number, process: shared.id };
        let writer = Writer::new(shared.target.clone(), plan.part_span(number, &shared.target.prefix), claim);
        Self { claim, writer, has_staged: true.into(), serial: 0.into() }
    }

    /// The notes must have been read after its last step had ended.
    pub fn next_step(&self, plan: &Plan, part: &Part) -> Option<Step> {
        let (sealed, is_new) = (plan.sealed(), part.round < plan.round);
        if !part.has_installed(sealed) || (self.has_staged.load(Relaxed) && part.installed < sealed) {
            return plan.due_settings.is_none_or(|due| due.follows_rows).then_some(Step::Install);
        }
        match &plan.cut {
            _ if plan.state != State::Following || plan.round <= sealed => None,
            _ if part.backlog.is_some() => Some(Step::OwnPass),
            Some(RoundCut::Open { cursor, budget_ms }) if is_new && part.first_round <= plan.round => {
                Some(Step::Pass(cursor.clone(), Duration::from_millis(*budget_ms)))
            }
            Some(RoundCut::Missing) if is_new => Some(Step::OwnPass),
            _ => None,
        }
    }

    pub async fn take_step(&self, shared: &Shared<T>, notes: &Notes, number: u32, step: Step) -> Result<()> {
        let plan = notes.plan().expect("a worker has a plan");
        let (mut part, version) = match notes.parts.get(&(plan.generation, number)) {
            Some(Noted { note, version, .. }) => (note.clone(), Some(*version)),
            // The last generation may have left rows of the last seal.
            None => (Part { generation: plan.generation, number, staged: plan.sealed(), ..Part::default() }, None),
        };
        if !matches!(step, Step::Take | Step::Release) {
            self.writer.settle().await?;
        }
        match step {
            Step::Take => {
                self.save(&Part { process: Some(shared.id), ..part }, version).await?;
                // So the next notes are at least as new as any that the last worker has acted on.
                return self.writer.settle().await;
            }
            Step::Release => part.process = None,
            Step::Install => {
                self.writer.install(&self.writer.span, Installing::UpTo(plan.sealed())).await?;
                part.installed = plan.sealed();
            }
            Step::Pass(cursor, budget) => {
                let cut = shared.source.view_cut(&cursor, &self.writer.span).await;
                return self.pass(shared, plan, (part, version), cut.as_ref(), Some(budget)).await;
            }
            Step::OwnPass => return self.own_pass(shared, plan, part, version).await,
        }
        self.save(&part, version).await.map(drop)
    }

    async fn save(&self, part: &Part, replaces: Option<Version>) -> Result<Version> {
        self.writer.site.write_note(&Note::Part(part.clone().into()), replaces).await
    }

    async fn own_pass(&self, shared: &Shared<T>, plan: &Plan, mut part: Part, version: Option<Version>) -> Result<()> {
        let cut = match shared.source.open_cut(&self.writer.span).await {
            Ok(cut) => cut,
            Err(error) => return self.pass(shared, plan, (part, version), Err(&error), None).await,
        };
        let pass = async {
            // Its rows could replace staged ones that are last copies by now. A round's cut will tell.
            if part.seen.as_ref().is_none_or(|seen| !seen.precedes(&cut.ranges))
                && plan.source_seen.as_ref().is_some_and(|seen| seen.may_miss_recovery_of(&cut.ranges))
            {
                let error = shared.source.passing("it may have been through `recover`");
                return self.pass(shared, plan, (part, version), Err(&error), None).await;
            }
            // The next round stages them. They can't change while they can't be read.
            let is_news = |settings| plan.settings_seen.is_some_and(|seen| seen != content_digest(&settings));
            if !plan.only_removes
                && shared.source.settings().await.is_ok_and(is_news)
                && !(part.backlog.is_some() && has_later_cut_been_named(shared).await?)
            {
                let error = shared.source.passing("its rules or buckets have just changed");
                return self.pass(shared, plan, (part, version), Err(&error), None).await;
            }
            part.first_round = shared.target.notes().await?.plan().ok_or(Error::Overtaken)?.round + 1;
            let version = self.save(&part, version).await?;
            self.pass(shared, plan, (part, Some(version)), Ok(&cut), None).await
        };
        shared.source.using_cut(&cut.cursor, pass).await
    }

    /// Notes how far it has got, also if it fails, so that the round need not wait. Only the round's cut has a `budget`.
    async fn pass(
        &self,
        shared: &Shared<T>,
        plan: &Plan,
        (mut part, mut version): (Part, Option<Version>),
        cut: Result<&CutView, &Error>,
        budget: Option<Duration>,
    ) -> Result<()> {
        assert!(part.has_installed(plan.sealed()), "{part:?} would stage over the rows of round {}", plan.sealed());
        part.installed = plan.sealed();
        // A promotion must know of these rows even if the pass never ends.
        if cut.is_ok() && is_much_later(plan.round, plan) && !is_much_later(part.staged, plan) {
            version = Some(self.save(&Part { staged: plan.round, ..part.clone() }, version).await?);
        }
        // A seal gives the target its source's floor, if any part may need that.
        let is_covered = plan.sealed_point().is_some() && part.round <= plan.sealed();
        let serial = part.serial.or(is_covered.then_some(0)).filter(|_| !self.has_staged.load(Relaxed));
        (part.round, part.is_whole) = (plan.round, false);
        let result = match cut {
            Err(error) => Err(error.clone()),
            // The next round finds a forced recovery, which a part couldn't tell from a merge with its neighbour's range.
            Ok(cut) if part.seen.as_ref().is_some_and(|seen| !seen.is_in_history_of(&cut.ranges)) => {
                return source_has_lost(shared, plan, cut).await;
            }
            Ok(cut) => self.advance(shared, plan, &mut part, cut, budget).await,
        };
        self.writer.settle().await?;
        part.serial = serial.map(|earlier| earlier.max(self.serial.load(Relaxed)));
        if self.has_staged.load(Relaxed) {
            part.staged = plan.round;
        }
        self.save(&part, version).await?;
        self.has_staged.store(false, Relaxed);
        result
    }

    async fn advance(
        &self,
        shared: &Shared<T>,
        plan: &Plan,
        part: &mut Part,
        cut: &CutView,
        budget: Option<Duration>,
    ) -> Result<()> {
        let (span, (point, stamps)) = (&self.writer.span, stamps::fitted(cut.point(), &cut.ranges));
        let own = part
            .since
            .as_ref()
            .map(|since| stamps::restored(since, part.stamps.as_deref().unwrap_or_default(), &cut.ranges));
        let since = own.as_ref().or(plan.sealed_point()).filter(|since| since.has_tombstones_in(&cut.ranges));
        let start = part.backlog.as_ref().map_or(&span.start, |backlog| &backlog.from).clone();
        let mut reached = start.clone();
        let result = self.stage(shared, plan, cut, since, budget, &mut reached).await;
        part.seen = Some(point.clone());
        if reached > start {
            let stamps = Some(stamps).filter(|it| !it.is_empty());
            let (began, stamps) = part.backlog.take().map_or((point, stamps), |it| (it.began, it.stamps));
            match reached < span.end {
                true => part.backlog = Some(Backlog { from: reached, began, stamps }),
                false => (part.since, part.stamps, part.is_whole) = (Some(began), stamps, budget.is_some()),
            }
        }
        result
    }

    /// Stages the rows from `reached` on, which it moves along, until the span or the time ends.
    async fn stage(
        &self,
        shared: &Shared<T>,
        plan @ &Plan { round, only_removes, .. }: &Plan,
        cut: &CutView,
        since: Option<&Point>,
        budget: Option<Duration>,
        reached: &mut Key,
    ) -> Result<()> {
        let (is_bulk, writer, has_staged) = (since.is_none(), &self.writer, &self.has_staged);
        let (source, span) = (&shared.source.as_bulk(is_bulk), writer.span.from(reached));
        let target = LazyCut::new(writer.site.as_bulk(is_bulk), writer.span.clone());
        let transfer = &Transfer {
            shared,
            source,
            cut,
            writer,
            round,
            sealed: plan.sealed(),
            is_bulk,
            has_staged,
            serial: &self.serial,
            only_removes,
            is_full: only_removes.into(),
        };
        let deadline = source.transport.now() + budget.unwrap_or(shared.pace.budget);
        let changes = (Changes::new(source, cut, &target, span, since), true);
        let batches = stream::try_unfold(changes, async |(mut changes, is_first)| {
            let goes_on = is_first || source.transport.now() < deadline || transfer.is_full.load(Relaxed);
            let batch = if goes_on { changes.next().await? } else { None };
            Ok::<_, Error>(batch.map(|batch| (batch, (changes, false))))
        });
        let ends = batches.map(|batch| async move {
            let batch = batch?;
            Ok::<_, Error>(transfer.stage(&batch.changes).await?.then_some(batch.end))
        });
        let work = async {
            let (mut ends, mut has_room) = (pin!(ends.buffered(BATCHES_AT_ONCE)), true);
            while let Some(end) = ends.try_next().await? {
                match end.filter(|_| has_room) {
                    Some(end) => *reached = end,
                    None => has_room = false,
                }
            }
            if has_room { Ok(()) } else { Err(Error::Full) }
        };
        target.during(work).await?;
        if budget.is_some() && *reached >= writer.span.end {
            transfer.resend_unreadable().await;
        }
        Ok(())
    }
}

/// Waits for a round that stages the source's settings from after this call. No round waits for a part with a backlog.
async fn has_later_cut_been_named<T: Transport>(shared: &Shared<T>) -> Result<bool> {
    let (mut first_round, deadline) = (None, shared.now() + shared.pace.patience);
    while shared.now() < deadline {
        let plan = shared.target.notes().await?.plan.ok_or(Error::Overtaken)?.note;
        if plan.round > *first_round.get_or_insert(plan.round) && matches!(plan.cut, Some(RoundCut::Open { .. })) {
            return Ok(!plan.only_removes);
        }
        shared.sleep(shared.pace.round / 2).await;
    }
    Ok(false)
}

/// The part has staged rows of a cut that is later than any round's, and that the source has gone back on.
async fn source_has_lost<T: Transport>(shared: &Shared<T>, seen: &Plan, cut: &CutView) -> Result<()> {
    shared.source.check_settled(cut)?;
    let is_same = |plan: &Noted<Plan>| (plan.note.generation, plan.note.state) == (seen.generation, State::Following);
    let mut plan = shared.target.notes().await?.plan.filter(is_same).ok_or(Error::Overtaken)?;
    shared.target.revise(&mut plan, |plan| plan.state = State::Diverged(Divergence::SourceLostWrites)).await
}
