//! Builds the server by a profile of the usual workloads. See `journal/guided-build.md`.

use crate::steps::{Outcome, cargo, run};
use std::{
    env, fs,
    io::{BufRead, BufReader},
    path::Path,
    process::{Child, Command, Stdio},
};

pub const BINARY: &str = "target/guided/oncekv";
const BUILT: &str = "target/guided/release/oncekv";
const TRAINING: &str = "target/guided/training";
const SECRETS: &str = "target/guided/training/cluster/secrets";
/// Not `oncekv dev`'s own, at which a developer's cluster may be running.
const PORT: u16 = 17400;
const S3_PORT_OFFSET: u16 = 1000;

/// Options of `oncekv bench`. Each load runs with plain links and with TLS.
const LOADS: [&str; 17] = [
    "--workload=autosave --text=crates",
    "--workload=autosave --text=crates --rate=2000",
    "--workload=autosave --text=crates --edits",
    "--workload=autosave --text=crates --plain-http --whole",
    "--workload=autosave --text=crates --s3",
    "--workload=half-text --text=crates",
    "--workload=half-text --text=crates --plain-http --whole",
    "--workload=documents",
    "--workload=documents --plain-http",
    "--workload=documents --s3",
    "--workload=drafts --rate=2000",
    "--size=8KiB",
    "--size=8KiB --exactly-once",
    "--size=8KiB --plain-http",
    "--size=8KiB --s3",
    "--size=150KB --mix=put=1,get=1 --plain-http",
    "--size=1MB --plain-http",
];
const EACH_LOAD: &str = "--sessions=1000 --load=50MB --steady=1GB --duration=2s --workers=128 --timeout=60s";

pub fn build() -> Outcome {
    // So that its lack shows before the first build.
    run("llvm-profdata", ["merge", "--version"])?;
    // Cargo rebuilds whatever a flag or a profile has changed for, so only the profiles must go.
    let _ = fs::remove_dir_all(TRAINING);
    let profiles = env::current_dir().map_err(|error| error.to_string())?.join(TRAINING).join("profiles");
    let profiles = profiles.to_str().ok_or("the checkout's path is not UTF-8")?;
    build_with(&format!("-Cprofile-generate={profiles}"))?;
    [false, true].into_iter().try_for_each(train)?;
    run("llvm-profdata", ["merge", &format!("--output={profiles}.profdata"), profiles])?;
    build_with(&format!("-Cprofile-use={profiles}.profdata"))?;
    run("strip", ["-o", BINARY, BUILT])
}

fn build_with(flag: &str) -> Outcome {
    let flags = format!("build.rustflags=[{flag:?}]");
    cargo("build --release --locked --package=oncekv --target-dir=target/guided --config".split(' ').chain([&*flags]))
}

fn train(is_secure: bool) -> Outcome {
    let _cluster = Cluster::start(is_secure)?;
    let scheme = if is_secure { "https" } else { "http" };
    let url = |port| format!("{scheme}://127.0.0.1:{port}");
    let mut reach = format!("--endpoint={}", url(PORT));
    if is_secure {
        reach += &format!(" --ca={SECRETS}/ca.crt");
        // The admin's key would skip the checks of revocation.
        create_key(&reach, &format!("{SECRETS}/bench.key"))?;
        reach += &format!(" --token-file={SECRETS}/bench.key");
    }
    let s3 = format!("--s3={}", [0, 1, 2].map(|node| url(PORT + S3_PORT_OFFSET + node)).join(","));
    LOADS
        .iter()
        .try_for_each(|load| run(BUILT, format!("bench {} {EACH_LOAD} {reach}", load.replace("--s3", &s3)).split(' ')))
}

fn create_key(reach: &str, file: &str) -> Outcome {
    let line = format!("key create --role=read-write --json --token-file={SECRETS}/admin.key {reach}");
    let output = Command::new(BUILT).args(line.split(' ')).stderr(Stdio::inherit()).output();
    let json = output.map_err(|error| format!("starting {BUILT}: {error}"))?.stdout;
    let json = String::from_utf8_lossy(&json);
    let token = json.split('"').skip_while(|&word| word != "token").nth(2).ok_or(line)?;
    fs::write(file, token).map_err(|error| format!("writing {file}: {error}"))
}

/// `oncekv dev`. Its nodes write their profiles as they stop.
struct Cluster(Child);

impl Cluster {
    fn start(is_secure: bool) -> Result<Self, String> {
        let line = format!("dev --dir={TRAINING}/cluster --port={PORT} --set=storage.capacity=2GiB");
        let words = line.split(' ').chain(is_secure.then_some("--secure"));
        let dev = Command::new(BUILT).args(words).stdout(Stdio::piped()).spawn();
        let mut cluster = Self(dev.map_err(|error| format!("starting {BUILT}: {error}"))?);
        let first = BufReader::new(cluster.0.stdout.as_mut().expect("it is piped")).lines().next();
        first.and_then(Result::ok).filter(|it| it.starts_with("ready")).map(|_| cluster).ok_or(line)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let _ = run("kill", [&*self.0.id().to_string()]);
        let _ = self.0.wait();
        let _ = fs::remove_dir_all(Path::new(TRAINING).join("cluster"));
    }
}
