//! What a site or a backup holds.

use crate::{
    bucket::{self, LIFECYCLE, OBJECTS, VERSIONING},
    http::{Node, exchange},
};
use serde_json::Value;
use std::{
    collections::BTreeMap,
    fmt,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    io::BufRead,
    time::Duration,
};

#[derive(Clone, Debug, PartialEq)]
pub struct Version {
    /// A value's first word, or a marker's id. A key has it twice only if a value is restored beside its kept version.
    pub name: String,
    pub is_marker: bool,
    pub etag: String,
    pub id: String,
    pub date: String,
    pub replaced: Option<String>,
    /// A digest of its bytes, with its content type and attributes.
    pub payload: String,
}

impl Version {
    pub fn is_current(&self) -> bool {
        self.replaced.is_none()
    }
}

#[derive(Clone, Default, PartialEq)]
pub struct Contents {
    /// The newest version comes first.
    pub keys: BTreeMap<String, Vec<Version>>,
    pub rules: BTreeMap<String, Value>,
}

impl Contents {
    pub fn read(node: Node) -> Self {
        let rules = serde_json::from_value(exchange(node.port, "GET", "/v1/rules", &[], b"").json()["rules"].take());
        let scan = exchange(node.port, "GET", "/v1/scan?versions=true&values=true&attributes=true", &[], b"");
        assert_eq!(scan.status, 200, "{}", scan.text());
        let (mut contents, mut rest) = (Self { keys: BTreeMap::new(), rules: rules.unwrap() }, &scan.body[..]);
        contents.rules.extend(bucket::settings(node));
        loop {
            let line: Value = serde_json::from_str(&(&mut rest).lines().next().unwrap().unwrap()).unwrap();
            let Some(size) = line["size"].as_u64() else {
                assert_eq!(line["done"], true, "{line}");
                return contents;
            };
            let bytes = &rest.split_off(..=size as usize).unwrap()[..size as usize];
            let text = |field: &str| line[field].as_str().unwrap().to_owned();
            let id = if line["id"].is_null() { format!("null:{}", text("version")) } else { text("id") };
            let is_marker = line["deleted"] == true;
            let word = String::from_utf8_lossy(bytes.split(|&byte| byte == b' ').next().unwrap());
            let digest = BuildHasherDefault::<DefaultHasher>::new().hash_one(bytes);
            contents.keys.entry(text("key")).or_default().push(Version {
                name: if is_marker { id.trim_start_matches("null:").into() } else { word.into() },
                is_marker,
                replaced: line["replaced"].as_str().map(String::from),
                etag: text("version"),
                id,
                date: text("modified"),
                payload: format!("{digest:x} {} {}", line["content_type"], line["attributes"]),
            });
        }
    }

    pub fn history(&self, key: &str) -> &[Version] {
        self.keys.get(key).map_or(&[], Vec::as_slice)
    }

    pub fn versions(&self) -> impl Iterator<Item = (&str, &Version)> {
        self.keys.iter().flat_map(|(key, history)| history.iter().map(move |it| (key.as_str(), it)))
    }

    pub fn has(&self, key: &str, version: &Version) -> bool {
        self.history(key).iter().any(|it| it.name == version.name)
    }

    pub fn current(&self, key: &str) -> Option<&Version> {
        self.history(key).first().filter(|it| it.is_current())
    }

    pub fn value(&self, key: &str) -> Option<&str> {
        self.current(key).map(|it| it.name.as_str())
    }

    /// The keys under `prefix`, with `into` in its place, and no rules.
    pub fn select(&self, prefix: &str, into: &str) -> Self {
        let renamed =
            |(key, history): (&String, &Vec<_>)| Some((into.to_owned() + key.strip_prefix(prefix)?, history.clone()));
        Self { keys: self.keys.iter().filter_map(renamed).collect(), rules: BTreeMap::new() }
    }

    /// The keys and rules.
    pub fn within(&self, prefix: &str) -> Self {
        let rules = self.rules.clone().into_iter().filter(|it| it.0.starts_with(prefix));
        Self { rules: rules.collect(), ..self.select(prefix, prefix) }
    }

    /// Without the times at which versions were replaced, which count from the restore unless that is a standby's.
    pub fn timeless(&self) -> Self {
        let mut all = self.clone();
        all.keys.values_mut().flatten().flat_map(|it| &mut it.replaced).for_each(String::clear);
        all
    }

    /// The rule of the key's longest prefix.
    pub fn rule(&self, key: &str) -> Option<(&String, &Value)> {
        self.rules.iter().rfind(|(prefix, _)| key.starts_with(*prefix))
    }

    pub fn of_bucket(&self, key: &str, setting: &str) -> Option<&str> {
        self.rules.get(setting).filter(|_| key.starts_with(OBJECTS))?.as_str()
    }

    /// Whether the rules keep all of the key's versions.
    pub fn keeps_versions(&self, key: &str) -> bool {
        let keeps_all = |rule: &Value| rule["history"].is_object() && rule["history"]["every"].is_null();
        self.of_bucket(key, VERSIONING) == Some("Enabled") || self.rule(key).is_some_and(|it| keeps_all(it.1))
    }

    /// How long the rules let that version of the key live.
    pub fn life(&self, key: &str, version: &Version) -> Duration {
        let field = if version.is_current() { "/expire" } else { "/history/for" };
        let is_shielded = !version.is_current() && self.of_bucket(key, VERSIONING).is_some();
        let rule = self.rule(key).filter(|(prefix, _)| !(is_shielded && prefix.is_empty()));
        let time = rule.and_then(|(_, rule)| rule.pointer(field)?.as_str());
        let days = self.of_bucket(key, LIFECYCLE).filter(|_| !version.is_current()).map(|days| format!("{days}d"));
        let has_own = version.is_current() && version.payload.contains("oncekv-expires");
        let times = time.filter(|_| !has_own).into_iter().chain(days.as_deref());
        times.map(|time| humantime::parse_duration(time).unwrap()).min().unwrap_or(Duration::MAX)
    }
}

impl fmt::Display for Contents {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for (key, history) in &self.keys {
            write!(out, "    {key:?}:")?;
            for it in history {
                write!(out, " {}{} ({} {})", if it.is_current() { "=" } else { "" }, it.name, it.etag, it.id)?;
            }
            writeln!(out)?;
        }
        self.rules.iter().try_for_each(|(prefix, rule)| writeln!(out, "    rule {prefix:?}: {rule}"))
    }
}

impl fmt::Debug for Contents {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.keys.iter().try_for_each(|it| write!(out, "\n    {it:?}"))?;
        write!(out, "\n    {:?}", self.rules)
    }
}
