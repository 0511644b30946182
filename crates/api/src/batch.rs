//! The body of `POST /v1/batch`, and its answer.

use crate::Attributes;
use serde::{Deserialize, Serialize};

/// One operation. It has exactly one of its first six fields. A put's or an edit's bytes follow it, and then a newline.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BatchLine {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub put: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub edit: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub delete: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub check: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub copy: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub r#move: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub to: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub size: Option<u64>,
    /// A put's, with its content type among them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub attributes: Option<Attributes>,
    #[serde(default, deserialize_with = "never_null", skip_serializing_if = "Option::is_none")]
    pub if_match: Option<String>,
    #[serde(default, deserialize_with = "never_null", skip_serializing_if = "Option::is_none")]
    pub if_none_match: Option<String>,
    #[serde(default, deserialize_with = "never_null", skip_serializing_if = "Option::is_none")]
    pub from_match: Option<String>,
    /// Of a copy's source, which may be a kept one.
    #[serde(default, deserialize_with = "never_null", skip_serializing_if = "Option::is_none")]
    pub version: Option<String>,
}

/// A program that sends the version of an absent key as `null` means a condition, so that must not pass for none.
fn never_null<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Option<String>, D::Error> {
    String::deserialize(from).map(Some)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchApplied {
    /// One for each operation. A delete and a check have none.
    pub versions: Vec<Option<String>>,
}

impl BatchLine {
    /// Begins an idempotency key that its client never gives to another body. Only the batch's home then gets a receipt.
    pub const SAME_BODY: &str = "same-body-";
}
