//! Packs the guided build for users: as an archive, and as a wheel that also has the Python client.

use crate::{
    guided::{self, BINARY},
    steps::{Outcome, run},
};
use std::{env::consts::ARCH, fs};

const RELEASE: &str = concat!("oncekv-", env!("CARGO_PKG_VERSION"));
const WORK: &str = "target/dist";

pub fn build() -> Outcome {
    let _ = fs::remove_dir_all(WORK);
    // So that a lack shows before the long builds.
    line(&format!("python3 -m venv {WORK}/venv"))?;
    line(&format!("{WORK}/venv/bin/pip install --quiet wheel"))?;
    guided::build()?;
    line("mkdir --parents dist")?;
    archive()?;
    wheel()
}

fn archive() -> Outcome {
    line(&format!("mkdir {WORK}/{RELEASE}"))?;
    line(&format!("cp {BINARY} LICENSE README.md CHANGELOG.md packaging/oncekv@.service {WORK}/{RELEASE}"))?;
    line(&format!("cp --recursive docs {WORK}/{RELEASE}"))?;
    let file = format!("dist/{RELEASE}-linux-{ARCH}.tar.gz");
    line(&format!("tar --create --gzip --owner=0 --group=0 --file={file} --directory={WORK} {RELEASE}"))
}

/// pip installs what a wheel has in `NAME.data/scripts` as commands.
fn wheel() -> Outcome {
    line(&format!("{WORK}/venv/bin/pip wheel --quiet --wheel-dir={WORK}/client ."))?;
    let mut built = fs::read_dir(format!("{WORK}/client")).into_iter().flatten().flatten();
    let client = built.next().ok_or("pip has built no wheel")?.path();
    line(&format!("{WORK}/venv/bin/wheel unpack --dest={WORK}/wheel {}", client.display()))?;
    line(&format!("install -D {BINARY} {WORK}/wheel/{RELEASE}/{RELEASE}.data/scripts/oncekv"))?;
    line(&format!("{WORK}/venv/bin/wheel pack --dest-dir=dist {WORK}/wheel/{RELEASE}"))
}

fn line(command: &str) -> Outcome {
    let (program, arguments) = command.split_once(' ').expect("each has arguments");
    run(program, arguments.split(' '))
}
