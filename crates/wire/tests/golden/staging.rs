//! A copy's rows, in format 7.

use crate::requests::item;
use oncekv_golden::{Golden, samples::*};
use oncekv_types::*;

const ORDER: Order = Order { stamp: Stamp(1), is_marker: true };

pub fn stage() -> Box<Stage> {
    let row = Row {
        version: UNIQUE,
        first_version: Unique { serial: 1, ..UNIQUE },
        is_named: true,
        size_bytes: 2,
        modified_unix_ms: 3,
        shares_date: false,
        replaced_unix_ms: Some(4),
        rules: 5.try_into().ok(),
        attributes: attributes(),
    };
    let (packing, base) = (Packing::Compressed, Some(Mirrored::with_base(UNIQUE)));
    let content = Some(Content { blob: Value::default(), fingerprint: FINGERPRINT, packing, base });
    let guard = Some(Guard { key: key(), fingerprint: FINGERPRINT, digest: None }.into());
    Stage { ticket: Stamp(6), round: 7, order: Some(ORDER), row: Some(row), content, guard }.into()
}

pub fn install() -> Box<Install> {
    Install::new(span(), Point::default(), Installing::UpTo(1)).into()
}

#[test]
fn staged_rows() {
    let mut golden = Golden::default();
    golden.variants([Packing::Plain, Packing::Compressed, Packing::Delta { spent_bytes: 1, sketch: None }]);
    golden.variants([
        Installing::UpTo(1),
        Installing::IfAbsent { round: 2, since: Stamp(3) },
        Installing::Drop,
        Installing::Purge,
    ]);
    golden.variants([Installed::Step { keys: 1, next: key() }, Installed::Stale, Installed::Lost]);
    golden.record(Outcome::NotMirrored(MirrorRefusal::LacksValue));
    golden.record([key().staged_row(None), key().staged_row(Some(ORDER)), key().history_tombstone()]);
    golden.record(
        Key::user(&"k".repeat(MAX_KEY_BYTES - 2)).unwrap().padded_staged_row().raw()[MAX_KEY_BYTES - 2..].to_vec(),
    );
    let (order, staged) = (Some(Stamp(1)), Some(Staging { round: 2, is_removal: true }));
    let tail = Tail {
        version: UNIQUE,
        fingerprint: FINGERPRINT,
        patches: b"\n"[..].into(),
        checksum: Some(3),
        claimed_checksum: None,
    };
    let versioning = Some(VersionInfo { order, staged, ..VersionInfo::default() }.into());
    golden.record(Item { tail: Some(tail.into()), versioning, ..item() });
    let row_horizons =
        Some(RowHorizons { history: Stamp(1), staged: Stamp(3), has_staged: true, ..Default::default() });
    golden.record(Stamps { row_horizons, greatest_order: Some(Stamp(2)), ..Stamps::default() });
    golden.record(VersionInfo { first_stamp: Some(Stamp(4)), ..VersionInfo::default() });
    insta::assert_snapshot!(golden);
}
