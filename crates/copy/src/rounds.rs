//! Leads a mirror's rounds. Any process may, since each change of the plan is conditional on the one before.
//!
//! 1. It raises the round, and only then takes a cut of the source. So the cut is later than all that any part has staged.
//! 2. It makes sure that the source has lost nothing since the last cut, stages the settings that it had at the cut, and names both.
//! 3. It waits for the parts.
//! 4. It makes sure that the target has lost nothing. If all parts are whole, it writes those settings, and seals the round.

use crate::{
    Divergence, Error, Event, Result, Site, Transport, layout,
    mirror::Shared,
    settings::{content_digest, only_adds_buckets},
    site::{json, plan_point},
};
use futures_util::{
    FutureExt,
    future::{join, try_join},
};
use oncekv_api::copy::{CopySettings, Noted, Notes, Origin, Part, Plan, RoundCut, Seal, SourceState, State};
use oncekv_types::{Cursor, CutView, hash_bytes};
use std::time::Duration;

/// A round's budget doubles each time that it was all that kept it from being sealed, up to so many times.
const MOST_DOUBLINGS: u32 = 5;

#[derive(Default)]
pub(crate) struct Rounds {
    open: Option<Round>,
    began_at: Option<Duration>,
    doublings: u32,
    /// The source's, as they were last read.
    installed_seals: Option<Vec<u64>>,
}

struct Round {
    plan: Noted<Plan>,
    /// With the source's settings at that moment.
    cut: Option<(CutView, CopySettings)>,
    /// By the target's clock, from before the cut.
    unix_ms: u64,
    budget: Duration,
    cut_at: Duration,
    touched_at: Duration,
}

pub(crate) enum Step {
    Begin,
    WriteSettings,
    Touch,
    End,
    /// Another process has changed the plan, or should.
    Abandon,
}

/// Each write of a site's rules raises its floor. So with that, two mirrors in opposite directions would keep each other writing.
fn digest(settings: &CopySettings) -> u64 {
    hash_bytes(0, &json(&CopySettings { serial_floor: 0, ..settings.clone() }))
}

impl Rounds {
    /// The notes must have been read after its last step had ended.
    pub fn next_step<T: Transport>(&self, shared: &Shared<T>, notes: &Notes, leads: bool) -> Option<Step> {
        let (plan, now) = (notes.plan.as_ref()?, shared.now());
        let Some(round) = &self.open else {
            // Parts install nothing until a round has looked at new eras.
            if let Some(due) = plan.note.due_settings.filter(|_| plan.note.eras == notes.eras) {
                return (leads && (!due.follows_rows || notes.are_rows_installed())).then_some(Step::WriteSettings);
            }
            let is_due = self.began_at.is_none_or(|at| now >= at + shared.pace.round);
            return (leads && is_due && plan.note.state == State::Following).then_some(Step::Begin);
        };
        let number = plan.note.round;
        let is_awaited = |part: &Part| part.round < number && part.first_round <= number && part.backlog.is_none();
        let waits = notes.planned_parts().any(|part| part.is_none_or(|part| is_awaited(&part.note)));
        match () {
            _ if plan.version != round.plan.version || plan.note.eras != notes.eras => Some(Step::Abandon),
            _ if !waits || now >= round.cut_at + round.budget * 2 + shared.pace.patience => Some(Step::End),
            _ => (now >= round.touched_at + Cursor::TOUCH_EVERY).then_some(Step::Touch),
        }
    }

    /// How long it is until the next round is due.
    pub fn rest<T: Transport>(&self, shared: &Shared<T>) -> Option<Duration> {
        (self.began_at.filter(|_| self.open.is_none())? + shared.pace.round).checked_sub(shared.now())
    }

    pub async fn take_step<T: Transport>(&mut self, shared: &Shared<T>, notes: &Notes, step: Step) -> Result<()> {
        if let (Step::WriteSettings, Some(plan)) = (&step, &notes.plan) {
            return shared.target.write_due(&mut plan.clone(), true).await;
        }
        let Some(mut round) = self.open.take() else { return self.begin(shared, notes).await };
        let cursor = round.cut.as_ref().map(|(cut, _)| cut.cursor.clone());
        match (&step, &cursor) {
            (Step::Touch, Some(cursor)) => shared.source.touch_cut(cursor).await,
            (_, Some(cursor)) => shared.source.close_cut(cursor).await,
            (_, None) => {}
        }
        match step {
            Step::Touch => {
                round.touched_at = shared.now();
                self.open = Some(round);
                Ok(())
            }
            Step::End => {
                shared.may_be_sealing.set(true);
                self.end(shared, notes, round).await.inspect(|()| shared.may_be_sealing.set(false))
            }
            Step::Begin | Step::WriteSettings | Step::Abandon => Ok(()),
        }
    }

    pub async fn close<T: Transport>(&mut self, shared: &Shared<T>) {
        if let Some((cut, _)) = self.open.take().and_then(|round| round.cut) {
            shared.source.close_cut(&cut.cursor).await;
        }
    }

