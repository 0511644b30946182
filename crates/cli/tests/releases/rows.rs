//! All that a cluster holds, as its clients can see it in either release.

use crate::http::{Node, exchange};
use serde_json::Value;
use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    io::BufRead,
};

pub fn digest(bytes: &[u8]) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(bytes)
}

/// A current value, a kept version or a marker.
#[derive(Clone, Debug, PartialEq)]
pub struct Row {
    /// Its line in a scan of versions.
    line: Value,
    /// `None` for a marker.
    pub digest: Option<u64>,
}

impl Row {
    fn new(mut line: Value, bytes: &[u8]) -> Self {
        // This is what no id means.
        let null = format!("null:{}", line["version"].as_str().unwrap());
        let fields = line.as_object_mut().unwrap();
        fields.entry("id").or_insert(null.into());
        // A copy may doubt a date that its source trusts.
        fields.remove("modified_shared");
        Self { digest: (line["deleted"] != true).then(|| digest(bytes)), line }
    }

    pub fn is_current(&self) -> bool {
        self.line["replaced"].is_null()
    }

    /// Without what a restore may raise: the time at which a version was replaced, and the serial of a value's rule.
    fn as_archived(&self) -> Self {
        let mut line = self.line.clone();
        line["replaced"] = (!self.is_current()).then_some(true).into();
        line["rule_serial"].take();
        Self { line, digest: self.digest }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Rows {
    /// Each key's newest row comes first.
    pub keys: BTreeMap<String, Vec<Row>>,
    pub rules: Value,
}

impl Rows {
    /// `None` if the node is too busy.
    pub fn read(node: Node) -> Option<Self> {
        let get = |path| {
            let answer = exchange(node.port, "GET", path, &[], b"");
            assert!([200, 429, 503].contains(&answer.status), "{path}: {}", answer.text());
            (answer.status == 200).then_some(answer)
        };
        let mut rows = Self { keys: BTreeMap::new(), rules: get("/v1/rules")?.json()["rules"].take() };
        let scan = get("/v1/scan?versions=true&values=true&attributes=true")?;
        let mut rest = &scan.body[..];
        loop {
            let line: Value = serde_json::from_str(&(&mut rest).lines().next().unwrap().unwrap()).unwrap();
            let Some(size) = line["size"].as_u64() else {
                assert!(line["done"] == true && line["cursor"].is_null(), "{line}");
                return Some(rows);
            };
            let bytes = &rest.split_off(..=size as usize).unwrap()[..size as usize];
            rows.keys.entry(line["key"].as_str().unwrap().into()).or_default().push(Row::new(line, bytes));
        }
    }

    pub fn of(&self, key: &str) -> &[Row] {
        self.keys.get(key).map_or(&[], Vec::as_slice)
    }

    pub fn value(&self, key: &str) -> Option<u64> {
        self.of(key).first().filter(|row| row.is_current())?.digest
    }

    /// No version counts as replaced earlier than it was, or it would expire too soon.
    #[track_caller]
    pub fn assert_restored_from(&self, source: &Self, what: &str) {
        let as_archived = |rows: &Self| {
            let keys = rows.keys.iter().map(|(key, rows)| (key.clone(), rows.iter().map(Row::as_archived).collect()));
            Self { keys: keys.collect(), rules: rows.rules.clone() }
        };
        as_archived(self).assert_same(&as_archived(source), what);
        for (copy, original) in self.keys.values().flatten().zip(source.keys.values().flatten()) {
            assert!(
                copy.line["replaced"].as_str() >= original.line["replaced"].as_str(),
                "{what}: {copy:?}, {original:?}"
            );
        }
    }

    #[track_caller]
    pub fn assert_same(&self, expected: &Self, what: &str) {
        assert_eq!(self.rules, expected.rules, "{what}: the rules differ");
        let keys = BTreeSet::from_iter(self.keys.keys().chain(expected.keys.keys()));
        let differing = Vec::from_iter(keys.into_iter().filter(|key| self.of(key) != expected.of(key)));
        if let Some(key) = differing.first() {
            let [found, due] = [self, expected].map(|rows| {
                String::from_iter(rows.of(key).iter().map(|row| format!("\n  {} {:x?}", row.line, row.digest)))
            });
            panic!("{what}: {differing:?} differ. The first has{found}\nand should have{due}");
        }
    }
}
