//! Fixed seeds of the random simulation.

use oncekv_sim::{run, run_many, secs};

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
        "range: copy of the changed keys only",
        "disk: checkpoint",
        "disk: punch",
        "disk: remove a file",
        "disk: new sorted file",
        "node: KiB caught up or repaired",
        "node: KiB rewritten by cleanup",
        "node: damaged value found",
        "answer: unknown",
        "answer: later page",
    ] {
        assert!(summary.coverage.runs(event) >= 15, "too few runs had {event:?}:\n{}", summary.coverage);
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 1000..1010 {
        let elsewhere = std::thread::spawn(move || run(seed));
        assert_eq!(run(seed), elsewhere.join().unwrap());
    }
    assert_ne!(run(1000), run(1001));
}
