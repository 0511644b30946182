//! A `dev` cluster on free ports, in a folder of its own. It is stopped when dropped.

use crate::http::Node;
use rustix::process::{Pid, Signal, kill_process};
use std::{
    fs::{self, File},
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    path::PathBuf,
    process::{Child, Command, Output, Stdio},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(120);

/// Each node takes one, and the cluster's claim takes the last.
const PORTS: u16 = 20;
/// Each has 3,000 ports, for HTTP, S3 and peers, that neither the kernel hands out nor other harnesses take. A test may
/// hold several claims while it waits for one more, so there are enough for all tests that run at once.
const BANDS: [u16; 4] = [10_000, 13_000, 16_000, 27_000];
/// Another program may have one of the ports.
const STARTS: usize = 10;

pub fn awkward_keys() -> Vec<String> {
    let short = [
        "a",
        "a/",
        "a/b",
        "a//b",
        "/",
        ".",
        "..",
        "../up",
        "+",
        " ",
        "%2F",
        "%",
        "?x=1#y&z",
        "\0",
        "\t\r\n\x1b\x7f",
        "\"\\",
    ];
    let mut keys: Vec<String> = short.map(String::from).into();
    keys.extend(["é".into(), "e\u{301}".into(), "😀".repeat(256), "\u{10ffff}".into()]);
    keys.sort();
    keys
}

pub fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "waited in vain until {what}");
        thread::sleep(Duration::from_millis(50));
    }
}

pub struct Ran {
    pub ok: bool,
    pub out: Vec<u8>,
    pub err: String,
}

impl From<Output> for Ran {
    fn from(output: Output) -> Self {
        Self { ok: output.status.success(), out: output.stdout, err: String::from_utf8(output.stderr).unwrap() }
    }
}

impl Ran {
    #[track_caller]
    pub fn text(&self) -> &str {
        assert!(self.ok, "it failed: {}{}", String::from_utf8_lossy(&self.out), self.err);
        str::from_utf8(&self.out).unwrap()
    }

    #[track_caller]
    pub fn json(&self) -> serde_json::Value {
        serde_json::from_str(self.text().lines().last().unwrap()).unwrap()
    }

    #[track_caller]
    pub fn fails_with(&self, words: &str) {
        assert!(!self.ok && self.err.contains(words), "expected a failure with {words:?}, and got: {}", self.err);
    }
}

pub struct Cluster {
    folder: TempDir,
    pub port: u16,
    /// Where commands go first: the first node's, or that of a proxy before it.
    pub endpoint_port: u16,
    pub scheme: &'static str,
    pub binary: PathBuf,
    dev: Option<Child>,
    /// The last of its [`PORTS`]. Holding it keeps other tests off the rest, also while the cluster is stopped.
    _claim: TcpListener,
}

impl Cluster {
    pub fn unstarted() -> Self {
        let band = || BANDS[rand::random_range(..BANDS.len())];
        let mut firsts = std::iter::repeat_with(|| band() + rand::random_range(0..980 / PORTS) * PORTS);
        let claim = |port| Some((port, TcpListener::bind(("127.0.0.1", port + PORTS - 1)).ok()?));
        let (port, _claim) = firsts.find_map(claim).unwrap();
        let folder = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let binary = env!("CARGO_BIN_EXE_oncekv").into();
        Self { folder, port, endpoint_port: port, scheme: "http", binary, dev: None, _claim }
    }

    pub fn start(arguments: &str) -> Self {
        Self::start_with(|_| arguments.into())
    }

    /// It asks for credentials. Also returns the path of its admin key.
    pub fn secured(arguments: &str) -> (Self, String) {
        let admin = |cluster: &Self| cluster.path("secrets/admin.key").display().to_string();
        let cluster = Self::start_with(|cluster| {
            cluster.run("secrets secrets localhost").text();
            format!("{arguments} --set auth.admin_key={}", admin(cluster))
        });
        let admin = admin(&cluster);
        (cluster, admin)
    }

