//! A node that is forgotten before placement has stored its record.

use oncekv_placement::{Coordinator, Reporter, Settings};
use oncekv_service::*;
use oncekv_types::*;
use std::time::Duration;

#[test]
fn it_leaves_the_status_though_it_was_never_on_the_roster() {
    let (now, settings) = (Moment::default(), Settings::new(1 << 30, 1000, Duration::from_secs(10)));
    let mut coordinator = Coordinator::new(now, Unique::default(), settings, &RouteTable::default());
    let folder = Some(FolderTag { id: FolderId(7), rank: Rank(1) });
    let info = NodeInfo { name: "n1".into(), folder, ..NodeInfo::default() };
    let report = Reporter::new(info.clone(), BootId(1), Epoch(1)).report(NodeMetrics::default());
    coordinator.on_report(now, info.id(), report);
    for (forgotten, listed) in [(6, 1), (7, 0)] {
        coordinator.set_roster(now, Vec::new(), Vec::new());
        coordinator.drop_forgotten(&[FolderId(forgotten)].into());
        assert_eq!(coordinator.status(now, &[], &|_| None).nodes.len(), listed);
    }
}
