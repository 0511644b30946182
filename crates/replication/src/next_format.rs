//! Format 8 of the made-up next release, with which upgrades are tested. No real release is built with it.
//!
//! It adds a command, for a plain delete, and a field, for a put's content type. A replica that skipped either would
//! differ from its peers.

use crate::{Action, Command, Proposal, WriteCommand};
use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode};
use oncekv_types::{EntryTime, Format, Key, Unique, format};

const FORMAT: Format = Format(8);
const CONTENT_TYPE: &str = "content-type";

#[derive(Encode, Decode, CborLen)]
struct Later<C> {
    #[n(0)]
    command: C,
    #[n(1)]
    id: Unique,
    #[n(2)]
    time: Option<EntryTime>,
    #[n(3)]
    content_type: Option<String>,
}

#[derive(Encode, Decode, CborLen)]
#[cbor(flat)]
enum NewCommand {
    #[n(100)]
    Delete(#[n(0)] Key),
}

/// `None` if the bytes are to be those of an earlier format.
pub fn encode(proposal: &Proposal, active: Format) -> Option<Bytes> {
    let &Proposal { command: Command::Write(ref write), id, time } = proposal else { return None };
    let mut write = Some(write).filter(|_| active >= FORMAT)?.clone();
    if *write == WriteCommand::new(write.key.clone(), Action::Delete) {
        return Some(format::encode(&Later { command: NewCommand::Delete(write.key), id, time, content_type: None }));
    }
    let content_type = Some(write.put_mut()?.attributes.remove(CONTENT_TYPE)?);
    Some(format::encode(&Later { command: Command::Write(write), id, time, content_type }))
}

/// `None` if the bytes use nothing of format 8.
pub fn decode(bytes: &[u8]) -> Option<Proposal> {
    if let Ok(Later { command: NewCommand::Delete(key), id, time, .. }) = format::decode(bytes) {
        return Some(Proposal { command: Command::Write(Box::new(WriteCommand::new(key, Action::Delete))), id, time });
    }
    let Later { command: Command::Write(mut write), id, time, content_type } = format::decode(bytes).ok()? else {
        return None;
    };
    write.put_mut()?.attributes.insert(CONTENT_TYPE.into(), content_type?);
    Some(Proposal { command: Command::Write(write), id, time })
}
