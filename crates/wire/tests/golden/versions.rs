//! Kept versions, in format 5.

use crate::requests::item;
use oncekv_golden::{Golden, samples::*};
use oncekv_types::{Item, Keep, Scan, VersionId, VersionInfo};
use oncekv_wire::Clause;

#[test]
fn versions() {
    let mut golden = Golden::default();
    let info = VersionInfo {
        is_client_s: false,
        is_named: true,
        most_older: 1,
        is_marker: false,
        shared_bytes: 2,
        replaced_unix_ms: Some(3),
        first_version: Some(UNIQUE),
        order: None,
        staged: None,
        first_stamp: None,
    };
    let kept = Item { versioning: Some(info.into()), ..item() };
    let keep = Some(Keep { every_s: Some(600), is_suspended: true, restores: Some(UNIQUE), ..Keep::default() });
    golden.record(kept.position(&key())).record(kept).record(key().at(VersionId::Named(UNIQUE)));
    golden.record(Clause { read_version: Some((key(), UNIQUE)), keep, is_transfer: true, ..Clause::new(key()) });
    golden.record(Scan::of_versions(span()));
    golden.variants([VersionId::Null, VersionId::Named(UNIQUE)]);
    insta::assert_snapshot!(golden);
}

#[test]
fn a_base_that_has_moved() {
    let mut golden = Golden::default();
    golden.record(Clause { is_transfer: true, marks_base: true, ..Clause::new(key()) });
    golden.record(oncekv_types::Stamped { has_moved_base: true, ..Default::default() });
    insta::assert_snapshot!(golden);
}

#[test]
fn the_mark_of_a_client_s_version_keeps_its_bytes() {
    let mut golden = Golden::default();
    golden.record(VersionInfo { first_version: Some(UNIQUE), is_client_s: true, ..VersionInfo::default() });
    insta::assert_snapshot!(golden);
}

#[test]
fn what_a_rule_keeps_in_format_6() {
    let mut golden = Golden::default();
    golden.record(Keep { is_of_format_6: true, ..Keep::default() });
    insta::assert_snapshot!(golden);
}

#[test]
fn an_expiry_under_suspension() {
    let mut golden = Golden::default();
    golden.record(Keep { is_suspended: true, is_of_format_6: true, is_expiry: true, ..Keep::default() });
    insta::assert_snapshot!(golden);
}

#[test]
fn the_version_of_a_value_that_is_brought_back() {
    let mut golden = Golden::default();
    golden.record(UNIQUE.brought_back(oncekv_types::Version::default()));
    insta::assert_snapshot!(golden);
}

#[test]
fn a_scan_of_the_versions_of_some_keys() {
    let mut golden = Golden::default();
    golden.record(Scan { keys: Some(span()), ..Scan::of_versions(span()) });
    let size = oncekv_types::PageSize { entries: 1, values: false, room_bytes: 2 };
    let (versions, keys) = (Some(true), Some(span()));
    golden.record(oncekv_wire::Op::ReadPart {
        part: UNIQUE,
        span: span(),
        folders: None,
        size,
        is_first: true,
        since: None,
        versions,
        keys,
    });
    insta::assert_snapshot!(golden);
}

#[test]
fn a_change_of_tags_in_format_8() {
    let mut golden = Golden::default();
    golden.record(Keep { continues: true, ..Keep::default() });
    insta::assert_snapshot!(golden);
}
