//! Drives keep the contract of `DriveJob`, also when they hang, move or are exchanged.

use super::{Scratch, noise};
use bytes::Bytes;
use oncekv_host::{
    Config,
    disk::{Drives, RealDisk, init_drive},
};
use oncekv_storage::disk::*;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rustix::fs::{CWD, Mode, mkfifoat};
use std::{
    fs,
    io::Write,
    path::{Path, PathBuf},
    process::Command,
    sync::{Arc, mpsc::channel},
    thread::sleep,
    time::{Duration, Instant},
};

const BLOCK: usize = BLOCK_BYTES as usize;

struct Rig {
    disk: Arc<RealDisk>,
    config: Config,
    _scratch: Scratch,
}

impl Rig {
    /// The first two paths have labels, and the third is an empty mount point.
    fn new() -> Self {
        let scratch = Scratch::new();
        let mut config = Config::new("n1", "c", scratch.0.path().join("flash"));
        config.drives = ["a", "b", "c"].map(|name| scratch.0.path().join(name)).into();
        [&config.dir, &config.drives[2]].into_iter().for_each(|folder| fs::create_dir(folder).unwrap());
        config.drives[..2].iter().for_each(|drive| assert!(init_drive(&config, drive, false).unwrap()));
        let drives = Drives::open(&config).unwrap();
        Self {
            disk: RealDisk::with_drives(&config.dir, scratch.1, 1 << 20, drives).unwrap(),
            config,
            _scratch: scratch,
        }
    }

    fn until<T>(&self, drive: usize, found: impl Fn(Result<Mount, Absence>) -> Option<T>) -> T {
        let began = Instant::now();
        loop {
            match found(self.disk.drives().remove(drive).mount) {
                Some(found) => return found,
                None => assert!(began.elapsed() < Duration::from_secs(60), "{:?}", self.disk.drives()),
            }
            sleep(Duration::from_millis(10));
        }
    }

    fn mount(&self, drive: usize) -> Mount {
        self.until(drive, Result::ok)
    }

    fn run(&self, mount: Mount, job: DriveJob) -> Result<(), DiskError> {
        self.disk.run(Job::OnDrive(mount.id, job)).into_result()
    }

    fn read(&self, mount: Mount, region: Region, purpose: Purpose) -> Result<Bytes, DiskError> {
        self.disk
            .run(Job::OnDrive(mount.id, DriveJob::Read { regions: vec![region], purpose }))
            .into_regions()?
            .remove(0)
    }

    fn path(&self, drive: usize, count: u32) -> PathBuf {
        self.config.drives[drive].join(file(count).to_string())
    }
}

fn file(count: u32) -> FileId {
    FileId::Segment(SegmentId::cold(DriveNumber(0), count))
}

fn region(count: u32, offset: usize, len: usize) -> Region {
    Region { file: file(count), offset_bytes: offset as u64, len_bytes: len as u64 }
}

fn append_block(count: u32, offset: usize) -> DriveJob {
    DriveJob::Append(Run { region: region(count, offset, BLOCK), parts: vec![(0, "value".into())] })
}

