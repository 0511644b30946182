//! The lines of `GET /v1/usage`.

use serde::{Deserialize, Serialize};

/// What is stored under a prefix. Sizes are those that clients read, before compression, and of one copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub prefix: String,
    pub keys: u64,
    pub bytes: u64,
    /// Of kept versions, also those of deleted keys.
    pub kept_bytes: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum UsageLine {
    Usage(Usage),
    End {
        done: bool,
        count: u64,
        /// Beside folders: the whole prefix, with the keys that are in none.
        #[serde(skip_serializing_if = "Option::is_none")]
        total: Option<Usage>,
    },
}
