//! Real `oncekv serve` processes on loopback, and the things that can be done to them. None outlives its cluster.

pub mod files;
mod network;

use crate::{client::Endpoint, record::Record};
use anyhow::{Context, Result, bail, ensure};
use network::Network;
use procfs::process::{FDTarget, Process};
use rustix::process::{Pid, Signal, kill_process};
use std::{
    collections::BTreeSet,
    fs::{self, File},
    net::{Ipv4Addr, SocketAddr, TcpListener},
    ops::Range,
    path::{Path, PathBuf},
    process::{Child, Command},
    sync::Arc,
    time::Duration,
};

/// Below the ports that the kernel gives to outgoing connections, so that a stopped node's stay free.
const PORTS: Range<u16> = 24000..27000;

/// What a cluster is made of.
#[derive(Clone, Debug)]
pub struct Shape {
    pub nodes: usize,
    /// Lines for each node's configuration, such as `range.max_size = "4MiB"`.
    pub settings: Vec<String>,
}

struct Node {
    process: Option<Child>,
    endpoint: Endpoint,
    /// The files that it has been seen to keep on a memory file system.
    witnesses: BTreeSet<PathBuf>,
}

pub struct Cluster {
    binary: PathBuf,
    folder: PathBuf,
    nodes: Vec<Node>,
    pub network: Arc<Network>,
    record: Arc<Record>,
}

/// Finds four free ports in a row. Holding the first keeps other clusters off the rest.
fn claim_ports() -> Result<(TcpListener, [SocketAddr; 4])> {
    let claim = |first: u16| {
        let addresses = [0, 1, 2, 3].map(|offset| SocketAddr::from((Ipv4Addr::LOCALHOST, first + offset)));
        let held = TcpListener::bind(addresses[0]).ok()?;
        addresses[1..].iter().all(|address| TcpListener::bind(address).is_ok()).then_some((held, addresses))
    };
    PORTS.step_by(4).find_map(claim).context("no ports are free")
}

impl Cluster {
    pub fn launch(binary: &Path, folder: &Path, shape: &Shape, record: Arc<Record>) -> Result<Self> {
        let mut cluster =
            Self { binary: binary.into(), folder: folder.into(), nodes: Vec::new(), network: Arc::default(), record };
        let ports = (0..shape.nodes).map(|_| claim_ports()).collect::<Result<Vec<_>>>()?;
        let founders: Vec<_> = ports.iter().take(3).map(|(_, [proxy, ..])| proxy.to_string()).collect();
        for (node, (listener, [proxy, peer, http, s3])) in ports.into_iter().enumerate() {
            let (name, entry) = (name(node), if node < founders.len() { "founders" } else { "join" });
            let config = format!(
                "name = \"{name}\"\ncluster = \"faults\"\ndir = \"{name}\"\n{entry} = {founders:?}\n\
                 http.listen = \"{http}\"\ns3.listen = \"{s3}\"\n\
                 peer.listen = \"{peer}\"\npeer.advertise = \"{proxy}\"\n{}\n",
                shape.settings.join("\n")
            );
            fs::write(cluster.data(node).with_extension("toml"), config)?;
            cluster.network.serve(listener, node, peer)?;
            let endpoint = Endpoint { http: format!("http://{http}"), s3: Some(format!("http://{s3}")) };
            cluster.nodes.push(Node { process: None, endpoint, witnesses: BTreeSet::new() });
        }
        cluster.start_all()?;
        Ok(cluster)
    }

    pub fn all(&self) -> Range<usize> {
        0..self.nodes.len()
    }

    pub fn others(&self, node: usize) -> Vec<usize> {
        self.all().filter(|&other| other != node).collect()
    }

    pub fn endpoints(&self) -> Vec<Endpoint> {
        self.nodes.iter().map(|node| node.endpoint.clone()).collect()
    }

    pub fn data(&self, node: usize) -> PathBuf {
        self.folder.join(name(node))
    }

    /// Where an old copy of the node's data is kept.
    pub fn old_data(&self, node: usize) -> PathBuf {
        self.data(node).with_extension("old")
    }

    pub fn start(&mut self, node: usize) -> Result<()> {
        let log = File::options().create(true).append(true).open(self.data(node).with_extension("log"))?;
        let mut command = Command::new(&self.binary);
        command.args(["serve", "--config"]).arg(self.data(node).with_extension("toml"));
        let child = command.env("RUST_BACKTRACE", "1").stdout(log.try_clone()?).stderr(log).spawn();
        let child = child.with_context(|| format!("starting {}", self.binary.display()))?;
        self.network.set_pid(node, child.id());
        self.nodes[node].process = Some(child);
        Ok(())
    }

