//! The real disk keeps the contract of `Disk`, also when it is killed or damaged.

mod damage;
mod drives;
mod shortages;

use bytes::Bytes;
use oncekv_host::disk::{DiskId, RealDisk};
use oncekv_storage::disk::*;
use oncekv_types::Epoch;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{
    collections::BTreeMap,
    env, fs,
    io::{BufRead, BufReader},
    path::PathBuf,
    process::{Command, Stdio},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};
use tempfile::TempDir;

type Model = BTreeMap<Bytes, Bytes>;

struct Scratch(TempDir, DiskId);

impl Scratch {
    fn new() -> Self {
        Self(TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap(), DiskId(rand::random()))
    }

    fn open(&self) -> Result<Arc<RealDisk>, DiskError> {
        RealDisk::open(self.0.path(), self.1, 1 << 20)
    }

    fn index_files(&self, ending: &str) -> Vec<PathBuf> {
        let paths = fs::read_dir(self.0.path().join("index")).unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.to_str().unwrap().ends_with(ending)).collect()
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        let _ = fs::remove_file(format!("/dev/shm/oncekv-{:032x}", self.1.0));
    }
}

#[track_caller]
fn run(disk: &RealDisk, job: Job) {
    let done = disk.run(job);
    assert!(matches!(done, Done::Ok | Done::Written { .. }), "{done:?}");
}

fn key(number: u32) -> Bytes {
    format!("key/{number:06}").into()
}

/// It doesn't compress.
fn noise(random: &mut StdRng, len_bytes: std::ops::Range<usize>) -> Bytes {
    let mut bytes = vec![0; random.random_range(len_bytes)];
    random.fill(&mut bytes[..]);
    bytes.into()
}

/// The same for a given round. Values are large enough that merges take several steps.
fn changes(round: u64) -> Changes {
    let mut random = StdRng::seed_from_u64(round);
    let mut changes = vec![("round".into(), Some(round.to_string().into()))];
    for _ in 0..random.random_range(1..3000) {
        let value = random.random_bool(0.7).then(|| noise(&mut random, 0..1024));
        changes.push((key(random.random_range(0..30_000)), value));
    }
    Changes::from_iter(changes)
}

fn apply(model: &mut Model, changes: &Changes) {
    for (key, value) in changes.iter() {
        match value {
            Some(value) => model.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)),
            None => model.remove(key),
        };
    }
}

fn contents(tables: &dyn Tables) -> Result<Model, DiskError> {
    tables.range(b"", b"\xff").collect()
}

#[track_caller]
fn assert_holds(tables: &dyn Tables, model: &Model) {
    assert!(contents(tables).unwrap() == *model, "the index differs from the model");
    for number in (0..30_000).step_by(97) {
        let (start, end) = (key(number), key(number + 20));
        assert_eq!(tables.get(&start).unwrap().as_ref(), model.get(&start));
        assert!(tables.get_without_waiting(&start).is_none_or(|found| found.as_ref() == model.get(&start)));
        let expected = model.range(start.clone()..end.clone()).map(|(key, value)| Ok((key.clone(), value.clone())));
        assert!(tables.range(&start, &end).eq(expected), "the span from {start:?} differs");
    }
}

#[test]
fn parts_are_padded_to_blocks_and_holes_read_as_zeros() {
    let scratch = Scratch::new();
    let disk = scratch.open().unwrap();
    let file = FileId::Segment(SegmentId { number: 7, kind: SegmentKind::Log });
    let blocks = |first: u64, count: u64| Region { file, offset_bytes: first * 4096, len_bytes: count * 4096 };
    run(&disk, Job::Create { file, len_bytes: 64 * 4096 });
    run(&disk, Job::Write(vec![Run { region: blocks(0, 3), parts: vec![(0, vec![9; 3 * 4096].into())] }]));
    // The first part is aligned in memory, so its first block goes to the device from where it is.
    let ones = Bytes::from(vec![1; 10_000]);
    let ones = ones.slice(ones.as_ptr().align_offset(4096)..).slice(..5000);
    let parts = vec![(0, ones), (5000, Bytes::from(vec![3; 100])), (8192, Bytes::from(vec![2; 10]))];
    let runs = (0..8).map(|at| Run { region: blocks(at * 8, 3), parts: parts.clone() });
    run(&disk, Job::Write(runs.chain([Run { region: blocks(0, 0), parts: Vec::new() }]).collect()));
    run(&disk, Job::Punch(vec![blocks(8, 8)]));

    let Done::Read(read) = disk.run(Job::Read(vec![blocks(0, 3), blocks(8, 3), blocks(56, 3), blocks(63, 2)].into()))
    else {
        panic!("a read is answered with what it found")
    };
    let written = Ok(Bytes::from([vec![1; 5000], vec![3; 100], vec![0; 3092], vec![2; 10], vec![0; 4086]].concat()));
    assert!(read[..3] == [written.clone(), Ok(vec![0; 3 * 4096].into()), written]);
    assert!(read[3].as_ref().unwrap_err().to_string().contains("00000007.log at byte 258048"));
    let listed = disk.files().unwrap();
    assert!(matches!(listed[..], [info] if info.len_bytes == 64 * 4096 && info.backed_bytes < 60 * 4096));
    run(&disk, Job::Remove(file));
    assert_eq!(disk.files().unwrap(), []);
    disk.close();
}

