//! The text formats of the HTTP API, written once for its server and its client.

mod batch;
mod coding;
pub mod copy;
mod escape;
mod rules;
mod span;
mod time;
mod usage;

pub use batch::{BatchApplied, BatchLine};
pub use coding::{CHECKED_EDITS_CODING, CodedValue, EDITS_CODING, NEEDS_VALUE, VALUE, ZSTD_CODING};
pub use escape::{BadEscape, decode_pairs, decode_text, encode, encode_pairs, unescape};
pub use rules::{BadPeriod, History, Period, Rule, RuleList};
pub use span::Span;
pub use time::{LONGEST_TIME, parse_time};
pub use usage::{Usage, UsageLine};

pub use oncekv_types::{PART_SIZES, is_derived};

use serde::{Deserialize, Serialize};

/// Named texts stored with a value, such as `content-type`.
pub type Attributes = std::collections::BTreeMap<String, String>;

/// How the names of our own headers begin.
pub const HEADER_PREFIX: &str = "oncekv-";
/// Those of them that a request may have.
pub const REQUEST_HEADERS: [&str; 13] = [
    ATTEMPT,
    ATTRIBUTES,
    CLUSTER,
    DATE,
    EXPIRES,
    MODIFIED,
    MODIFIED_SHARED,
    PRIORITY,
    RESTORE,
    RESTORE_ID,
    RULE_SINCE,
    TIMEOUT,
    VALUE,
];

pub const IDEMPOTENCY_KEY: &str = "idempotency-key";
/// Beside an idempotency key: an [`oncekv_types::Brief`].
pub const ATTEMPT: &str = "oncekv-attempt";
/// In place of `Date`, which a page may not set.
pub const DATE: &str = "oncekv-date";
/// A value's attributes other than its content type, written like a query string.
pub const ATTRIBUTES: &str = "oncekv-attributes";
/// When a value is to be deleted: in RFC 3339, or on a put, also as a [`Period`] from now.
pub const EXPIRES: &str = "oncekv-expires";
/// The time that a restored value was last modified, in RFC 3339.
pub const MODIFIED: &str = "oncekv-modified";
/// `true` if that time was [shared](Record::modified_shared).
pub const MODIFIED_SHARED: &str = "oncekv-modified-shared";
/// Beside that time, in RFC 3339: the value's [`Record::rule_since`].
pub const RULE_SINCE: &str = "oncekv-rule-since";
/// The attribute that travels as the header of the same name.
pub const CONTENT_TYPE: &str = "content-type";

/// A cluster's id. An answer names the node's own. A request may name the one that it is meant for, and others refuse it.
pub const CLUSTER: &str = "oncekv-cluster";
/// In the answer to a get: the value's version and its whole size.
pub const VERSION: &str = "oncekv-version";
pub const SIZE: &str = "oncekv-size";

/// On an answer: the [names](RouteHints::names) of nodes that have fallen silent or are down, with commas between.
pub const MISSING: &str = "oncekv-missing";

/// The cluster's time of day, like a `Date`. It comes with routes, and with the refusal of a write whose own is too old.
pub const NOW: &str = "oncekv-now";
/// On the answer to a write, and with routes, if the request came through a proxy. A refusal speaks only for the copy that it answers.
pub const PROXIED: &str = "oncekv-proxied";

/// How long the caller will wait, such as `1500ms`. Work that can't begin in that time is refused at once.
pub const TIMEOUT: &str = "oncekv-timeout";
/// Its one value is [`BULK`]: the request gets only what others leave.
pub const PRIORITY: &str = "oncekv-priority";
pub const BULK: &str = "bulk";

/// On an answer that refuses for overload: what the request waited for.
pub const OVERLOAD: &str = "oncekv-overload";

