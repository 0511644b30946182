//! Begins a mirror, ends it, and turns it round. The target's *plan* names its source.

use super::{link::Site, records, routes::Routes};
use crate::span::Span;
use anyhow::{Context, Result, ensure};
use oncekv_api::mirror::{BoundPoint, Content, Noted, Notes, Part, Plan, Progress, Swept, UnsentDeletes};
use oncekv_types::Format;

/// What `--resume` may undo: only a promotion that whoever gave it can have known of.
pub struct Resume {
    /// The plan's version when the command began.
    plan: Option<String>,
    is_standing: bool,
}

impl Resume {
    pub async fn new(target: &Site, runs_once: bool) -> Result<Self> {
        Ok(Self { plan: target.notes().await?.plan().map(|(_, noted)| noted.version.clone()), is_standing: !runs_once })
    }

    fn undoes(&self, plan: &Plan, noted: &Noted) -> bool {
        self.plan.as_ref() == Some(&noted.version) && !(self.is_standing && plan.has_standing_resume)
    }
}

/// Gives the plan that is there, or makes one.
pub async fn join(source: &Site, target: &Site, resume: Option<&Resume>) -> Result<(Plan, Noted)> {
    let mut has_written = false;
    loop {
        // In this order, so that of two opposite mirrors that begin together, one sees the other's plan.
        let (here, there) = (target.notes().await?, source.notes().await?);
        ensure!(here.cluster != there.cluster, "--endpoint and --to name the same cluster");
        ensure!(
            here.overlapping.is_empty(),
            "the target has a mirror of a longer or a shorter prefix; end that with --promote"
        );
        let opposite = there.plan().map(|(plan, _)| plan).filter(|plan| plan.source == here.cluster);
        ensure!(
            opposite.is_none_or(|plan| plan.is_promoted) && !there.overlapping.contains(&here.cluster),
            "the source is a mirror of the target; end that with --promote first"
        );
        let (own, noted) = here.plan().unzip();
        let is_ours = own.is_some_and(|own| own.source == there.cluster);
        let last = own.into_iter().chain(opposite).map(|plan| plan.generation).max().unwrap_or(0);
        let mut plan = Plan {
            prefix: target.prefix.clone(),
            source: there.cluster.clone(),
            generation: last + 1,
            is_promoted: false,
            began_unix_ms: own.filter(|_| is_ours).map_or(here.now_unix_ms, |own| own.began_unix_ms),
            has_standing_resume: own.is_some_and(|own| own.has_standing_resume)
                || resume.is_some_and(|it| it.is_standing),
        };
        match own.zip(noted) {
            Some((own, noted)) if !own.is_promoted => {
                ensure!(
                    is_ours,
                    "the target is a mirror of another cluster; check --endpoint, or end that with --promote"
                );
                if own.has_standing_resume == plan.has_standing_resume || has_written {
                    return Ok((own.clone(), noted.clone()));
                }
                plan.generation = own.generation;
            }
            Some((own, noted)) if is_ours && own.generation == last => {
                ensure!(
                    resume.is_some_and(|resume| resume.undoes(own, noted)),
                    "the target has taken over; mirror it back to the source, or after a drill run it with --once --resume"
                );
                plan.generation = last;
            }
            // The target's own plan may be of a source that was lost, and that the present one has replaced.
            _ if opposite.is_some()
                && (is_ours || there.plan().map(|it| it.1.unix_ms) > noted.map(|it| it.unix_ms)) =>
            {
                turn_round(&there, target, plan.generation).await?
            }
            _ => cut_into_parts(source, target, plan.generation).await?,
        }
        has_written = target.note(Content::Plan(plan), noted, None).await?.is_some();
    }
}

/// A part can neither be copied nor split while one of its ranges is down. So a new mirror doesn't begin as a single one.
async fn cut_into_parts(source: &Site, target: &Site, generation: u64) -> Result<()> {
    for span in Routes::read(source).await?.parts(Span::default()) {
        target.note(Content::Part(unknown_part(generation, span).into()), None, None).await?;
    }
    Ok(())
}

/// Goes on from where the opposite mirror ended, so that only the later changes are copied.
async fn turn_round(opposite: &Notes, target: &Site, generation: u64) -> Result<()> {
    for (span, note) in opposite.spans() {
        let was_equal = |old: &&Part| old.span == span && old.compares_from.is_none() && old.conflicts == 0;
        let part = match note.map(|(old, _)| old).filter(was_equal).cloned() {
            Some(Part {
                source_point: target_point,
                target_point: source_point,
                current_unix_ms,
                is_rechecked,
                ..
            }) => {
                let shared = target_point.clone().map(|point| BoundPoint { span: span.clone(), point });
                Part {
                    generation,
                    span,
                    source_point,
                    target_point,
                    shared,
                    current_unix_ms,
                    is_rechecked,
                    ..Part::default()
                }
            }
            None => unknown_part(generation, span),
        };
        let before_unix_ms = note.and_then(|(old, _)| old.current_unix_ms).unwrap_or(0);
        let unsent = UnsentDeletes { before_unix_ms, keys: None };
        target.note(Content::Part(Part { unsent_deletes: Some(unsent), ..part }.into()), None, None).await?;
    }
    let here = target.notes().await?;
    if target.format().await? >= Format::SIXTH {
        let parts = opposite.spans().into_iter().filter_map(|(_, note)| note);
        let bound = |part: &Part| Some(BoundPoint { span: part.span.clone(), point: part.target_point.clone()? });
        let (destroyed_up_to, (last, noted)) =
            (parts.filter_map(|(part, _)| bound(part)).collect(), here.swept().unzip());
        // The other site has been a target since that sweep, and may have destroyed versions only for itself.
        let swept = Swept { source_point: None, destroyed_up_to, ..last.cloned().unwrap_or_default() };
        target.note(Content::Swept(swept), noted, None).await?;
    }
    if let Some((digests, _)) = opposite.records() {
        target.note(Content::Records(records::shared(digests)), here.records().map(|(_, noted)| noted), None).await?;
    }
    Ok(())
}

/// Nothing is known of how the two sites differ there.
pub fn unknown_part(generation: u64, span: Span) -> Part {
    Part { generation, compares_from: Some(span.start.clone()), span, ..Part::default() }
}

/// Once it has returned, no worker's change applies, however long that has stalled. Gives how far the mirror had got.
pub async fn promote(target: &Site) -> Result<Progress> {
    loop {
        let notes = target.notes().await?;
        ensure!(
            notes.overlapping.is_empty(),
            "the target has a mirror of a longer or a shorter prefix; promote that one"
        );
        let (plan, noted) = notes.plan().context("this prefix has never been mirrored to the target")?;
        if plan.is_promoted {
            // This can't apply, but the try fences the rules and the buckets.
            target.note(Content::Plan(plan.clone()), None, None).await?;
            // A worker takes its ticket before it checks the plan.
            target.fence(&Span::default()).await?;
            return Ok(Notes { now_unix_ms: noted.unix_ms, ..notes.clone() }.progress().expect("it has a plan"));
        }
        target.note(Content::Plan(Plan { is_promoted: true, ..plan.clone() }), Some(noted), None).await?;
    }
}
