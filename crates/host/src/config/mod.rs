//! A node's settings, as `docs/configuration.md` describes them.
//!
//! An unknown key is an error. A setting that is left out is `None` here, so that its default lives with the code
//! that uses it, and a written file holds only what was chosen.

mod file;
mod rules;
mod units;

pub use units::{Address, Size};

use oncekv_types::NodeInfo;
use serde::{Deserialize, Serialize};
use std::{
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    time::Duration,
};

pub(crate) const LEAST_CAPACITY: Size = Size(64 << 20);
pub const MAX_DRIVES: usize = 12;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub name: String,
    pub cluster: String,
    /// Holds all the node's durable state, but for the values that have moved to drives.
    pub dir: PathBuf,
    /// Folders on hard disks, for cold values.
    #[serde(default, skip_serializing_if = "is_default")]
    pub drives: Vec<PathBuf>,
    /// A range's replicas never share a host.
    pub host: Option<String>,
    pub zone: Option<String>,
    /// The peer addresses of the nodes that start the cluster, the same on each of them.
    #[serde(default, skip_serializing_if = "is_default")]
    pub founders: Vec<Address>,
    /// The peer addresses of any members.
    #[serde(default, skip_serializing_if = "is_default")]
    pub join: Vec<Address>,
    #[serde(default)]
    pub http: Http,
    #[serde(default)]
    pub s3: S3,
    #[serde(default)]
    pub peer: Peer,
    #[serde(default, skip_serializing_if = "is_default")]
    pub storage: Storage,
    #[serde(default, skip_serializing_if = "is_default")]
    pub range: Range,
    #[serde(default, skip_serializing_if = "is_default")]
    pub repair: Repair,
    #[serde(default, skip_serializing_if = "is_default")]
    pub changes: Changes,
    #[serde(default, skip_serializing_if = "is_default")]
    pub compression: Compression,
    #[serde(default, skip_serializing_if = "is_default")]
    pub tls: Tls,
    #[serde(default, skip_serializing_if = "is_default")]
    pub auth: Auth,
    #[serde(default, skip_serializing_if = "is_default")]
    pub limits: Limits,
    #[serde(default, skip_serializing_if = "is_default")]
    pub log: Log,
    #[serde(skip)]
    pub source: Source,
}

