//! Stand-ins, and the rule for when a member may go.

use oncekv_model::values::{NO_LOSS, REBUILT, StandIns, TWO_STAND_INS, ValueFlaw};

fn found(flaw: Option<ValueFlaw>) -> Vec<&'static str> {
    let (mut found, states) = StandIns { flaw }.check();
    println!("{flaw:?}: {states} states; {found:?}");
    found.sort_by_key(|(name, _)| *name);
    found.into_iter().map(|(name, _)| name).collect()
}

#[test]
fn no_value_is_lost_if_a_member_goes_only_beside_two_full_copies() {
    assert_eq!(found(None), [REBUILT, TWO_STAND_INS]);
}

#[test]
fn each_looser_rule_for_when_a_member_may_go_loses_a_value() {
    for flaw in [ValueFlaw::VoteCountsAsCopy, ValueFlaw::DeadAlwaysGoes, ValueFlaw::IncompleteAlwaysGoes] {
        assert!(found(Some(flaw)).contains(&NO_LOSS), "{flaw:?}");
    }
}
