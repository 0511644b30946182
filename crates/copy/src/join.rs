//! Makes a prefix a copy: it writes the plan, locks the prefix, and decides whether the copy may follow its source.
//!
//! One rule decides that. A target follows only if it has no change of its own since the two sites were last equal, or if they
//! never were, is empty.

use crate::{
    Divergence, Error, Result, Site, Transport,
    listing::has_any,
    overwrite::list_losses,
    site::plan_point,
    writer::{Claim, Writer},
};
use oncekv_api::copy::{Base, Note, Noted, Notes, Origin, Plan, Seal, SourceState, State};
use oncekv_types::{Point, Version};

/// What a mirror may do to a target that is no copy at present.
#[derive(Clone, Copy, Default)]
pub(crate) struct Consent {
    /// Undo the promotion whose plan has this version. Whoever gave that can't have known of a later one.
    pub undoes: Option<Version>,
    /// Lock one that has keys from elsewhere.
    pub locks_any: bool,
}

/// Both sites' notes, which show how they stand to each other.
pub(crate) struct Sites {
    pub here: Notes,
    pub there: Notes,
}

impl Sites {
    pub async fn read<T: Transport>(source: &Site<T>, target: &Site<T>) -> Result<Self> {
        // In this order, so that of two opposite mirrors that begin together, one sees the other's plan.
        let (here, there) = (target.notes().await?, source.notes().await?);
        match here.cluster == there.cluster {
            true => Err(Error::Unfit("--endpoint and --to name the same cluster")),
            false => Ok(Self { here, there }),
        }
    }

    /// The target's plan for this source.
    pub fn own(&self) -> Option<&Plan> {
        self.here.plan().filter(|plan| plan.source == self.there.cluster)
    }

    /// The source's plan for a mirror the other way round.
    pub fn opposite(&self) -> Option<&Plan> {
        self.there.plan().filter(|plan| plan.source == self.here.cluster)
    }

    /// The source has taken over from the target, later than the other way round.
    fn is_turned(&self) -> bool {
        last_generation(&self.there, self.here.cluster) > last_generation(&self.here, self.there.cluster)
    }

    /// Whether the target has taken over from this source, and is to stay so.
    pub fn has_taken_over(&self, consent: Consent) -> bool {
        let is_undone = self.here.plan.as_ref().is_some_and(|plan| Some(plan.version) == consent.undoes);
        let is_promoted = self.here.plan().is_some_and(|plan| plan.state == State::Promoted);
        is_promoted && last_generation(&self.here, self.there.cluster).is_some() && !self.is_turned() && !is_undone
    }

    /// When the two were last equal, unless the target has followed since.
    pub fn base(&self) -> Option<Base> {
        if !self.is_turned() {
            return self.own()?.base.clone();
        }
        let Base { source: SourceState::Cut(target), target: source } = self.opposite()?.base.clone()? else {
            return None;
        };
        Some(Base { source: SourceState::Cut(source), target })
    }

    pub fn check_direction(&self) -> Result<()> {
        let is_reversed = self.opposite().is_some_and(|plan| plan.state != State::Promoted);
        let has_other_source =
            self.own().is_none() && self.here.plan().is_some_and(|plan| plan.state != State::Promoted);
        match self.here.earlier_source {
            _ if is_reversed || self.there.earlier_source == Some(self.here.cluster) => {
                Err(Error::Unfit("the source is a copy of the target; end that with --promote first"))
            }
            earlier if has_other_source || earlier.is_some_and(|source| source != self.there.cluster) => Err(
                Error::Unfit("the target is a copy of something else; check --endpoint, or end that with --promote"),
            ),
            _ => Ok(()),
        }
    }
}

/// Of the site's last plan for that source. A later plan, such as a restore's, may have replaced it.
fn last_generation(site: &Notes, source: Origin) -> Option<u64> {
    let plan = site.plan()?;
    [(plan.source, plan.generation)].into_iter().chain(plan.took_over).find(|it| it.0 == source).map(|it| it.1)
}

/// Gives the sites once the target follows this source, or has diverged from it. People know the source by its `name`.
pub(crate) async fn join<T: Transport>(
    source: &Site<T>,
    target: &Site<T>,
    name: &str,
    consent: Consent,
) -> Result<Sites> {
    loop {
        let sites = Sites::read(source, target).await?;
        sites.check_direction()?;
        let step = match sites.own().map(|plan| plan.state) {
            Some(State::Following | State::Diverged(_)) => return Ok(sites),
            Some(State::Joining { .. }) => prepare_mirror((source, target), name, &sites).await,
            Some(State::Promoting) => {
                return Err(Error::Unfit("the target's promotion has not ended; run --promote again"));
            }
            Some(State::Promoted) | None if sites.has_taken_over(consent) => return Err(Error::Promoted),
            Some(State::Promoted) | None => {
                let is_related = sites.own().or(sites.opposite()).is_some() || sites.here.earlier_source.is_some();
                // With the two sites mixed up, the lock would stop the clients of the one that is in use.
                if !is_related && !consent.locks_any && has_changed(target, None).await? {
                    // Those rows may be from another process, which has joined meanwhile.
                    if target.notes().await?.plan() != sites.here.plan() {
                        continue;
                    }
                    return Err(Error::Diverged(Divergence::Unrelated));
                }
                let later_than = last_generation(&sites.there, sites.here.cluster).unwrap_or(0);
                begin(target, &sites.here, sites.there.cluster, later_than, |plan| plan.base = sites.base())
                    .await
                    .map(drop)
            }
        };
        if let Some(error) = step.err().filter(|error| *error != Error::Overtaken) {
            return Err(error);
        }
    }
}

