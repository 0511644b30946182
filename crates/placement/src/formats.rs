//! How a later format spreads. Any node may require it. Reports and their answers carry that to every node, and once
//! all have stored it, placement makes the format active. [`Encryption`] spreads with it, but placement requires that by itself.

use crate::node::Node;
use oncekv_types::{Certainty, Encryption, Format, Formats, Moment};
use std::time::Duration;

/// Placement answers a node every second, if it can.
const ANSWERED_WITHIN: Duration = Duration::from_secs(3);

/// What placement tells the nodes. One that has not reported counts as having stored nothing.
pub(crate) fn of_cluster(nodes: &[Node]) -> Formats {
    let members = nodes.iter().filter(|node| node.info.is_some() || node.holds.count > 0);
    let stored = members.clone().map(|node| node.metrics.formats);
    let everywhere = stored.clone().map(|formats| formats.required).min().unwrap_or_default();
    let next_step = |node: &Node| {
        let is_encrypted = node.info.as_ref().is_some_and(|info| info.is_encrypted);
        match node.metrics.formats {
            _ if !is_encrypted => Encryption::Optional,
            Formats { encryption: Encryption::Optional, .. } => Encryption::Required,
            _ => Encryption::Active,
        }
    };
    let encryption = members.map(next_step).min().unwrap_or_default();
    stored.fold(Formats { encryption, ..Formats::at(everywhere) }, Formats::merge)
}

/// One node's side. It acts only on what is durable, here or on a peer, so that no restart takes it back.
pub struct FormatKeeper {
    stored: Formats,
    heard: Formats,
    /// When the first peer greeted it, and the latest format that any had active. That is never stored, since a folder
    /// that was replaced before an upgrade is known by its old format.
    greeted: Option<(Moment, Format)>,
    answered_at: Option<Moment>,
}

impl FormatKeeper {
    pub fn new(stored: Formats) -> Self {
        Self { stored, heard: stored, greeted: None, answered_at: None }
    }

    /// What the node reports.
    pub fn stored(&self) -> Formats {
        self.stored
    }

    /// The latest format that the node may write.
    pub fn active(&self) -> Format {
        self.greeted.map_or(self.stored.active, |(_, active)| active.max(self.stored.active))
    }

    /// `newest` is that of the node's release.
    pub fn certainty(&self, newest: Format, now: Moment) -> Certainty {
        let is_recent = |moment| now < moment + ANSWERED_WITHIN;
        match (self.answered_at, self.greeted) {
            _ if self.active() >= newest => Certainty::Confirmed,
            // No format becomes active before this member has stored that it is required.
            (Some(at), _) if is_recent(at) && self.heard.required <= self.active() => Certainty::Confirmed,
            (Some(_), _) => Certainty::Presumed,
            // Reads and writes don't depend on placement.
            (None, Some((at, _))) if !is_recent(at) => Certainty::Presumed,
            (None, _) => Certainty::Unknown,
        }
    }

    /// Call it before any message of that peer is acted on.
    pub fn on_greeting(&mut self, active: Format, now: Moment) {
        let (_, latest) = self.greeted.get_or_insert((now, active));
        *latest = active.max(*latest);
    }

    /// Placement has answered a report. Its formats go to [`Self::learn`].
    pub fn on_answer(&mut self, now: Moment) {
        self.answered_at = Some(now);
    }

    /// Returns what to store, if this was news.
    #[must_use]
    pub fn learn(&mut self, formats: Formats) -> Option<Formats> {
        let merged = self.heard.merge(formats);
        (std::mem::replace(&mut self.heard, merged) != merged).then_some(merged)
    }

    pub fn on_stored(&mut self, formats: Formats) {
        self.stored = self.stored.merge(formats);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_service::NodeMetrics;
    use oncekv_types::NodeInfo;

    fn formats(required: u16, active: u16) -> Formats {
        Formats { required: Format(required), ..Formats::at(Format(active)) }
    }

    fn node(required: u16, active: u16) -> Node {
        let metrics = NodeMetrics { formats: formats(required, active), ..NodeMetrics::default() };
        Node { info: Some(NodeInfo::default()), metrics, ..Node::default() }
    }

    #[test]
    fn a_format_is_active_only_once_every_member_requires_it() {
        assert_eq!(of_cluster(&[node(3, 2), node(3, 2), node(2, 2)]), formats(3, 2));
        assert_eq!(of_cluster(&[node(3, 2), node(3, 2), node(0, 0)]), formats(3, 2), "one has not reported");
        let forgotten = Node { info: None, ..node(2, 2) };
        assert_eq!(of_cluster(&[node(3, 2), node(3, 2), forgotten]), formats(3, 3));
    }

    #[test]
    fn an_active_format_outlives_a_silent_member() {
        assert_eq!(of_cluster(&[node(3, 3), node(3, 2), node(0, 0)]), formats(3, 3));
    }

    #[test]
    fn encryption_is_required_once_every_member_has_it_and_active_once_all_have_stored_that() {
        use Encryption::*;
        let member = |format, (is_encrypted, encryption)| {
            let mut node =
                Node { info: Some(NodeInfo { is_encrypted, ..NodeInfo::default() }), ..node(format, format) };
            node.metrics.formats.encryption = encryption;
            node
        };
        let among = |format, members: [_; 2]| of_cluster(&members.map(|it| member(format, it))).encryption;
        assert_eq!(among(7, [(true, Optional), (false, Optional)]), Optional);
        assert_eq!(among(7, [(true, Optional), (true, Optional)]), Required);
        assert_eq!(among(7, [(true, Required), (true, Optional)]), Required);
        assert_eq!(among(7, [(true, Required), (false, Required)]), Required, "one has joined in between");
        assert_eq!(among(7, [(true, Required), (true, Required)]), Active);
        assert_eq!(among(0, [(true, Active), (true, Optional)]), Active);
    }

    #[test]
    fn a_node_acts_on_a_format_only_once_it_is_stored() {
        let mut keeper = FormatKeeper::new(formats(2, 2));
        assert_eq!(keeper.learn(formats(3, 3)), Some(formats(3, 3)));
        assert_eq!(keeper.learn(formats(3, 2)), None);
        assert_eq!(keeper.stored(), formats(2, 2));
        keeper.on_stored(formats(3, 3));
        keeper.on_stored(formats(3, 2));
        assert_eq!(keeper.active(), Format(3));
    }
}
