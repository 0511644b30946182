//! Damage to the journal that leaves no broken header behind.

use crate::rig::{Image, MIB, Rig};
use oncekv_storage::{
    Inspection, Settings,
    disk::{FileId, LostSpan},
};
use oncekv_types::checksum;

/// The journal has all of its puts.
fn with_puts() -> Rig {
    let mut rig = Rig::new(Settings::new(64 * MIB));
    rig.settle();
    (0..20).for_each(|number| assert!(rig.put([number], 5000)));
    rig
}

fn damage(rig: &Rig, change: impl FnOnce(&mut Vec<u8>)) {
    change(rig.disk.image().files.get_mut(&FileId::Journal).unwrap());
}

fn faults(rig: &Rig) -> u64 {
    let mut inspection = Inspection::default();
    inspection.run(&*rig.disk, |_| {}).unwrap();
    inspection.faults
}

/// Returns whether the store knows that it has lost batches.
fn reboot(rig: &mut Rig) -> bool {
    rig.disk.image().witness = None;
    rig.reopen().unwrap();
    rig.store.has_lost_batches()
}

/// Takes the last field off each header, as releases up to 0.4.0 wrote them: they name no checkpoint.
fn age_headers(journal: &mut [u8]) {
    const ARRAY_OF_7: u8 = 0x87;
    for at in (0..journal.len()).step_by(4096) {
        let header = &mut journal[at..];
        let body_bytes = u32::from_le_bytes(header[16..20].try_into().unwrap());
        if header[20] == ARRAY_OF_7 {
            assert!(header[19 + body_bytes as usize] < 24, "the checkpoint's number takes more than a byte");
            header[16..20].copy_from_slice(&(body_bytes - 1).to_le_bytes());
            header[20] -= 1;
            let sum = checksum(&header[16..19 + body_bytes as usize]);
            header[8..16].copy_from_slice(&sum.to_le_bytes());
        }
    }
}

#[test]
fn an_index_that_is_older_than_the_journal_of_an_earlier_release_is_damage_and_a_current_one_is_not() {
    for is_old in [false, true] {
        let mut rig = Rig::new(Settings { annex_above_bytes: u64::MAX, ..Settings::new(64 * MIB) });
        assert!(rig.put(0..20, 50_000));
        rig.checkpoint();
        let copied = rig.disk.image().rows.0.clone();
        for _ in 0..6 {
            rig.checkpoint();
            assert!(rig.put(0..20, 50_000));
        }
        if is_old {
            rig.disk.image().rows.0 = copied;
        }
        damage(&rig, |journal| age_headers(journal));
        assert_eq!(reboot(&mut rig), is_old);
        rig.store.audit().unwrap();
    }
}

/// In the lost span, the rows are gone or from the past.
#[test]
fn an_index_that_is_older_than_the_journal_of_an_earlier_release_is_damage_though_it_has_lost_rows() {
    let tables = [("x", "y"), ("k", "l"), ("s", "t")];
    for ((start, end), is_old, has_past_rows) in itertools::iproduct!(tables, [false, true], [false, true]) {
        let mut rig = Rig::new(Settings { annex_above_bytes: u64::MAX, ..Settings::new(64 * MIB) });
        assert!(rig.put(0..20, 50_000));
        rig.checkpoint();
        let past = rig.disk.image().rows.0.clone();
        for _ in 0..6 {
            rig.checkpoint();
            assert!(rig.put(0..20, 50_000));
        }
        let lost = LostSpan { start: start.into(), end: end.into() };
        let mut rows = if is_old { past.clone() } else { rig.disk.image().rows.0.clone() };
        rows = rows.into_iter().filter(|(row, _)| !row.starts_with(&lost.start)).collect();
        rows.extend(past.into_iter().filter(|(row, _)| has_past_rows && row.starts_with(&lost.start)));
        rows.insert(lost.key(), Default::default());
        rig.disk.image().rows.0 = rows;
        damage(&rig, |journal| age_headers(journal));
        assert_eq!(reboot(&mut rig), is_old, "{lost:?}, {has_past_rows}");
    }
}

#[test]
fn zeros_and_cuts_show_with_no_witness() {
    let changes: [fn(&mut Vec<u8>); 3] = [|all| all.fill(0), |all| all[40_960..].fill(0), |all| all.truncate(40_960)];
    for change in changes {
        let mut rig = with_puts();
        damage(&rig, change);
        rig.disk.image().witness = None;
        assert!(faults(&rig) > 0 && reboot(&mut rig));
    }
}

