//! Stand-ins, and the rule for when a member may go.

use oncekv_model::values::{NO_LOSS, REBUILT, StandIns, TWO_STAND_INS, ValueFlaw};

fn found(flaw: Option<ValueFlaw>) -> Vec<&'static str> {
    let (mut found, states) = StandIns { flaw }.check();
    println!("{flaw:?}: {states} states; {found:?}");
    found.sort_by_key(|(name, _)| *name);
    found.into_iter().map(|(name, _)| name).collect()
}

#[test]
fn no_value_is_lost_though_stand_ins_make_a_majority() {
    assert_eq!(found(None), [REBUILT, TWO_STAND_INS]);
}

#[test]
fn each_looser_rule_for_stand_ins_loses_a_value() {
    use ValueFlaw::*;
    for flaw in [VoteCountsAsCopy, StandInAlwaysGoes, NoCheckpoint, FullMemberAlwaysGoes] {
        assert!(found(Some(flaw)).contains(&NO_LOSS), "{flaw:?}");
    }
}
