//! Long histories from a store that is right by construction pass, however many outcomes are unknown.

use oncekv_history::{Action, Body, Condition, Entry, Operation, Outcome, Scan, Seen, Span, Write, check};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use std::collections::BTreeMap;

const KEYS: [&str; 4] = ["a", "b/1", "b/2", "c"];

fn write(rng: &mut SmallRng, store: &mut BTreeMap<&str, Seen>, key: &'static str, serial: u64) -> Action {
    let current = store.get(key).map(|seen| seen.version.clone());
    let condition = if rng.random_bool(0.2) { Condition::Absent } else { Condition::Always };
    let new = rng.random_bool(0.7).then(|| Seen::with_bytes(serial.to_string(), &serial.to_le_bytes()));
    let body = new.as_ref().map(|_| Body::of(&serial.to_le_bytes()));
    let outcome = match new {
        _ if rng.random_bool(0.1) => [Outcome::Refused, Outcome::Unknown][rng.random_range(0..2)].clone(),
        _ if condition == Condition::Absent && current.is_some() => Outcome::ConditionFailed { current },
        Some(seen) => Outcome::Stored { version: store.entry(key).insert_entry(seen).get().version.clone() },
        None => {
            store.remove(key);
            Outcome::Deleted
        }
    };
    let outcome = if rng.random_bool(0.2) { Outcome::Unknown } else { outcome };
    Action::Write(Write { key: key.into(), body, condition, idempotency_key: None, outcome })
}

fn scan(store: &BTreeMap<&str, Seen>) -> Action {
    let entry = |(key, seen): (&&str, &Seen)| match key.starts_with("b/") {
        true => Entry::Folder("b/".into()),
        false => Entry::Item { key: key.to_string(), seen: Seen { checksum: None, appends: None, ..seen.clone() } },
    };
    let mut entries: Vec<_> = store.iter().map(entry).collect();
    entries.dedup();
    Action::Scan(Scan { span: Span::Prefix(String::new()), delimiter: Some("/".into()), entries, complete: true })
}

fn history(seed: u64, length: u64, slack_us: u64) -> Vec<Operation> {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let mut store = BTreeMap::new();
    let operation = |serial| {
        let key = KEYS[rng.random_range(0..KEYS.len())];
        let action = match rng.random_range(0..10) {
            0..5 => write(rng, &mut store, key, serial),
            5..9 => Action::Get { key: key.into(), found: store.get(key).cloned() },
            _ => scan(&store),
        };
        let now = slack_us + serial * 10;
        Operation {
            client: 0,
            sent_us: now - rng.random_range(0..slack_us),
            answered_us: now + rng.random_range(0..slack_us),
            action,
        }
    };
    (0..length).map(operation).collect()
}

#[test]
fn correct_histories_pass() {
    for (seed, length) in (0..300).map(|seed| (seed, 300)).chain([(300, 50_000)]) {
        check(&history(seed, length, 80)).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn a_hundred_requests_at_once_are_no_obstacle() {
    for seed in 0..20 {
        check(&history(seed, 400, 1000)).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}
