//! The records of moves. Format 7.

use oncekv_golden::{Golden, samples::*};
use oncekv_types::{Destination, Key, Move, MoveName, RowHorizons, Stamp};
use oncekv_wire::{Clause, Deed};

pub fn destination() -> Destination {
    Destination { key: key(), version: UNIQUE, began: Stamp(1), had_by: None }
}

pub fn moved() -> Move {
    Move { from: key().successor(), version: UNIQUE, stamp: Stamp(2), to: destination() }
}

pub fn name() -> MoveName {
    moved().name()
}

#[test]
fn the_record_of_a_move() {
    let mut golden = Golden::default();
    golden.record(moved()).record(Key::retained(UNIQUE));
    golden.record(Clause { deed: Deed::Delete, moves_to: Some(destination().into()), ..Clause::new(key()) });
    let (term, moved) = (oncekv_types::Term(1), Some(moved().into()));
    golden.record(oncekv_wire::Entry { term, command: "c".into(), value: None, kept: false, moved });
    golden.record(RowHorizons { has_moves: true, ..RowHorizons::default() });
    golden.record(RowHorizons { last_unrecorded_move: Stamp(5), ..RowHorizons::default() });
    golden.record(Destination { had_by: Some(Stamp(3)), ..destination() });
    let kept_moves = Some(oncekv_types::KeptMoves { began_after: Stamp(1), had_by: Stamp(3) });
    golden.record(RowHorizons { kept_moves, ..RowHorizons::default() });
    insta::assert_snapshot!(golden);
}

pub fn strays() -> oncekv_service::Strays {
    let (id, old_name, new_name) = (Key::retained(UNIQUE), key(), Key::END);
    let stray = oncekv_service::Stray { id, old_name, new_name, is_certain: true, stamp: oncekv_types::Stamp(2) };
    oncekv_service::Strays { found: vec![stray], undecided: 3, next: Some(key()) }
}

#[test]
fn the_steps_for_strays_keep_their_bytes() {
    use oncekv_service::StrayStep;
    let mut golden = Golden::default();
    golden.variants([
        StrayStep::List { from: key(), only_large: true },
        StrayStep::Give { id: Key::END, name: key() },
        StrayStep::Read(key()),
        StrayStep::Drop(key()),
    ]);
    insta::assert_snapshot!(golden);
}
