//! What many of format 1's records share. Every id is a `u64`, and every key a string of bytes.

use bytes::Bytes;
use oncekv_types as today;
use oncekv_types::{Generation, LogIndex, Term};
use serde::{Deserialize, Deserializer};
use std::collections::BTreeMap;

/// For `#[serde(deserialize_with)]`: reads an `Old`, and converts it.
pub fn via<'de, Old: Deserialize<'de> + Into<New>, New, D: Deserializer<'de>>(from: D) -> Result<New, D::Error> {
    Old::deserialize(from).map(Into::into)
}

#[derive(Deserialize)]
pub struct Unique {
    boot: u64,
    serial: u64,
}

impl From<Unique> for today::Unique {
    fn from(Unique { boot, serial }: Unique) -> Self {
        Self { boot: today::BootId(boot), serial }
    }
}

#[derive(Deserialize)]
pub struct Position {
    term: u64,
    index: u64,
}

impl From<Position> for today::Position {
    fn from(Position { term, index }: Position) -> Self {
        Self { term: Term(term), index: LogIndex(index) }
    }
}

#[derive(Deserialize)]
pub struct Fingerprint {
    size_bytes: u32,
    checksum: u64,
}

impl From<Fingerprint> for today::Fingerprint {
    fn from(Fingerprint { size_bytes, checksum }: Fingerprint) -> Self {
        Self { size_bytes, checksum }
    }
}

#[derive(Deserialize)]
pub struct Item {
    version: Unique,
    fingerprint: Fingerprint,
    modified_unix_ms: u64,
    attributes: BTreeMap<String, String>,
}

impl From<Item> for today::Item {
    fn from(Item { version, fingerprint, modified_unix_ms, attributes }: Item) -> Self {
        let (version, fingerprint) = (version.into(), fingerprint.into());
        Self {
            version,
            fingerprint,
            modified_unix_ms,
            attributes: attributes.into_iter().collect(),
            form: today::Form::Plain,
            tail: None,
            stamped: None,
            versioning: None,
        }
    }
}

#[derive(Deserialize)]
pub struct Span {
    start: Bytes,
    end: Bytes,
}

impl From<Span> for today::Span {
    fn from(Span { start, end }: Span) -> Self {
        Self { start: today::Key::from_raw(&start), end: today::Key::from_raw(&end) }
    }
}

#[derive(Deserialize)]
enum Role {
    Voter,
    Learner { replaces: Option<u64> },
    Incoming,
    Outgoing,
    Retired,
}

#[derive(Deserialize)]
pub struct Member {
    node: u64,
    replica: u64,
    role: Role,
    born: u64,
}

impl From<Member> for today::Member {
    fn from(Member { node, replica, role, born }: Member) -> Self {
        let role = match role {
            Role::Voter => today::Role::Voter,
            Role::Learner { replaces } => today::Role::Learner { replaces: replaces.map(today::NodeId) },
            Role::Incoming => today::Role::Incoming,
            Role::Outgoing => today::Role::Outgoing,
            Role::Retired => today::Role::Retired,
        };
        Self {
            node: today::NodeId(node),
            replica: today::ReplicaId(replica),
            role,
            born: today::Epoch(born),
            stand_in: None,
        }
    }
}

#[derive(Deserialize)]
pub struct Descriptor {
    id: u64,
    span: Span,
    generation: u64,
    members: Vec<Member>,
}

impl From<Descriptor> for today::Descriptor {
    fn from(Descriptor { id, span, generation, members }: Descriptor) -> Self {
        let members = members.into_iter().map(Into::into).collect();
        Self {
            id: today::RangeId(id),
            span: span.into(),
            generation: Generation(generation),
            members,
            recovered_at: None,
        }
    }
}

#[derive(Deserialize)]
pub struct NodeInfo {
    name: String,
    peer_address: String,
    http_url: String,
    host: String,
    zone: String,
}

impl From<NodeInfo> for today::NodeInfo {
    fn from(NodeInfo { name, peer_address, http_url, host, zone }: NodeInfo) -> Self {
        Self { name, peer_address, http_url, host, zone, folder: None, is_encrypted: false }
    }
}
