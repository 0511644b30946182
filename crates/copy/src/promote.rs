//! Ends a copy, so that its site can take writes. It needs only the target, and any step may be repeated.

use crate::{
    Error, Progress, Result, Site, Transport,
    join::{begin, check_overlap, finish_seal},
    site::plan_point,
    writer::{Claim, Writer},
};
use oncekv_api::copy::{Base, Change, DueSettings, Note, Noted, Notes, Origin, Part, Plan, Seal, State};
use oncekv_types::Installing;

/// Rows that were staged so long after the last seal are not dropped unasked.
const MUCH_STAGED_MS: u64 = 30_000;

/// What becomes of the rows that have been staged since the last seal.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Unsealed {
    /// They are dropped, unless they are [much](Error::MuchStaged).
    Refuse,
    Drop,
    /// The result may be no state that the source has had.
    Install,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Promotion {
    /// How far a mirror had got.
    pub progress: Option<Progress>,
    /// The target has a state that its source has had.
    pub is_whole: bool,
    /// See [`Plan::has_refused_settings`].
    pub has_refused_settings: bool,
    /// See [`Plan::lacks_unconfirmed`].
    pub lacks_unconfirmed: bool,
    /// See [`CopySettings::weakened_prefix`](oncekv_api::copy::CopySettings::weakened_prefix).
    pub keeps_more_history: bool,
}

/// Once it has returned, no write of a mirror or a restore applies, however long that has stalled.
pub async fn promote<T: Transport>(target: &Site<T>, unsealed: Unsealed) -> Result<Promotion> {
    promote_if(target, unsealed, None).await
}

/// With a generation, it leaves any other plan alone.
pub(crate) async fn promote_if<T: Transport>(
    target: &Site<T>,
    unsealed: Unsealed,
    generation: Option<u64>,
) -> Result<Promotion> {
    loop {
        let notes = target.notes().await?;
        if generation.is_some_and(|own| notes.plan().is_none_or(|plan| plan.generation != own)) {
            return Err(Error::Overtaken);
        }
        check_overlap(&notes)?;
        let step = match (notes.plan.clone(), notes.earlier_source) {
            (None, Some(source)) => {
                begin(target, &notes, source, 0, |plan| plan.state = State::Promoting).await.map(drop)
            }
            // A switch has locked it and has not ended, or `recover` has lost its plan.
            (None, None) if target.settings().await?.copy_of.is_some() => {
                let is_whole = is_only_locked(target, &notes).await?;
                let keeps_more_history = target.unlock(None).await?;
                return Ok(Promotion { is_whole, keeps_more_history, ..Promotion::default() });
            }
            (None, None) => Err(Error::Unfit("the target has no copy of exactly this prefix")),
            (Some(plan), _) if plan.note.state == State::Promoted => {
                // `recover` may have brought this plan back, in place of a later copy's.
                let is_whole = plan.note.base.is_some() && plan.note.eras == notes.eras;
                let is_whole = is_whole || is_only_locked(target, &notes).await?;
                let keeps_more_history = target.unlock(Some(plan.version)).await?;
                let behind = |it: Progress| Progress { lag_seconds: lag_seconds(&plan), ..it };
                let Plan { has_refused_settings, lacks_unconfirmed, .. } = plan.note;
                let (progress, is_whole) = (notes.progress().map(behind), is_whole && !has_refused_settings);
                return Ok(Promotion {
                    progress,
                    is_whole,
                    has_refused_settings,
                    lacks_unconfirmed,
                    keeps_more_history,
                });
            }
            (Some(plan), _) if plan.note.state == State::Promoting => {
                if generation.is_none() {
                    doubt_dates(target, &notes, &plan.note).await?;
                }
                finish(target, &notes, plan).await
            }
            (Some(_), _) if unsealed == Unsealed::Refuse && has_much_staged(&notes) => Err(Error::MuchStaged),
            (Some(mut plan), _) => {
                let installs_more = unsealed == Unsealed::Install;
                let end = |plan: &mut Plan| {
                    plan.state = State::Promoting;
                    installs_more.then(|| seal_as_it_is(plan));
                };
                target.revise(&mut plan, end).await
            }
        };
        if let Some(error) = step.err().filter(|error| *error != Error::Overtaken) {
            return Err(error);
        }
    }
}

/// For a site with no plan under way: whether a switch has locked it, and no `recover` since can have lost such a plan.
async fn is_only_locked<T: Transport>(site: &Site<T>, notes: &Notes) -> Result<bool> {
    Ok(site.settings().await?.switch_eras == Some(notes.eras))
}

