//! Gives rules to nodes that run without front ends.

use crate::Cluster;
use oncekv_types::{Key, Moment, NameHash, PrefixRules, RULES, Request, Response, Space, Span, TableCopy};
use std::collections::BTreeMap;

impl Cluster {
    /// Tells the nodes that are up, and has every range note the change. The result tells any other: a node that has been
    /// down or has restarted proposes no write until it gets that.
    pub fn set_rules(&mut self, rules: &[(&str, PrefixRules)]) -> Request {
        let bytes = serde_json::to_vec(&BTreeMap::from_iter(rules.iter().cloned())).expect("its keys are text").into();
        let (table, serial, records) = (NameHash::of(RULES), self.now.as_micros() as u64, Default::default());
        let copy = TableCopy { table, serial, version: None, records, bytes, vouchers: None };
        let share = Request::ShareTable(copy.into(), Moment::default());
        self.nodes().for_each(|node| _ = self.call(node, share.clone()));
        self.note_rules(serial);
        share
    }

    /// The last step of a change, without the others.
    pub fn note_rules(&mut self, serial: u64) {
        let mut span = Span::prefix(Key::new(Space::User, ""));
        while !span.is_empty() {
            span.start = self.eventually("no progress", |cluster| {
                let node = cluster.any_node();
                match cluster.call(node, Request::NoteRules { span: span.clone(), serial }) {
                    Ok(Response::Step(step)) => Ok(step.next),
                    other => Err(format!("a note of the rules got {other:?}")),
                }
            });
        }
    }
}
