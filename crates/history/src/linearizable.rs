//! Checks that one key is linearizable, in pieces that are small enough to search.

use crate::{
    Rule, Violation,
    facts::{Facts, Kind, Step},
    search::{self, Register},
};
use std::collections::BTreeMap;

/// Porcupine's memory grows with the square of a history's length, so longer ones are cut at a step that ran alone.
const PIECE_STEPS: usize = 300;

/// Nothing comes between a put and the first step to see it, so a put that was seen may as well come just before that.
fn tighten<'a>(facts: &Facts<'a>) -> Result<Vec<Step<'a>>, Violation> {
    let mut first_seen: BTreeMap<&str, (u64, u64)> = BTreeMap::new();
    for step in &facts.steps {
        if let Kind::Read(Some(version)) | Kind::Write { needs: Some(Some(version)), .. } = step.kind {
            let (_, to_us) = first_seen.entry(version).or_insert((step.from_us, step.to_us));
            *to_us = step.to_us.min(*to_us);
        }
    }
    let mut steps = facts.steps.clone();
    for step in &mut steps {
        let Kind::Write { leaves: Some(version), .. } = step.kind else { continue };
        let Some(&(from_us, to_us)) = first_seen.get(version) else { continue };
        if to_us < step.from_us {
            return Rule::Invented.broken(format!("{} was seen before it was sent", step.source));
        }
        step.to_us = step.to_us.min(to_us);
        step.from_us = from_us.clamp(step.from_us, step.to_us);
    }
    steps.sort_by_key(|step| step.from_us);
    Ok(steps)
}

pub(crate) fn check(facts: &Facts) -> Result<(), Violation> {
    let steps = tighten(facts)?;
    let (mut first, mut start, mut permits, mut busy_until_us) = (0, Register::default(), 0, 0);
    for (i, step) in steps.iter().enumerate() {
        let alone = busy_until_us < step.from_us && steps.get(i + 1).is_some_and(|next| step.to_us < next.from_us);
        busy_until_us = busy_until_us.max(step.to_us);
        match step.kind {
            Kind::Permit { version: None } => permits += 1,
            Kind::Write { leaves: state, .. } | Kind::Read(state) if alone && i - first >= PIECE_STEPS => {
                check_piece(start, &steps[first..=i])?;
                // Which permits the piece used is not known, so all of them go on.
                let dooms = |step: &Step| matches!(step.kind, Kind::Permit { version } if version == state);
                let doomed = (start.doomed && start.state == state) || steps[first..i].iter().any(dooms);
                (first, start) = (i + 1, Register { state, permits, doomed: doomed && state.is_some() });
            }
            _ => {}
        }
    }
    check_piece(start, &steps[first..])
}

fn check_piece<'a>(start: Register<'a>, steps: &[Step<'a>]) -> Result<(), Violation> {
    if search::finds_order(start, steps) {
        return Ok(());
    }
    let lines: Vec<_> =
        steps.iter().map(|step| format!("\n  {}..{} us: {:?}", step.from_us, step.to_us, step.kind)).collect();
    Rule::NotLinearizable.broken(format!("no order fits these steps, from {:?}:{}", start.state, lines.concat()))
}
