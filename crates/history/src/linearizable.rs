//! Has Porcupine search for an order of one key's steps that a single register could have taken.

use crate::{
    Rule, Violation,
    facts::{Facts, Kind, State, Step},
};
use porcupine_rs::{Model, Operation};
use std::{collections::BTreeMap, marker::PhantomData};

/// Porcupine's memory grows with the square of a history's length, so longer ones are cut at a step that ran alone.
const PIECE_STEPS: usize = 300;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Register<'a> {
    state: State<'a>,
    /// Unconditional deletes in doubt that have not been used to explain an absence.
    permits: u32,
    /// A delete in doubt names the current version.
    doomed: bool,
}

impl<'a> Register<'a> {
    /// A delete in doubt takes effect only when an answer needs it to, which loses no order.
    fn showing(self, state: State<'a>) -> Option<Self> {
        match state {
            _ if state == self.state => Some(self),
            None => Some(Self { state, permits: self.permits.checked_sub((!self.doomed).into())?, doomed: false }),
            Some(_) => None,
        }
    }

    fn after(self, kind: Kind<'a>) -> Option<Self> {
        match kind {
            Kind::Read(state) => self.showing(state),
            Kind::Write { needs, leaves } => {
                Some(Self { state: leaves, doomed: false, ..self.showing(needs.unwrap_or(self.state))? })
            }
            Kind::Permit { version: None } => Some(Self { permits: self.permits + 1, ..self }),
            Kind::Permit { version } => Some(Self { doomed: self.doomed || version == self.state, ..self }),
        }
    }
}

#[derive(Clone, Debug)]
enum Move<'a> {
    Resume(Register<'a>),
    Take(Kind<'a>),
}

#[derive(Clone)]
struct OneKey<'a>(PhantomData<&'a str>);

impl<'a> Model for OneKey<'a> {
    type State = Register<'a>;
    type Op = Move<'a>;
    type Metadata = ();

    fn init() -> Register<'a> {
        Register::default()
    }

    fn step(register: &Register<'a>, next: &Move<'a>) -> (bool, Register<'a>) {
        let after = match *next {
            Move::Resume(register) => Some(register),
            Move::Take(kind) => register.after(kind),
        };
        (after.is_some(), after.unwrap_or(*register))
    }
}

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
    let operation = |call_time, return_time, op| Operation::<OneKey> {
        client_id: None,
        call_time,
        return_time,
        op,
        metadata: None,
    };
    let time = |us: u64| i64::try_from(us).unwrap_or(i64::MAX);
    let mut piece = vec![operation(-2, -1, Move::Resume(start))];
    piece.extend(steps.iter().map(|step| operation(time(step.from_us), time(step.to_us), Move::Take(step.kind))));
    if porcupine_rs::check_operations(&piece) {
        return Ok(());
    }
    let lines: Vec<_> =
        steps.iter().map(|step| format!("\n  {}..{} us: {:?}", step.from_us, step.to_us, step.kind)).collect();
    Rule::NotLinearizable.broken(format!("no order fits these steps, from {:?}:{}", start.state, lines.concat()))
}
