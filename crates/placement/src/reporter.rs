//! A node's side of placement.
//!
//! Invariant: a report lists everything that changed since the last report that its coordinator acknowledged.
//! So any one report that arrives brings the coordinator up to date, whatever became of the others.

use crate::range::load_of;
use oncekv_service::{Backlog, BulletinCursor, NodeMetrics, RangeReport, Report, Update};
use oncekv_types::{BootId, Descriptor, Epoch, NodeId, NodeInfo, RangeId, Unique};
use std::collections::BTreeMap;

/// A range's load is reported again once it has moved by one part in this many.
const LOAD_STEPS: u64 = 16;

struct Led {
    report: RangeReport,
    /// The first report to carry the latest change, and the first to carry the latest tally or load.
    changed_in: u64,
    tallied_in: u64,
}

pub struct Reporter {
    info: NodeInfo,
    boot: BootId,
    epoch: Epoch,
    next_serial: u64,
    /// Answers to reports before this one are out of date.
    awaited: u64,
    base: Option<(Unique, u64)>,
    cursor: Option<BulletinCursor>,
    behind: bool,
    led: BTreeMap<RangeId, Led>,
    dropped_in: BTreeMap<RangeId, u64>,
    unled: Vec<Descriptor>,
    backlog: Backlog,
    silences: Vec<(NodeId, u64)>,
}

impl Reporter {
    pub fn new(info: NodeInfo, boot: BootId, epoch: Epoch) -> Self {
        Self {
            info,
            boot,
            epoch,
            next_serial: 1,
            awaited: 1,
            base: None,
            cursor: None,
            behind: false,
            led: BTreeMap::new(),
            dropped_in: BTreeMap::new(),
            unled: Vec::new(),
            backlog: Backlog::default(),
            silences: Vec::new(),
        }
    }

    /// Call it for each range that the node leads, before each report.
    pub fn set_range(&mut self, report: RangeReport) {
        let (id, serial) = (report.route.range.id, self.next_serial);
        match self.led.get_mut(&id) {
            Some(led) if !is_news(&led.report, &report) => {
                let (before, after) = (load_of(&led.report), load_of(&report));
                if led.report.tally != report.tally || before.abs_diff(after) > before / LOAD_STEPS {
                    (led.report, led.tallied_in) = (report, serial);
                }
            }
            _ => {
                self.dropped_in.remove(&id);
                self.led.insert(id, Led { report, changed_in: serial, tallied_in: serial });
            }
        }
    }

    /// The node no longer leads the range, if it ever did.
    pub fn drop_range(&mut self, range: RangeId) {
        if self.led.remove(&range).is_some() {
            self.dropped_in.insert(range, self.next_serial);
        }
    }

    /// The ranges that the node holds, and knows no working leader of. Call it before each report.
    pub fn set_unled(&mut self, ranges: Vec<Descriptor>) {
        self.unled = ranges;
    }

    /// Call it before each report.
    pub fn set_backlog(&mut self, backlog: Backlog) {
        self.backlog = backlog;
    }

    pub fn set_silences(&mut self, silences: impl Iterator<Item = (NodeId, std::time::Duration)>) {
        self.silences = silences.map(|(node, time)| (node, time.as_secs())).collect();
    }

    pub fn report(&mut self, metrics: NodeMetrics) -> Report {
        let report = self.report_since(self.base, metrics);
        self.next_serial += 1;
        report
    }

    /// All that the node leads, for a status. It is no part of the exchange with placement.
    pub fn full_report(&self, metrics: NodeMetrics) -> Report {
        self.report_since(None, metrics)
    }

    fn report_since(&self, base: Option<(Unique, u64)>, metrics: NodeMetrics) -> Report {
        let known = base.map_or(0, |(_, serial)| serial);
        let mut ranges = Vec::new();
        let mut tallies = Vec::new();
        for (&id, led) in &self.led {
            if led.changed_in > known {
                ranges.push(led.report.clone());
            } else if led.tallied_in > known {
                tallies.push((id, led.report.tally, load_of(&led.report)));
            }
        }
        Report {
            info: self.info.clone(),
            boot: self.boot,
            epoch: self.epoch,
            serial: self.next_serial,
            base,
            cursor: self.cursor,
            metrics,
            ranges,
            tallies,
            dropped: self.dropped_in.keys().copied().collect(),
            unled: self.unled.clone(),
            backlog: Some(self.backlog),
            silences: self.silences.clone(),
            range_max_bytes: None,
        }
    }

    /// The node must learn the update's routes and nodes: they won't be sent again.
    pub fn on_update(&mut self, update: &Update) {
        let serial = update.answers.serial;
        if update.answers.boot != self.boot || serial < self.awaited {
            return;
        }
        let coordinator = update.cursor.coordinator;
        self.cursor = Some(update.cursor);
        if update.accepted && self.base.is_none_or(|(known, _)| known == coordinator) {
            self.base = Some((coordinator, serial));
            self.awaited = serial + 1;
            self.dropped_in.retain(|_, dropped_in| *dropped_in > serial);
        } else {
            self.base = None;
            self.awaited = self.next_serial;
        }
        self.behind = self.base.is_none() || update.more;
    }

    /// Whether, going by the last update, placement lacks this node's ranges or this node lacks routes.
    /// The next report should then go soon.
    pub fn is_behind(&self) -> bool {
        self.behind
    }
}

fn is_news(old: &RangeReport, new: &RangeReport) -> bool {
    (&old.route, &old.lagging, old.splittable, old.merging) != (&new.route, &new.lagging, new.splittable, new.merging)
}
