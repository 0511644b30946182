//! From the real earlier releases to this build, under load. `cargo xtask releases` builds them first, and runs it.

use anyhow::Result;
use oncekv_faults::{Bench, Fault, Pace, Soak};
use oncekv_host::disk::{DiskId, RealDisk};
use oncekv_storage::disk::{Disk, Job, LostSpan};
use std::{path::PathBuf, time::Duration};

fn release(name: &str) -> PathBuf {
    format!("{}/../../target/releases/{name}/bin/oncekv", env!("CARGO_MANIFEST_DIR")).into()
}

fn bench(seed: u64) -> Bench {
    let binary = env!("CARGO_BIN_EXE_oncekv").into();
    Bench { binary, folder: env!("CARGO_TARGET_TMPDIR").into(), seed, ..Bench::default() }
}

fn soak_beside(earlier: &str) -> Result<()> {
    let bench = Bench { beside: Some(release(earlier)), ..bench(1) };
    let (time, pace) = (Duration::from_secs(30), Pace { clients: 12, rest_ms: 10 });
    Soak { nodes: 5, time, pace, faults: Fault::possible(&bench) }.run(&bench)
}

#[test]
#[ignore = "run by `cargo xtask releases`"]
fn an_upgrade_from_0_5_0_node_by_node_fails_no_request() -> Result<()> {
    bench(1).upgrade(&release("0.5.0"), false)
}

#[test]
#[ignore = "run by `cargo xtask releases`"]
fn an_upgrade_from_0_5_0_zone_by_zone_fails_no_request() -> Result<()> {
    bench(1).upgrade(&release("0.5.0"), true)
}

#[test]
#[ignore = "run by `cargo xtask releases`"]
fn nodes_that_take_turns_in_0_5_0_and_this_release_survive_every_fault() -> Result<()> {
    soak_beside("0.5.0")
}

#[test]
#[ignore = "run by `cargo xtask releases`"]
fn an_upgrade_from_0_4_0_node_by_node_fails_no_request() -> Result<()> {
    bench(1).upgrade(&release("0.4.0"), false)
}

#[test]
#[ignore = "run by `cargo xtask releases`"]
fn an_upgrade_from_0_4_0_zone_by_zone_fails_no_request() -> Result<()> {
    bench(1).upgrade(&release("0.4.0"), true)
}

#[test]
#[ignore = "run by `cargo xtask releases`"]
fn nodes_that_take_turns_in_0_4_0_and_this_release_survive_every_fault() -> Result<()> {
    soak_beside("0.4.0")
}

/// The index is left as a kill during a salvage leaves it: items are gone, and their loss is marked as seen.
#[test]
#[ignore = "run by `cargo xtask releases`"]
fn release_0_4_0_opens_folders_with_saved_log_ends_and_an_unfinished_salvage() -> Result<()> {
    bench(1).roll_back_all(&release("0.4.0"), |folder| {
        let (disk, lost) = (RealDisk::open(folder, DiskId(0), 0)?, LostSpan { start: "k\x02".into(), end: "l".into() });
        let items: Vec<_> = disk.tables().range(&lost.start, &lost.end).collect::<Result<_, _>>()?;
        assert!(items.len() > 40, "the index has only {} items", items.len());
        let changes = items.into_iter().step_by(4).map(|(key, _)| (key, None)).chain([(lost.key(), Some([1]))]);
        disk.run(Job::Commit(changes.collect())).into_result()?;
        disk.close();
        Ok(())
    })
}

#[test]
#[ignore = "run by `cargo xtask releases`"]
fn the_folders_of_0_3_0_serve_after_a_crash() -> Result<()> {
    bench(1).migrate(&release("0.3.0"))
}

#[test]
#[ignore = "run by `cargo xtask releases`"]
fn the_raising_of_folders_of_0_3_0_may_be_cut_short() -> Result<()> {
    bench(2).migrate(&release("0.3.0"))
}

#[test]
#[ignore = "run by `cargo xtask releases`"]
fn the_folders_of_0_1_0_serve_after_a_crash() -> Result<()> {
    bench(1).migrate(&release("0.1.0"))
}

#[test]
#[ignore = "run by `cargo xtask releases`"]
fn the_conversion_of_folders_of_0_1_0_may_be_cut_short() -> Result<()> {
    bench(2).migrate(&release("0.1.0"))
}
