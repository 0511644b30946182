//! The configuration files of a `dev` cluster.
//!
//! The first run's nodes are the founders, and later ones join them. No file is written until all are valid.

use super::bind;
use anyhow::{Context, Result, ensure};
use oncekv_access::Credentials;
use oncekv_host::{Config, config::MAX_DRIVES};
use std::{
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
};

const DEFAULT_PORT: u16 = 7400;
const S3_OFFSET: u16 = 1000;
const PEER_OFFSET: u16 = 2000;

#[derive(clap::Args)]
pub struct Layout {
    /// How many nodes. A cluster that has more already keeps them all [default: 3, or as many as it has]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=i64::from(S3_OFFSET)))]
    nodes: Option<u16>,
    /// How many drives each node has, as DIR/n1-drive1 and so on. A node that has more already keeps them all
    #[arg(long, value_parser = clap::value_parser!(u8).range(..=MAX_DRIVES as i64))]
    drives: Option<u8>,
    /// The directory for the nodes' data, settings and logs
    #[arg(long, default_value = "oncekv-data")]
    pub dir: PathBuf,
    /// The first node's HTTP port. S3 is 1000 above it, and peers 2000 [default: 7400, or the one it had]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    port: Option<u16>,
    /// Change a setting on every node, for this run and later ones
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Require TLS and credentials, with files made in DIR/secrets
    #[arg(long)]
    secure: bool,
}

impl Layout {
    pub fn file(&self, name: &str, extension: &str) -> PathBuf {
        self.dir.join(format!("{name}.{extension}"))
    }

    /// Writes each node's file, and returns what it says. Fails if a port is taken.
    pub fn prepare(&self) -> Result<Vec<Config>> {
        let paths = (1..).map(|number| self.file(&format!("n{number}"), "toml")).take_while(|path| path.exists());
        let known: Vec<Config> = paths.map(|path| read_as_written(&path)).collect::<Result<_>>()?;
        let first = known.first().cloned();
        let count = self.nodes.map_or(if known.is_empty() { 3 } else { 0 }, usize::from).max(known.len());
        let founders = first.as_ref().map_or(count, |first| first.founders.len().max(1));
        let port = self.port.or(first.as_ref().map(|first| first.http.listen.port())).unwrap_or(DEFAULT_PORT);
        let last_port = usize::from(port) + usize::from(PEER_OFFSET) + count - 1;
        ensure!(last_port <= u16::MAX.into(), "--port {port} is too high: the last peer port would be {last_port}");

        let template = first.unwrap_or_else(|| Config::new("n1", &format!("dev-{:x}", rand::random::<u64>()), "n1"));
        let mut configs = Vec::new();
        for index in 0..count {
            let mut config = known.get(index).unwrap_or(&template).clone();
            place(&mut config, index, port, founders);
            if index == 0 && founders == 1 && !known.is_empty() && !oncekv_host::is_yet_to_found(&self.dir.join("n1")) {
                name_joiners(&mut config, count);
            }
            // A new node gets as many as the first has.
            let count = config.drives.len().max(self.drives.unwrap_or(0).into());
            config.drives.retain(|_| index < known.len());
            add_drives(&mut config, count);
            self.apply_settings(&mut config)?;
            let ports = [("HTTP", config.http.listen), ("S3", config.s3.listen), ("peers", config.peer.listen)];
            for (what, address) in ports {
                bind(&format!("{} of {}", what, config.name), address).context("a port is taken; try --port")?;
            }
            configs.push(config);
        }
        let secrets = self.dir.join("secrets");
        if secrets.join("ca.key").exists() {
            oncekv_host::renew_certificates(&secrets, &[])?;
        } else if self.secure && !secrets.exists() {
            oncekv_host::make_secrets(
                &secrets,
                &["127.0.0.1,localhost".into()],
                &Credentials::generate().expose_token(),
            )?;
        }
        // Before the files exist, since a run that finds them never marks a folder.
        for config in configs.iter().filter(|_| known.is_empty()) {
            oncekv_host::init(&Config { dir: self.dir.join(&config.dir), ..config.clone() })?;
        }
        // Likewise, since a drive that a file lists may be an empty mount point.
        for (index, config) in configs.iter().enumerate() {
            let had = known.get(index).map_or(0, |known| known.drives.len());
            let drives = config.drives.iter().map(|drive| self.dir.join(drive)).collect();
            let config = Config { dir: self.dir.join(&config.dir), drives, ..config.clone() };
            for drive in &config.drives[had..] {
                oncekv_host::disk::init_drive(&config, drive, false)?;
            }
        }
        let write = |(index, config): (usize, &Config)| {
            let path = self.file(&config.name, "toml");
            // A file that says the same already keeps its owner's comments.
            if known.get(index) != Some(config) {
                fs::write(&path, config.to_toml()?).with_context(|| format!("can't write {}", path.display()))?;
            }
            Config::load(&path)
        };
        configs.iter().enumerate().map(write).collect()
    }

    fn apply_settings(&self, config: &mut Config) -> Result<()> {
        if self.secure {
            let file = |name| Some(Path::new("secrets/127.0.0.1").join(name));
            (config.tls.ca, config.tls.cert, config.tls.key) = (file("ca.crt"), file("node.crt"), file("node.key"));
            config.auth.admin_key = file("admin.key");
        }
        for assignment in &self.set {
            let (key, text) = assignment.split_once('=').unwrap_or_default();
            let ours =
                ["name", "cluster", "dir", "drives", "founders", "join", "http.listen", "s3.listen", "peer.listen"];
            ensure!(!ours.contains(&key.trim()), "--set {key}: `dev` chooses this itself");
            // In the file, a relative path would start from DIR.
            let names_file = ["tls.ca", "tls.cert", "tls.key", "auth.admin_key"].contains(&key.trim());
            match names_file {
                true => config.set(&format!("{key}={}", std::path::absolute(text)?.display())),
                false => config.set(assignment),
            }
            .context("--set")?;
        }
        config.validate()
    }
}

fn place(config: &mut Config, index: usize, port: u16, founders: usize) {
    let address = |offset: u16, index: usize| SocketAddr::from((Ipv4Addr::LOCALHOST, port + offset + index as u16));
    let first_nodes = (0..founders).map(|index| address(PEER_OFFSET, index).into()).collect();
    (config.founders, config.join) =
        if index < founders { (first_nodes, Vec::new()) } else { (Vec::new(), first_nodes) };
    config.name = format!("n{}", index + 1);
    config.dir = config.name.clone().into();
    config.http.listen = address(0, index);
    config.s3.listen = address(S3_OFFSET, index);
    config.peer.listen = address(PEER_OFFSET, index);
}

fn add_drives(config: &mut Config, count: usize) {
    let names = (1..).map(|number| PathBuf::from(format!("{}-drive{number}", config.name)));
    let new = Vec::from_iter(names.filter(|name| !config.drives.contains(name)).take(count - config.drives.len()));
    config.drives.extend(new);
}

/// So that a sole founder can't serve alone from an old copy of its folder.
fn name_joiners(founder: &mut Config, nodes: usize) {
    let first = founder.peer.listen;
    founder.join = (1..nodes).map(|index| SocketAddr::from((first.ip(), first.port() + index as u16)).into()).collect();
    founder.founders.retain(|_| nodes == 1);
}

/// With its paths still relative, so that the folder can be moved or copied.
fn read_as_written(path: &Path) -> Result<Config> {
    Config::load(path)?;
    Ok(toml::from_str(&oncekv_text::read(path)?)?)
}