#[test]
fn the_witness_outlives_the_disk_but_not_a_discard() {
    let scratch = Scratch::new();
    let witness = Some(Witness {
        epoch: Epoch(u64::MAX),
        batch: 2,
        checkpoint: 3,
        present_at_unix_ms: Some(4),
        furthest_batch: Some(5),
        presence: Some(oncekv_types::PresenceId(6)),
    });
    assert_eq!(scratch.open().unwrap().witness(), None);
    scratch.open().unwrap().set_witness(witness).unwrap();
    assert_eq!(scratch.open().unwrap().witness(), witness);
    RealDisk::discard(scratch.0.path(), scratch.1).unwrap();
    assert_eq!(scratch.open().unwrap().witness(), None);
}

#[test]
fn snapshots_stay_as_they_were_while_merges_go_on() {
    let scratch = Scratch::new();
    let disk = scratch.open().unwrap();
    let (mut model, mut held) = (Model::new(), Vec::new());
    for round in 0..80 {
        apply(&mut model, &changes(round));
        run(&disk, Job::Commit(changes(round)));
        if round % 8 == 7 {
            held.push((disk.tables(), model.clone()));
        }
    }
    held.drain(..).for_each(|(tables, model)| assert_holds(&*tables, &model));

    run(&disk, Job::Commit(model.keys().map(|key| (key.clone(), None::<Bytes>)).collect()));
    let deadline = Instant::now() + Duration::from_secs(120);
    while !scratch.index_files(".table").is_empty() {
        assert!(Instant::now() < deadline, "deleted keys still take space");
        thread::sleep(Duration::from_millis(100));
    }
    assert_holds(&*disk.tables(), &Model::new());
}

/// Runs itself as a child process that commits until it is killed.
#[test]
fn a_killed_process_keeps_each_finished_commit_and_no_half_of_one() {
    let next_round = |disk: &RealDisk| {
        disk.tables()
            .get(b"round")
            .unwrap()
            .map_or(0, |text| str::from_utf8(&text).unwrap().parse::<u64>().unwrap() + 1)
    };
    if let (Some(folder), Ok(id)) = (env::var_os("VICTIM_FOLDER"), env::var("VICTIM_DISK")) {
        let disk = RealDisk::open(folder.as_ref(), DiskId(id.parse().unwrap()), 1 << 20).unwrap();
        for round in next_round(&disk).. {
            run(&disk, Job::Commit(changes(round)));
            println!("\ncommitted {round}");
        }
    }

    let (scratch, mut random) = (Scratch::new(), StdRng::seed_from_u64(1));
    let (mut model, mut applied) = (Model::new(), 0);
    for _ in 0..20 {
        let mut victim = Command::new(env::current_exe().unwrap())
            .args(["--nocapture", "a_killed_process"])
            .env("VICTIM_FOLDER", scratch.0.path())
            .env("VICTIM_DISK", scratch.1.0.to_string())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let lines = BufReader::new(victim.stdout.take().unwrap()).lines();
        let mut finished = lines.filter_map(|line| line.unwrap().strip_prefix("committed ")?.parse::<u64>().ok());
        let seen = finished.nth(random.random_range(0..8)).unwrap();
        thread::sleep(Duration::from_micros(random.random_range(0..20_000)));
        victim.kill().unwrap();
        victim.wait().unwrap();

        let disk = scratch.open().unwrap();
        let kept = next_round(&disk);
        assert!(kept > finished.last().unwrap_or(seen));
        (applied..kept).for_each(|round| apply(&mut model, &changes(round)));
        applied = kept;
        assert_holds(&*disk.tables(), &model);
    }
}

#[test]
fn reads_that_go_together_each_get_their_own_answer() {
    let scratch = Scratch::new();
    let disk = scratch.open().unwrap();
    let file = FileId::Segment(SegmentId { number: 7, kind: SegmentKind::Log });
    let block = |at: u64| Region { file, offset_bytes: at * 4096, len_bytes: 4096 };
    let content = |at: u64| Bytes::from(vec![at as u8; 4096]);
    run(&disk, Job::Write((0..40).map(|at| Run { region: block(at), parts: vec![(0, content(at))] }).collect()));

    // The last few reach past the file's end.
    let wanted = |job: u64| job..job + job % 4;
    let jobs = (0..41).map(|job| (JobId(job), Job::Read(Vec::from_iter(wanted(job).map(block)).into())));
    let (finished, answers) = std::sync::mpsc::channel();
    disk.submit_all(jobs.collect(), move |id, done| finished.send((id, done)).unwrap());
    let answers = BTreeMap::from_iter(answers);
    assert_eq!(answers.len(), 41);
    for (JobId(job), done) in answers {
        let found = done.into_regions().unwrap().into_iter().map(Result::ok);
        assert!(found.eq(wanted(job).map(|at| (at < 40).then(|| content(at)))), "job {job}");
    }
}
