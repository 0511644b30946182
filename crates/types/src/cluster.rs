//! Nodes and their folders, and the keys under which the cluster records them.

use crate::{Key, NodeId, Space, Span};
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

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
    /// It has `storage.encrypted`. Release 0.6.0 drops this as it passes it on, so nothing heeds it before format 7.
    #[cbor(n(6), default, skip_if = "crate::format::is_default")]
    #[serde(default, skip_serializing_if = "crate::format::is_default")]
    pub is_encrypted: bool,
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

/// While this key exists, nothing expires by a rule. `recover` makes it, since it may bring back a rule that was removed.
pub fn unconfirmed_rules_key() -> Key {
    Key::new(Space::System, "unconfirmed-rules")
}

/// While this key exists, whatever grants access in a table from an earlier era is held. `recover` makes it, since it may bring
/// back an access key that was revoked, or a policy that was deleted.
pub fn unconfirmed_access_key() -> Key {
    Key::new(Space::System, "unconfirmed-access")
}

/// While this key exists, a range takes no user's write if it has noted a change of the rules that `recover` has undone.
/// Its attribute [`SERIAL`](crate::SERIAL) is that of the rules which were kept.
pub fn recovered_rules_key() -> Key {
    Key::new(Space::System, "recovered-rules")
}
