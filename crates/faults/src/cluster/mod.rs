//! Real `oncekv serve` processes on loopback, and the things that can be done to them. None outlives its cluster.

mod clock;
mod device;
mod disk;
pub mod drives;
pub mod files;
mod machine;
mod network;
mod sockets;
mod successor;

pub use disk::{FileSystem, HungReads};

use crate::{Access, Bench, client::Endpoint, output_of, points::PointRisks, record::Record};
use anyhow::{Context, Result, bail, ensure};
use disk::Disk;
use network::Network;
use procfs::process::{FDTarget, Process};
use rustix::process::{Pid, Signal, kill_process};
use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::Write,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    ops::Range,
    path::{Path, PathBuf},
    process::{Child, Command},
    sync::Arc,
    time::Duration,
};

/// Below the ports that the kernel gives to outgoing connections, so that a stopped node's stay free.
const PORTS: Range<u16> = 20000..23000;

/// The settings that turn on TLS and credentials, and the files of `oncekv secrets` that they name.
const SECRETS: [(&str, &str); 4] =
    [("tls.ca", "ca.crt"), ("tls.cert", "node.crt"), ("tls.key", "node.key"), ("auth.admin_key", "admin.key")];

/// What a cluster is made of.
#[derive(Clone, Debug)]
pub struct Shape {
    pub nodes: usize,
    /// Nodes take them in turn. Zero for none.
    pub zones: usize,
    /// Each node's. With drives, they share it, beside the least flash.
    pub capacity_mib: u64,
    /// Lines for each node's configuration, such as `range.max_size = "4MiB"`.
    pub settings: Vec<String>,
}

struct Node {
    binary: PathBuf,
    starts: usize,
    process: Option<Child>,
    endpoint: Endpoint,
    /// The files that it has been seen to keep on a memory file system.
    witnesses: BTreeSet<PathBuf>,
    disk: Option<Disk>,
    /// With 1 if its disk has failed, or with 3 if another process has its name. Nothing else excuses an exit.
    may_exit: Option<i32>,
    /// Another folder has run under its name, so it may be written off. It is then erased, as the manual says.
    may_be_retired: bool,
}

pub struct Cluster {
    bench: Bench,
    /// For the first admin key, if the cluster is secure.
    pub access: Access,
    folder: PathBuf,
    /// Their peer addresses.
    founders: Vec<String>,
    settings: Vec<String>,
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
    pub fn launch(bench: &Bench, folder: &Path, shape: &Shape, record: Arc<Record>) -> Result<Self> {
        let (mut settings, mut access) = (shape.settings.clone(), Access::default());
        if bench.secure {
            output_of(Command::new(&bench.binary).arg("secrets").arg(folder.join("secrets")).arg("127.0.0.1"))?;
            let file = |name: &str| folder.join("secrets/127.0.0.1").join(name);
            settings.extend(SECRETS.map(|(key, name)| format!("{key} = {:?}", file(name))));
            access = Access::read(Some(&file("admin.key")), Some(&file("ca.crt")))?;
        }
        let ports = (0..shape.nodes).map(|_| claim_ports()).collect::<Result<Vec<_>>>()?;
        let founders: Vec<_> = ports.iter().take(3).map(|(_, [proxy, ..])| proxy.to_string()).collect();
        // Release 0.1.0 founds a cluster without it.
        let has_init = output_of(Command::new(&bench.binary).args(["help", "init"])).is_ok();
        let (bench, folder, nodes, network) = (bench.clone(), folder.into(), Vec::new(), Arc::default());
        let mut cluster = Self { bench, access, folder, founders, settings, nodes, network, record };
        for (node, (listener, addresses)) in ports.into_iter().enumerate() {
            let founds = node < cluster.founders.len();
            let disk = cluster.bench.disks.map(|kind| Disk::make(&cluster.file(node, "disk"), kind)).transpose()?;
            cluster.add_node(&name(node), if founds { "founders" } else { "join" }, listener, addresses, disk)?;
            if let Some(zone) = node.checked_rem(shape.zones) {
                writeln!(File::options().append(true).open(cluster.file(node, "toml"))?, "zone = \"z{zone}\"")?;
            }
            if founds && has_init {
                let config = cluster.file(node, "toml");
                output_of(Command::new(&cluster.bench.binary).args(["init", "--config"]).arg(config))?;
            }
        }
        cluster.start_all()?;
        Ok(cluster)
    }

    /// `entry` is the setting that names the founders.
    fn add_node(
        &mut self,
        name: &str,
        entry: &str,
        listener: TcpListener,
        [proxy, peer, http, s3]: [SocketAddr; 4],
        disk: Option<Disk>,
    ) -> Result<usize> {
        let (node, scheme) = (self.nodes.len(), if self.bench.secure { "https" } else { "http" });
        let endpoint = Endpoint { http: format!("{scheme}://{http}"), s3: Some(format!("{scheme}://{s3}")) };
        self.nodes.push(Node {
            binary: self.bench.binary.clone(),
            starts: 0,
            process: None,
            endpoint,
            witnesses: BTreeSet::new(),
            disk,
            may_exit: None,
            may_be_retired: false,
        });
        let drives = self.drives(node);
        let listed = if drives.is_empty() { String::new() } else { format!("drives = {drives:?}\n") };
        let config = format!(
            "name = \"{name}\"\ncluster = \"faults\"\ndir = {:?}\n{entry} = {:?}\n{listed}\
             http.listen = \"{http}\"\ns3.listen = \"{s3}\"\n\
             peer.listen = \"{peer}\"\npeer.advertise = \"{proxy}\"\n{}\n",
            self.data(node),
            self.founders,
            self.settings.join("\n")
        );
        fs::write(self.file(node, "toml"), config)?;
        drives.iter().try_for_each(|drive| self.label_drive(node, drive))?;
        self.network.serve(listener, node, peer)?;
        Ok(node)
    }

