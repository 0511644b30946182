//! Samples of what many records hold. Like the snapshots that they feed, they never change once released.

use oncekv_types::{Generation, LogIndex, Term, *};

pub const FINGERPRINT: Fingerprint = Fingerprint { size_bytes: 11, checksum: 12 };
pub const POSITION: Position = Position { term: Term(13), index: LogIndex(14) };
pub const UNIQUE: Unique = Unique { boot: BootId(15), serial: 16 };
pub const MEMBER: Member =
    Member { node: NodeId(17), replica: ReplicaId(18), role: Role::Voter, born: Epoch(19), stand_in: None };
pub const FORMATS: Formats =
    Formats { required: Format(3), active: Format(2), encryption: oncekv_types::Encryption::Optional };
pub const COMPRESSED: Form = Form::Compressed { stored: Fingerprint { size_bytes: 20, checksum: 21 } };

pub fn key() -> Key {
    Key::new(Space::User, "k")
}

pub fn span() -> Span {
    Span { start: Key::new(Space::User, "a"), end: Key::new(Space::User, "z") }
}

pub fn attributes() -> Attributes {
    [("n".into(), "t".into())].into()
}

pub fn condition() -> Condition {
    Condition {
        if_match: Some(Versions::OneOf(UNIQUE.into())),
        if_none_match: Some(Versions::Any),
        unmodified_since_unix_s: None,
    }
}

pub fn descriptor() -> Descriptor {
    Descriptor { id: RangeId(22), span: span(), generation: Generation(23), members: vec![MEMBER], recovered_at: None }
}

pub fn node_info() -> NodeInfo {
    let [name, peer_address, http_url, host, zone] = ["n", "p", "u", "h", "z"].map(String::from);
    NodeInfo { name, peer_address, http_url, host, zone, folder: None, is_encrypted: false }
}

pub fn release() -> Release {
    Release { name: "r".into(), oldest_format: Format(2), newest_format: Format(4) }
}
