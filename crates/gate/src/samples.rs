//! Finds the keys and folders that this node's clients use most, from an even sample of each second's calls.
//!
//! Most calls cost only a count. See `journal/usage-and-top.md`.

use crate::Gate;
use oncekv_service::{Load, Request, Top};
use oncekv_types::{DeleteSpan, Key, Space, hash_bytes};
use std::{
    collections::VecDeque,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::Instant;

const PERIOD: Duration = Duration::from_secs(1);
const PERIODS: usize = 10;
const SAMPLES_IN_A_PERIOD: u64 = 50;
/// Less could be one or two samples, by chance.
const LEAST_SHARE: f32 = 0.01;
/// They go into every report to placement.
const MOST_NAMES: usize = 20;
const MOST_DEPTH: usize = 8;
const NO_PANIC: &str = "nothing panics under this lock";

struct Sample {
    key: Key,
    /// Otherwise it is where a span begins, which counts only for its folders.
    is_key: bool,
    /// Of this one call, until its period ends. Then of all the calls that it stands for.
    load: Load,
}

#[derive(Default)]
pub(crate) struct Samples {
    /// In this period.
    calls: AtomicU64,
    /// Another for each period, or all would sample the same calls of a client that repeats itself.
    seed: AtomicU64,
    taken: Mutex<Vec<Sample>>,
    past: Mutex<Past>,
}

#[derive(Default)]
struct Past {
    /// Each with the time at which it began.
    periods: VecDeque<(Instant, Vec<Sample>)>,
    ended: Option<Instant>,
    top: Option<Top>,
}

impl Samples {
    pub fn note(&self, request: &Request) {
        match request {
            Request::Get { key, .. } | Request::GetWithin { key, .. } => self.note_call(key, true, None),
            Request::Write(write) => self.note_call(&write.key, true, Some(write.change.body_bytes().unwrap_or(0))),
            Request::Batch(batch) => {
                let bytes = batch.body_bytes() / batch.operations.len().max(1) as u64;
                batch.operations.iter().for_each(|operation| self.note_call(&operation.key, true, Some(bytes)));
            }
            Request::Scan { scan, .. } | Request::ScanChanges { scan, .. } | Request::List { scan, .. } => {
                self.note_call(&scan.span.start, false, None)
            }
            Request::DeleteSpan(DeleteSpan { span, .. }) => self.note_call(&span.start, false, Some(0)),
            _ => {}
        }
    }

    /// Reservoir sampling. A hash stands in for chance, so that a simulation replays.
    fn note_call(&self, key: &Key, is_key: bool, written_bytes: Option<u64>) {
        if !key.is_in(Space::User) {
            return;
        }
        let earlier = self.calls.fetch_add(1, Relaxed);
        let draw = || hash_bytes(self.seed.load(Relaxed), &earlier.to_le_bytes()) % (earlier + 1);
        let place = if earlier < SAMPLES_IN_A_PERIOD { earlier } else { draw() };
        if place >= SAMPLES_IN_A_PERIOD {
            return;
        }
        let load = match written_bytes {
            Some(bytes) => Load { writes_per_second: 1.0, written_bytes_per_second: bytes as f32, ..Load::default() },
            None => Load { reads_per_second: 1.0, ..Load::default() },
        };
        let (sample, mut taken) = (Sample { key: key.client_key(), is_key, load }, self.taken.lock().expect(NO_PANIC));
        match taken.get_mut(place as usize).filter(|_| earlier >= SAMPLES_IN_A_PERIOD) {
            Some(replaced) => *replaced = sample,
            None => taken.push(sample),
        }
    }

    fn top(&self, now: Instant) -> Option<Top> {
        let mut past = self.past.lock().expect(NO_PANIC);
        let began = *past.ended.get_or_insert(now);
        if now - began >= PERIOD {
            let (calls, mut taken) =
                (self.calls.swap(0, Relaxed), std::mem::take(&mut *self.taken.lock().expect(NO_PANIC)));
            self.seed.fetch_add(1, Relaxed);
            let weight = calls as f32 / taken.len() as f32;
            taken.iter_mut().for_each(|sample| scale(&mut sample.load, weight));
            past.periods.push_back((began, taken));
            if past.periods.len() > PERIODS {
                past.periods.pop_front();
            }
            (past.top, past.ended) = (summarize(&past.periods, now), Some(now));
        }
        past.top.clone()
    }
}

fn scale(load: &mut Load, factor: f32) {
    for figure in [&mut load.reads_per_second, &mut load.writes_per_second, &mut load.written_bytes_per_second] {
        *figure *= factor;
    }
}

/// `None` if there have been no calls.
fn summarize(periods: &VecDeque<(Instant, Vec<Sample>)>, now: Instant) -> Option<Top> {
    let seconds = (now - periods.iter().find(|(_, samples)| !samples.is_empty())?.0).as_secs_f32();
    let samples = Vec::from_iter(periods.iter().flat_map(|(_, samples)| samples).map(|it| (it.key.name(), it)));
    let least = LEAST_SHARE * samples.iter().map(|(_, it)| it.load.requests_per_second()).sum::<f32>();
    let keys = samples.iter().filter(|(_, it)| it.is_key).map(|(name, it)| (&**name, &it.load));
    let folders = samples.iter().flat_map(|(name, it)| {
        name.match_indices('/').take(MOST_DEPTH).map(move |(slash, _)| (&name[..=slash], &it.load))
    });
    let [keys, folders] = [Load::sum(keys, least), Load::sum(folders, least)].map(|mut loads| {
        loads.truncate(MOST_NAMES);
        loads.iter_mut().for_each(|load| scale(load, 1.0 / seconds));
        loads
    });
    Some(Top { keys, folders })
}

impl Gate {
    /// For bytes that a client has sent for this key, and that are stored under others.
    pub fn note_pieces(&self, key: &Key, bytes: u64) {
        self.samples.note_call(key, true, Some(bytes));
    }

    /// Over the last ten seconds. Call it at least each second.
    pub fn top(&self) -> Option<Top> {
        self.samples.top(Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_key_and_its_folders_stand_out_at_about_their_rates_until_they_are_quiet() {
        let (samples, began) = (Samples::default(), Instant::now());
        let top_at = |second: u32| samples.top(began + second * PERIOD);
        assert_eq!(top_at(0), None);
        for second in 1..=10 {
            for call in 0..9000 {
                let name = if call % 3 == 0 { "users/ada/plan".into() } else { format!("users/{second}.{call}/a") };
                samples.note_call(&Key::new(Space::User, &name), true, (call % 3 == 0).then_some(100));
            }
            top_at(second);
        }
        let Top { keys, folders } = top_at(10).unwrap();
        let names = Vec::from_iter(keys.iter().chain(&folders).map(|load| &*load.name));
        assert_eq!(names, ["users/ada/plan", "users/", "users/ada/"]);
        assert!((2400.0..3600.0).contains(&keys[0].writes_per_second) && keys[0].reads_per_second == 0.0, "{keys:?}");
        assert_eq!(folders[0].requests_per_second().round(), 9000.0);
        assert_eq!((11..=20).map(top_at).position(|top| top.is_none()), Some(9));
    }
}
