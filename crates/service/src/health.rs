//! The verdict on a cluster. It is the worst of a list of reasons, which follow from the status.

use crate::{ClusterStatus, NodeMetrics};
use minicbor::{CborLen, Decode, Encode};
use oncekv_types::DriveMetrics;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(index_only)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    /// Every range has a leader and three replicas that are caught up and may vote, and puts are taken.
    #[n(0)]
    Healthy,
    #[default]
    #[n(1)]
    Degraded,
    /// Some range has no leader or no majority, or some value has no intact copy.
    #[n(2)]
    Unavailable,
}

/// Why a cluster is not healthy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    RangesUnavailable,
    UnreadableValues,
    RangesRefusePuts,
    /// A node has answered a put with 507 in the last few seconds.
    PutsJustRefused,
    LostOutcomes,
    UndoneRules,
    /// No majority of clocks agrees, so writes that start an expiry are refused.
    DisputedClocks,
    /// A node that is up can make no new connection.
    ExpiredCertificate,
    /// Two nodes that are up can't reach each other.
    BrokenLink,
    DriveNeedsOperator,
    DriveStarting,
    RangesAtRisk,
    /// A range still names it, even if three others have that.
    NodeDown,
    OneZoneNeeded,
    ProbeOverdue,
    PlacementUnreachable,
    /// Not every replica is known to be led and whole, or not every replaced folder to be shut out.
    Unconfirmed,
}

impl Reason {
    fn health(self) -> Health {
        if matches!(self, Self::RangesUnavailable | Self::UnreadableValues) {
            Health::Unavailable
        } else {
            Health::Degraded
        }
    }

    /// Whether some node may then be slow to answer, or to store what it is told.
    pub fn may_slow_a_node(self) -> bool {
        !matches!(self, Self::LostOutcomes | Self::UndoneRules | Self::DisputedClocks | Self::OneZoneNeeded)
    }

    /// Whether a sound cluster may have it for a moment, as in an election or just after a start.
    pub fn may_be_brief(self) -> bool {
        use Reason::*;
        matches!(self, RangesUnavailable | DriveStarting | ProbeOverdue | PlacementUnreachable | Unconfirmed)
    }
}

impl ClusterStatus {
    /// The worst first. Release 0.7.0 doesn't say when it is [`Reason::Unconfirmed`].
    pub fn reasons(&self) -> impl Iterator<Item = Reason> + use<> {
        let any_up = |has: fn(&NodeMetrics) -> bool| self.nodes.iter().any(|node| node.up && has(&node.metrics));
        let reasons = [
            (Reason::RangesUnavailable, self.ranges_unavailable > 0),
            (Reason::UnreadableValues, self.unreadable_values() > 0),
            (Reason::RangesRefusePuts, self.ranges_refusing_puts > 0),
            (Reason::PutsJustRefused, any_up(|it| it.front_ends.requests.out_of_space > 0)),
            (Reason::LostOutcomes, self.ranges_with_lost_outcomes() > 0),
            (Reason::UndoneRules, self.has_undone_rules()),
            (Reason::DisputedClocks, any_up(|it| it.has_disputed_clocks.is_some())),
            (Reason::ExpiredCertificate, any_up(|it| it.front_ends.has_expired_certificate())),
            (Reason::BrokenLink, any_up(|it| it.apart_from.is_some())),
            // Even with no values on it, the node has lost its room.
            (Reason::DriveNeedsOperator, any_up(|it| it.disk.drives().iter().any(DriveMetrics::needs_operator))),
            (Reason::DriveStarting, any_up(|it| it.disk.lacks_drive())),
            (Reason::RangesAtRisk, self.ranges_at_risk > 0),
            (Reason::NodeDown, self.nodes.iter().any(|node| !node.up && node.replicas > 0)),
            (Reason::OneZoneNeeded, self.ranges_in_too_few_zones > Some(0)),
            (Reason::ProbeOverdue, any_up(|it| it.disk.is_probe_overdue.is_some())),
            (Reason::PlacementUnreachable, !self.complete),
            (
                Reason::Unconfirmed,
                self.is_unconfirmed.is_some()
                    || any_up(|it| it.lacks_values.is_some() || it.disk.has_unreachable_values()),
            ),
        ];
        reasons.into_iter().filter_map(|(reason, holds)| holds.then_some(reason))
    }

    /// Sets the verdict. Nothing else does.
    pub fn judge(&mut self) {
        self.health = self.reasons().next().map_or(Health::Healthy, Reason::health);
    }
}
