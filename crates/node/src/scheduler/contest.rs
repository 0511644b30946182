//! Finds the tenant whose backlog is slowing the others, so that its writes can be treated as bulk work.
//!
//! Its rate doesn't show that: an import that gets little of what it wants may write less than those that it slows.
//! What sets it apart is that it has more writes open for each one that is answered. See `journal/scheduler.md`.

use super::Tenant;
use rustc_hash::FxHashMap;
use std::time::Duration;

/// Each tick.
const FADE: f64 = 0.95;
/// Nobody gives way until one write in so many has taken this long from its beginning.
const SLOW_ONE_IN: f64 = 10.0;
const SLOW_WRITE: Duration = Duration::from_millis(100);
/// Giving way costs throughput, so the other tenants must have one write in so many.
const OTHERS_ONE_IN: f64 = 10.0;
/// A greedy tenant has at least so many writes open on average, and this many times as many for each answer as the others.
const LEAST_OPEN: f64 = 3.0;
const MORE_OPEN_BY: f64 = 1.2;
/// How long a tenant gives way after it was last found greedy, and how long nobody does after that has not helped.
const LASTS_TICKS: u32 = 100;
/// If the others' line stands this long all the same, they want it all too, and equal shares are fairer.
const HELPS_WITHIN_TICKS: u32 = 20;

/// These fade.
#[derive(Clone, Copy, Default)]
struct Figures {
    open: f64,
    answered: f64,
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Calm,
    GivesWay {
        tenant: Tenant,
        ticks_left: u32,
        /// For how long the others' line has stood.
        stood_ticks: u32,
    },
    Resting {
        ticks_left: u32,
    },
}

#[derive(Default)]
pub struct Contest {
    state: State,
    tenants: FxHashMap<Tenant, Figures>,
    slow: f64,
    /// The share of the last ticks in which bulk work waited.
    held_back: f64,
}

impl Contest {
    pub fn is_greedy(&self, tenant: Tenant) -> bool {
        matches!(self.state, State::GivesWay { tenant: greedy, .. } if greedy == tenant)
    }

    pub fn on_answer(&mut self, tenant: Tenant, took: Duration) {
        self.tenants.entry(tenant).or_default().answered += 1.0;
        self.slow += f64::from(took > SLOW_WRITE);
    }

    /// `open` has the tenants' open writes, and `stands` says whether the usual line stands, and that of bulk work.
    pub fn on_tick(&mut self, open: impl Iterator<Item = (Tenant, u64)>, stands: [bool; 2]) {
        for (tenant, writes) in open.filter(|&(_, writes)| writes > 0) {
            self.tenants.entry(tenant).or_default().open += writes as f64 * (1.0 - FADE);
        }
        self.held_back = self.held_back * FADE + f64::from(stands[1]) * (1.0 - FADE);
        self.state = self.next_state(stands[0]);
        self.slow *= FADE;
        self.tenants.retain(|_, it| {
            (it.open, it.answered) = (it.open * FADE, it.answered * FADE);
            it.open >= 1.0 - FADE || it.answered > 0.5
        });
    }

    fn next_state(&self, others_stand: bool) -> State {
        match (self.state, self.find_greedy()) {
            (State::Resting { ticks_left: ticks @ 1.. }, _) => State::Resting { ticks_left: ticks - 1 },
            (State::GivesWay { stood_ticks: HELPS_WITHIN_TICKS.., .. }, _) => {
                State::Resting { ticks_left: LASTS_TICKS }
            }
            (State::GivesWay { tenant, ticks_left: ticks @ 1.., stood_ticks }, found) => State::GivesWay {
                tenant: found.unwrap_or(tenant),
                ticks_left: if found.is_some() { LASTS_TICKS } else { ticks - 1 },
                stood_ticks: if others_stand { stood_ticks + 1 } else { stood_ticks.saturating_sub(1) },
            },
            (_, Some(tenant)) => State::GivesWay { tenant, ticks_left: LASTS_TICKS, stood_ticks: 0 },
            (_, None) => State::Calm,
        }
    }

    fn find_greedy(&self) -> Option<Tenant> {
        let (&tenant, its) = self.tenants.iter().max_by(|(_, one), (_, other)| one.open.total_cmp(&other.open))?;
        let answered: f64 = self.tenants.values().map(|it| it.answered).sum();
        let open: f64 = self.tenants.values().map(|it| it.open).sum();
        let others = Figures { open: open - its.open, answered: answered - its.answered };
        // Once it gives way, no write is slow any more.
        let is_needed = self.slow * SLOW_ONE_IN > answered || (self.is_greedy(tenant) && self.held_back > 0.5);
        let stands_out =
            its.open >= LEAST_OPEN && its.open * others.answered > MORE_OPEN_BY * others.open * its.answered;
        (is_needed && stands_out && others.answered * OTHERS_ONE_IN > answered).then_some(tenant)
    }
}
