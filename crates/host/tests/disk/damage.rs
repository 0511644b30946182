//! Damage to the index is mended where its parity reaches, and beyond that costs only what was damaged.

use super::*;
use oncekv_types::format;
use std::{
    os::unix::fs::{FileExt, symlink},
    path::Path,
};

fn commit(disk: &RealDisk, changes: impl IntoIterator<Item = (Bytes, Option<Bytes>)>, model: &mut Model) {
    let changes = changes.into_iter().collect();
    apply(model, &changes);
    run(disk, Job::Commit(changes));
}

/// An old table of this many keys, and a newer one that overwrites or deletes every other.
fn two_tables(keys: u32) -> (Scratch, Model, [PathBuf; 2]) {
    let (scratch, mut model, mut random) = (Scratch::new(), Model::new(), StdRng::seed_from_u64(1));
    let disk = scratch.open().unwrap();
    run(&disk, Job::Create { file: FileId::Journal, len_bytes: 4096 });
    commit(&disk, (0..keys).map(|at| (key(at), Some(noise(&mut random, 40..80)))), &mut model);
    let newer = (0..keys).step_by(2).map(|at| (key(at), (at % 10 > 0).then(|| noise(&mut random, 40..80))));
    commit(&disk, newer, &mut model);
    disk.close();
    let mut tables = scratch.index_files(".table");
    tables.sort();
    (scratch, model, tables.try_into().unwrap())
}

fn overwrite(path: &Path, at: usize, bytes: &[u8]) {
    fs::File::options().write(true).open(path).unwrap().write_all_at(bytes, at as u64).unwrap();
}

fn read_all(scratch: &Scratch) -> Result<Model, DiskError> {
    contents(&*scratch.open()?.tables())
}

/// Checks that every key outside the lost spans is as it was. Returns the spans and the rows.
#[track_caller]
fn salvage(scratch: &Scratch, model: &Model) -> (Vec<LostSpan>, Model) {
    RealDisk::salvage(scratch.0.path(), None, || true).unwrap();
    let mut marks = read_all(scratch).unwrap();
    let rows = marks.split_off(&[LostSpan::TAG + 1][..]);
    let lost: Vec<LostSpan> = marks.keys().map(|key| format::decode(&key[1..]).unwrap()).collect();
    let is_trusted = |(key, _): &(&Bytes, _)| !lost.iter().any(|span| (&span.start..&span.end).contains(key));
    assert!(rows.iter().filter(is_trusted).eq(model.iter().filter(is_trusted)), "a row outside {lost:?} is wrong");
    assert_eq!(RealDisk::inspect_index(scratch.0.path()), Ok(Vec::new()));
    (lost, rows)
}