    /// Starts those that are not running.
    pub fn start_all(&mut self) -> Result<()> {
        self.all().try_for_each(|node| if self.nodes[node].process.is_none() { self.start(node) } else { Ok(()) })
    }

    fn signal(&mut self, node: usize, signal: Signal) -> Result<()> {
        self.note_witnesses(node);
        let child = self.nodes[node].process.as_ref().with_context(|| format!("{} is not running", name(node)))?;
        Ok(kill_process(Pid::from_child(child), signal)?)
    }

    /// `kill -9`, of all at the same moment.
    pub fn kill(&mut self, nodes: impl IntoIterator<Item = usize> + Clone) -> Result<()> {
        self.check_running()?;
        nodes.clone().into_iter().try_for_each(|node| self.signal(node, Signal::KILL))?;
        for node in nodes {
            self.nodes[node].process.take().map(|mut child| child.wait()).transpose()?;
            self.record.thaw(node);
        }
        Ok(())
    }

    /// SIGTERM, which must lead to a clean exit.
    pub fn stop(&mut self, node: usize) -> Result<()> {
        self.signal(node, Signal::TERM)?;
        let child = self.nodes[node].process.as_mut().expect("it was just signalled");
        let exit = crate::eventually(Duration::from_secs(30), || child.try_wait()?.context("it is still running"));
        let exit = exit.with_context(|| format!("stopping {}", name(node)))?;
        self.nodes[node].process = None;
        ensure!(exit.success(), "{} ended a clean stop with {exit}", name(node));
        Ok(())
    }

    pub fn freeze(&mut self, node: usize) -> Result<()> {
        self.record.freeze(node);
        self.signal(node, Signal::STOP)
    }

    pub fn thaw(&mut self, node: usize) -> Result<()> {
        self.signal(node, Signal::CONT)?;
        self.record.thaw(node);
        Ok(())
    }

    /// Cuts both directions between a node and each of `others`.
    pub fn separate(&self, node: usize, others: &[usize]) {
        for &other in others {
            self.network.cut(node, other);
            self.network.cut(other, node);
        }
    }

    pub fn isolate(&self, node: usize) {
        self.separate(node, &self.others(node));
    }

    pub fn slow_all_links(&self, bits_per_s: u64) {
        self.all()
            .for_each(|from| self.others(from).into_iter().for_each(|to| self.network.slow(from, to, bits_per_s)));
    }

    fn proc(&self, node: usize) -> Option<Process> {
        Process::new(self.nodes[node].process.as_ref()?.id() as i32).ok()
    }

    fn note_witnesses(&mut self, node: usize) {
        let open = self.proc(node).and_then(|process| process.fd().ok()).into_iter().flatten().flatten();
        let paths = open.filter_map(|file| if let FDTarget::Path(path) = file.target { Some(path) } else { None });
        let is_witness = |path: &PathBuf| path.starts_with("/dev/shm") && !path.starts_with(&self.folder);
        self.nodes[node].witnesses.extend(paths.filter(is_witness));
    }

    /// Takes from a stopped node what a reboot would: its files in memory. Says whether there were any.
    pub fn lose_witness(&mut self, node: usize) -> bool {
        self.nodes[node].witnesses.iter().filter(|path| fs::remove_file(path).is_ok()).count() > 0
    }

    /// The most memory that the node's process has held.
    pub fn peak_memory_bytes(&self, node: usize) -> Result<u64> {
        Ok(self.proc(node).context("the node is not running")?.status()?.vmhwm.context("it has no memory")? << 10)
    }

    /// No fault is an excuse for a node to exit.
    pub fn check_running(&mut self) -> Result<()> {
        for node in self.all() {
            if let Some(exit) = self.nodes[node].process.as_mut().map(Child::try_wait).transpose()?.flatten() {
                self.nodes[node].process = None;
                let log = fs::read_to_string(self.data(node).with_extension("log"))?;
                let lines: Vec<_> = log.lines().collect();
                let from = lines.iter().rposition(|line| line.contains("panicked")).unwrap_or(lines.len().max(5) - 5);
                bail!("{} ended by itself with {exit}:\n{}", name(node), lines[from..].join("\n"));
            }
        }
        Ok(())
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for node in self.all() {
            if self.signal(node, Signal::KILL).is_ok() {
                self.nodes[node].process.take().map(|mut child| child.wait());
            }
            self.lose_witness(node);
        }
        self.network.close();
    }
}

pub fn name(node: usize) -> String {
    format!("n{}", node + 1)
}
