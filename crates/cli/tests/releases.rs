//! From the real earlier releases to this build, under load. `cargo xtask releases` builds them first, and runs it.

use anyhow::Result;
use oncekv_faults::Bench;
use std::path::PathBuf;

fn release(name: &str) -> PathBuf {
    format!("{}/../../target/releases/{name}/bin/oncekv", env!("CARGO_MANIFEST_DIR")).into()
}

fn bench(seed: u64) -> Bench {
    let binary = env!("CARGO_BIN_EXE_oncekv").into();
    Bench { binary, folder: env!("CARGO_TARGET_TMPDIR").into(), seed, ..Bench::default() }
}

#[test]
#[ignore = "run by `cargo xtask releases`"]
fn a_rolling_upgrade_from_0_3_0_fails_no_request() -> Result<()> {
    bench(1).upgrade(&release("0.3.0"), false)
}

#[test]
#[ignore = "run by `cargo xtask releases`"]
fn no_check_passes_by_the_laxer_rules_of_0_3_0() -> Result<()> {
    bench(1).upgrade_a_zone_slowly(&release("0.3.0"))
}

#[test]
#[ignore = "run by `cargo xtask releases`"]
fn verify_fails_while_a_node_of_0_3_0_cannot_be_checked() -> Result<()> {
    bench(1).verify_before_an_upgrade(&release("0.3.0"))
}

#[test]
#[ignore = "run by `cargo xtask releases`"]
fn a_rolling_upgrade_from_0_2_0_fails_no_request() -> Result<()> {
    bench(1).upgrade(&release("0.2.0"), false)
}

#[test]
#[ignore = "run by `cargo xtask releases`"]
fn the_folders_of_0_1_0_serve_after_a_crash() -> Result<()> {
    bench(1).migrate(&release("0.1.0"))
}

#[test]
#[ignore = "run by `cargo xtask releases`"]
fn their_conversion_may_be_cut_short() -> Result<()> {
    bench(2).migrate(&release("0.1.0"))
}