/// Whether the site has any row, or with a point, may have changed since.
pub(crate) async fn has_changed<T: Transport>(site: &Site<T>, since: Option<&Point>) -> Result<bool> {
    let cut = site.open_cut(&site.span()).await?;
    site.using_cut(&cut.cursor, has_any(site, &cut, since)).await
}

pub(crate) fn check_overlap(notes: &Notes) -> Result<()> {
    let overlaps = Error::Unfit("a longer or a shorter prefix is a copy at the target; promote that one");
    if notes.overlaps_copy { Err(overlaps) } else { Ok(()) }
}

/// Writes a new plan in place of any that the notes have. That ends every claim.
pub(crate) async fn begin<T: Transport>(
    target: &Site<T>,
    notes: &Notes,
    source: Origin,
    later_than: u64,
    fill: impl FnOnce(&mut Plan),
) -> Result<Noted<Plan>> {
    check_overlap(notes)?;
    let (generation, round) = notes.plan().map_or((0, 0), |plan| (plan.generation, plan.round));
    // The parts of a plan that `recover` has lost may still be there.
    let generation = notes.parts.keys().map(|name| name.0).fold(generation.max(later_than), u64::max) + 1;
    let mut plan = Plan::new(source, generation, notes.now_unix_ms.max(round + 1), notes.eras);
    plan.follows_earlier_mirror = notes.earlier_source == Some(source);
    if let Some(old) = notes.plan() {
        (plan.pieces_seen, plan.due_settings) = (old.pieces_seen, old.due_settings);
        plan.lacks_unconfirmed = old.lacks_unconfirmed && old.source == source;
        let has_taken_over = old.state == State::Promoted && old.source != Origin::Backups;
        plan.took_over = has_taken_over.then_some((old.source, old.generation)).or(old.took_over);
    }
    fill(&mut plan);
    let version = target.write_note(&Note::Plan(plan.clone().into()), notes.plan.as_ref().map(|it| it.version)).await?;
    Ok(Noted { note: plan, version, unix_ms: notes.now_unix_ms })
}

/// Locks the target, and leaves it with the rows of the plan's seal, and none that is staged: `recover` may have brought some back.
pub(crate) async fn prepare<T: Transport>(target: &Site<T>, name: &str, plan: &mut Noted<Plan>) -> Result<()> {
    if let Err(error) = target.lock(name, Some(plan.version)).await {
        if matches!(&error, Error::Refused { code, .. } if code == "overlaps_copy") {
            // The other began at the same time. This one must not look like a copy.
            let _or_it_stays = target.delete_note(&Note::Plan(plan.note.clone().into()), plan.version).await;
        }
        return Err(error);
    }
    finish_seal(target, plan).await
}

/// Leaves the target with the rows and settings of the plan's seal, and with no staged row.
pub(crate) async fn finish_seal<T: Transport>(target: &Site<T>, plan: &mut Noted<Plan>) -> Result<()> {
    let claim = Claim::Plan { generation: plan.note.generation, state: plan.note.state };
    target.write_due(plan, false).await?;
    Writer::new(target.clone(), target.span(), claim).finish(plan.note.sealed()).await?;
    target.write_due(plan, true).await
}

async fn prepare_mirror<T: Transport>((source, target): (&Site<T>, &Site<T>), name: &str, sites: &Sites) -> Result<()> {
    let (notes, mut plan) = (&sites.here, sites.here.plan.clone().expect("it is being joined"));
    prepare(target, name, &mut plan).await?;
    let stamps = target.stamps(&target.span()).await?;
    let (state, gives) = match &plan.note.base {
        _ if plan.note.state == (State::Joining { overwrites: true }) => (State::Following, None),
        Some(base) if !has_changed(target, Some(&base.target)).await? => (State::Following, Some(base.source.clone())),
        Some(_) => {
            // Both sites may have expired the same keys, or a purge may only have made it forget.
            let mut has_own = false;
            let listed = list_losses((source, target), sites, &mut |_| has_own = true).await?;
            plan.note.source_seen = Some(listed.point);
            let follows = !has_own && (listed.has_base || !has_changed(target, None).await?);
            (if follows { State::Following } else { State::Diverged(Divergence::TargetChanged) }, None)
        }
        None if !has_changed(target, None).await? => (State::Following, None),
        None if plan.note.follows_earlier_mirror => (State::Diverged(Divergence::EarlierMirror), None),
        None => (State::Diverged(Divergence::Unrelated), None),
    };
    let follow = |plan: &mut Plan| {
        plan.seal = gives.map(|gives| Seal { round: plan.round, gives: Some(gives), unix_ms: None });
        (plan.state, plan.target_seen, plan.eras) = (state, Some(plan_point(&stamps)), notes.eras);
        plan.source_seen = plan.sealed_point().cloned().or(plan.source_seen.take());
    };
    target.revise(&mut plan, follow).await
}