#[test]
fn gets_and_scans_read_what_was_written_last() {
    let (rig, mut random, mut files) = (Rig::new(), StdRng::seed_from_u64(1), [Vec::new(), Vec::new()]);
    let (mount, mut scanned) = (rig.mount(0), [0; 2]);
    for _ in 0..600 {
        let count = random.random_range(0..2);
        let (model, at) = (&mut files[count], &mut scanned[count]);
        let start = (*at + BLOCK * random.random_range(0..3)) % model.len().max(1);
        let len = (BLOCK * random.random_range(1..60)).min(model.len() - start);
        let next = region(count as u32, start, len);
        match random.random_range(0..40) {
            _ if model.is_empty() || (model.len() < 12 << 20 && random.random_ratio(1, 20)) => {
                let (offset, mut parts) = (model.len(), Vec::new());
                for _ in 0..random.random_range(1..5) {
                    parts.push((model.len() - offset, noise(&mut random, 1..1_300_000)));
                    model.extend_from_slice(&parts.last().unwrap().1);
                    model.resize(model.len().next_multiple_of(BLOCK), 0);
                }
                let region = region(count as u32, offset, model.len() - offset);
                rig.run(mount, DriveJob::Append(Run { region, parts })).unwrap();
            }
            0 => {
                rig.run(mount, DriveJob::Zero(vec![next])).unwrap();
                model[start..][..len].fill(0);
            }
            1 => {
                let (bytes, end) = (noise(&mut random, 1..len), model.len());
                model[start..][..len].fill(0);
                model[start..][..bytes.len()].copy_from_slice(&bytes);
                model.resize(end + BLOCK, 0);
                let (runs, lengths) =
                    (vec![Run { region: next, parts: vec![(0, bytes)] }], end as u64..model.len() as u64);
                rig.run(mount, DriveJob::Refill { file: next.file, runs, lengths }).unwrap();
            }
            kind => {
                let purpose = if kind < 5 { Purpose::Get } else { Purpose::Scan };
                assert!(rig.read(mount, next, purpose).unwrap() == model[start..][..len], "{next:?}");
                *at = start + len;
            }
        }
    }
    rig.run(mount, DriveJob::Remove(file(0))).unwrap();
    let Done::Listed(found) = rig.disk.run(Job::OnDrive(mount.id, DriveJob::List)) else { panic!() };
    assert_eq!(Vec::from_iter(found.iter().map(|it| (it.file, it.len_bytes))), [(file(1), files[1].len() as u64)]);
}

/// A small ext4 on a loop device.
struct SmallFileSystem(PathBuf);

impl SmallFileSystem {
    fn mount_at(path: &Path) -> Self {
        let script = r#"truncate -s 16M "$0.img" && mkfs.ext4 -q -m0 -b4096 "$0.img" && mount -o loop "$0.img" "$0""#;
        assert!(Command::new("sh").args(["-c", script]).arg(path).status().unwrap().success());
        Self(path.into())
    }
}

