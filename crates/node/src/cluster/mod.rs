//! This node's part in placement: it reports, obeys, and coordinates while it leads the system range.

mod coordinate;
mod report;

use crate::{Effect, Settings, core::Core};
pub use coordinate::{status, survey_cluster};
use oncekv_placement::{FormatKeeper, Reporter};
use oncekv_replication::Surroundings;
use oncekv_types::{Formats, Key, NodeMetrics, RangeId, Response, Span};
use oncekv_wire::Vitals;
pub use report::{report_forever, report_to};

pub struct Cluster {
    reporter: Reporter,
    pub formats: FormatKeeper,
    pub report_soon: bool,
    /// Whether placement's last answer asked for copies to go unpaced.
    pub hurry: bool,
    answered: bool,
    coordinating: Option<coordinate::Coordinating>,
}

impl Cluster {
    pub fn new(settings: &Settings, own: Vitals, formats: Formats) -> Self {
        Self {
            reporter: Reporter::new(settings.info.clone(), own.boot, own.epoch),
            formats: FormatKeeper::new(formats),
            report_soon: true,
            hurry: false,
            answered: false,
            coordinating: None,
        }
    }

    pub fn drop_range(&mut self, range: RangeId) {
        self.reporter.drop_range(range);
        self.report_soon = true;
    }

    /// Whether placement has answered since this start.
    pub fn has_been_answered(&self) -> bool {
        self.answered
    }
}

impl Core {
    pub fn learn_formats(&mut self, formats: Formats) {
        self.effects.extend(self.cluster.formats.learn(formats).map(Effect::StoreFormats));
    }

    pub fn node_metrics(&self) -> NodeMetrics {
        let count = |counts: fn(&oncekv_replication::Group) -> bool| {
            self.replicas.values().filter(|replica| counts(&replica.group)).count() as u64
        };
        let placement_leader = self.routes.find(&Key::default()).and_then(|route| route.leader);
        let reaches_a_leader = match self.replicas.is_empty() {
            true => placement_leader.is_some_and(|leader| self.peers.is_up(leader)),
            false => self.replicas.values().any(|replica| replica.group.has_able_leader(&self.peers)),
        };
        NodeMetrics {
            ready: reaches_a_leader && !self.peers.own.stopping,
            backlogged: self.peers.own.backlogged,
            replicas: self.replicas.len() as u64,
            replicas_recovering: count(|group| !group.is_whole() || group.is_in_doubt()),
            leaders: count(|group| group.is_leader()),
            open_scans: self.scans.open_parts(),
            disk: self.store.metrics(),
            release: self.settings.release.clone(),
            formats: self.cluster.formats.stored(),
            ..self.metrics.clone()
        }
    }

    pub fn routes_within(&self, span: &Span) -> Response {
        let nodes = self.peers.all.values().map(|peer| &peer.info).chain([&self.settings.info]).cloned().collect();
        Response::Routes { routes: self.routes.overlapping(span).cloned().collect(), nodes }
    }
}