    pub fn bench(&self) -> &Bench {
        &self.bench
    }

    pub fn folder(&self) -> &Path {
        &self.folder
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
        self.nodes[node].disk.as_ref().map_or(&self.folder, |disk| &disk.folder).join(name(node))
    }

    fn file(&self, node: usize, ending: &str) -> PathBuf {
        self.folder.join(name(node)).with_extension(ending)
    }

    pub fn log(&self, node: usize) -> Result<String> {
        Ok(fs::read_to_string(self.file(node, "log"))?)
    }

    /// Where an old copy of the node's data is kept.
    pub fn old_data(&self, node: usize) -> PathBuf {
        self.file(node, "old")
    }

    pub fn start(&mut self, node: usize) -> Result<()> {
        let log = File::options().create(true).append(true).open(self.file(node, "log"))?;
        if self.nodes.iter().all(|node| node.process.is_none()) {
            self.record.note_point_risk(PointRisks::end_full_stop);
        }
        self.nodes[node].starts += 1;
        let earlier = self.bench.beside.as_ref().filter(|_| !(node + self.nodes[node].starts).is_multiple_of(2));
        let mut command = Command::new(earlier.unwrap_or(&self.nodes[node].binary));
        command.args(["serve", "--config"]).arg(self.file(node, "toml"));
        if let Some(library) = &self.bench.faketime {
            clock::follow(&mut command, library, &self.file(node, "clock"))?;
        }
        let child = self.network.spawn(node, command.env("RUST_BACKTRACE", "1").stdout(log.try_clone()?).stderr(log));
        let child = child.with_context(|| format!("starting {}", self.nodes[node].binary.display()))?;
        self.nodes[node].process = Some(child);
        Ok(())
    }

    /// For the node's later starts.
    pub fn install(&mut self, node: usize, binary: &Path) {
        self.nodes[node].binary = binary.into();
    }

    /// Starts a node that must exit with an error, and returns its last words.
    pub fn start_in_vain(&mut self, node: usize) -> Result<String> {
        self.start(node)?;
        let child = self.nodes[node].process.as_mut().expect("it was just started");
        let exit = crate::eventually(crate::DEADLINE, || child.try_wait()?.context("it was not refused"))?;
        self.nodes[node].process = None;
        ensure!(exit.code() == Some(1), "{} ended with {exit}", name(node));
        let words = self.log(node)?.lines().last().unwrap_or_default().to_string();
        self.record.say(format_args!("{} is refused: {words}", name(node)));
        Ok(words)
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
        nodes.into_iter().try_for_each(|node| self.reap(node))
    }

    fn reap(&mut self, node: usize) -> Result<()> {
        self.nodes[node].process.take().map(|mut child| child.wait()).transpose()?;
        self.record.thaw(node);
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

    pub fn slow_links_of(&self, node: usize, bits_per_s: u64) {
        for other in self.others(node) {
            self.network.slow(node, other, bits_per_s);
            self.network.slow(other, node, bits_per_s);
        }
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

    /// Fails if a node has exited, unless its disk failed and it said so without a panic.
    pub fn check_running(&mut self) -> Result<()> {
        for node in self.all() {
            if let Some(exit) = self.nodes[node].process.as_mut().map(Child::try_wait).transpose()?.flatten() {
                self.nodes[node].process = None;
                if self.nodes[node].may_exit.is_some_and(|code| exit.code() == Some(code)) {
                    continue;
                }
                if self.nodes[node].may_be_retired && exit.code() == Some(3) && self.is_written_off(node) {
                    self.erase(node)?;
                    self.start(node)?;
                    continue;
                }
                let log = self.log(node)?;
                let lines: Vec<_> = log.lines().collect();
                let from = lines.iter().rposition(|line| line.contains("panicked")).unwrap_or(lines.len().max(5) - 5);
                bail!("{} ended by itself with {exit}:\n{}", name(node), lines[from..].join("\n"));
            }
        }
        Ok(())
    }

    /// Fails if a node has been sent a message or an entry of a format that its release lacks.
    pub fn check_understood(&self) -> Result<()> {
        let is_baffled = |line: &&str| {
            line.contains("entries from a later release")
                || (line.contains("peer port") && line.contains("can't be read"))
        };
        for node in self.all() {
            if let Some(line) = self.log(node)?.lines().find(is_baffled) {
                bail!("{} was sent what it can't read: {line}", name(node));
            }
        }
        Ok(())
    }

    fn halt(&mut self) {
        for node in self.all() {
            let _ = (self.signal(node, Signal::KILL), self.set_stalled(node, false), self.reap(node));
            self.lose_witness(node);
        }
    }

    /// Ends the cluster, with all its data in its folder.
    pub fn keep_data(mut self) -> Result<()> {
        self.halt();
        let mut on_disks = self.all().filter(|&node| self.nodes[node].disk.is_some());
        on_disks.try_for_each(|node| files::copy(&self.data(node), &self.folder.join(name(node))))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.halt();
        self.network.close();
    }
}

pub fn name(node: usize) -> String {
    format!("n{}", node + 1)
}