    fn start_with(arguments: impl Fn(&Self) -> String) -> Self {
        for _ in 0..STARTS {
            let mut cluster = Self::unstarted();
            let arguments = arguments(&cluster);
            match cluster.try_start(&format!("--set storage.capacity=1GiB {arguments}")) {
                Ok(()) => return cluster,
                Err(problem) => assert!(problem.contains("Address already in use"), "{problem}"),
            }
        }
        panic!("a port was taken {STARTS} times; a cluster has room for {} nodes", PORTS - 1)
    }

    pub fn try_start(&mut self, arguments: &str) -> Result<(), String> {
        let mut command = self.command(&format!("dev --dir data --port {} {arguments}", self.port));
        let dev =
            self.dev.insert(command.stderr(File::create(self.folder.path().join("dev.log")).unwrap()).spawn().unwrap());
        let ((sender, first_line), out) = (mpsc::channel(), BufReader::new(dev.stdout.take().unwrap()));
        thread::spawn(move || sender.send(out.lines().next()));
        match first_line.recv_timeout(PATIENCE).expect("the cluster never became ready") {
            Some(line) if line.as_ref().unwrap().starts_with("ready") => Ok(()),
            _ => Err(self.read("dev.log")),
        }
    }

    /// True if `dev` was still running, and ended well.
    pub fn stop(&mut self) -> bool {
        let Some(mut dev) = self.dev.take() else { return false };
        let running = dev.try_wait().unwrap().is_none() && kill_process(Pid::from_child(&dev), Signal::TERM).is_ok();
        dev.wait().unwrap().success() && running
    }

    pub fn pid(&self, node: u16) -> Pid {
        Pid::from_raw(self.read(&format!("data/n{node}.pid")).trim().parse().unwrap()).unwrap()
    }

    /// A thread runs on until another one has taken the signal.
    pub fn pause(&self, node: u16) {
        kill_process(self.pid(node), Signal::STOP).unwrap();
        until("all its threads stop", || {
            let threads = fs::read_dir(format!("/proc/{}/task", self.pid(node))).unwrap();
            let mut states = threads.filter_map(|thread| fs::read_to_string(thread.ok()?.path().join("status")).ok());
            states.all(|status| status.contains("State:\tT"))
        });
    }

    #[track_caller]
    pub fn check_memory(&self, node: u16) {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid(node))).unwrap();
        let peak_kib: u64 = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap().parse().unwrap();
        println!("n{node} held at most {} MiB", peak_kib >> 10);
        assert!(peak_kib < 512 << 10);
    }

    pub fn kill(&self, node: u16) {
        kill_process(self.pid(node), Signal::KILL).unwrap();
        until("dev has seen the node end", || self.read("dev.log").contains(&format!("n{node} ended")));
    }

    pub fn node(&self, number: u16) -> Node {
        Node { port: self.port + number - 1 }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    pub fn write(&self, name: &str, bytes: impl AsRef<[u8]>) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path(name), bytes).unwrap();
    }

    pub fn endpoint(&self) -> String {
        format!("{}://127.0.0.1:{}", self.scheme, self.endpoint_port)
    }

    /// The words of `line` are the arguments, and `''` is an empty one.
    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(line.split_whitespace().map(|word| word.trim_matches('\''))).current_dir(&self.folder).env_clear();
        command.env("ONCEKV_ENDPOINT", self.endpoint());
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    pub fn run(&self, line: &str) -> Ran {
        self.pipe(b"", line)
    }

    pub fn pipe(&self, input: &[u8], line: &str) -> Ran {
        let mut child = self.command(line).spawn().unwrap();
        let _it_may_fail_without_reading = child.stdin.take().unwrap().write_all(input);
        child.wait_with_output().unwrap().into()
    }

    pub fn until_status(&self, what: &str, holds: impl Fn(&serde_json::Value) -> bool) {
        until(what, || holds(&self.node(1).get("/v1/status").json()));
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.stop();
        if thread::panicking() {
            for log in (1..).map_while(|node| fs::read_to_string(self.path(&format!("data/n{node}.log"))).ok()) {
                eprintln!("--- a node's log:\n{log}");
            }
        }
    }
}
