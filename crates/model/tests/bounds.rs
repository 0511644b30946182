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
fn a_predecessor_does_no_harm_while_a_voter_is_suspended() {
    holds("--changes suspend --steps 2 --writes 0 --replica 1", &[FENCED, WITHOUT_NON_VOTER, LAST_CHANGE]);
}

#[test]
fn a_predecessor_does_no_harm_while_a_member_is_replaced() {
    holds("--changes repair --elections 0 --writes 0 --replica 0", &[FENCED, WITHOUT_NON_VOTER, LAST_CHANGE]);
}

#[test]
fn a_predecessor_does_no_harm_when_a_learner_joins_the_voters_and_nobody_leaves() {
    holds("--changes join --elections 0 --writes 0 --replica 2", &[FENCED, WITHOUT_NON_VOTER, LAST_CHANGE]);
}

#[test]
fn a_predecessor_does_no_harm_when_a_fourth_voter_is_suspended_and_later_replaces_another() {
    holds("--changes shed --elections 0 --writes 0 --replica 2", &[FENCED, LAST_CHANGE]);
}

#[test]
fn a_predecessor_does_no_harm_when_a_replica_parks() {
    holds("--parkings 1 --replica 1 --writes 0 --elections 0", &[FENCED, BY_TRUSTEE]);
    holds("--parkings 1 --forks 0", &[BY_TRUSTEE]);
}

#[test]
fn a_predecessor_does_no_harm_when_a_trustee_releases_a_parked_replica() {
    holds("--parkings 1 --releases 1 --replica 1 --writes 0 --elections 0", &[FENCED, BY_TRUSTEE, AS_RELEASED]);
}

#[test]
fn replicas_that_know_of_their_losses_forget_no_commit() {
    holds("--forks 0 --losses 2", &[HELD_BY_GAPS]);
}

#[test]
fn empty_disks_forget_no_commit() {
    holds("--forks 0 --wipes 2", &[HELD_BY_GAPS]);
}

#[test]
fn copies_that_any_node_can_prove_old_forget_no_commit() {
    holds("--forks 0 --rollbacks 2", &[HELD_BY_GAPS]);
    holds("--forks 0 --rollbacks 2 --copies 1 --elections 0", &[HELD_BY_GAPS]);
}

#[test]
fn one_copy_forgets_no_commit_though_no_node_outside_its_range_answers() {
    holds("--forks 0 --rollbacks 1 --reboots 1 --flaw ask-only-members", &[]);
}

#[test]
fn going_on_without_an_excused_voter_loses_nothing() {
    holds("--forks 0 --reboots 2 --excuses 2 --writes 0", &[EXCUSED]);
    holds("--forks 0 --losses 1 --reboots 1 --excuses 2 --writes 0", &[EXCUSED]);
}

#[test]
fn a_disk_that_was_copied_before_an_excuse_does_no_harm_after_it() {
    holds("--reboots 1 --excuses 1 --writes 0", &[EXCUSED, FENCED]);
    holds("--parkings 1 --excuses 1 --replica 1 --writes 0", &[EXCUSED, BY_TRUSTEE]);
}

#[test]
fn a_disk_that_a_move_has_left_with_its_witness_does_no_harm() {
    holds("--old-witness", &[FENCED, RETURNED]);
    holds("--old-witness --excuses 1", &[EXCUSED, FENCED]);
    holds("--old-witness --reboots 1 --excuses 1 --writes 0", &[EXCUSED, FENCED, RETURNED]);
    holds("--old-witness --changes grow --replica 0 --elections 2", &[FENCED, LAST_CHANGE]);
}

#[test]
fn an_excuse_loses_nothing_after_a_start_on_a_bare_mount_point() {
    holds("--bare --reboots 2 --excuses 1 --writes 0 --replica 1", &[EXCUSED, FENCED]);
}

#[test]
fn a_disk_from_when_its_replica_was_alone_does_no_harm() {
    holds("--changes grow --replica 0 --elections 2", &[FENCED, LAST_CHANGE]);
}

#[test]
fn relays_and_giving_way_lose_nothing() {
    holds("--forks 0 --reboots 1 --relays 1 --spoils 1 --reviews 1 --replica 0", &[RELAYED, GAVE_WAY, FLOOR_SINKS]);
    holds("--forks 0 --relays 1 --spoils 1 --reviews 1", &[RELAYED, GAVE_WAY]);
}

#[test]
fn an_entry_that_only_the_followers_have_synced_is_not_lost() {
    holds("--tails 1 --replica 1", &[UNSYNCED, FENCED]);
    holds("--tails 1 --forks 0 --spoils 1 --reviews 1", &[UNSYNCED, GAVE_WAY]);
}

#[test]
fn the_model_finds_each_flaw() {
    for arguments in [
        "--flaw no-fence",
        "--flaw suspend-in-one-step --replica 1",
        "--flaw vouch-again --parkings 1 --writes 0 --replica 1",
        "--flaw anyone-releases --parkings 1 --releases 1 --writes 0 --replica 1",
        "--flaw release-any-disk --parkings 1 --releases 1 --writes 0 --replica 1",
        "--flaw ignore-gaps --forks 0 --losses 2",
        "--flaw empty-without-gap --forks 0 --wipes 2",
        "--flaw ask-only-members --forks 0 --rollbacks 2",
        "--flaw judge-only-in-doubt --forks 0 --rollbacks 2",
        "--flaw excuse-beside-gaps --forks 0 --losses 1 --excuses 1",
        "--flaw excuse-trustee --parkings 1 --excuses 1 --replica 1 --writes 0",
        "--flaw excuse-replaced-disk --bare --reboots 1 --excuses 1 --replica 1 --writes 0",
        "--flaw no-leap --bare --reboots 2 --excuses 1 --replica 1 --writes 0",
        "--flaw trust-old-witness --old-witness --excuses 1 --writes 0",
        "--flaw trust-old-witness --old-witness --changes grow --replica 0 --elections 2",
        "--flaw any-voter-confirms --old-witness --excuses 1 --writes 0",
        "--flaw trust-alone --changes grow --replica 0",
        "--flaw give-way-unasked --forks 0 --spoils 1",
        "--flaw relay-overwritten --forks 0 --relays 1",
        "--flaw ack-without-fence --tails 1 --replica 1",
        "--flaw ask-once --tails 1 --forks 0 --spoils 1 --reviews 1",
    ] {
        assert!(check(arguments).counterexample.is_some(), "{arguments} passes");
    }
}
