//! The bodies of `/v1/copy`, by which a mirror or a restore locks a prefix, and gives it its source's settings.

use oncekv_types::PrefixRules;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// All that a prefix has besides its keys. A node leaves the buckets as text.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CopySettings<Buckets = BTreeMap<String, serde_json::Value>> {
    /// Of the prefix itself and of longer ones, with their serials.
    pub rules: BTreeMap<String, PrefixRules>,
    /// What shorter prefixes say of its keys.
    pub inherited: PrefixRules,
    /// Only in a request, from format 8: its source has no rules. So `inherited` is ignored, and this site's shorter prefixes go on counting.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub inherits_here: bool,
    /// Only in an answer: the rules lack something that deletes, until `rule confirm`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_unconfirmed: bool,
    /// No rule or value has had a greater serial.
    pub serial_floor: u64,
    /// Those within it, and the one in which it lies if the access key covers that.
    pub buckets: Buckets,
    /// Only in an answer: its source, if it is a copy itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copy_of: Option<String>,
    /// Only in an answer: as in [`Lock`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub switch_eras: Option<u64>,
    /// Only in an answer, and not to an admin: the copy keeps less history here than an admin's rule did, so this key's unlock will lengthen that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub weakened_prefix: Option<String>,
}

/// The body of `PUT /v1/copy`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lock {
    /// For people to read.
    pub source: String,
    /// If a switch locks its source: that site's [`Notes::eras`](super::Notes::eras).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub switch_eras: Option<u64>,
}
