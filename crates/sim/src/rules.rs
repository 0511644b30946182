//! Gives rules to nodes that run without front ends.

use crate::Cluster;
use oncekv_service::{Request, Response};
use oncekv_types::{
    BucketRules, Change, History, Keep, Key, Moment, NameHash, Outcome, PrefixRules, RULES, Rule, SERIAL, Space, Span,
    TableCopy, Versioning, Write, recovered_rules_key,
};
use std::collections::BTreeMap;

impl Cluster {
    /// Tells the nodes that are up, and has every range note the change. The result tells any other: a node that has been
    /// down or has restarted need then not read them.
    pub fn set_rules(&mut self, rules: &[(&str, PrefixRules)]) -> Request {
        let copy = self.store_rules(0, rules);
        let (serial, share) = (copy.serial, Request::ShareTable(copy.into(), Moment::default()));
        self.nodes().for_each(|node| _ = self.call(node, share.clone()));
        self.note_rules(serial);
        share
    }

    /// Has every range note that the prefix is a copy. It fences none.
    pub fn lock(&mut self, prefix: &str, rules: PrefixRules) {
        self.set_rules(&[(prefix, PrefixRules { copy: Some(Default::default()), ..rules })]);
    }

    /// The first step of a change, without the others.
    pub fn store_rules(&mut self, via: usize, rules: &[(&str, PrefixRules)]) -> TableCopy {
        let mut copy = self.table(rules, self.now.as_micros() as u64);
        let mut write =
            Write { key: Key::new(Space::System, RULES), ..Self::write_of(RULES, Some(copy.bytes.clone())) };
        if let Change::Put { attributes, .. } = &mut write.change {
            attributes.insert(SERIAL.into(), copy.serial.to_string());
        }
        copy.version =
            self.eventually("no progress", |cluster| match cluster.call(via, Request::Write(write.clone())) {
                Ok(Response::Written(Outcome::Stored { version, .. })) => Ok(Some(version)),
                other => Err(format!("a put of the rules got {other:?}")),
            });
        copy
    }

    fn table(&mut self, rules: &[(&str, PrefixRules)], serial: u64) -> TableCopy {
        let locked = rules.iter().filter(|(_, rules)| rules.copy.is_some());
        self.record.locked.extend(locked.map(|(prefix, _)| Span::prefix(Key::new(Space::User, prefix))));
        let bytes = serde_json::to_vec(&BTreeMap::from_iter(rules.iter().cloned())).expect("its keys are text").into();
        let (table, records) = (NameHash::of(RULES), Default::default());
        TableCopy { table, serial, version: None, records, bytes, vouchers: None }
    }

    /// From now on every node has these rules, even as it starts.
    pub fn keep_versions(&mut self, prefixes: &[(&str, Keep)]) {
        self.keep_versions_beside(prefixes, None);
    }

    /// The same, and this prefix is a copy.
    pub(crate) fn keep_versions_beside(&mut self, prefixes: &[(&str, Keep)], locked: Option<&str>) {
        let rules = |Keep { every_s, is_suspended, .. }| PrefixRules {
            rule: (!is_suspended).then_some(Rule { history: Some(History { every_s, for_s: None }), expire: None }),
            bucket: is_suspended
                .then(|| BucketRules { versioning: Some(Versioning::Suspended), ..BucketRules::default() }),
            ..PrefixRules::default()
        };
        let mut rules = Vec::from_iter(prefixes.iter().map(|&(prefix, keep)| (prefix, rules(keep))));
        let copy = Some(oncekv_types::CopyLock { source: "the load".into(), ..Default::default() });
        rules.extend(locked.map(|prefix| (prefix, PrefixRules { copy, ..PrefixRules::default() })));
        let copy = self.table(&rules, 1 + self.now.as_micros() as u64);
        self.versions.rules = Some(Request::ShareTable(copy.into(), Moment::default()));
        self.nodes().for_each(|node| self.share_lasting_rules(node));
    }

    pub(crate) fn share_lasting_rules(&mut self, node: usize) {
        self.versions.rules.clone().into_iter().for_each(|share| _ = self.submit(node, share));
    }

    /// Those of [`Self::keep_versions`] are in no range, so a recovery seems to have undone them. The operator sets them again.
    pub(crate) fn confirm_lasting_rules(&mut self) {
        let Some(Request::ShareTable(copy, _)) = self.versions.rules.clone() else { return };
        let store = Write { key: Key::new(Space::System, RULES), ..Self::write_of(RULES, Some(copy.bytes)) };
        for write in [store, Write::new(recovered_rules_key(), Change::Delete, Default::default())] {
            self.eventually("no progress", |cluster| {
                let node = cluster.any_node();
                cluster
                    .call(node, Request::Write(write.clone()))
                    .map_err(|error| format!("a confirmation got {error:?}"))
            });
        }
        self.sleep(crate::secs(3));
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
