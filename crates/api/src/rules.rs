//! The bodies of `/v1/rules`.

use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt, str::FromStr};

/// What the keys under a prefix keep of their past, and when they expire. The default is to keep nothing, for good.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rule {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub history: Option<History>,
    /// A key is deleted this long after its last write.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expire: Option<Period>,
}

/// The default is to keep all versions, for good.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct History {
    /// Only the last value of each such period is kept, and any that was deleted.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub every: Option<Period>,
    /// From when a version was replaced.
    #[serde(rename = "for", skip_serializing_if = "Option::is_none")]
    pub keep_for: Option<Period>,
}

/// The answer to `GET /v1/rules`.
#[derive(Serialize, Deserialize)]
pub struct RuleList {
    /// By their prefixes.
    pub rules: BTreeMap<String, Rule>,
    /// Only with `copies=true`: the source of each prefix that is a copy. No rule is carried out there.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub copies: BTreeMap<String, String>,
}

impl From<oncekv_types::Rule> for Rule {
    fn from(oncekv_types::Rule { history, expire }: oncekv_types::Rule) -> Self {
        Self {
            history: history.map(|it| History { every: it.every_s.map(Period), keep_for: it.for_s.map(Period) }),
            expire: expire.map(|it| Period(it.after_s)),
        }
    }
}

impl From<History> for oncekv_types::History {
    fn from(History { every, keep_for }: History) -> Self {
        Self { every_s: every.map(Period::seconds), for_s: keep_for.map(Period::seconds) }
    }
}

/// Whole seconds, written as in `10m` or `30d`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Period(u32);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a time is whole seconds, from 1s to 100 years, with its unit: for example 10m or 30d")]
pub struct BadPeriod;

impl Period {
    pub fn seconds(self) -> u32 {
        self.0
    }
}

impl FromStr for Period {
    type Err = BadPeriod;

    fn from_str(text: &str) -> Result<Self, BadPeriod> {
        let time = crate::parse_time(text).ok_or(BadPeriod)?;
        let is_valid = time.subsec_nanos() == 0 && (1..=crate::LONGEST_TIME.as_secs()).contains(&time.as_secs());
        is_valid.then_some(Self(time.as_secs() as u32)).ok_or(BadPeriod)
    }
}

/// In one unit, since the library would give 90 days as months, days, hours, minutes and seconds.
impl fmt::Display for Period {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut units = [(86_400, 'd'), (3600, 'h'), (60, 'm')].into_iter();
        let (seconds, unit) = units.find(|&(seconds, _)| self.0.is_multiple_of(seconds)).unwrap_or((1, 's'));
        write!(f, "{}{unit}", self.0 / seconds)
    }
}

impl TryFrom<String> for Period {
    type Error = BadPeriod;

    fn try_from(text: String) -> Result<Self, BadPeriod> {
        text.parse()
    }
}

impl From<Period> for String {
    fn from(period: Period) -> Self {
        period.to_string()
    }
}
