//! Tells placement what has changed here, and takes its routes and orders.

use crate::{
    core::Core,
    request,
    task::{Cx, Fail, Served, survive},
};
use oncekv_types::{Key, NodeId, RangeReport, Report};
use oncekv_wire::{Op, Reply};
use std::time::Duration;

const EVERY: Duration = Duration::from_secs(1);

pub async fn report_forever(cx: Cx) -> Served<()> {
    let mut due = cx.now();
    loop {
        cx.tick().await;
        if cx.with(|core| std::mem::take(&mut core.cluster.report_soon) || core.cluster.reporter.is_behind())
            || cx.now() >= due
        {
            due = cx.now() + EVERY;
            let Some((route, leader)) = survive(request::find_leader(&cx, &Key::default(), due).await)? else {
                continue;
            };
            if survive(report_to(&cx, leader).await)?.is_none() {
                survive(request::await_other_route(&cx, &Key::default(), &route, due).await)?;
                cx.core().cluster.report_soon = true;
            }
        }
    }
}

pub async fn report_to(cx: &Cx, coordinator: NodeId) -> Served<()> {
    let report = Box::new(cx.with(Core::report));
    let Reply::Update(update) = cx.call(coordinator, Op::Report(report), cx.now() + 2 * EVERY).await? else {
        return Err(Fail::Lost);
    };
    let mut core = cx.core();
    core.cluster.reporter.on_update(&update);
    core.cluster.answered = true;
    core.cluster.hurry = update.hurry;
    core.learn_formats(update.formats);
    update.nodes.into_iter().for_each(|info| core.meet(info, false));
    update.forgotten.into_iter().for_each(|node| core.forget(node));
    update.routes.iter().for_each(|route| core.learn(route));
    update.orders.into_iter().for_each(|order| core.obey(order));
    Ok(())
}

impl Core {
    fn report(&mut self) -> Report {
        for (&id, replica) in &self.replicas {
            let group = &replica.group;
            // A leader that can't reach a majority leads nothing.
            if !group.is_leader() || !group.has_working_quorum(&self.peers) {
                self.cluster.reporter.drop_range(id);
                continue;
            }
            let traffic = replica.meter.per_second;
            self.cluster.reporter.set_range(RangeReport {
                route: group.route(),
                tally: replica.count.tally(),
                write_bytes_per_s: traffic.write_bytes as u64,
                writes_per_s: traffic.writes.round() as u64,
                reads_per_s: traffic.reads.round() as u64,
                lagging: replica.range().nodes().filter(|&node| !group.keeps_up(node, &self.peers)).collect(),
                splittable: replica.meter.middle().is_some(),
                merging: replica.merge != oncekv_wire::Merge::None,
            });
        }
        let metrics = self.node_metrics();
        self.cluster.reporter.report(metrics)
    }
}