    async fn begin<T: Transport>(&mut self, shared: &Shared<T>, notes: &Notes) -> Result<()> {
        let (Shared { target, .. }, unix_ms) = (shared, notes.now_unix_ms);
        let mut plan = notes.plan.clone().expect("a round has a plan");
        self.began_at = Some(shared.now());
        if plan.note.eras != notes.eras {
            let (stamps, settings) = (target.stamps(&target.span()).await?, target.settings().await?);
            return target.revise(&mut plan, |plan| _ = check_target(plan, notes, &stamps, &settings)).await;
        }
        target.revise(&mut plan, |plan| (plan.round, plan.cut) = (unix_ms.max(plan.round + 1), None)).await?;
        let (cut, budget) = (self.cut(shared).await, shared.pace.budget * (1 << self.doublings));
        let named = match &cut {
            Ok((cut, settings)) => name_cut(shared, &mut plan, cut, settings, budget).await,
            Err(error) if error.may_pass() => {
                name(target, &mut plan, shared.source.settings().await.ok().as_ref(), RoundCut::Missing, |_| {}).await
            }
            Err(error) => Err(error.clone()),
        };
        let (problem, cut_at) = (cut.as_ref().err().cloned(), shared.now());
        let is_open = named.is_ok() && plan.note.state == State::Following;
        self.open = Some(Round { plan, cut: cut.ok(), unix_ms, budget, cut_at, touched_at: cut_at });
        if !is_open {
            self.close(shared).await;
        }
        named.and(problem.map_or(Ok(()), Err))
    }

    /// A source that is a copy has half of a batch while it installs a round. So its cut must fall between two installs.
    /// It must fall between two changes of the settings as well, other than new buckets.
    async fn cut<T: Transport>(&mut self, shared: &Shared<T>) -> Result<(CutView, CopySettings)> {
        let (source, deadline) = (&shared.source, shared.now() + shared.pace.budget);
        // Those of a copy are seldom still the same after a round.
        if self.installed_seals.as_ref().is_none_or(|seals| seals.len() > 1) {
            self.installed_seals = source.installed_seals().await?;
        }
        let mut settings = source.settings().await?;
        loop {
            let cut = match self.installed_seals {
                Some(_) => Some(source.open_cut(&source.span()).await?),
                None => shared.sleep(shared.pace.look).map(|()| None).await,
            };
            let (seals, later) = join(source.installed_seals(), source.settings()).await;
            match cut {
                Some(cut)
                    if seals.as_ref() == Ok(&self.installed_seals)
                        && later.as_ref().is_ok_and(|it| only_adds_buckets(&settings, it)) =>
                {
                    return Ok((cut, later?));
                }
                Some(cut) => source.close_cut(&cut.cursor).await,
                None => {}
            }
            (self.installed_seals, settings) = (seals?, later?);
            if shared.now() >= deadline {
                break;
            }
            // A node of the source needs no round trips to here between its reads. One of release 0.7.0 refuses this.
            if self.installed_seals.is_some()
                && let Ok(Some((cut, settings))) = source.open_cut_with_settings().await
            {
                if source.installed_seals().await.as_ref() == Ok(&self.installed_seals) {
                    return Ok((cut, settings));
                }
                source.close_cut(&cut.cursor).await;
            }
        }
        Err(source.passing("its rules keep changing, or it is a copy itself and has not finished installing"))
    }

    async fn end<T: Transport>(&mut self, shared: &Shared<T>, notes: &Notes, round: Round) -> Result<()> {
        let (Shared { target, .. }, Round { mut plan, cut, unix_ms, cut_at, budget, .. }) = (shared, round);
        let (number, parts) = (plan.note.round, Vec::from_iter(notes.planned_parts().map(|it| it.map(|it| &it.note))));
        let is_whole = parts.iter().all(|part| part.is_some_and(|part| part.round == number && part.is_whole));
        if shared.now() < cut_at + budget {
            self.doublings = self.doublings.saturating_sub(is_whole.into());
        } else if !is_whole && parts.iter().flatten().all(|part| part.first_round <= number) {
            self.doublings = MOST_DOUBLINGS.min(self.doublings + 1);
        }
        let Some((cut, wanted)) = cut else { return Ok(()) };
        let (stamps, own) = try_join(target.stamps(&target.span()), target.settings()).await?;
        let mut checked = plan.note.clone();
        let is_intact = check_target(&mut checked, notes, &stamps, &own);
        if !is_intact {
            target.check_settled(&stamps)?;
        }
        if !is_intact || !is_whole {
            return target.revise(&mut plan, |plan| *plan = checked).await;
        }
        if let Err(differs) = own.inherited.check_bucket_against(&wanted.inherited) {
            shared.tell(Event::Trouble(Error::BucketDiffers(differs)));
        }
        let mut settings = (digest(&wanted), digest(&own));
        let is_above_floor = |part: &&Part| part.serial.unwrap_or(wanted.serial_floor) > own.serial_floor;
        if plan.note.settings != Some(settings) || parts.iter().flatten().any(is_above_floor) {
            checked.due_settings = match target.write_ahead(&mut plan, &own, &wanted).await {
                Err(Error::Refused { code, .. }) if code == "not_a_copy" => return Err(Error::Overtaken),
                result => result?,
            };
            settings.1 = digest(&target.settings().await?);
        }
        let seal = Seal { round: number, gives: Some(SourceState::Cut(plan_point(&cut))), unix_ms: Some(unix_ms) };
        checked.installed_unix_ms = checked.seal.replace(seal).and_then(|last| last.unix_ms);
        (checked.settings, checked.base, checked.has_refused_settings) = (Some(settings), None, false);
        checked.lacks_unconfirmed = wanted.lacks_unconfirmed;
        let has_stored = checked.staged_settings.take().is_some() || plan.note.due_settings.is_some();
        if let Some(starts) = layout::better_starts(&cut, &checked.starts) {
            (checked.generation, checked.starts) = (checked.generation + 1, starts);
        }
        target.revise(&mut plan, |plan| *plan = checked).await?;
        if has_stored {
            target.drop_stored(&Plan { round: number + 1, ..plan.note }).await;
        }
        Ok(())
    }
}

