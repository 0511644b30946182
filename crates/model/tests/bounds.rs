//! Bounds small enough for every test run. Each is written as the arguments of `oncekv-model`.

use clap::Parser;
use oncekv_model::{Bounds, Verdict, sometimes::*};

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    bounds: Bounds,
}

fn check(arguments: &str) -> Verdict {
    let threads = std::thread::available_parallelism().map_or(2, usize::from);
    Arguments::parse_from(["model"].into_iter().chain(arguments.split_whitespace())).bounds.check(threads)
}

#[track_caller]
fn holds(arguments: &str, reaches: &[&str]) {
    let verdict = check(arguments);
    println!("{:>10} states: {arguments}", verdict.states);
    assert_eq!(verdict.counterexample, None, "{arguments}");
    assert!(reaches.iter().all(|name| verdict.reached.contains(name)), "{arguments} reaches {:?}", verdict.reached);
}

#[test]
fn a_predecessor_does_no_harm() {
    holds("", &[FENCED]);
}

#[test]
fn nor_while_a_voter_is_suspended() {
    holds("--changes suspend --steps 2 --writes 0 --replica 1", &[FENCED, WITHOUT_NON_VOTER, LAST_CHANGE]);
}

#[test]
fn nor_while_a_member_is_replaced() {
    holds("--changes repair --elections 0 --writes 0 --replica 0", &[FENCED, WITHOUT_NON_VOTER, LAST_CHANGE]);
}

#[test]
fn the_model_finds_each_flaw() {
    for arguments in [
        "--flaw no-fence",
        "--flaw suspend-in-one-step --replica 1",
        "--flaw vouch-again --parkings 1 --writes 0 --replica 1",
    ] {
        assert!(check(arguments).counterexample.is_some(), "{arguments} passes");
    }
}
