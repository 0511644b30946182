//! What storage kept for replication without looking inside: entries' commands, and ballots.

use crate::{
    Error, decode,
    vocabulary::{Descriptor, Fingerprint, Member, Position, Span, Unique},
};
use bytes::Bytes;
use oncekv_replication as today;
use oncekv_types::{Epoch, Format, Generation, Key, NodeId, RangeId, ReplicaId, Term, format};
use serde::Deserialize;
use std::collections::BTreeMap;

/// An entry's command in today's bytes. Every replica gets the same.
pub fn command(bytes: &[u8]) -> Result<Bytes, Error> {
    if bytes.is_empty() {
        return Ok(Bytes::new());
    }
    let Proposal { command, id } = decode(bytes)?;
    Ok(today::Proposal { command: command.into(), id: id.into(), time: None }.encode(Format::SIXTH))
}

/// A ballot in today's bytes.
pub fn ballot(bytes: &[u8]) -> Result<Bytes, Error> {
    if bytes.is_empty() {
        return Ok(Bytes::new());
    }
    let Ballot { replica, term, vote, floor, proven, cleared } = decode(bytes)?;
    let (replica, floor, proven, cleared) = (ReplicaId(replica), floor.into(), proven.into(), Epoch(cleared));
    Ok(format::encode(&today::Ballot { replica, term: Term(term), vote, floor, proven, cleared, ..Default::default() }))
}

#[derive(Deserialize)]
struct Ballot {
    replica: u64,
    term: u64,
    vote: u64,
    floor: Position,
    proven: Position,
    cleared: u64,
}

#[derive(Deserialize)]
struct Proposal {
    command: Command,
    id: Unique,
}

#[derive(Deserialize)]
enum Command {
    Reconfigure { generation: u64, members: Vec<Member> },
    Write { key: Bytes, put: Option<Put>, condition: Condition, idempotency_key: Option<String> },
    Barrier,
    Split { generation: u64, at: Bytes, right: u64, epochs: Vec<(u64, u64)> },
    Intend { generation: u64, right: Descriptor },
    Freeze { generation: u64 },
    Absorb { generation: u64, frozen: Position },
    Abandon { generation: u64 },
    Age { generation: u64, from: Bytes },
    Check(Span),
}

impl From<Command> for today::Command {
    fn from(command: Command) -> Self {
        match command {
            Command::Reconfigure { generation, members } => Self::Reconfigure {
                generation: Generation(generation),
                members: members.into_iter().map(Into::into).collect(),
            },
            Command::Write { key, put, condition, idempotency_key } => Self::Write(Box::new(today::WriteCommand {
                condition: condition.into(),
                idempotency_key,
                ..today::WriteCommand::new(
                    Key::from_raw(&key),
                    put.map_or(today::Action::Delete, |put| today::Action::Put(put.into())),
                )
            })),
            Command::Barrier => Self::Barrier,
            Command::Split { generation, at, right, epochs } => Self::Split {
                generation: Generation(generation),
                at: Key::from_raw(&at),
                right: RangeId(right),
                epochs: epochs.into_iter().map(|(node, epoch)| (NodeId(node), Epoch(epoch))).collect(),
            },
            Command::Intend { generation, right } => {
                Self::Intend { generation: Generation(generation), right: right.into() }
            }
            Command::Freeze { generation } => Self::Freeze { generation: Generation(generation) },
            Command::Absorb { generation, frozen } => {
                Self::Absorb { generation: Generation(generation), frozen: frozen.into() }
            }
            Command::Abandon { generation } => Self::Abandon { generation: Generation(generation) },
            Command::Age { generation, from } => Self::Age { generation: Generation(generation), from },
            Command::Check(span) => Self::Check(span.into()),
        }
    }
}

#[derive(Deserialize)]
struct Put {
    fingerprint: Fingerprint,
    unix_ms: u64,
    attributes: BTreeMap<String, String>,
}

impl From<Put> for today::Put {
    fn from(Put { fingerprint, unix_ms, attributes }: Put) -> Self {
        Self {
            fingerprint: fingerprint.into(),
            date: Some(oncekv_types::GivenDate::new(unix_ms)),
            attributes: attributes.into_iter().collect(),
            form: oncekv_types::Form::Plain,
        }
    }
}

#[derive(Deserialize)]
struct Condition {
    if_match: Option<Versions>,
    if_none_match: Option<Versions>,
}

impl From<Condition> for oncekv_types::Condition {
    fn from(Condition { if_match, if_none_match }: Condition) -> Self {
        Self { if_match: if_match.map(Into::into), if_none_match: if_none_match.map(Into::into), ..Self::default() }
    }
}

#[derive(Deserialize)]
enum Versions {
    Any,
    OneOf(Vec<Unique>),
}

impl From<Versions> for oncekv_types::Versions {
    fn from(versions: Versions) -> Self {
        match versions {
            Versions::Any => Self::Any,
            Versions::OneOf(versions) => Self::OneOf(versions.into_iter().map(Into::into).collect()),
        }
    }
}
