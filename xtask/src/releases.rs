//! Builds earlier releases from the git history.

use crate::steps::{Outcome, cargo, run};
use std::{fs, path::Path};

/// Each with its commit.
const RELEASES: [(&str, &str); 7] = [
    ("0.1.0", "91fa9d1754f6c6062712dd389a196775b9870d5a"),
    ("0.2.0", "8ca5414ebbd98f25b225c08e638a6550fd9bbf83"),
    ("0.3.0", "071e396900f6e1bb1f73b6f989ab2b679282359b"),
    ("0.4.0", "b31b0fe378b4b1a3528f454b8a1315750d22da65"),
    ("0.5.0", "c074682939bb514a72d0aa7f4e61004c143f9172"),
    ("0.6.0", "8f77300ea4160e7105968d5939889ad7d2e7c290"),
    ("0.7.0", "c7bb0e5857aa15facfb8a9c64c23387fd6c1ad0c"),
];

/// The one that upgrades node by node, and the only one that tests run. They open stored samples of the others' data.
pub const LAST: &str = RELEASES[RELEASES.len() - 1].0;

/// Builds it only once. It gets a target folder of its own: in ours, Cargo would take its crates for ours whenever the
/// version numbers are the same.
pub fn install(name: &str) -> Outcome {
    let (_, commit) = RELEASES.iter().find(|(known, _)| *known == name).ok_or(format!("{name} is no release"))?;
    let root = format!("target/releases/{name}");
    if Path::new(&root).join("bin/oncekv").exists() {
        return Ok(());
    }
    let source = format!("{root}/source");
    fs::create_dir_all(&source).map_err(|error| format!("making {source}: {error}"))?;
    run("git", format!("archive --output {source}/all.tar {commit}").split(' '))?;
    run("tar", format!("--extract --file {source}/all.tar --directory {source}").split(' '))?;
    let how = "--debug --locked --quiet --config profile.dev.debug=false --config build.incremental=false";
    cargo(format!("install --path {source}/crates/cli --root {root} --target-dir {source}/target {how}").split(' '))?;
    fs::remove_dir_all(&source).map_err(|error| format!("tidying {root}: {error}"))
}
