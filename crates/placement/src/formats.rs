//! How a later format spreads. Any node may require it. Reports and their answers carry that to every node, and once
//! all have stored it, placement makes the format active.

use crate::node::Node;
use oncekv_types::{Format, Formats};

/// What placement tells the nodes. One that has not reported counts as having stored nothing.
pub(crate) fn of_cluster(nodes: &[Node]) -> Formats {
    let members = nodes.iter().filter(|node| node.info.is_some() || node.holds.count > 0);
    let stored = members.map(|node| node.metrics.formats);
    let everywhere = stored.clone().map(|formats| formats.required).min().unwrap_or_default();
    stored.fold(Formats::at(everywhere), Formats::merge)
}

/// One node's side. It acts only on what is durable, so that no restart takes it back.
pub struct FormatKeeper {
    stored: Formats,
    heard: Formats,
}

impl FormatKeeper {
    pub fn new(stored: Formats) -> Self {
        Self { stored, heard: stored }
    }

    /// What the node reports.
    pub fn stored(&self) -> Formats {
        self.stored
    }

    /// The latest format that the node may write.
    pub fn active(&self) -> Format {
        self.stored.active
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
        Formats { required: Format(required), active: Format(active) }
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
