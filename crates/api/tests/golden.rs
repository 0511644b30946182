//! The notes that a copy stores.

use oncekv_api::copy::*;
use oncekv_golden::{Golden, samples::*};
use oncekv_types::{Cursor, NodeId, Point, Stamp};

#[test]
fn a_copy_s_notes() {
    let (mut golden, point) = (Golden::default(), |stamp| Point::remembered_after(Stamp(stamp)));
    let divergences = [
        Divergence::Unrelated,
        Divergence::TargetChanged,
        Divergence::SourceLostWrites,
        Divergence::Unlocked,
        Divergence::EarlierMirror,
    ];
    let joining = State::Joining { overwrites: true };
    let cut = RoundCut::Open { cursor: Cursor { node: NodeId(1), scan: UNIQUE, next: key() }, budget_ms: 2 };
    golden.variants([Origin::Cluster([1; 16]), Origin::Backups]).variants(divergences);
    golden.variants([joining, State::Following, State::Diverged(divergences[1]), State::Promoting, State::Promoted]);
    golden.variants([cut.clone(), RoundCut::Missing]);
    golden.variants([SourceState::Cut(point(1)), SourceState::Backup("b".into())]);
    let plan = Plan {
        cut: Some(cut),
        starts: vec![key()],
        source_seen: Some(point(4)),
        target_seen: Some(point(5)),
        seal: Some(Seal { round: 6, gives: Some(SourceState::Cut(point(7))), unix_ms: Some(8) }),
        installed_unix_ms: Some(9),
        settings: Some((10, 11)),
        base: Some(Base { source: SourceState::Backup("b".into()), target: point(12) }),
        ..Plan::new(Origin::Backups, 1, 2, 3)
    };
    let part = Part {
        generation: 1,
        number: 2,
        process: Some(3),
        round: 4,
        is_whole: true,
        first_round: 5,
        staged: 6,
        installed: 7,
        since: Some(point(8)),
        seen: Some(point(9)),
        backlog: Some(Backlog { from: key(), began: point(10), stamps: None }),
        stamps: None,
        serial: None,
    };
    let chunk = SettingsChunk { id: 1, round: 2, number: 3, bytes: "{}".into() };
    golden.variants([Note::Plan(plan.into()), Note::Part(part.into()), Note::Heartbeat(1), Note::Settings(chunk)]);
    let pieces_seen = Some(Recoveries { eras: 2, greatest: (3, Stamp(4)) });
    golden.record(Plan { installed: 1, pieces_seen, ..Plan::new(Origin::Backups, 1, 2, 3) });
    golden.record(Plan {
        due_settings: Some(DueSettings { id: 4, follows_rows: true }),
        staged_settings: Some(5),
        settings_seen: Some(6),
        took_over: Some((Origin::Cluster([7; 16]), 8)),
        only_removes: false,
        has_refused_settings: false,
        ..Plan::new(Origin::Backups, 1, 2, 3)
    });
    golden.record(Plan { lacks_unconfirmed: true, ..Plan::new(Origin::Backups, 1, 2, 3) });
    let stamps = Some(vec![(1, Stamp(2))]);
    let backlog = Some(Backlog { from: key(), began: point(3), stamps: stamps.clone() });
    golden.record(Part { backlog, stamps, serial: Some(4), ..Part::default() });
    insta::assert_snapshot!(golden);
}
