//! Nodes, and what operators are told about them.

use crate::{
    Delays, Formats, FrontEndMetrics, Key, MAX_VALUE_BYTES, NodeId, Outage, Release, RequestSample, Slowness, Space,
    Span, format,
};
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// How a node describes itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct NodeInfo {
    #[n(0)]
    pub name: String,
    /// `HOST:PORT`.
    #[n(1)]
    pub peer_address: String,
    /// `http://HOST:PORT`, or `https`.
    #[n(2)]
    pub http_url: String,
    /// A range's replicas never share a host.
    #[n(3)]
    pub host: String,
    /// Empty if there are no zones.
    #[n(4)]
    pub zone: String,
    /// `None` from a release before 0.4.0, or if one has passed this on.
    #[n(5)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub folder: Option<FolderTag>,
}

/// Tells apart the folders that have run under one name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct FolderTag {
    #[n(0)]
    pub id: FolderId,
    #[n(1)]
    pub rank: Rank,
}

/// Drawn at random when a folder is first used. A copy of the folder has it too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(transparent)]
pub struct FolderId(#[n(0)] pub u64);

/// Higher for a folder that joined later, if both joined in format 4. Only that format heeds it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode, CborLen,
)]
#[cbor(transparent)]
pub struct Rank(#[n(0)] pub u64);

impl NodeInfo {
    pub fn folder_id(&self) -> Option<FolderId> {
        self.folder.map(|tag| tag.id)
    }

    pub fn is_among(&self, forgotten: &ForgottenFolders) -> bool {
        self.folder.is_some_and(|folder| forgotten.contains(&folder.id))
    }

    pub fn id(&self) -> NodeId {
        NodeId::of(&self.name)
    }
}

/// Placement keeps each node's [`NodeInfo`] under this key.
pub fn node_key(name: &str) -> Key {
    Key::new(Space::System, &format!("node/{name}"))
}

/// To forget a node that is down and empty, put this key, and then delete its [`node_key`]. A record that is merely
/// absent may have been lost.
pub fn forgotten_key(name: &str) -> Key {
    Key::new(Space::System, &format!("forgotten/{name}"))
}

/// The folders that nodes had when they were forgotten, and those that placement has retired since others have taken
/// their places. None of them may come back, though its name may.
pub type ForgottenFolders = BTreeSet<FolderId>;

/// Has the [`ForgottenFolders`]. Every node keeps a copy, since it needs them while no range serves.
pub fn forgotten_folders_key() -> Key {
    Key::new(Space::System, "forgotten-folders")
}

/// Followed by the node's name, it begins the keys of [`former_folder_key`].
const FORMER_FOLDERS: &str = "folder/";

/// Placement leaves this key before it takes the folder out of that node's record.
pub fn former_folder_key(name: &str, folder: FolderId) -> Key {
    Key::new(Space::System, &format!("{FORMER_FOLDERS}{name}/{:x}", folder.0))
}

/// Has every [`former_folder_key`] of this name, or of all.
pub fn former_folders(name: Option<&str>) -> Span {
    let name = name.map(|name| format!("{name}/")).unwrap_or_default();
    Span::prefix(Key::new(Space::System, &format!("{FORMER_FOLDERS}{name}")))
}

/// The reverse of [`former_folder_key`].
pub fn former_folder_of(key: &Key) -> Option<(NodeId, FolderId)> {
    let text = key.name();
    let (name, id) = text.strip_prefix(FORMER_FOLDERS)?.rsplit_once('/')?;
    Some((NodeId::of(name), FolderId(u64::from_str_radix(id, 16).ok()?)))
}

/// While this key exists, placement moves every replica off the node.
pub fn drain_key(name: &str) -> Key {
    Key::new(Space::System, &format!("drain/{name}"))
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(index_only)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    /// Every range has a leader and three replicas that are caught up and may vote, and puts are taken.
    #[n(0)]
    Healthy,
    #[default]
    #[n(1)]
    Degraded,
    /// Some range has no leader or no majority, or some value has no intact copy.
    #[n(2)]
    Unavailable,
}

/// Byte counts of the cluster are logical: they count one copy.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[serde(default)]
pub struct ClusterStatus {
    #[n(0)]
    pub health: Health,
    /// False if placement could not be reached, so that this is only what one node knows.
    #[n(1)]
    pub complete: bool,
    #[n(2)]
    pub ranges: u64,
    /// Ranges that take writes, but are short of a replica.
    #[n(3)]
    pub ranges_at_risk: u64,
    #[n(4)]
    pub ranges_unavailable: u64,
    /// Ranges whose members are being changed.
    #[n(5)]
    pub ranges_moving: u64,
    #[n(6)]
    pub keys: u64,
    #[n(7)]
    pub live_bytes: u64,
    /// Still to be copied before no range is at risk.
    #[n(8)]
    pub repair_bytes: u64,
    /// Absent until the repair has gone far enough to tell.
    #[n(9)]
    pub repair_seconds_left: Option<u64>,
    #[n(10)]
    pub nodes: Vec<NodeStatus>,
    /// Ranges that serve reads, but have a full member, or a majority of stalled ones.
    #[n(11)]
    pub ranges_refusing_puts: u64,
    /// Which keys the unavailable ranges hold, in key order. At most a thousand stretches are listed.
    #[n(12)]
    pub unavailable: Vec<Outage>,
    /// Until the replicas of a node that is down are rebuilt elsewhere, if they can be.
    #[n(13)]
    pub repair_starts_in_seconds: Option<u64>,
    /// The last ten minutes, the oldest first, as far as placement has run on one node for so long.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[n(14)]
    pub history: Vec<RequestSample>,
    /// What the live bytes come to after compression.
    #[n(15)]
    pub stored_bytes: u64,
    /// Ranges that the loss of one zone would stop, though the cluster has three.
    #[n(16)]
    pub ranges_in_too_few_zones: Option<u64>,
    /// Unavailable ranges whose size is unknown, and that all counts of keys and bytes leave out. Absent if there are none.
    #[n(17)]
    pub ranges_uncounted: Option<u64>,
    /// The nodes that are up, and whose earlier folders could still come back. Absent if there are none.
    #[n(30)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retiring: Option<Vec<String>>,
    #[serde(default)]
    #[cbor(n(40), default, skip_if = "crate::RepairHolds::is_empty")]
    pub repair_holds: crate::RepairHolds,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[serde(default)]
pub struct NodeStatus {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub host: String,
    #[n(2)]
    pub zone: String,
    #[n(3)]
    pub http_url: String,
    #[n(4)]
    pub up: bool,
    #[n(5)]
    pub silent_seconds: u64,
    #[n(6)]
    pub draining: bool,
    /// Whether every range would keep a caught-up majority without this node.
    #[n(7)]
    pub safe_to_stop: bool,
    #[n(8)]
    pub replicas: u64,
    #[n(9)]
    pub leaders: u64,
    #[n(10)]
    pub live_bytes: u64,
    #[n(11)]
    pub used_bytes: u64,
    /// As last reported.
    #[n(12)]
    pub metrics: NodeMetrics,
    /// What the live bytes come to after compression.
    #[n(13)]
    pub stored_bytes: u64,
    /// Why placement keeps work away from it, if it does.
    #[cbor(n(14), decode_with = "format::strict")]
    pub slow: Option<Slowness>,
    /// Copies that were on their way to it when it went down. `replicas` leaves them out. Absent if there are none.
    #[n(15)]
    pub copies_cut_short: Option<u64>,
    /// How many of its replicas are [stand-ins](crate::StandIn). Its bytes leave those out. Absent if there are none.
    #[n(20)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stand_ins: Option<u64>,
    /// Set while it leads nothing, because it has failed again and again.
    #[n(21)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub flapping: Option<bool>,
}

/// One node's own figures. Totals count from the start of its process.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[serde(default)]
pub struct NodeMetrics {
    /// Whether it can reach a leader, and is not stopping.
    #[n(0)]
    pub ready: bool,
    /// Lately, entries have come faster than its disk takes them.
    #[n(1)]
    pub backlogged: bool,
    #[n(2)]
    pub replicas: u64,
    /// Replicas that are copying their range, or may not vote yet.
    #[n(3)]
    pub replicas_recovering: u64,
    #[n(4)]
    pub leaders: u64,
    /// Times that a replica here has stood, in a new range too, and whether or not anyone supported it.
    #[n(5)]
    pub elections_total: u64,
    /// Elections that a replica here has won to replace a leader that had not handed over to it.
    #[n(6)]
    pub failovers_total: u64,
    /// Bytes of keys, versions and values received to catch up or to repair.
    #[n(7)]
    pub catch_up_bytes_total: u64,
    #[n(8)]
    pub open_scans: u64,
    #[n(9)]
    pub disk: DiskMetrics,
    #[n(10)]
    pub release: Release,
    /// As this node has stored them.
    #[n(11)]
    pub formats: Formats,
    #[n(12)]
    pub front_ends: FrontEndMetrics,
    #[n(13)]
    pub delays: Option<Delays>,
    /// Bytes of the puts that its replicas have applied, as clients sent them.
    #[n(14)]
    pub client_bytes_total: Option<u64>,
    /// How long requests have waited in all, by the name of the [`crate::Limit`].
    #[n(15)]
    pub waited_us_total: Option<BTreeMap<String, u64>>,
    /// Whether damage has taken keys from its index, and its ranges are not known to be whole again.
    #[n(16)]
    pub has_lost_keys: Option<bool>,
    /// The nodes that it can't reach, though others can. Absent if there are none.
    #[n(17)]
    pub apart_from: Option<Vec<String>>,
    /// Values in the ranges that it leads, of which it can get no intact copy. Absent if there are none.
    #[n(18)]
    pub unreadable_values: Option<u64>,
    /// Ranges that it leads, and that refuse writes for [`crate::Limit::LostOutcomes`]. Absent if there are none.
    #[n(19)]
    pub ranges_with_lost_outcomes: Option<u64>,
    /// Set if its settings give no other node's address.
    #[n(20)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub names_no_peer: Option<bool>,
    /// How far its time of day is ahead of most nodes'. Absent unless it is so wrong that the node goes by theirs.
    #[n(22)]
    pub clock_error_seconds: Option<i64>,
    /// Absent if there are none.
    #[n(23)]
    pub lossy_links: Option<crate::LossyLinks>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[serde(default)]
pub struct DiskMetrics {
    #[n(0)]
    pub capacity_bytes: u64,
    /// What the node's files take on the file system.
    #[n(1)]
    pub used_bytes: u64,
    /// What new values can still take, inside the node's files or outside.
    #[n(2)]
    pub available_bytes: u64,
    /// Puts are refused.
    #[n(3)]
    pub full: bool,
    /// A sync has been under way for too long.
    #[n(4)]
    pub stalled: bool,
    #[n(5)]
    pub files: u64,
    #[n(6)]
    pub sorted_files: u64,
    #[n(7)]
    pub index_bytes: u64,
    /// Values that are damaged or absent here, and wait for repair.
    #[n(8)]
    pub missing_values: u64,
    #[n(9)]
    pub damaged_values_total: u64,
    /// Bytes of values that entered the log, after compression.
    #[n(10)]
    pub saved_bytes_total: u64,
    /// Bytes written to the log and the index, and by cleanup and catch-up, with padding.
    #[n(11)]
    pub written_bytes_total: u64,
    #[n(12)]
    pub rewritten_bytes_total: u64,
    #[n(13)]
    pub scrubbed_bytes_total: u64,
    #[n(14)]
    pub freed_bytes_total: u64,
    #[n(15)]
    pub freed_pieces_total: u64,
    #[n(16)]
    pub batches_total: u64,
    #[n(17)]
    pub checkpoints_total: u64,
    /// Set if its file system can hardly make another file, whatever its free space.
    #[n(18)]
    pub lacks_inodes: Option<bool>,
    /// How often it has ended scans, to get the space of overwritten values back. Absent if never.
    #[n(21)]
    pub scans_ended_for_space_total: Option<u64>,
}

impl NodeStatus {
    /// Whether any range still names it.
    pub fn is_member(&self) -> bool {
        self.replicas > 0 || self.copies_cut_short.is_some()
    }
}

impl DiskMetrics {
    /// Whether it is full, or so nearly that the larger puts don't fit.
    pub fn refuses_puts(&self) -> bool {
        self.full || self.available_bytes < (self.capacity_bytes / 32).min(MAX_VALUE_BYTES as u64)
    }
}

impl ClusterStatus {
    pub fn depends_on_one_zone(&self) -> bool {
        self.ranges_in_too_few_zones.is_some_and(|ranges| ranges > 0)
    }

    /// Whether a node that is up can make no new connection.
    pub fn has_expired_certificate(&self) -> bool {
        self.nodes.iter().any(|node| node.up && node.metrics.front_ends.has_expired_certificate())
    }

    /// How many values are known to have no intact copy on the nodes that are up.
    pub fn unreadable_values(&self) -> u64 {
        self.nodes.iter().filter(|node| node.up).filter_map(|node| node.metrics.unreadable_values).sum()
    }

    /// How many ranges refuse new writes that have an idempotency key, after `recover`.
    pub fn ranges_with_lost_outcomes(&self) -> u64 {
        self.nodes.iter().filter(|node| node.up).filter_map(|node| node.metrics.ranges_with_lost_outcomes).sum()
    }

    /// Whether two nodes that are up can't reach each other.
    pub fn has_broken_link(&self) -> bool {
        self.nodes.iter().any(|node| node.up && node.metrics.apart_from.is_some())
    }

    /// Whether a node has answered a put with 507 in the last few seconds.
    pub fn has_just_refused_puts(&self) -> bool {
        self.nodes.iter().any(|node| node.up && node.metrics.front_ends.requests.out_of_space > 0)
    }
}
