//! Upgrades real processes to the made-up next release. `cargo xtask upgrade` installs this release first, and runs it.

use anyhow::Result;
use oncekv_faults::Bench;

const THIS_RELEASE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/this/bin/oncekv");

fn upgrade(zoned: bool) -> Result<()> {
    let (binary, folder) = (env!("CARGO_BIN_EXE_oncekv").into(), env!("CARGO_TARGET_TMPDIR").into());
    Bench { binary, folder, seed: 1, ..Bench::default() }.upgrade(THIS_RELEASE.as_ref(), zoned)
}

#[test]
fn upgrades_node_by_node_fail_no_request() -> Result<()> {
    upgrade(false)
}

#[test]
fn upgrades_zone_by_zone_fail_no_request() -> Result<()> {
    upgrade(true)
}
