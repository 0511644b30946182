//! A shortage that passes costs time, and nothing else.

use super::*;
use oncekv_storage::{Settings, Store};
use rustix::{
    fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create},
    process::{Resource, Rlimit, getrlimit, setrlimit},
};
use std::os::{
    fd::AsRawFd,
    unix::fs::{MetadataExt, symlink},
};

#[test]
fn everything_opens_after_a_copy_of_the_manifest_has_refused_writes() {
    for side in [".a", ".b"] {
        let (scratch, mut model) = (Scratch::new(), Model::new());
        let disk = scratch.open().unwrap();
        run(&disk, Job::Commit(changes(0)));
        apply(&mut model, &changes(0));

        let (copy, aside) = (scratch.index_files(side).remove(0), scratch.0.path().join("aside"));
        let sealed = memfd_create("manifest", MemfdFlags::ALLOW_SEALING).unwrap();
        rustix::io::write(&sealed, &fs::read(&copy).unwrap()).unwrap();
        fcntl_add_seals(&sealed, SealFlags::WRITE).unwrap();
        fs::rename(&copy, &aside).unwrap();
        symlink(format!("/proc/self/fd/{}", sealed.as_raw_fd()), &copy).unwrap();
        for _ in 0..5 {
            assert!(matches!(disk.run(Job::Commit(changes(1))), Done::Failed(_)));
        }
        assert_holds(&*disk.tables(), &model);
        assert_eq!(scratch.index_files(".table").len(), 2, "attempts must not pile up");
        disk.close();
        drop(disk);

        fs::rename(&aside, &copy).unwrap();
        if side == ".b" {
            apply(&mut model, &changes(1));
        }
        assert_holds(&*scratch.open().unwrap().tables(), &model);
    }
}

/// Limits belong to a process, so this runs itself as a child.
#[test]
fn jobs_wait_for_file_handles() {
    if env::var_os("ALONE").is_none() {
        let mut child = Command::new(env::current_exe().unwrap());
        let output = child.arg("jobs_wait_for_file_handles").env("ALONE", "").output().unwrap();
        let text = String::from_utf8_lossy(&output.stdout);
        return assert!(text.contains("1 passed"), "{text}");
    }
    let scratch = Scratch::new();
    let disk = scratch.open().unwrap();
    let (usual, (finished, results)) = (getrlimit(Resource::Nofile), std::sync::mpsc::channel());
    setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..usual }).unwrap();
    for job in [Job::Commit(changes(0)), Job::Create { file: FileId::Journal, len_bytes: 4096 }] {
        let finished = finished.clone();
        disk.submit(job, move |done| finished.send(done).unwrap());
    }
    assert!(results.recv_timeout(Duration::from_millis(200)).is_err());
    setrlimit(Resource::Nofile, usual).unwrap();
    assert!(results.iter().take(2).all(|done| matches!(done, Done::Ok | Done::Written { .. })));
}

#[test]
fn a_ballast_that_was_copied_without_its_blocks_gets_them_again() {
    let scratch = Scratch::new();
    let ballast = fs::File::create(scratch.0.path().join("ballast")).unwrap();
    ballast.set_len(8 << 20).unwrap();
    scratch.open().unwrap().close();
    assert!(ballast.metadata().unwrap().blocks() * 512 >= 8 << 20);
}

#[test]
fn a_journal_gives_back_the_space_that_a_lower_capacity_does_not_count() {
    let scratch = Scratch::new();
    for (salt, capacity_bytes) in [(1, 8 << 30), (2, 64 << 20)] {
        let (disk, settings) = (scratch.open().unwrap(), Settings::new(capacity_bytes));
        Store::open(settings.clone(), disk.clone(), Epoch(salt), salt, Default::default()).unwrap();
        assert_eq!(disk.files().unwrap()[0].backed_bytes >> 20, settings.journal_bytes >> 20);
        disk.close();
    }
}
