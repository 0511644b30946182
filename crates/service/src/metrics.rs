//! What one node says of itself, to placement and to operators.

use crate::{Delays, FrontEndMetrics};
use minicbor::{CborLen, Decode, Encode};
use oncekv_types::{DiskMetrics, Formats, RangeId, Release};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// One node's own figures. Totals count from the start of its process.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[serde(default)]
pub struct NodeMetrics {
    /// Whether it can reach a leader, and is not stopping.
    #[n(0)]
    pub ready: bool,
    /// It has yet to get what it missed before this start, and can. Only its own front end is told.
    #[cbor(skip)]
    #[serde(skip)]
    pub is_catching_up: bool,
    /// Lately, entries have come faster than its disk takes them.
    #[n(1)]
    pub backlogged: bool,
    #[n(2)]
    pub replicas: u64,
    /// Replicas that are copying their range, or may not vote yet.
    #[n(3)]
    pub replicas_recovering: u64,
    #[n(4)]
    pub leaders: u64,
    /// Times that a replica here has stood, in a new range too, and whether or not anyone supported it.
    #[n(5)]
    pub elections_total: u64,
    /// Elections that a replica here has won to replace a leader that had not handed over to it.
    #[n(6)]
    pub failovers_total: u64,
    /// Bytes of keys, versions and values received to catch up or to repair.
    #[n(7)]
    pub catch_up_bytes_total: u64,
    #[n(8)]
    pub open_scans: u64,
    #[n(9)]
    pub disk: DiskMetrics,
    #[n(10)]
    pub release: Release,
    /// As this node has stored them.
    #[n(11)]
    pub formats: Formats,
    #[n(12)]
    pub front_ends: FrontEndMetrics,
    #[n(13)]
    pub delays: Option<Delays>,
    /// Bytes of the puts that its replicas have applied, as clients sent them.
    #[n(14)]
    pub client_bytes_total: Option<u64>,
    /// How long requests have waited in all, by the name of the [`oncekv_types::Limit`].
    #[n(15)]
    pub waited_us_total: Option<BTreeMap<String, u64>>,
    /// Whether damage has taken keys from its index, and its ranges are not known to be whole again.
    #[n(16)]
    pub has_lost_keys: Option<bool>,
    /// The nodes that it can't reach, though others can. Absent if there are none.
    #[n(17)]
    pub apart_from: Option<Vec<String>>,
    /// Values in the ranges that it leads, of which it can get no intact copy. Absent if there are none.
    #[n(18)]
    pub unreadable_values: Option<u64>,
    /// Ranges that it leads, and that refuse writes for [`oncekv_types::Limit::LostOutcomes`]. Absent if there are none.
    #[n(19)]
    pub ranges_with_lost_outcomes: Option<u64>,
    /// Set if its settings give no other node's address.
    #[n(20)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub names_no_peer: Option<bool>,
    /// How far its time of day is ahead of most nodes'. Absent unless it is so wrong that the node goes by theirs.
    #[n(22)]
    pub clock_error_seconds: Option<i64>,
    /// Absent if there are none.
    #[n(23)]
    pub lossy_links: Option<crate::LossyLinks>,
    /// Set if the last status found it to lack values of a range in which it is no learner or stand-in, and it still lacks any.
    #[n(24)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lacks_values: Option<bool>,
    /// Those ranges, if it knows them and they are few.
    #[n(25)]
    #[serde(skip)]
    pub lacks_values_only_in: Option<Vec<RangeId>>,
    /// Set while a range that it leads refuses writes that start an expiry, since no majority of clocks agrees.
    #[n(29)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub has_disputed_clocks: Option<bool>,
    /// Set while nothing expires by a rule, since no admin has confirmed the rules after `recover`.
    #[n(30)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub has_unconfirmed_rules: Option<bool>,
    /// Set while a range that it leads takes no writes, since `recover` has undone a change of its rules.
    #[n(31)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub has_undone_rules: Option<bool>,
    /// How far most clocks have leapt ahead of the time by which things expire.
    #[n(35)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expiry_lag_seconds: Option<u64>,
}

impl NodeMetrics {
    /// Whether it can't show that its devices work and have the range's values, whatever the leader has last heard.
    pub fn is_in_doubt_for(&self, range: RangeId) -> bool {
        let is_named = self.lacks_values_only_in.as_ref().is_none_or(|ranges| ranges.contains(&range));
        (self.lacks_values.is_some() && is_named) || self.disk.is_probe_overdue.is_some()
    }
}