fn lag_seconds(plan: &Noted<Plan>) -> f64 {
    let sealed_unix_ms = plan.note.seal.as_ref().and_then(|seal| seal.unix_ms);
    sealed_unix_ms.map_or(f64::INFINITY, |then| plan.unix_ms.saturating_sub(then) as f64 / 1e3)
}

fn has_much_staged(notes: &Notes) -> bool {
    let is_much = |part: &Noted<Part>| notes.plan().is_some_and(|plan| is_much_later(part.note.staged, plan));
    notes.planned_parts().flatten().any(is_much)
}

pub(crate) fn is_much_later(round: u64, plan: &Plan) -> bool {
    round > plan.sealed() + MUCH_STAGED_MS
}

fn seal_as_it_is(plan: &mut Plan) {
    if let Some(id) = plan.staged_settings.take() {
        (plan.due_settings, plan.settings_seen) = (Some(DueSettings { id, follows_rows: false }), None);
    }
    plan.seal =
        Some(Seal { round: plan.round, gives: None, unix_ms: plan.seal.as_ref().and_then(|seal| seal.unix_ms) });
}

/// A client may have read a value at the source that never arrived. A switch loses none, and a restored value doubts the dates up to
/// its restore by itself.
async fn doubt_dates<T: Transport>(target: &Site<T>, notes: &Notes, plan: &Plan) -> Result<()> {
    let known_unix_ms = match plan.source {
        Origin::Backups => notes.now_unix_ms,
        Origin::Cluster(_) => plan.seal.as_ref().and_then(|seal| seal.unix_ms).unwrap_or(0),
    };
    target.pass_ranges(target.span(), |span| Change::NoteBlind { span, known_unix_ms }).await
}

async fn finish<T: Transport>(target: &Site<T>, notes: &Notes, mut plan: Noted<Plan>) -> Result<()> {
    finish_seal(target, &mut plan).await?;
    let stamps = target.stamps(&target.span()).await?;
    let is_intact = plan.note.is_intact(notes, &stamps.ranges);
    if !is_intact {
        target.check_settled(&stamps)?;
    }
    let is_whole = is_intact && !plan.note.may_lack_pieces(target.recoveries_of_pieces().await?);
    let gives = plan.note.seal.as_ref().and_then(|seal| seal.gives.clone()).filter(|_| is_whole);
    // A restore that was killed as it began has changed nothing.
    let earlier = plan.note.base.clone().filter(|_| plan.note.source == Origin::Backups);
    let base = gives.map(|source| Base { source, target: plan_point(&stamps) }).or(earlier);
    // Points and parts have ranges' bounds, which may be parts of keys' names. Only the base is still needed.
    for part in notes.parts.values() {
        let _or_a_later_mirror_will = target.delete_note(&Note::Part(part.note.clone().into()), part.version).await;
    }
    let promoted = |plan: &mut Plan| {
        let seal = plan.seal.take().map(|seal| Seal { gives: None, ..seal });
        *plan = Plan {
            state: State::Promoted,
            seal,
            base,
            pieces_seen: plan.pieces_seen,
            took_over: plan.took_over,
            has_refused_settings: plan.has_refused_settings,
            lacks_unconfirmed: plan.lacks_unconfirmed,
            ..Plan::new(plan.source, plan.generation, plan.round, plan.eras)
        };
    };
    target.revise(&mut plan, promoted).await?;
    target.drop_stored(&plan.note).await;
    Ok(())
}

/// Installs all that is staged, and gives the number of keys. Until the next seal, the target has no state that its source has had.
pub async fn install_now<T: Transport>(target: &Site<T>) -> Result<u64> {
    loop {
        let is_running = |plan: &Noted<Plan>| matches!(plan.note.state, State::Following | State::Diverged(_));
        let plan = target.notes().await?.plan.filter(is_running);
        let mut plan = plan.ok_or(Error::Unfit("the target has no copy of exactly this prefix"))?;
        let install = async {
            target.revise(&mut plan, seal_as_it_is).await?;
            target.write_due(&mut plan, false).await?;
            let claim = Claim::Plan { generation: plan.note.generation, state: plan.note.state };
            let writer = Writer::new(target.clone(), target.span(), claim);
            let keys = writer.install(&writer.span, Installing::UpTo(plan.note.round)).await?;
            target.write_due(&mut plan, true).await?;
            target.note_installed(&plan.note).await.map(|()| keys)
        };
        match install.await {
            Err(Error::Overtaken) => {}
            result => return result,
        }
    }
}
