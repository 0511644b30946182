//! Bounds when each state of a key can have held, and rejects a read that falls outside.
//!
//! A version holds for one unbroken stretch. So a step that showed another state, and began after the version was
//! first seen, ends it; one that finished before the version was last seen comes before it.

use crate::{
    Rule, Violation,
    facts::{Facts, Kind, State, Step},
};
use std::collections::BTreeMap;

/// Closed stretches of time, in order and apart.
#[derive(Clone, Debug, Default)]
pub(crate) struct Times(Vec<(u64, u64)>);

impl FromIterator<(u64, u64)> for Times {
    fn from_iter<I: IntoIterator<Item = (u64, u64)>>(stretches: I) -> Self {
        let mut all: Vec<_> = stretches.into_iter().filter(|(from, to)| from <= to).collect();
        all.sort_unstable();
        all.dedup_by(|next, kept| {
            let joins = next.0 <= kept.1;
            kept.1 = if joins { kept.1.max(next.1) } else { kept.1 };
            joins
        });
        Self(all)
    }
}

impl Times {
    pub fn within(&self, (from, to): (u64, u64)) -> impl Iterator<Item = (u64, u64)> + '_ {
        let later = &self.0[self.0.partition_point(|stretch| stretch.1 < from)..];
        later.iter().take_while(move |stretch| stretch.0 <= to).map(move |&(a, b)| (a.max(from), b.min(to)))
    }

    pub fn intersect(&self, other: &Times) -> Times {
        Times(self.0.iter().flat_map(|&stretch| other.within(stretch)).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

pub(crate) struct Life {
    /// It was stored no sooner.
    pub stored_from_us: u64,
    /// It had been stored by then.
    pub stored_by_us: u64,
    /// It had not been replaced before then.
    pub kept_until_us: u64,
    pub possible: Times,
}

pub(crate) struct Timeline<'a> {
    pub versions: BTreeMap<&'a str, Life>,
    pub maybe_absent: Times,
    pub maybe_present: Times,
}

/// A state that held at some instant of a step.
type Shown<'a, 'b> = (State<'a>, &'b Step<'a>);

/// The step that certainly ended `state`, if that held at some instant up to `by_us`.
fn ended_by<'a, 'b>(shown: &[Shown<'a, 'b>], state: State, by_us: u64) -> Option<&'b Step<'a>> {
    let mut best: Option<&Step> = None;
    for &(other, step) in &shown[shown.partition_point(|(_, step)| step.from_us <= by_us)..] {
        if best.is_some_and(|best| best.to_us <= step.from_us) {
            break;
        }
        if other != state && best.is_none_or(|best| step.to_us < best.to_us) {
            best = Some(step);
        }
    }
    best
}

impl<'a> Timeline<'a> {
    pub fn infer(facts: &Facts<'a>) -> Result<Self, Violation> {
        let mut shown: Vec<Shown> = Vec::new();
        for step in &facts.steps {
            match step.kind {
                Kind::Read(state) => shown.push((state, step)),
                Kind::Write { needs, leaves } => shown.extend(needs.into_iter().chain([leaves]).map(|s| (s, step))),
                Kind::Permit { .. } => {}
            }
        }
        let end_us = |state, by_us| ended_by(&shown, state, by_us).map_or(u64::MAX, |step| step.to_us);
        let mut versions: BTreeMap<&str, Life> = BTreeMap::new();
        for (version, step) in shown.iter().filter_map(|&(state, step)| state.zip(Some(step))) {
            let new = Life { stored_from_us: 0, stored_by_us: u64::MAX, kept_until_us: 0, possible: Times::default() };
            let life = versions.entry(version).or_insert(new);
            life.stored_by_us = life.stored_by_us.min(step.to_us);
            life.kept_until_us = life.kept_until_us.max(step.from_us);
        }

        let mut absent = vec![(0, versions.values().map(|life| life.stored_by_us).min().unwrap_or(u64::MAX))];
        let mut present: Vec<_> = facts.unseen_put_us.map(|from_us| (from_us, u64::MAX)).into_iter().collect();
        for step in &facts.steps {
            match step.kind {
                Kind::Read(_) => {}
                Kind::Permit { .. } => absent.push((step.from_us, u64::MAX)),
                Kind::Write { leaves: None, .. } => absent.push((step.from_us, end_us(None, step.to_us))),
                Kind::Write { leaves: Some(version), .. } => {
                    let life = versions.get_mut(version).expect("its own put showed it");
                    let earlier = &shown[..shown.partition_point(|(_, other)| other.from_us < life.kept_until_us)];
                    let mut earlier = earlier.iter().rev().take_while(|(_, other)| other.from_us > step.from_us);
                    let last =
                        earlier.find(|(state, other)| *state != Some(version) && other.to_us < life.kept_until_us);
                    let from_us = last.map_or(step.from_us, |(_, other)| other.from_us);
                    let stretch = (from_us, end_us(Some(version), life.stored_by_us));
                    (life.stored_from_us, life.possible) = (from_us, Times::from_iter([stretch]));
                    present.push(stretch);
                }
            }
        }
        let timeline =
            Self { versions, maybe_absent: Times::from_iter(absent), maybe_present: Times::from_iter(present) };
        timeline.check_reads(&shown)?;
        Ok(timeline)
    }

    pub fn possible(&self, state: State) -> &Times {
        state.map_or(&self.maybe_absent, |version| &self.versions[version].possible)
    }

    fn check_reads(&self, shown: &[Shown]) -> Result<(), Violation> {
        for &(state, step) in shown {
            let Some(version) = state else { continue };
            let end = ended_by(shown, state, self.versions[version].stored_by_us);
            if let Some(end) = end.filter(|end| end.to_us < step.from_us) {
                return Rule::StaleRead.broken(format!("{} saw {version} after {}", step.source, end.source));
            }
        }
        for (_, step) in shown.iter().filter(|(state, _)| state.is_none()) {
            if self.maybe_absent.within((step.from_us, step.to_us)).next().is_none() {
                let last = shown.iter().rfind(|(state, other)| state.is_some() && other.to_us < step.from_us);
                let last = last.map_or(String::new(), |(_, other)| format!(" after {}", other.source));
                return Rule::LostWrite.broken(format!("{} found it absent{last}", step.source));
            }
        }
        Ok(())
    }
}
