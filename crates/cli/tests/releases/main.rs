//! From the real last release to this build, under load. `cargo xtask check` builds that release, and runs these.

#[expect(dead_code, reason = "the tests in `cluster` use the rest")]
#[path = "../cluster/harness.rs"]
mod harness;
#[expect(dead_code, reason = "the tests in `cluster` use the rest")]
#[path = "../cluster/http.rs"]
mod http;
mod rows;
mod site;
mod sites;
mod writers;

use anyhow::Result;
use oncekv_faults::{Bench, Fault, Pace, Soak};
use oncekv_host::disk::{DiskId, RealDisk};
use oncekv_storage::disk::{Disk, Job, LostSpan};
use std::{path::PathBuf, time::Duration};

fn last_release() -> PathBuf {
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/releases/0.7.0/bin/oncekv").into()
}

fn bench() -> Bench {
    let binary = env!("CARGO_BIN_EXE_oncekv").into();
    Bench { binary, folder: env!("CARGO_TARGET_TMPDIR").into(), seed: 1, ..Bench::default() }
}

#[test]
#[ignore = "needs the last release"]
fn an_upgrade_node_by_node_fails_no_request() -> Result<()> {
    bench().upgrade(&last_release(), false)
}

#[test]
#[ignore = "needs the last release"]
fn an_upgrade_zone_by_zone_fails_no_request() -> Result<()> {
    bench().upgrade(&last_release(), true)
}

#[test]
#[ignore = "needs the last release"]
fn nodes_that_take_turns_in_the_last_release_and_this_one_survive_every_fault() -> Result<()> {
    let bench = Bench { beside: Some(last_release()), ..bench() };
    let (time, pace) = (Duration::from_secs(30), Pace { clients: 12, rest_ms: 10 });
    Soak { nodes: 5, time, pace, faults: Fault::possible(&bench) }.run(&bench)
}

/// The index is left as a kill just after its salvage leaves it: items are gone, and the node has yet to see their loss.
#[test]
#[ignore = "needs the last release"]
fn the_last_release_opens_folders_with_saved_log_ends_and_an_unfinished_salvage() -> Result<()> {
    bench().roll_back_all(&last_release(), |folder| {
        let (disk, lost) = (RealDisk::open(folder, DiskId(0), 0)?, LostSpan { start: "k\x02".into(), end: "l".into() });
        let items: Vec<_> = disk.tables().range(&lost.start, &lost.end).collect::<Result<_, _>>()?;
        assert!(items.len() > 40, "the index has only {} items", items.len());
        let changes = items.into_iter().step_by(4).map(|(key, _)| (key, None)).chain([(lost.key(), Some([0; 0]))]);
        disk.run(Job::Commit(changes.collect())).into_result()?;
        disk.close();
        Ok(())
    })
}
