//! Fixed seeds of the random simulation.

use oncekv_sim::{
    Coverage, Dice, has_front_ends, has_missed_moves, has_two_sites, logger, run, run_index, run_many, secs,
};

#[test]
fn three_hundred_seeds_pass_and_reach_every_mechanism() {
    let summary = run_many(0..300, std::thread::available_parallelism().map_or(2, usize::from).min(8), 3, secs(300));
    let failures: Vec<_> = summary.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    for event in [
        "range: split",
        "range: merge",
        "range: move",
        "range: copy, for lack of a log",
        "disk: write into dead blocks",
        "range: a voter suspended",
        "range: commit unsynced",
        "range: copy of the changed keys only",
        "disk: a blob ahead of its entry",
        "disk: checkpoint",
        "disk: header beside its blobs",
        "disk: punch",
        "disk: zeros ahead of the log",
        "disk: remove a file",
        "disk: new sorted file",
        "node: KiB caught up or repaired",
        "node: KiB rewritten by cleanup",
        "node: damaged value found",
        "answer: unknown",
        "answer: later page",
        "answer: batch applied",
        "answer: stored from a patch",
        "answer: a put needs its value",
        "copy: a round installed",
        "drive: append",
        "drive: read for a client",
        "drive: remove a file",
        "drive: a job fails",
        "drive: away with values",
        "drive: zero",
    ] {
        assert!(summary.coverage.runs(event) >= 15, "too few runs had {event:?}:\n{}", summary.coverage);
    }
    for event in [
        "large: stored",
        "large: all collected",
        "operator: a purge begun",
        "crowding: purged",
        "drive: a crash in a write",
        "drive: a deleted value purged",
        "drive: another folder's erased",
        "drive: lost with values",
        "run: a drive that never returns",
        "fault: a drive hangs",
        "fault: a drive is unmounted",
        "fault: a drive comes back old",
        "fault: drives exchange paths",
        "fault: old flash beside its drives",
        "access: a key in use was revoked",
        "access: a token was made",
        "s3: a race was lost",
        "s3: a put saved its bucket",
        "s3: a refusal was repeated",
        "s3: a write was repeated",
        "s3: a page beside renames",
        "s3: a page of versions with odd names",
        "expiry: a value went",
        "lifecycle: a deleted bucket's name was used again",
    ] {
        assert!(summary.coverage.runs(event) >= 4, "too few runs had {event:?}:\n{}", summary.coverage);
    }
}

#[test]
fn sixty_seeds_pass_in_the_oldest_format_or_across_its_upgrade() {
    let summary = run_many(3000..3060, 4, 3, secs(300));
    let failures: Vec<_> = summary.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(summary.coverage.runs("upgrade: ended amid faults") >= 8, "{}", summary.coverage);
}

/// Further seeds run for as long as some ending has not come.
#[test]
fn sixteen_seeds_of_two_sites_pass_and_end_in_every_way() {
    let mut missing = vec![
        "switched",
        "promoted with writes unsent",
        "rejoined with no divergence",
        "--overwrite refused",
        "a fault at the far site",
        "a `recover`",
        "the target has had a mishap",
        "a standby promoted",
        "a standby read between installs",
    ];
    let mut seeds = (300..).filter(|&seed| has_two_sites(seed));
    for count in [16, 8, 8, 8] {
        let (seeds, threads) = (Vec::from_iter(seeds.by_ref().take(count)), std::thread::available_parallelism());
        let summary = run_many(seeds.into_iter(), threads.map_or(2, usize::from).min(4), 3, secs(600));
        let failures: Vec<_> = summary.failures.iter().map(ToString::to_string).collect();
        assert!(failures.is_empty(), "{}", failures.join("\n"));
        missing.retain(|event| summary.coverage.runs(&format!("sites: {event}")) == 0);
        if missing.is_empty() {
            return;
        }
    }
    panic!("no run had {missing:?}");
}

#[test]
fn sixty_seeds_of_missed_moves_pass_and_end_in_either_way() {
    let summary = run_many((300..).filter(|&seed| has_missed_moves(seed)).take(60), 4, 3, secs(300));
    let failures: Vec<_> = summary.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    for event in ["a value retained", "recovered", "an old name erased"] {
        assert!(summary.coverage.runs(&format!("moves: {event}")) >= 5, "too few had {event:?}:\n{}", summary.coverage);
    }
}

#[test]
fn a_run_of_two_sites_replays_exactly() {
    let seed = (0..).find(|&seed| has_two_sites(seed)).unwrap();
    let elsewhere = std::thread::spawn(move || run(seed));
    assert_eq!(run(seed), elsewhere.join().unwrap());
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 1000..1010 {
        let elsewhere = std::thread::spawn(move || run(seed));
        assert_eq!(run(seed), elsewhere.join().unwrap());
    }
    assert_ne!(run(1000), run(1001));
}

#[test]
fn runs_with_front_ends_replay_exactly() {
    let mut replayed = Coverage::default();
    let events =
        ["large: stored", "access: a key in use was revoked", "s3: a race was lost", "s3: a write was repeated"];
    for seed in (1000..).filter(|&seed| has_front_ends(seed)).take(100) {
        let elsewhere = std::thread::spawn(move || run(seed));
        let (digest, coverage) = run(seed).unwrap();
        replayed.merge(&coverage);
        assert_eq!(Ok((digest, coverage)), elsewhere.join().unwrap());
        if events.iter().all(|event| replayed.runs(event) >= 2) {
            return;
        }
    }
    panic!("too few runs had {events:?}:\n{replayed}");
}

/// Set `INDEX_SEEDS` to run more. The last seed is logged.
#[test]
fn the_real_index_survives_torn_writes() {
    let mut coverage = Coverage::default();
    let seeds = std::env::var("INDEX_SEEDS").map_or(300, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let log = || tracing::subscriber::set_default(logger(tracing::Level::INFO).with_test_writer().finish());
        let _log = (seed + 1 == seeds).then(log);
        println!("seed {seed}");
        coverage.merge(&run_index(Dice::new(seed)).1);
    }
    for event in ["killed in a change", "a failed commit was kept", "a merge half done", "a merge ended", "salvaged"] {
        assert!(coverage.runs(&format!("index: {event}")) >= 15, "too few runs had {event:?}:\n{coverage}");
    }
}
