//! A `dev` cluster whose nodes can be upgraded one by one.

use crate::{
    harness::{Cluster, Ran, until},
    http::{Node, exchange},
    last_release,
    rows::Rows,
};
use rustix::process::{Signal, kill_process};
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use std::{
    fs::File,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::Duration,
};

#[derive(Clone, Copy, Debug)]
pub enum Release {
    Last,
    This,
}

impl Release {
    fn binary(self) -> PathBuf {
        match self {
            Self::Last => last_release(),
            Self::This => env!("CARGO_BIN_EXE_oncekv").into(),
        }
    }
}

/// It is killed when dropped.
pub struct Process(Child);

impl Process {
    pub fn is_running(&mut self) -> bool {
        self.0.try_wait().unwrap().is_none()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _it_may_have_ended = (self.0.kill(), self.0.wait());
    }
}

pub struct Site {
    /// The nodes that have been upgraded. They end before their folders go.
    upgraded: Vec<Process>,
    pub cluster: Cluster,
    pub nodes: u16,
}

impl Site {
    /// Its ranges are small, so that it has several.
    pub fn start(release: Release, nodes: u16) -> Self {
        loop {
            let mut cluster = Cluster::unstarted();
            cluster.binary = release.binary();
            match cluster.try_start(&format!("--nodes {nodes} --set storage.capacity=1GiB --set range.max_size=1MiB")) {
                Ok(()) => return Self { upgraded: Vec::new(), cluster, nodes },
                Err(problem) => assert!(problem.contains("Address already in use"), "{problem}"),
            }
        }
    }

    pub fn ports(&self) -> Vec<u16> {
        (1..=self.nodes).map(|node| self.cluster.node(node).port).collect()
    }

    /// Those of all its nodes, as commands take them.
    pub fn urls(&self) -> String {
        Vec::from_iter(self.ports().iter().map(|port| format!("http://127.0.0.1:{port}"))).join(",")
    }

    fn command(&self, release: Release, line: &str) -> Command {
        let mut command = Command::new(release.binary());
        command.args(self.cluster.command(line).get_args()).current_dir(self.cluster.path("")).stdin(Stdio::null());
        command.env_clear().env("ONCEKV_ENDPOINT", self.urls());
        command.env("AWS_ACCESS_KEY_ID", Node::OPEN.0).env("AWS_SECRET_ACCESS_KEY", Node::OPEN.1);
        command
    }

    pub fn run(&self, release: Release, line: &str) -> Ran {
        let output = self.command(release, &format!("{line} --timeout 100s")).output().unwrap();
        let err = String::from_utf8(output.stderr).unwrap();
        println!("{release:?} release: {line}: {}\n{}{err}", output.status, String::from_utf8_lossy(&output.stdout));
        Ran { ok: output.status.success(), out: output.stdout, err }
    }

    pub fn spawn(&self, release: Release, line: &str, log: &Path) -> Process {
        let log = File::options().create(true).append(true).open(self.cluster.path("").join(log)).unwrap();
        Process(self.command(release, line).stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap())
    }

    /// Restarts the node in this release, as docs/upgrades.md says to.
    pub fn upgrade(&mut self, node: u16) {
        if self.nodes > 1 {
            self.run(Release::This, &format!("node can-stop n{node} --wait 100s")).text();
        }
        kill_process(self.cluster.pid(node), Signal::TERM).unwrap();
        until("the node has stopped", || self.cluster.read("dev.log").contains(&format!("n{node} ended")));
        let (line, log) = (format!("serve --config data/n{node}.toml"), format!("data/n{node}.log"));
        self.upgraded.push(self.spawn(Release::This, &line, log.as_ref()));
        let ready = format!("http://127.0.0.1:{}/readyz", self.cluster.node(node).port);
        let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
        until("the node is ready", || agent.get(&ready).call().is_ok());
    }

    pub fn finish_upgrade(&self) {
        until("every node is seen in this release", || self.run(Release::This, "finish-upgrade --dry-run").ok);
        self.run(Release::This, "finish-upgrade").text();
    }

    pub fn rows(&self) -> Rows {
        let mut rows = None;
        until("a scan is served", || {
            rows = Rows::read(self.cluster.node(1));
            rows.is_some()
        });
        rows.unwrap()
    }

    /// Gets the bucket's versioning, or with a status, sets it.
    pub fn versioning(&self, bucket: &str, status: Option<&str>) -> String {
        let (port, hour) = (self.cluster.node(1).s3_port(), Duration::from_secs(3600));
        let (endpoint, key) = (format!("http://127.0.0.1:{port}"), Credentials::new(Node::OPEN.0, Node::OPEN.1));
        let bucket = Bucket::new(endpoint.parse().unwrap(), UrlStyle::Path, bucket.to_owned(), "us-east-1").unwrap();
        let (mut put, mut get) = (bucket.create_bucket(&key), bucket.get_object(Some(&key), ""));
        [put.query_mut(), get.query_mut()].into_iter().for_each(|query| query.insert("versioning", ""));
        let (method, url) = if status.is_some() { ("PUT", put.sign(hour)) } else { ("GET", get.sign(hour)) };
        let body = status.map(|it| format!("<VersioningConfiguration><Status>{it}</Status></VersioningConfiguration>"));
        let answer = exchange(port, method, &url.as_str()[endpoint.len()..], &[], body.unwrap_or_default().as_bytes());
        assert_eq!(answer.status, 200, "{}", answer.text());
        answer.text().into()
    }
}