async fn name_cut<T: Transport>(
    shared: &Shared<T>,
    plan: &mut Noted<Plan>,
    cut: &CutView,
    settings: &CopySettings,
    budget: Duration,
) -> Result<()> {
    if plan.note.source_seen.as_ref().is_some_and(|seen| !seen.precedes(&cut.ranges)) {
        shared.source.check_settled(cut)?;
        return shared.target.revise(plan, |plan| plan.state = State::Diverged(Divergence::SourceLostWrites)).await;
    }
    let open = RoundCut::Open { cursor: cut.cursor.clone(), budget_ms: budget.as_millis() as u64 };
    let see = |plan: &mut Plan| {
        plan.source_seen = Some(plan_point(cut));
        if plan.starts.is_empty() {
            plan.starts = layout::better_starts(cut, &[]).expect("it needs some part");
        }
    };
    name(&shared.target, plan, Some(settings), open, see).await
}

/// Parts stage nothing but removals until this has staged the round's settings.
async fn name<T: Transport>(
    target: &Site<T>,
    plan: &mut Noted<Plan>,
    settings: Option<&CopySettings>,
    cut: RoundCut,
    see: impl FnOnce(&mut Plan),
) -> Result<()> {
    let mut named = Plan { cut: Some(cut), ..plan.note.clone() };
    see(&mut named);
    named.lacks_unconfirmed |= settings.is_some_and(|it| it.lacks_unconfirmed);
    if let Some(settings) = settings.filter(|it| named.only_removes || named.settings_seen != Some(content_digest(it)))
    {
        target.drop_stored(&named).await;
        target.stage_settings(&mut named, settings).await?;
        named.settings_seen = Some(content_digest(settings));
    }
    target.revise(plan, |plan| *plan = named).await
}

/// Says whether the target has all that the notes say, and is still locked. Otherwise the plan is made to allow for that.
fn check_target(plan: &mut Plan, notes: &Notes, stamps: &CutView, settings: &CopySettings) -> bool {
    let is_intact = plan.is_intact(notes, &stamps.ranges);
    (plan.target_seen, plan.eras) = (Some(plan_point(stamps)), notes.eras);
    if settings.copy_of.is_none() {
        // It may have been promoted, and have lost the note of that. So it is not locked again, and nothing is installed.
        (plan.state, plan.seal, plan.base) = (State::Diverged(Divergence::Unlocked), None, None);
        (plan.due_settings, plan.staged_settings) = (None, None);
    } else if is_intact {
        return true;
    }
    compare_anew(plan);
    false
}

/// New parts know nothing, and so compare the sites.
fn compare_anew(plan: &mut Plan) {
    plan.seal.iter_mut().for_each(|seal| (seal.gives, seal.unix_ms) = (None, None));
    (plan.generation, plan.cut, plan.installed_unix_ms) = (plan.generation + 1, None, None);
    plan.settings_seen = None;
}

/// Has the sites compared if `recover` may have taken pieces of the target's large values. No round looks at those ranges, as
/// they may be far more than the prefix has.
pub(crate) async fn check_pieces<T: Transport>(target: &Site<T>) -> Result<()> {
    let now = target.recoveries_of_pieces().await?;
    let is_news = |Noted { note, .. }: &Noted<Plan>| {
        let is_seen = now.greatest.0 == 0 || note.pieces_seen.is_some_and(|seen| seen.eras == now.eras);
        note.state == State::Following && note.source != Origin::Backups && !is_seen
    };
    let allow_for_it = |plan: &mut Plan| {
        if plan.may_lack_pieces(now) {
            compare_anew(plan);
        }
        plan.pieces_seen = Some(now);
    };
    while let Some(mut plan) = target.notes().await?.plan.filter(is_news) {
        match target.revise(&mut plan, allow_for_it).await {
            Err(Error::Overtaken) => {}
            result => return result,
        }
    }
    Ok(())
}
