//! Has Porcupine search for an order of one key's steps that a single register could have taken.
//!
//! Steps that are interchangeable would have it try every subset of them. So they take turns, in an order that any
//! valid order can be rearranged into, and a version is not replaced until all the steps that saw it have been taken.

use crate::facts::{Kind, State, Step};
use porcupine_rs::{Model, Operation};
use std::{collections::BTreeMap, marker::PhantomData};

const UNSEEN_PUTS: usize = 0;
const ABSENT_READS: usize = 1;
/// The others are for deletes.
const QUEUES: usize = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Register<'a> {
    pub state: State<'a>,
    /// Unconditional deletes in doubt that have not been used to explain an absence.
    pub permits: u32,
    /// A delete in doubt names the current version.
    pub doomed: bool,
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

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Progress<'a> {
    register: Register<'a>,
    /// Steps that saw the current version, and have not been taken.
    observers: u32,
    served: [u32; QUEUES],
}

#[derive(Clone, Debug)]
enum Move<'a> {
    Resume(Progress<'a>),
    Take { kind: Kind<'a>, observers_before: u32, observers_after: u32, turn: Option<(usize, u32)> },
}

impl<'a> Progress<'a> {
    fn after(mut self, next: &Move<'a>) -> Option<Self> {
        let (kind, before, after, turn) = match *next {
            Move::Resume(start) => return Some(start),
            Move::Take { kind, observers_before, observers_after, turn } => {
                (kind, observers_before, observers_after, turn)
            }
        };
        if let Some((queue, place)) = turn {
            self.served[queue] = (self.served[queue] == place).then_some(place + 1)?;
        }
        if !matches!(kind, Kind::Permit { .. }) {
            self.observers = (self.observers == before).then_some(after)?;
        }
        Some(Self { register: self.register.after(kind)?, ..self })
    }
}

#[derive(Clone)]
struct OneKey<'a>(PhantomData<&'a str>);

impl<'a> Model for OneKey<'a> {
    type State = Progress<'a>;
    type Op = Move<'a>;
    type Metadata = ();

    fn init() -> Progress<'a> {
        Progress::default()
    }

    fn step(progress: &Progress<'a>, next: &Move<'a>) -> (bool, Progress<'a>) {
        progress.after(next).map_or((false, *progress), |after| (true, after))
    }
}

/// An unconditional put and its reads that all share some time are no different from an unseen put in that time.
fn collapse<'a>(steps: &[Step<'a>]) -> Vec<Step<'a>> {
    let version_of = |step: &Step<'a>| match step.kind {
        Kind::Read(version) | Kind::Write { needs: None, leaves: version } => version,
        Kind::Write { .. } | Kind::Permit { .. } => None,
    };
    let mut shared: BTreeMap<&str, (u64, u64)> = BTreeMap::new();
    for step in steps {
        if let Kind::Write { needs: None, leaves: Some(version) } = step.kind {
            shared.insert(version, (step.from_us, step.to_us));
        }
    }
    for step in steps {
        if let Kind::Write { needs: Some(Some(version)), .. } | Kind::Permit { version: Some(version) } = step.kind {
            shared.remove(version);
        } else if let Some((from_us, to_us)) = version_of(step).and_then(|version| shared.get_mut(version)) {
            (*from_us, *to_us) = (step.from_us.max(*from_us), step.to_us.min(*to_us));
        }
    }
    let kept = steps.iter().filter_map(|step| match version_of(step).and_then(|version| shared.get(version)) {
        Some(&(from_us, to_us)) if from_us <= to_us => {
            matches!(step.kind, Kind::Write { .. }).then_some(Step { from_us, to_us, ..*step })
        }
        _ => Some(*step),
    });
    let mut kept: Vec<_> = kept.collect();
    kept.sort_by_key(|step| step.from_us);
    kept
}

pub(crate) fn finds_order<'a>(start: Register<'a>, steps: &[Step<'a>]) -> bool {
    let steps = &collapse(steps);
    let mut observers = BTreeMap::<State, u32>::new();
    for step in steps {
        match step.kind {
            Kind::Read(seen @ Some(_)) | Kind::Write { needs: Some(seen @ Some(_)), .. } => {
                *observers.entry(seen).or_default() += 1
            }
            Kind::Permit { version: named @ Some(_) } => _ = observers.entry(named).or_default(),
            _ => {}
        }
    }
    let queue_of = |step: &Step| match step.kind {
        Kind::Write { needs: None, leaves: leaves @ Some(_) } if !observers.contains_key(&leaves) => Some(UNSEEN_PUTS),
        // A delete that needed the key to be absent changed nothing, and so is one of these.
        Kind::Read(None) | Kind::Write { needs: Some(None), leaves: None } => Some(ABSENT_READS),
        _ => None,
    };
    // One of these that spans another of its kind can always go right beside that one, so it needs no search.
    let mut soonest_end_us = [u64::MAX; 2];
    let needed = |step: &&Step| {
        queue_of(step).is_none_or(|queue| {
            let soonest_us = soonest_end_us[queue];
            soonest_end_us[queue] = soonest_us.min(step.to_us);
            step.to_us < soonest_us
        })
    };
    let needed: Vec<_> = steps.iter().rev().filter(needed).collect();

    let all = |state| observers.get(&state).copied().unwrap_or(0);
    let (mut unread, mut queues) = (observers.clone(), [(0, 0); QUEUES]);
    let time = |us: u64| i64::try_from(us).unwrap_or(i64::MAX);
    let operation = |call_time, return_time, op| Operation::<OneKey> {
        client_id: None,
        call_time,
        return_time,
        op,
        metadata: None,
    };
    let resume = Move::Resume(Progress { register: start, observers: all(start.state), ..Progress::default() });
    let mut history = vec![operation(-2, -1, resume)];
    for step in needed.into_iter().rev() {
        let (observers_before, observers_after) = match step.kind {
            Kind::Read(seen @ Some(_)) => {
                let left = unread.entry(seen).and_modify(|left| *left -= 1).or_default();
                (*left + 1, *left)
            }
            Kind::Write { needs, leaves } => (needs.flatten().is_some().into(), all(leaves)),
            Kind::Read(None) | Kind::Permit { .. } => (0, 0),
        };
        let deletes = matches!(step.kind, Kind::Write { needs: None, leaves: None });
        let queue =
            queue_of(step).or((ABSENT_READS + 1..QUEUES).find(|&queue| deletes && queues[queue].1 <= step.to_us));
        let turn = queue.map(|queue| {
            let place = queues[queue].0;
            queues[queue] = (place + 1, step.to_us);
            (queue, place)
        });
        let take = Move::Take { kind: step.kind, observers_before, observers_after, turn };
        history.push(operation(time(step.from_us), time(step.to_us), take));
    }
    porcupine_rs::check_operations(&history)
}
