//! What nodes tell each other of their room and their purges, from release 0.6.0 on.

use oncekv_golden::{Golden, samples::*};
use oncekv_service::NodeMetrics;
use oncekv_types::{DiskMetrics, FolderDigest, PurgedFolders, Stamp, Stamps, format};
use oncekv_wire::Vitals;

#[test]
fn room_for_rows_and_reasons_to_expire_late() {
    let mut golden = Golden::default();
    golden.record(Vitals { row_room_bytes: Some(1), ..Vitals::default() });
    let disk = DiskMetrics { lacking_bytes: Some(2), overcommitted_bytes: Some(3), ..DiskMetrics::default() };
    golden.record(NodeMetrics {
        disk,
        has_unconfirmed_rules: Some(true),
        expiry_lag_seconds: Some(4),
        ..NodeMetrics::default()
    });
    insta::assert_snapshot!(golden);
}

#[test]
fn room_for_growth() {
    let mut golden = Golden::default();
    golden.record(Vitals { growth_room_bytes: Some(1), ..Vitals::default() });
    golden.record(Vitals { presence: Some(oncekv_types::PresenceId(1)), ..Vitals::default() });
    insta::assert_snapshot!(golden);
}

#[test]
fn drives() {
    let mut golden = Golden::default();
    golden.record(Vitals { lacks_drive: Some(true), ..Vitals::default() });
    golden.record(oncekv_wire::Op::FetchUnlessBusy(vec![(key(), UNIQUE)], 2));
    insta::assert_snapshot!(golden);
}

#[test]
fn room_that_leaves_entries_out() {
    let mut golden = Golden::default();
    golden.record(Vitals { lacks_entries: Some(true), ..Vitals::default() });
    insta::assert_snapshot!(golden);
}

#[test]
fn checked_bases() {
    let mut golden = Golden::default();
    golden.record(oncekv_wire::Op::CheckBases(key(), vec![UNIQUE]));
    insta::assert_snapshot!(golden);
}

#[test]
fn purged_folders() {
    let (mut golden, folders) = (Golden::default(), vec![(Stamp(2), FolderDigest::around(&span()))]);
    let purged = format::decode::<PurgedFolders>(&format::encode(&(Stamp(1), folders))).unwrap();
    golden.record(Stamps { purged: Some(purged), ..Stamps::default() });
    insta::assert_snapshot!(golden);
}