impl Drop for SmallFileSystem {
    fn drop(&mut self) {
        _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

#[test]
#[ignore = "needs root"]
fn as_root_the_jobs_of_a_purge_need_no_free_space() {
    let rig = Rig::new();
    let _mounted = SmallFileSystem::mount_at(&rig.config.drives[2]);
    init_drive(&rig.config, &rig.config.drives[2], false).unwrap();
    let mount = rig.mount(2);
    let blocks = (0..).take_while(|at| rig.run(mount, append_block(0, at * BLOCK)).is_ok()).take(64).count();
    let mut hog = fs::File::create(rig.config.drives[2].join("hog")).unwrap();
    while hog.write_all(&[1; BLOCK]).is_ok() {}
    hog.sync_all().unwrap();
    while hog.write_all(&[1; BLOCK]).is_ok() {}

    let lengths = (blocks * BLOCK) as u64..((blocks + 1) * BLOCK) as u64;
    rig.run(mount, DriveJob::Refill { file: file(0), runs: Vec::new(), lengths: lengths.clone() }).unwrap();
    // The block that has just been added comes first, before any other might be given back.
    let dead = (0..=blocks).rev().step_by(2).map(|at| region(0, at * BLOCK, BLOCK));
    rig.run(mount, DriveJob::Zero(dead.collect())).unwrap();
    let left = fs::read(rig.path(2, 0)).unwrap();
    assert_eq!(left.len() as u64, lengths.end);
    assert!(left.chunks(BLOCK).enumerate().all(|(at, block)| block.starts_with(b"value") == (at % 2 == 1)));
}

#[test]
fn a_scan_reads_ahead_and_uses_those_bytes_once() {
    let rig = Rig::new();
    let (mount, parts) = (rig.mount(0), vec![(0, vec![7; 4 * BLOCK].into())]);
    rig.run(mount, DriveJob::Append(Run { region: region(0, 0, 4 * BLOCK), parts })).unwrap();
    let scan = |block| rig.read(mount, region(0, block * BLOCK, BLOCK), Purpose::Scan).unwrap()[0];
    assert_eq!([scan(0), scan(1)], [7; 2]);
    fs::write(rig.path(0, 0), vec![9; 4 * BLOCK]).unwrap();
    assert_eq!([scan(2), scan(2)], [7, 9]);
}

#[test]
fn a_missing_file_is_damage_only_while_its_drive_is_there() {
    let rig = Rig::new();
    let mount = rig.mount(0);
    rig.run(mount, append_block(0, 0)).unwrap();
    fs::remove_file(rig.config.drives[0].join("label.a")).unwrap();
    for region in [region(0, 0, 2 * BLOCK), region(1, 0, BLOCK)] {
        assert!(matches!(rig.read(mount, region, Purpose::Get), Err(DiskError::Unreadable(_))));
    }
    assert!(rig.config.drives[0].join("label.a").exists());
    fs::remove_dir_all(&rig.config.drives[0]).unwrap();
    assert!(matches!(rig.read(mount, region(0, 0, BLOCK), Purpose::Get), Err(DiskError::Away(_))));
}

#[test]
fn a_file_that_is_deleted_from_outside_ends_the_mount_with_no_read() {
    let rig = Rig::new();
    let mount = rig.mount(0);
    for job in [append_block(0, 0), append_block(1, 0), DriveJob::Remove(file(0))] {
        rig.run(mount, job).unwrap();
    }
    // This has the drive checked.
    assert!(matches!(rig.read(mount, region(0, 0, BLOCK), Purpose::Get), Err(DiskError::Unreadable(_))));
    // A folder's time of change may be as coarse as the kernel's ticks.
    sleep(Duration::from_millis(20));
    fs::remove_file(rig.path(0, 1)).unwrap();
    rig.until(0, |now| now.ok().filter(|now| now.id != mount.id));
}

#[test]
fn a_file_that_is_not_as_it_was_left_is_never_appended_to() {
    let rig = Rig::new();
    for (drive, offset) in [(0, 0), (1, 2 * BLOCK)] {
        let mount = rig.mount(drive);
        rig.run(mount, append_block(0, 0)).unwrap();
        assert!(matches!(rig.run(mount, append_block(0, offset)), Err(DiskError::Away(_))));
        assert_eq!(rig.path(drive, 0).metadata().unwrap().len(), BLOCK_BYTES);
    }
}

#[test]
fn nothing_lands_in_the_mount_point_of_a_drive_that_has_gone_and_it_is_found_at_another_path() {
    let rig = Rig::new();
    let (mount, [first, _, third]) = (rig.mount(0), &rig.config.drives[..]) else { panic!() };
    rig.run(mount, append_block(0, 0)).unwrap();
    assert_eq!(fs::read_dir(third).unwrap().count(), 0);
    fs::rename(first, third).unwrap();
    fs::create_dir(first).unwrap();
    let _it_may_not_have_noticed_yet = rig.run(mount, append_block(1, 0));
    rig.until(0, |mount| (mount == Err(Absence::Unlabelled)).then_some(()));
    assert!(matches!(rig.run(mount, append_block(2, 0)), Err(DiskError::Away(_))));
    assert_eq!(fs::read_dir(first).unwrap().count(), 0);

    let moved = rig.mount(2);
    assert!(moved.label == mount.label && moved.id != mount.id);
    assert!(rig.read(moved, region(0, 0, BLOCK), Purpose::Get).unwrap().starts_with(b"value"));
}

#[test]
fn a_hung_drive_holds_up_nothing_else_and_stays_away_until_its_operations_have_ended() {
    let rig = Rig::new();
    let (hung, sound, (sender, answers)) = (rig.mount(0), rig.mount(1), channel());
    // To open a pipe is to wait for its other end.
    mkfifoat(CWD, rig.path(0, 0), Mode::RWXU).unwrap();
    let gets = (0..40).map(|_| DriveJob::Read { regions: vec![region(0, 0, BLOCK)], purpose: Purpose::Get });
    for job in gets {
        let sender = sender.clone();
        rig.disk.submit(Job::OnDrive(hung.id, job), move |done| sender.send(done).unwrap());
    }
    rig.run(sound, append_block(0, 0)).unwrap();
    rig.read(sound, region(0, 0, BLOCK), Purpose::Get).unwrap();
    assert!(answers.iter().take(40).all(|done| matches!(done, Done::Failed(DiskError::Away(_)))));

    rig.disk.close();
    let again = Drives::open(&rig.config).unwrap();
    assert_eq!(again.capacities_within(Duration::from_secs(60)).len(), 1);
    assert!(matches!(&again.report()[0].mount, Err(Absence::Failed(cause)) if cause.contains("yet to end")));
    let _other_end = fs::File::options().read(true).write(true).open(rig.path(0, 0)).unwrap();
    while again.report()[0].mount.is_err() {
        sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_drive_is_erased_only_when_asked_and_never_under_a_node_that_uses_it() {
    let rig = Rig::new();
    let refusal =
        |drive: usize, erase| format!("{:#}", init_drive(&rig.config, &rig.config.drives[drive], erase).unwrap_err());
    let (mount, owner) = (rig.mount(0), Some(Owner { folder: 1, number: DriveNumber(0) }));
    rig.run(mount, DriveJob::SetLabel(Label { owner, ..mount.label })).unwrap();
    rig.run(mount, append_block(0, 0)).unwrap();
    assert!(refusal(0, true).contains("a running node has it"));
    assert!(!init_drive(&rig.config, &rig.config.drives[1], false).unwrap());

    // The node watches this copy, but has given it no job.
    for name in [&*file(0).to_string(), "label.a", "label.b"] {
        fs::copy(rig.config.drives[0].join(name), rig.config.drives[2].join(name)).unwrap();
    }
    let copy = rig.mount(2);
    assert!(refusal(2, false).contains("--erase"));
    fs::write(rig.config.drives[2].join("notes.txt"), "").unwrap();
    assert!(refusal(2, true).contains("notes.txt") && rig.path(2, 0).exists());
    fs::remove_file(rig.config.drives[2].join("notes.txt")).unwrap();
    assert!(init_drive(&rig.config, &rig.config.drives[2], true).unwrap() && !rig.path(2, 0).exists());
    assert!(matches!(rig.run(copy, append_block(1, 0)), Err(DiskError::Away(_))));
    assert_eq!(rig.until(2, |mount| mount.ok()).label.owner, None);
    assert!(format!("{:#}", init_drive(&rig.config, &rig.config.dir, false).unwrap_err()).contains("not among"));
}

#[test]
fn a_running_nodes_drive_is_not_erased_while_it_is_away() {
    let rig = Rig::new();
    let (mount, owner) = (rig.mount(0), Some(Owner { folder: 1, number: DriveNumber(0) }));
    rig.run(mount, DriveJob::SetLabel(Label { owner, ..mount.label })).unwrap();
    rig.run(mount, append_block(0, 0)).unwrap();
    assert!(matches!(rig.run(mount, append_block(0, 0)), Err(DiskError::Away(_))));
    let erase = || init_drive(&rig.config, &rig.config.drives[0], true);
    assert!(format!("{:#}", erase().unwrap_err()).contains("a running node has it") && rig.path(0, 0).exists());
    rig.disk.close();
    assert!(erase().unwrap() && !rig.path(0, 0).exists());
}

/// It may have turned read-only, as ext4 does after an error.
#[test]
fn a_drive_that_is_off_the_list_is_read_and_never_written() {
    let rig = Rig::new();
    let (path, config) = (rig.config.drives[0].with_file_name("d"), rig.config.clone());
    init_drive(&Config { drives: vec![path.clone()], ..config }, &path, false).unwrap();
    fs::write(path.join(file(0).to_string()), [7; BLOCK]).unwrap();
    // A node mends that on the drives that it lists.
    fs::remove_file(path.join("label.b")).unwrap();
    rig.disk.watch_drive(path.to_str().unwrap(), true);
    let mount = rig.mount(3);
    assert_eq!(rig.read(mount, region(0, 0, BLOCK), Purpose::Get).unwrap(), [7; BLOCK][..]);
    assert!(rig.run(mount, append_block(1, 0)).is_err());
    assert_eq!(fs::read_dir(&path).unwrap().count(), 2);
}
