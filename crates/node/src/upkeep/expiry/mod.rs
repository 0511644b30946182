//! A leader deletes the values and the kept versions that have expired. No read looks at a clock, so one may be served a little longer.

mod agenda;
mod versions;

use crate::{
    cx::Cx,
    env::Env,
    replicas::Replica,
    task::{Served, survive},
    writes::{Leader, rules},
};
use agenda::Agenda;
use oncekv_types::{RangeId, Rules, Span, Term};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use versions::Sweep;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// What is known of a range's expiries holds for as long as this does.
#[derive(Clone, PartialEq)]
struct Basis {
    range: RangeId,
    span: Span,
    term: Term,
    rules: Arc<Rules>,
}

impl Basis {
    /// `None` unless the replica may expire things now.
    fn of(own: &Replica, env: &Env) -> Option<Self> {
        let (group, range) = (own.group(), own.range());
        let leads = group.is_leader() && own.standing().serves() && group.has_working_quorum(&env.peers);
        let rules = leads.then(|| rules::in_force(own, env))??;
        Some(Self { range: range.id, span: range.span.clone(), term: group.term(), rules })
    }

    /// The node's present copy of its rules, if it still holds.
    fn confirm(&self, cx: &Cx) -> Option<Arc<Rules>> {
        let current = cx.with(|replicas, env| Self::of(replicas.get(self.range)?, env))?;
        (current == *self).then_some(current.rules)
    }
}

pub async fn compare_clocks_forever(cx: Cx) -> Served<()> {
    loop {
        cx.with(|replicas, env| {
            let has_deadlines = replicas.iter().any(|own| rules::has_deadlines(own, env));
            env.compare_clocks(replicas.iter().flat_map(|own| own.range().voters()).collect(), has_deadlines);
        });
        cx.sleep(LOOK_EVERY).await;
    }
}

/// Ranges take steps in turn, so one in which everything is due delays no other.
pub async fn expire_forever(cx: Cx, leader: Arc<Leader>) -> Served<()> {
    let (mut agendas, mut has_more) = (BTreeMap::<RangeId, Agenda>::new(), false);
    let mut sweeps = BTreeMap::<RangeId, Sweep>::new();
    loop {
        if !std::mem::take(&mut has_more) {
            cx.sleep(LOOK_EVERY).await;
        }
        let Some(today_unix_ms) = cx.env(|env| env.calendar.due_unix_ms()) else { continue };
        let mut earlier = std::mem::take(&mut agendas);
        for basis in bases(&cx, |own, rules| own.stamps().has_had_expiries || rules.may_expire_in(&own.range().span)) {
            let kept = earlier.remove(&basis.range).filter(|agenda| agenda.basis == basis);
            let agenda = agendas.entry(basis.range).or_insert(kept.unwrap_or_else(|| Agenda::new(basis)));
            has_more |= survive(agenda.step(&cx, &leader, today_unix_ms).await)? == Some(true);
        }
        let mut earlier = std::mem::take(&mut sweeps);
        for basis in bases(&cx, |own, rules| own.stamps().has_kept && rules.least_life_in(&own.range().span).is_some())
        {
            let kept = earlier.remove(&basis.range).filter(|sweep| sweep.basis == basis);
            let sweep = sweeps.entry(basis.range).or_insert(kept.unwrap_or_else(|| Sweep::new(basis)));
            has_more |= survive(sweep.step(&cx, today_unix_ms).await)? == Some(true);
        }
    }
}

fn bases(cx: &Cx, is_wanted: impl Fn(&Replica, &Rules) -> bool) -> Vec<Basis> {
    cx.with(|replicas, env| {
        let wanted = replicas.iter().filter(|own| is_wanted(own, env.rules.latest()));
        wanted.filter_map(|own| Basis::of(own, env)).collect()
    })
}