#[test]
fn the_loss_of_only_the_last_headers_shows_with_no_witness_once_the_log_has_been_marked() {
    let changes: [fn(&mut Vec<u8>); 2] = [|all| all[40_960..MIB as usize].fill(0), |all| all[19 * 4096 + 30] ^= 1];
    for change in changes {
        let mut rig = with_puts();
        rig.tick();
        damage(&rig, change);
        rig.disk.image().witness = None;
        assert!(faults(&rig) > 0 && reboot(&mut rig));
    }
}

/// The copy has the seal, and looks as a power cut at its time would have left it.
#[test]
fn an_earlier_copy_in_the_journal_s_place_shows_with_no_witness() {
    let mut rig = with_puts();
    let earlier = rig.disk.image().files[&FileId::Journal].clone();
    assert!(rig.put(20..30, 5000));
    rig.tick();
    damage(&rig, |all| *all = earlier);
    assert!(reboot(&mut rig), "it went unseen");
}

#[test]
fn a_mark_that_is_torn_short_or_missing_shows_no_loss() {
    let changes: [fn(&mut Image); 3] = [
        |image| image.files.get_mut(&FileId::Mark).unwrap()[21] ^= 0x20,
        |image| image.files.get_mut(&FileId::Mark).unwrap().clear(),
        |image| _ = image.files.remove(&FileId::Mark),
    ];
    for change in changes {
        let mut rig = with_puts();
        rig.tick();
        change(&mut rig.disk.image());
        assert!(faults(&rig) == 0 && !reboot(&mut rig));
    }
}

/// As when release 0.3.0, which leaves the file alone, has run in between.
#[test]
fn a_mark_from_an_earlier_run_shows_no_loss() {
    let mut rig = with_puts();
    let before = rig.disk.image().clone();
    assert!(rig.put(20..30, 5000));
    rig.tick();
    let mark = std::mem::replace(&mut *rig.disk.image(), before).files.remove(&FileId::Mark).unwrap();
    assert!(!reboot(&mut rig));
    rig.disk.image().files.insert(FileId::Mark, mark);
    assert!(!reboot(&mut rig));
}

/// As when a folder of release 0.3.0 is opened on a full file system.
#[test]
fn a_store_with_no_room_for_the_mark_does_without_until_its_next_start() {
    let mut rig = with_puts();
    rig.disk.image().files.remove(&FileId::Mark);
    for is_full in [true, false] {
        rig.checkpoint();
        rig.disk.image().is_full = is_full;
        assert!(!reboot(&mut rig));
        rig.disk.image().is_full = false;
        rig.tick();
        assert!(rig.put([20], 5000));
        rig.store.hurry_mark();
        rig.settle();
        assert_eq!(rig.store.marked(), rig.store.synced());
        assert_eq!(rig.disk.image().files.contains_key(&FileId::Mark), !is_full);
    }
}

#[test]
fn a_torn_mark_leaves_the_one_before() {
    for torn in [0, 4096] {
        let mut rig = with_puts();
        for number in 20..22 {
            assert!(rig.put([number], 5000));
            rig.store.hurry_mark();
            rig.settle();
            assert_eq!(rig.store.marked(), rig.store.synced());
        }
        rig.disk.image().files.get_mut(&FileId::Mark).unwrap()[torn..][..512].fill(7);
        damage(&rig, |all| all[20 * 4096..MIB as usize].fill(0));
        assert!(reboot(&mut rig));
    }
}

#[test]
fn an_inspection_misses_no_batch_that_the_witness_knows() {
    let rig = with_puts();
    assert_eq!(faults(&rig), 0);
    damage(&rig, |all| all[40_960..MIB as usize].fill(0));
    assert_eq!(faults(&rig), 1);
}

#[test]
fn a_running_store_seals_its_journal_again_once_it_needs_none_of_it() {
    let mut rig = with_puts();
    damage(&rig, |all| all.fill(0));
    (0..150).for_each(|_| rig.tick());
    assert!(!reboot(&mut rig));
    rig.assert_all_readable();
    assert_eq!(rig.store.view().keys(&oncekv_types::Span::all()).count(), 20);
}

#[test]
fn neither_a_purge_nor_another_length_breaks_the_seal() {
    let mut rig = with_puts();
    rig.store.start_erasing(oncekv_storage::disk::Scope::all());
    (0..20).for_each(|_| rig.tick());
    assert_eq!(rig.store.erasing(), oncekv_storage::Erasing::Finished);
    for journal_bytes in [4 * MIB, 2 * MIB, 3 * MIB, 3 * MIB] {
        rig.settings.journal_bytes = journal_bytes;
        assert!(!reboot(&mut rig));
        rig.settle();
    }
}