/// `true` on a put that brings back a saved value with the attributes that it had, the derived ones included.
pub const RESTORE: &str = "oncekv-restore";
/// In place of `true`, this and a count say that the body begins with that many sizes of parts, in 8 big-endian bytes each.
pub const RESTORE_PARTS: &str = "parts=";
/// On a put or a delete: the [id](Record::id) of the version that it makes. It keeps the value that it replaces, whatever the rules.
pub const RESTORE_ID: &str = "oncekv-restore-id";
/// In place of an id, has a delete leave no marker, and the destruction of a version bring no other back.
pub const NO_ID: &str = "none";
/// In place of an id, for a write that no rule had touched. It leaves no marker, and its value is the `null` version. Only a rule keeps the old one.
pub const UNVERSIONED: &str = "null";
/// From format 6, before an id: only a rule keeps the value that the write replaces.
pub const BY_RULE: &str = "by-rule:";
/// Begins the id of a version that S3 calls `null`.
pub const NULL_ID: &str = "null:";
pub const MAX_PARTS: usize = 10_000;

/// The content type of a `PATCH`.
pub const EDITS: &str = "application/vnd.oncekv.edits";

/// The body of every error.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErrorBody {
    pub error: String,
    pub message: String,
    /// The one of a batch's keys that it is about.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
}

pub const MAX_DELETE_KEYS: usize = 1000;

/// The body of `POST /v1/delete`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeleteMany {
    pub keys: Vec<String>,
    /// One for each key, if given. A key that has another version by now is left alone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub versions: Option<Vec<String>>,
}

/// The answer to `POST /v1/delete`, if it left any key alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Skipped {
    pub skipped: Vec<String>,
}

/// The answer to `POST /v1/delete-prefix`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefixDeleted {
    pub deleted: u64,
    pub done: bool,
    /// Where to go on, unless it is done.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
}

/// In place of a point: the scan gives no key, and just the current point.
pub const SINCE_NOW: &str = "now";

/// One key of a scan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub key: String,
    pub version: String,
    /// Of the value, in bytes.
    pub size: u64,
    /// RFC 3339.
    pub modified: String,
    /// An earlier value of the key may have had the same second, so that proves nothing. It comes only with values and attributes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub modified_shared: bool,
    /// Its put gave that date, as a restore's does. It comes only if it is asked for, and from format 5.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub modified_given: bool,
    /// That of the latest rule of expiry that was there when it was written. It comes as `id` does, from release 0.7.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rule_serial: Option<u64>,
    /// A rule of expiry holds for it though that is dated later, or spares it though that is earlier. This is the rule's date, in RFC 3339. It comes only with values
    /// and attributes, and from format 7.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rule_since: Option<String>,
    /// For a kept version: when it was overwritten or deleted, in RFC 3339.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaced: Option<String>,
    /// It is a kept version that stands for a delete, and has no value.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub deleted: bool,
    /// What a version is known by even after it has been brought back or restored. Only one that a rule has touched has it.
    /// A current value's comes only with `modified_given`, or with values and attributes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    /// For a kept version: a text that never changes, and sorts as a scan gives the key's versions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub order: Option<String>,
    /// Only if they were asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub attributes: Option<Attributes>,
    /// The sizes of an S3 object's parts, if they are too many for its attributes. Only with values and attributes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parts: Option<Vec<u64>>,
}

/// One line of a scan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum ScanLine {
    Record(Record),
    Folder {
        prefix: String,
    },
    /// Only in a scan since a point.
    Deleted {
        key: String,
        deleted: bool,
    },
    End {
        done: bool,
        count: u64,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        cursor: Option<String>,
        /// From format 5, unless it has a cursor.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        point: Option<String>,
    },
}

/// Where to send requests for some keys. Bounds are percent-encoded, since they need not be UTF-8.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteHint {
    pub start: String,
    /// Excluded. `None` for the last range.
    pub end: Option<String>,
    /// The URL of the leader, if one is known.
    pub leader: Option<String>,
    /// The URLs of the voters.
    pub replicas: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteHints {
    pub routes: Vec<RouteHint>,
    /// Drawn at random when the cluster was founded. Nodes of release 0.2 leave it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cluster: Option<String>,
    /// The zone at each of the routes' URLs that has one.
    #[serde(default, skip_serializing_if = "std::collections::BTreeMap::is_empty")]
    pub zones: std::collections::BTreeMap<String, String>,
    /// The node's name at each of the routes' URLs. Nodes before release 0.7 leave them out.
    #[serde(default, skip_serializing_if = "std::collections::BTreeMap::is_empty")]
    pub names: std::collections::BTreeMap<String, String>,
    /// Drawn at random by the process that answers. Nodes before release 0.6 leave it out, as they do the next.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub process: Option<String>,
    /// What that node advertises. It comes with routes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub own_url: Option<String>,
}