fn snapshot(scratch: &Scratch) -> BTreeMap<PathBuf, Vec<u8>> {
    scratch.index_files("").into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

fn put_back(scratch: &Scratch, files: &BTreeMap<PathBuf, Vec<u8>>) {
    scratch.index_files("").into_iter().for_each(|path| fs::remove_file(path).unwrap());
    files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
}

#[test]
fn a_flipped_bit_in_any_byte_of_a_table_is_mended() {
    let (scratch, model, [table, _]) = two_tables(80);
    let whole = fs::read(&table).unwrap();
    // A bit in each of sixteen pages at a time, which is all that the parity covers.
    for pages in (0..whole.len()).step_by(512).collect::<Vec<_>>().chunks(16) {
        for byte in 0..512 {
            pages.iter().for_each(|page| overwrite(&table, page + byte, &[whole[page + byte] ^ 1 << (byte % 8)]));
            assert!(read_all(&scratch).as_ref() == Ok(&model), "byte {byte} of the pages at {pages:?}");
            // No read reaches the parity itself, unless another page sends it there.
            assert!(pages[0] > 0 || fs::read(&table).unwrap() == whole, "byte {byte} stays damaged");
            overwrite(&table, 0, &whole);
        }
    }
}

/// A lookup goes by filters, which a read of all rows never looks at.
#[test]
fn no_damage_makes_a_lookup_give_a_wrong_answer() {
    let (scratch, model, tables) = two_tables(400);
    let whole = snapshot(&scratch);
    for (table, len_bytes) in tables.iter().flat_map(|table| [(table, 1), (table, 12_000)]) {
        for at in (0..whole[table].len() - len_bytes).step_by(499) {
            overwrite(table, at, &Vec::from_iter(whole[table][at..][..len_bytes].iter().map(|byte| !byte)));
            let opened = scratch.open();
            for key in (0..400).step_by(7).map(key) {
                match opened.as_ref().map_err(Clone::clone).and_then(|disk| disk.tables().get(&key)) {
                    Err(DiskError::IndexDamaged(_)) if len_bytes > 1 => {}
                    found => assert_eq!(found, Ok(model.get(&key).cloned()), "{len_bytes} bytes at {at}"),
                }
            }
            drop(opened);
            put_back(&scratch, &whole);
        }
    }
}

#[test]
fn the_scrub_mends_what_nobody_reads_and_brings_back_removed_files() {
    let (scratch, _, [old, new]) = two_tables(2000);
    let disk = scratch.open().unwrap();
    let whole = snapshot(&scratch);
    overwrite(&old, whole[&old].len() - 100, b"in the parity");
    fs::remove_file(new).unwrap();
    let deadline = Instant::now() + Duration::from_secs(60);
    // Should the scrub be late, an idle merge replaces both.
    while RealDisk::inspect_index(scratch.0.path()) != Ok(Vec::new()) {
        assert!(Instant::now() < deadline, "the damage stays");
        thread::sleep(Duration::from_millis(50));
    }
    assert_eq!(disk.check_index(), Ok(()));
}

#[test]
fn a_long_stretch_of_zeros_costs_only_the_keys_in_it() {
    let (scratch, model, tables) = two_tables(4000);
    let whole = snapshot(&scratch);
    for table in &tables {
        for at in (0..whole[table].len() - 12_000).step_by(5003) {
            overwrite(table, at, &[0; 12_000]);
            let read = read_all(&scratch);
            assert!(matches!(read, Err(DiskError::IndexDamaged(_))) || read.as_ref() == Ok(&model), "at {at}");
            let (lost, rows) = salvage(&scratch, &model);
            let doubted = lost.iter().map(|span| model.range(span.start.clone()..span.end.clone()).count());
            assert!(doubted.sum::<usize>() < 700 && rows.len() > model.len() - 350, "zeros at {at} cost {lost:?}");
            put_back(&scratch, &whole);
        }
    }
}

#[test]
fn an_index_in_which_a_read_has_met_damage_opens_only_after_a_salvage() {
    let (scratch, model, [old, _]) = two_tables(4000);
    overwrite(&old, 50_000, &[0; 40_000]);
    assert!(matches!(read_all(&scratch), Err(DiskError::IndexDamaged(_))));
    assert!(matches!(scratch.open(), Err(DiskError::IndexDamaged(damage)) if damage.table.is_some()));
    assert_eq!(salvage(&scratch, &model).0.len(), 1);
}

#[test]
fn a_truncated_table_keeps_its_front_and_a_missing_one_leaves_the_others() {
    let (scratch, model, [old, new]) = two_tables(4000);
    let whole = snapshot(&scratch);
    fs::write(&old, &whole[&old][..whole[&old].len() - 5000]).unwrap();
    assert!(read_all(&scratch).as_ref() == Ok(&model));
    assert_eq!(salvage(&scratch, &model).0, []);

    fs::write(&old, &whole[&old][..whole[&old].len() / 2]).unwrap();
    assert!(matches!(read_all(&scratch), Err(DiskError::IndexDamaged(_))));
    let (lost, _) = salvage(&scratch, &model);
    assert!(matches!(&lost[..], [span] if span.start > key(1900)), "{lost:?}");

    for damage in [|path: &Path| fs::remove_file(path).unwrap(), |path: &Path| fs::write(path, []).unwrap()] {
        put_back(&scratch, &whole);
        damage(&new);
        assert!(matches!(read_all(&scratch), Err(DiskError::IndexDamaged(_))));
        let (lost, rows) = salvage(&scratch, &model);
        assert_eq!((lost, rows.len()), (vec![LostSpan::all()], 4000));
    }
}

#[test]
fn another_table_under_the_same_name_is_not_believed() {
    let (scratch, model, [_, new]) = two_tables(100);
    let (_other, _, [_, stranger]) = two_tables(102);
    fs::copy(stranger, new).unwrap();
    assert!(matches!(read_all(&scratch), Err(DiskError::IndexDamaged(_))));
    assert_eq!(salvage(&scratch, &model).0, [LostSpan::all()]);
}

#[test]
fn damage_to_one_manifest_is_mended_and_without_both_the_tables_are_kept() {
    let (scratch, model, _) = two_tables(100);
    let copies = [".a", ".b"].map(|side| scratch.index_files(side).remove(0));
    let whole = fs::read(&copies[0]).unwrap();
    for bit in 0..60 * 8 {
        overwrite(&copies[bit % 2], bit / 8, &[whole[bit / 8] ^ 1 << (bit % 8)]);
        assert_eq!(read_all(&scratch).as_ref(), Ok(&model), "bit {bit}");
    }
    copies.iter().for_each(|copy| fs::write(copy, [0; 4096]).unwrap());
    assert!(matches!(scratch.open(), Err(DiskError::IndexDamaged(_))));
    assert_eq!(salvage(&scratch, &model), (vec![LostSpan::all()], model));

    fs::remove_dir_all(scratch.0.path().join("index")).unwrap();
    assert!(matches!(scratch.open(), Err(DiskError::IndexDamaged(_))));
    assert_eq!(salvage(&scratch, &Model::new()), (vec![LostSpan::all()], Model::new()));
}

#[test]
fn an_intact_manifest_that_cannot_be_decoded_stops_everything() {
    let (scratch, ..) = two_tables(100);
    for body in [&b"nonsense"[..], &[0x82, 3, 0x80]] {
        let checksum = oncekv_types::checksum(body).to_le_bytes();
        let sealed = [&(body.len() as u32).to_le_bytes(), &checksum[..], body].concat();
        fs::write(scratch.index_files(".a").remove(0), sealed).unwrap();
        let before = snapshot(&scratch);
        for error in [scratch.open().err(), RealDisk::salvage(scratch.0.path(), None, || true).err()] {
            assert!(matches!(error, Some(DiskError::Malformed(_))), "{error:?}");
        }
        assert!(snapshot(&scratch) == before);
    }
}

#[test]
fn nothing_is_given_up_while_the_device_is_out_of_reach() {
    let (scratch, model, [table, _]) = two_tables(100);
    let aside = scratch.0.path().join("aside");
    fs::rename(&table, &aside).unwrap();
    // Reading this gives EIO.
    symlink("/proc/self/mem", &table).unwrap();
    assert!(matches!(read_all(&scratch), Err(DiskError::Unreadable(_))));
    for checks in 0..4 {
        let left = std::cell::Cell::new(checks);
        assert!(RealDisk::salvage(scratch.0.path(), None, || left.replace(left.get() - 1) > 0).is_err());
    }
    fs::rename(&aside, &table).unwrap();
    assert_eq!(read_all(&scratch), Ok(model));
}

/// `tests/samples/index-2` never changes.
#[test]
fn an_index_of_format_2_is_read_through_its_parity() {
    let scratch = Scratch::new();
    let rows = (0..3000).map(|at| (key(at), (at % 7 > 0).then(|| Bytes::from((at % 5).to_string()))));
    let (sample, mut model) = (Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples/index-2"), Model::new());
    commit(&scratch.open().unwrap(), rows, &mut model);
    for path in scratch.index_files("") {
        fs::copy(sample.join(path.file_name().unwrap()), path).unwrap();
    }
    overwrite(&scratch.index_files(".table")[0], 1000, &[0; 6000]);
    assert_holds(&*scratch.open().unwrap().tables(), &model);
}

#[test]
fn from_format_4_on_any_three_percent_of_a_table_are_mended_even_without_a_manifest() {
    let (scratch, mut model, mut random) = (Scratch::new(), Model::new(), StdRng::seed_from_u64(1));
    let disk = scratch.open().unwrap();
    run(&disk, Job::Create { file: FileId::Journal, len_bytes: 4096 });
    commit(&disk, (0..7000).map(|at| (key(at), Some(noise(&mut random, 999..1000)))), &mut model);
    disk.close();
    let table = scratch.index_files(".table").remove(0);
    let damage = || {
        let sectors = fs::metadata(&table).unwrap().len() as usize / 512;
        (0..sectors * 3 / 100).for_each(|number| overwrite(&table, number * 32 * 512, &[0; 512]));
    };
    damage();
    assert!(read_all(&scratch).as_ref() == Ok(&model));

    damage();
    [".a", ".b"].iter().for_each(|side| fs::remove_file(scratch.index_files(side).remove(0)).unwrap());
    assert!(salvage(&scratch, &model).1 == model);
}