/// Where settings came from.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Source {
    #[default]
    Program,
    Environment,
    File(PathBuf),
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Http {
    pub listen: SocketAddr,
    pub advertise: Option<Address>,
    /// The pages that may call the API from a browser.
    #[serde(skip_serializing_if = "is_default")]
    pub cors_origins: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct S3 {
    pub listen: SocketAddr,
    /// A request to `BUCKET.` and this name is for that bucket.
    pub domain: Option<String>,
    /// How long a multipart upload may stay unfinished.
    #[serde(with = "humantime_serde")]
    pub upload_lifetime: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Peer {
    pub listen: SocketAddr,
    pub advertise: Option<Address>,
}

impl Default for Http {
    fn default() -> Self {
        Self { listen: (Ipv4Addr::LOCALHOST, 7400).into(), advertise: None, cors_origins: Vec::new() }
    }
}

impl Default for S3 {
    fn default() -> Self {
        Self { listen: (Ipv4Addr::LOCALHOST, 8400).into(), domain: None, upload_lifetime: None }
    }
}

impl Default for Peer {
    fn default() -> Self {
        Self { listen: (Ipv4Addr::LOCALHOST, 9400).into(), advertise: None }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Storage {
    pub capacity: Option<Size>,
    /// The most that the node may use of each drive.
    pub drive_capacity: Option<Size>,
    /// How much the scrub reads in a second.
    pub scrub: Option<Size>,
    /// Memory for the index's blocks.
    pub cache: Option<Size>,
    pub encrypted: Option<Encrypted>,
}

/// How all of a node's devices are encrypted.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Encrypted {
    /// The node checks that.
    DmCrypt,
    /// Out of the node's sight, on the operator's word.
    ByProvider,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Range {
    pub max_size: Option<Size>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Repair {
    #[serde(with = "humantime_serde")]
    pub after: Option<Duration>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Changes {
    #[serde(with = "humantime_serde")]
    pub keep: Option<Duration>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Compression {
    pub enabled: Option<bool>,
    pub deltas: Option<bool>,
    /// Memory for the bases of deltas.
    pub cache: Option<Size>,
    /// Prefixes of keys that are stored as they come.
    #[serde(skip_serializing_if = "is_default")]
    pub except: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tls {
    /// See [`Config::wants_client_tls`].
    pub clients: Option<bool>,
    /// See [`Config::wants_peer_tls`].
    pub peers: Option<bool>,
    /// Whoever holds a certificate from this authority may act as a node.
    pub ca: Option<PathBuf>,
    pub cert: Option<PathBuf>,
    pub key: Option<PathBuf>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Auth {
    /// See [`Config::wants_credentials`].
    pub required: Option<bool>,
    /// A file with the first admin token.
    pub admin_key: Option<PathBuf>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// For the bodies of clients' requests and answers.
    pub memory: Option<Size>,
    pub connections: Option<usize>,
    #[serde(with = "humantime_serde")]
    pub idle: Option<Duration>,
    /// The node takes requests only this often, so that more share a batch. At part load, 2 ms saves a quarter of a put's CPU.
    /// It is off because each then takes about that much longer. Set it where CPU is dearer than latency. See `journal/wake-ups.md`.
    #[serde(with = "humantime_serde", skip_serializing_if = "is_default")]
    pub gather: Option<Duration>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Log {
    pub level: LogLevel,
    pub format: LogFormat,
    /// Left out of a written file, which release 0.4.0 can then still read.
    #[serde(skip_serializing_if = "is_default")]
    pub audit: Audited,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Audited {
    Off,
    #[default]
    Admin,
    Writes,
    All,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogLevel {
    Error,
    Warn,
    #[default]
    Info,
    Debug,
    Trace,
}

impl From<LogLevel> for tracing::Level {
    fn from(level: LogLevel) -> Self {
        match level {
            LogLevel::Error => Self::ERROR,
            LogLevel::Warn => Self::WARN,
            LogLevel::Info => Self::INFO,
            LogLevel::Debug => Self::DEBUG,
            LogLevel::Trace => Self::TRACE,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

impl Config {
    /// Everything else at its default. It still needs `founders` or `join`.
    pub fn new(name: &str, cluster: &str, dir: impl Into<PathBuf>) -> Self {
        Self {
            name: name.into(),
            cluster: cluster.into(),
            dir: dir.into(),
            drives: Vec::new(),
            source: Source::Program,
            host: None,
            zone: None,
            founders: Vec::new(),
            join: Vec::new(),
            http: Http::default(),
            s3: S3::default(),
            peer: Peer::default(),
            storage: Storage::default(),
            range: Range::default(),
            repair: Repair::default(),
            changes: Changes::default(),
            compression: Compression::default(),
            tls: Tls::default(),
            auth: Auth::default(),
            limits: Limits::default(),
            log: Log::default(),
        }
    }

    /// Whether any port can be reached from another machine.
    fn is_exposed(&self) -> bool {
        [self.http.listen, self.s3.listen, self.peer.listen].iter().any(|at| !at.ip().to_canonical().is_loopback())
    }

    /// Like each protection, on once the node is exposed or its file is given, unless it is turned off by name.
    pub fn wants_credentials(&self) -> bool {
        self.auth.required.unwrap_or(self.is_exposed() || self.auth.admin_key.is_some())
    }

    pub fn wants_client_tls(&self) -> bool {
        self.tls.clients.unwrap_or(self.is_exposed() || self.tls.cert.is_some())
    }

    pub fn wants_peer_tls(&self) -> bool {
        self.tls.peers.unwrap_or(self.is_exposed() || self.tls.ca.is_some())
    }

    /// Where other nodes reach this one.
    pub fn peer_address(&self) -> Address {
        self.peer.advertise.clone().unwrap_or(self.peer.listen.into())
    }

    /// The addresses of other nodes that the settings give.
    pub(crate) fn other_seeds(&self) -> impl Iterator<Item = &Address> {
        let own = self.peer_address();
        self.founders.iter().chain(&self.join).filter(move |&seed| *seed != own)
    }

    /// Where clients reach this node.
    pub fn http_address(&self) -> Address {
        match &self.http.advertise {
            Some(address) => address.clone(),
            None if self.http.listen.ip().is_unspecified() => self.peer_address().with_port(self.http.listen.port()),
            None => self.http.listen.into(),
        }
    }

    pub fn info(&self) -> NodeInfo {
        let peer = self.peer_address();
        let scheme = if self.wants_client_tls() { "https" } else { "http" };
        // Nodes on loopback stand in for separate machines, so each counts as a host.
        let default_host = if peer.is_loopback() { &self.name } else { peer.host() };
        NodeInfo {
            name: self.name.clone(),
            peer_address: peer.to_string(),
            http_url: format!("{scheme}://{}", self.http_address()),
            host: self.host.as_deref().unwrap_or(default_host).into(),
            zone: self.zone.clone().unwrap_or_default(),
            folder: None,
            is_encrypted: self.storage.encrypted.is_some(),
        }
    }
}