pub const MAX_BUCKETS: usize = 10_000;

/// What a cluster holds besides its keys and values. It is the body of `GET /v1/registries`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Registries {
    /// Each S3 bucket's settings, by its name.
    pub buckets: std::collections::BTreeMap<String, serde_json::Value>,
    pub access_keys: Option<SealedKeys>,
    /// From format 5, those for versions and expiry, by their prefixes.
    #[serde(default, skip_serializing_if = "std::collections::BTreeMap::is_empty")]
    pub rules: std::collections::BTreeMap<String, oncekv_types::PrefixRules>,
    /// From format 7, the rules have their serials, and no rule or value has had a greater one than this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub serial_floor: Option<u64>,
    /// `recover` may have brought old ones back, and no admin has confirmed them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_unconfirmed_rules: bool,
    /// Its id, from release 0.6.0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cluster: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SealedKeys {
    pub count: u64,
    /// Only the cluster's first admin key opens it.
    pub sealed: String,
}

/// The body of `PUT /v1/registries`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestoreRegistries {
    pub registries: Registries,
    /// The token that opens the access keys, unless this cluster's first admin key does.
    pub old_admin_key: Option<String>,
    /// Add them also to a cluster that has had access keys, and so may have revoked these.
    #[serde(default)]
    pub add_access_keys: bool,
    /// Format 8. The bucket of this name gets the policy and CORS rules that come with it, if it has those of this record.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaces: Option<(String, serde_json::Value)>,
}

/// The body of `GET` and `PUT /v1/last-restore`: what was last restored in full into a prefix.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LastRestore {
    /// The backup's id.
    pub backup: String,
    /// Of one in parts, which keeps its id if it is made anew from its plan.
    pub checksum: Option<String>,
    /// A checksum of the prefix that those keys have in it.
    pub from: String,
    /// The ids of the backups whose restores have been begun since.
    #[serde(default)]
    pub begun: std::collections::BTreeSet<String>,
    /// The id of the cluster that the access keys came from.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cluster: Option<String>,
    /// A digest of the id of each access key that the cluster has from a backup. `None` if release 0.5.0 wrote the note.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub access_keys: Option<std::collections::BTreeSet<u64>>,
    /// A digest of each of the backup's buckets, with its policy and CORS rules. Release 0.7.0 notes none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub buckets: Option<std::collections::BTreeSet<u64>>,
}

/// How many of each the cluster now has, of those in the backup.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RegistriesRestored {
    pub buckets: u64,
    pub access_keys: u64,
    pub access_keys_left_out: u64,
    /// Of all those in the backup. Only an admin who can open them is told.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub access_key_ids: Option<Vec<String>>,
    #[serde(default)]
    pub rules: u64,
}

#[test]
fn the_restores_notes_of_earlier_releases_are_read() {
    let old: LastRestore = serde_json::from_str(r#"{"backup":"b","checksum":null,"from":"f"}"#).unwrap();
    assert_eq!(old, LastRestore { backup: "b".into(), from: "f".into(), ..LastRestore::default() });
    let text = concat!(
        r#"{"backup":"b","checksum":"c","from":"f","begun":["n"],"point":"p","first_unix_ms":1,"may_lack_values":true,"#,
        r#""rules":[2],"intended_rules":[3],"deleting_rules":[4],"outgoing_rules":{"4":5},"lacks_versions":true,"#,
        r#""may_have_unmarked":true,"cluster":"d","access_keys":[6]}"#
    );
    let kept = r#"{"backup":"b","checksum":"c","from":"f","begun":["n"],"cluster":"d","access_keys":[6]}"#;
    assert_eq!(serde_json::to_string(&serde_json::from_str::<LastRestore>(text).unwrap()).unwrap(), kept);
}
