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
    pub fn is_current(&self) -> bool {
        self.line["replaced"].is_null()
    }

    pub fn id(&self) -> &str {
        self.line.get("id").unwrap_or(&self.line["version"]).as_str().unwrap().trim_start_matches("null:")
    }

    /// What an archive of the last release has of it. That has no marker's date, and no id of a value under no rule.
    fn as_archived(&self, has_history: bool) -> Self {
        let mut line = Value::from_iter(["content_type", "attributes"].map(|field| (field, self.line[field].clone())));
        line["modified"] = self.digest.map(|_| self.line["modified"].clone()).into();
        line["replaced"] = (!self.is_current()).then_some(true).into();
        line["id"] = has_history.then(|| self.id()).into();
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
            let digest = (line["deleted"] != true).then(|| digest(bytes));
            rows.keys.entry(line["key"].as_str().unwrap().into()).or_default().push(Row { line, digest });
        }
    }

    pub fn of(&self, key: &str) -> &[Row] {
        self.keys.get(key).map_or(&[], Vec::as_slice)
    }

    pub fn value(&self, key: &str) -> Option<u64> {
        self.of(key).first().filter(|row| row.is_current())?.digest
    }

    pub fn values(&self) -> BTreeMap<&str, u64> {
        self.keys.keys().filter_map(|key| Some((key.as_str(), self.value(key)?))).collect()
    }

    pub fn as_archived(&self) -> Self {
        let archived = |rows: &[Row]| rows.iter().map(|row| row.as_archived(rows.len() > 1)).collect();
        let keys = self.keys.iter().map(|(key, rows)| (key.clone(), archived(rows))).collect();
        Self { keys, rules: self.rules.clone() }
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
