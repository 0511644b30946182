//! What a node's front ends add to a status: their requests, their certificate, and the keys that they can't serve.

use minicbor::{CborLen, Decode, Encode};
use oncekv_types::{Key, Space, Span};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Operators are warned once a node's certificate has less than this left.
pub const CERTIFICATE_WARNING: Duration = Duration::from_secs(30 * 24 * 3600);
/// The upper bounds by which answers' times are counted.
pub const LATENCY_BOUNDS_S: [f64; 14] =
    [0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0];

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct FrontEndMetrics {
    #[n(0)]
    pub requests: RecentRequests,
    /// Until the node's certificate, or its authority's, ends. Below zero once it has, and absent without TLS.
    #[n(1)]
    pub certificate_seconds_left: Option<i64>,
    /// The node has been told to stop.
    #[n(2)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leaving: Option<bool>,
    /// It names keys, so the status as JSON leaves it out.
    #[n(3)]
    #[serde(skip)]
    pub top: Option<crate::Top>,
}

impl FrontEndMetrics {
    pub fn has_expired_certificate(&self) -> bool {
        self.certificate_seconds_left.is_some_and(|left| left < 0)
    }
}

/// One node's links that lose packets, or lose all large ones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct LossyLinks {
    /// The names at their other ends.
    #[n(0)]
    pub peers: Vec<String>,
    /// Then the fault is at this end, and the node should lead nothing.
    #[n(1)]
    pub are_most: bool,
}

/// The requests for keys that one node has answered in the last few seconds, through either API.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct RecentRequests {
    #[n(0)]
    pub window_ms: u64,
    /// How many took up to each of [`LATENCY_BOUNDS_S`], and more than the one before. The last has the rest too.
    #[n(1)]
    pub by_latency: Vec<u64>,
    /// Those that the cluster could not serve, through no fault of the client's.
    #[n(2)]
    pub failed: u64,
    /// Those of the failed that got 507.
    #[n(3)]
    pub out_of_space: u64,
}

/// The whole cluster's requests at one time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct RequestSample {
    #[n(0)]
    pub age_seconds: f32,
    #[n(1)]
    pub per_second: f32,
    #[n(2)]
    pub failed_per_second: f32,
    /// Absent if there was no request.
    #[n(3)]
    pub median_seconds: Option<f32>,
    #[n(4)]
    pub p99_seconds: Option<f32>,
}

impl RequestSample {
    pub fn of<'a>(nodes: impl Iterator<Item = &'a RecentRequests>) -> Self {
        let (mut rates, mut failed) = ([0.0; LATENCY_BOUNDS_S.len()], 0.0);
        for node in nodes.filter(|node| node.window_ms > 0) {
            let per_second = |count: u64| count as f64 * 1000.0 / node.window_ms as f64;
            rates.iter_mut().zip(&node.by_latency).for_each(|(rate, &count)| *rate += per_second(count));
            failed += per_second(node.failed);
        }
        let all: f64 = rates.iter().sum();
        // Within its bounds, a time is taken to be evenly spread.
        let quantile = |part: f64| {
            let (mut rank, mut lower) = (all * part, 0.0);
            for (rate, upper) in rates.into_iter().zip(LATENCY_BOUNDS_S) {
                if rate > 0.0 && rank <= rate {
                    return Some((lower + (upper - lower) * rank / rate) as f32);
                }
                (rank, lower) = (rank - rate, upper);
            }
            None
        };
        let (per_second, failed_per_second) = (all as f32, failed as f32);
        Self {
            age_seconds: 0.0,
            per_second,
            failed_per_second,
            median_seconds: quantile(0.5),
            p99_seconds: quantile(0.99),
        }
    }
}

/// A stretch of keys that can't be read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Outage {
    #[n(0)]
    pub of: Affected,
    /// Only users' keys have bounds: from `start`, and before `end` if there is one.
    #[n(1)]
    pub start: String,
    #[n(2)]
    pub end: Option<String>,
    /// Its members that are down.
    #[n(3)]
    pub waits_for: Vec<String>,
    /// Some of its voters are up, and make no majority, so no vouch can help.
    #[cbor(n(4), default, skip_if = "oncekv_types::format::is_default")]
    #[serde(default, skip_serializing_if = "oncekv_types::format::is_default")]
    pub lacks_voters: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(index_only)]
#[serde(rename_all = "snake_case")]
pub enum Affected {
    /// Nodes, access keys and buckets.
    #[n(0)]
    ClusterRecords,
    /// Pieces of uploads and of large values, under any key.
    #[n(1)]
    Pieces,
    #[n(2)]
    Keys,
}

impl Outage {
    /// One for each [`Space`] that the span touches.
    pub fn of(span: &Span, waits_for: &[String], lacks_voters: bool) -> impl Iterator<Item = Self> {
        let spaces = [
            (Space::System, Affected::ClusterRecords),
            (Space::Internal, Affected::Pieces),
            (Space::User, Affected::Keys),
        ];
        spaces.into_iter().filter_map(move |(space, of)| {
            let whole = Span::prefix(Key::new(space, ""));
            let part = span.intersection(&whole);
            let bound = |key: &Key| (of == Affected::Keys && *key != whole.end).then(|| key.name().into_owned());
            let (start, end) = (bound(&part.start).unwrap_or_default(), bound(&part.end));
            (!part.is_empty()).then(|| Self { of, start, end, waits_for: waits_for.into(), lacks_voters })
        })
    }

    /// What is left of it for a caller who may see only `allowed`. Bounds come from keys, so they are private too.
    pub fn within(&self, allowed: &Span) -> Option<Self> {
        if self.of != Affected::Keys {
            return Some(self.clone());
        }
        let end = self.end.as_ref().map_or(Key::END, |end| Key::new(Space::User, end));
        let span = Span { start: Key::new(Space::User, &self.start), end }.intersection(allowed);
        Self::of(&span, &self.waits_for, self.lacks_voters).next()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_add_up_to_rates_and_quantiles() {
        let quick = RecentRequests { window_ms: 2000, by_latency: vec![0, 196], failed: 4, out_of_space: 0 };
        let slow = RecentRequests { window_ms: 4000, by_latency: vec![0, 0, 0, 0, 8], ..Default::default() };
        let sample = RequestSample::of([quick, slow, RecentRequests::default()].iter());
        assert_eq!((sample.per_second, sample.failed_per_second, sample.p99_seconds), (100.0, 2.0, Some(0.0075)));
        assert_eq!(RequestSample::of([].iter()).median_seconds, None);
    }

    #[test]
    fn a_caller_sees_no_bound_outside_its_prefix() {
        let user = |name| Key::new(Space::User, name);
        let outage = Outage::of(&Span { start: user("ada/secret"), end: user("bob/m") }, &[], false).next().unwrap();
        let seen = |prefix| outage.within(&Span::prefix(user(prefix))).map(|it| (it.start, it.end.unwrap()));
        assert_eq!([seen("bob/"), seen("cy/")], [Some(("bob/".into(), "bob/m".into())), None]);
    }
}
