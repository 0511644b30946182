//! A reader of changes. After each pass its whole copy is recorded as a scan, and so must be the store's state at one instant.

use super::{
    Client, ScanPlan,
    http::{Lines, PageEnd},
};
use oncekv_history::{Action, Entry, Scan};
use std::collections::BTreeMap;

pub struct Reader {
    prefix: String,
    values: bool,
    point: Option<String>,
    /// When the scan that gave it was sent.
    point_sent_us: u64,
    copy: BTreeMap<String, Entry>,
}

impl Reader {
    pub fn new(prefix: String, values: bool) -> Self {
        Self { prefix, values, point: None, point_sent_us: 0, copy: BTreeMap::new() }
    }

    /// Scans since its point, or else whole. Each page after the first is asked of the next node.
    pub fn pass(&mut self, mut client: Client, page_size: Option<usize>, waits: bool) {
        let plan = ScanPlan { values: self.values, page_size, ..ScanPlan::whole(&self.prefix) };
        let (mut query, waits) = (vec![("prefix", self.prefix.clone())], waits && self.point.is_some());
        query.extend(self.point.clone().map(|point| ("since", point)));
        query.extend(waits.then(|| ("wait", "1s".into())));
        let mut first = client.page(&plan, query);
        if waits {
            // Its instant may be as late as its last line.
            first.during.end = client.record.now_us();
        }
        let is_unknown_there = first.reply.as_ref().is_ok_and(|reply| reply.status == 400) && self.point.is_some();
        if is_unknown_there && client.record.may_have_met_old_release(&first.during) {
            return;
        }
        let Some(reply) = client.accepted(&first, &[200, 410]) else { return };
        if reply.status == 410 {
            if !client.record.may_have_ended_point(self.point_sent_us) {
                client.record.wrong(format_args!("a point from {} us got 410 with no cause", self.point_sent_us));
            }
            self.point = None;
        }
        let mut lines = Lines::default();
        let mut end = client.read_page(&first, self.values, &mut lines);
        while let PageEnd::More(cursor) = end {
            client = client.at_next();
            end = client.read_page(&client.page(&plan, vec![("cursor", cursor)]), self.values, &mut lines);
        }
        let PageEnd::Done { point } = end else { return };
        self.point_sent_us = first.during.start;
        match std::mem::replace(&mut self.point, point) {
            Some(_) => client.record.count_scan_of_changes(),
            None => self.copy.clear(),
        }
        lines.deleted.iter().for_each(|key| _ = self.copy.remove(key));
        self.copy.extend(lines.entries.into_iter().map(|entry| (entry.name().into(), entry)));
        let scan =
            Scan { span: plan.span, delimiter: None, entries: self.copy.values().cloned().collect(), complete: true };
        client.add(&first.during, Action::Scan(scan));
    }
}
