//! The policy that a form's signer has set: until when it may be sent, and what each field and the file's size may be.

use super::reader::Fields;
use crate::{error, screen::MAX_PRESIGNED_SECONDS, signature::age};
use base64::prelude::*;
use http::StatusCode;
use oncekv_large::MAX_PUT_BYTES;
use s3s::{S3Error, S3Result, s3_error};
use serde::Deserialize;
use serde_json::Value;
use std::{
    ops::RangeInclusive,
    time::{Duration, SystemTime},
};

/// A policy can't name its own signature. It must name every other field.
const UNCOVERED: [&str; 6] =
    ["awsaccesskeyid", "bucket", "policy", "signature", "x-amz-security-token", "x-amz-signature"];
/// Nor can its signer know a checksum of a file that has yet to be chosen.
const UNCOVERED_STARTS: [&str; 2] = ["x-amz-checksum-", "x-ignore-"];

pub struct Policy {
    expires: SystemTime,
    conditions: Vec<Condition>,
    sizes: RangeInclusive<u64>,
}

struct Condition {
    /// In lower case.
    field: String,
    text: String,
    is_prefix: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Document {
    expiration: String,
    conditions: Vec<Value>,
}

fn invalid(problem: impl std::fmt::Display) -> S3Error {
    error::custom(StatusCode::BAD_REQUEST, "InvalidPolicyDocument", format!("the form's policy is invalid: {problem}"))
}

impl Condition {
    /// A browser goes by the last type of a list, so each must fit.
    fn holds(&self, given: &str) -> bool {
        match self.is_prefix {
            true if self.field == "content-type" => given.split(',').all(|it| it.trim_start().starts_with(&self.text)),
            true => given.starts_with(&self.text),
            false => given == self.text,
        }
    }
}

impl Policy {
    pub fn parse(base64: &str) -> S3Result<Self> {
        let json = BASE64_STANDARD.decode(base64.replace(['\r', '\n'], "")).map_err(invalid)?;
        let Document { expiration, conditions } = serde_json::from_slice(&json).map_err(invalid)?;
        let expires = age::parse(&expiration).ok_or_else(|| invalid("its expiration is not in ISO 8601"))?;
        let mut policy = Self { expires, conditions: Vec::new(), sizes: 0..=MAX_PUT_BYTES };
        for condition in &conditions {
            policy.add(condition).ok_or_else(|| invalid(format_args!("{condition} is no condition")))?;
        }
        Ok(policy)
    }

    fn add(&mut self, condition: &Value) -> Option<()> {
        let mut add = |field: &str, text: &Value, is_prefix| {
            self.conditions.push(Condition {
                field: field.to_ascii_lowercase(),
                text: text.as_str()?.into(),
                is_prefix,
            });
            Some(())
        };
        if let Some(pairs) = condition.as_object().filter(|pairs| !pairs.is_empty()) {
            return pairs.iter().try_for_each(|(field, text)| add(field, text, false));
        }
        let [operator, first, second] = &condition.as_array()?[..] else { return None };
        let number = |it: &Value| it.as_u64().or_else(|| it.as_str()?.parse().ok());
        match &*operator.as_str()?.to_ascii_lowercase() {
            "eq" => add(first.as_str()?.strip_prefix('$')?, second, false),
            "starts-with" => add(first.as_str()?.strip_prefix('$')?, second, true),
            "content-length-range" => {
                self.sizes = number(first)?.max(*self.sizes.start())..=number(second)?.min(*self.sizes.end());
                (!self.sizes.is_empty()).then_some(())
            }
            _ => None,
        }
    }

    /// Gives the sizes that the file may have. A field that is left out counts as empty.
    pub fn check(self, bucket: &str, fields: &Fields, clocks: oncekv_types::Clocks) -> S3Result<RangeInclusive<u64>> {
        if age::is_past(self.expires, clocks)? {
            return Err(s3_error!(AccessDenied, "Invalid according to Policy: Policy expired."));
        }
        if !age::is_past(self.expires - Duration::from_secs(MAX_PRESIGNED_SECONDS) - age::SKEW, clocks)? {
            return Err(invalid("it may last seven days at most"));
        }
        let given = |name: &str| if name == "bucket" { bucket } else { fields.get(name).map_or("", String::as_str) };
        if let Some(Condition { field, .. }) = self.conditions.iter().find(|it| !it.holds(given(&it.field))) {
            return Err(s3_error!(AccessDenied, "Invalid according to Policy: the condition on {field:?} has failed"));
        }
        let needs_cover =
            |name: &&str| !UNCOVERED.contains(name) && !UNCOVERED_STARTS.iter().any(|start| name.starts_with(start));
        let mut names = fields.keys().map(String::as_str).filter(needs_cover).chain(["bucket"]);
        match names.find(|name| self.conditions.iter().all(|it| it.field != *name)) {
            Some(name) => Err(s3_error!(AccessDenied, "Invalid according to Policy: it has no condition on {name:?}")),
            None if fields.get("bucket").is_some_and(|named| named != bucket) => {
                Err(s3_error!(AccessDenied, "the field `bucket` names another bucket than the URL"))
            }
            None => Ok(self.sizes),
        }
    }
}
