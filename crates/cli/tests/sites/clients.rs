//! What clients and admins do at a site, between the copies.

use crate::{
    bucket::{self, LIFECYCLE, OBJECTS, VERSIONING},
    harness::until,
    http::{exchange, kv},
    site::Fault,
    world::World,
};
use oncekv_types::MAX_VALUE_BYTES;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

pub const KEYS: [&str; 6] = ["a/1", "a/2", "a/x/3", "bin/1", "bin/1\0", "c"];
const PREFIXES: [&str; 5] = ["", "", "a/", "a/x/", "bin/"];
/// No time is over within a run. The model compares the lives that rules give instead.
const RULES: [&str; 9] = [
    r#"{}"#,
    r#"{"history":{}}"#,
    r#"{"history":{}}"#,
    r#"{"history":{"for":"1d"}}"#,
    r#"{"history":{"for":"9d"}}"#,
    r#"{"history":{},"expire":"9d"}"#,
    r#"{"history":{"every":"9000d"}}"#,
    r#"{"expire":"1d"}"#,
    r#"{"expire":"9d"}"#,
];
/// What a client may give as `Oncekv-Modified`.
pub const GIVEN_DATE: &str = "2020-01-01T00:00:00.000Z";

impl World {
    /// One atomic write.
    pub fn write(&mut self, site: usize) {
        let (key, to) = (self.pick(&KEYS), self.pick(&KEYS));
        let contents = &self.sites[site].contents;
        let (has_value, version) =
            (contents.value(key).is_some(), contents.history(key).choose(&mut self.random).cloned());
        match (self.pick(&["put", "put", "put", "delete", "move", "destroy"]), version) {
            ("delete", _) if has_value => {
                self.send(site, &[key], format!("delete {key:?}"), ("DELETE", &kv(key)), &[], "")
            }
            // Only one way, so that neither moves nor `--into` bring a value to a key that has had it.
            ("move", _) if has_value && key.chars().last() < to.chars().last() => {
                let batch = json!({ "move": key, "to": to }).to_string() + "\n";
                self.send(site, &[key, to], format!("move {key:?} to {to:?}"), ("POST", "/v1/batch"), &[], &batch);
            }
            ("destroy", Some(it)) => {
                let path = format!("{}?version={}", kv(key), it.etag);
                self.send(site, &[key], format!("destroy {} of {key:?}", it.name), ("DELETE", &path), &[], "");
            }
            _ => self.put(site, key),
        }
    }

    pub fn put(&mut self, site: usize, key: &str) {
        self.puts += 1;
        let all = [
            ("content-type", "a/b"),
            ("oncekv-attributes", "owner=ada"),
            ("oncekv-modified", GIVEN_DATE),
            ("oncekv-expires", "5d"),
        ];
        let headers: Vec<_> = all.into_iter().filter(|_| self.chance(0.12)).collect();
        let words = if self.chance(0.004) { MAX_VALUE_BYTES / 5 + 1 } else { self.pick(&[0, 0, 400]) };
        let value = format!("#{}{}", self.puts, " word".repeat(words));
        let what = format!("put {key:?} #{}, {} bytes {headers:?}", self.puts, value.len());
        self.send(site, &[key], what, ("PUT", &kv(key)), &headers, &value);
    }

    pub fn change_rule(&mut self, site: usize) {
        let (setting, value) = self.pick(&[
            (VERSIONING, "Enabled"),
            (VERSIONING, "Enabled"),
            (VERSIONING, "Suspended"),
            (LIFECYCLE, "3"),
            (LIFECYCLE, "20"),
        ]);
        if self.chance(0.3) && self.sites[site].contents.of_bucket(OBJECTS, setting) != Some(value) {
            self.note(site, format!("S3: {setting} {value}"));
            if self.sites[site].is_copy(OBJECTS) {
                assert!(!bucket::set(self.sites[site].cluster.node(1), setting, value), "a copy's bucket is changed");
                return self.assert_unchanged(site);
            }
            until("the bucket is changed", || bucket::set(self.sites[site].cluster.node(1), setting, value));
            self.sites[site].observe();
            return;
        }
        let (prefix, rule) = (self.pick(&PREFIXES), self.pick(&RULES));
        let old = self.sites[site].contents.rules.get(prefix).cloned();
        let removes = old.is_some_and(|old| self.chance(0.3) || old == rule.parse::<Value>().unwrap());
        self.set_rule(site, prefix, (!removes).then_some(rule));
    }

    pub fn set_rule(&mut self, site: usize, prefix: &str, rule: Option<&str>) {
        let (what, path) = (format!("rule {prefix:?} {}", rule.unwrap_or("removed")), format!("/v1/rules/{prefix}"));
        self.send(
            site,
            &[prefix],
            what,
            (if rule.is_some() { "PUT" } else { "DELETE" }, &path),
            &[],
            rule.unwrap_or(""),
        );
    }

    pub fn purge(&mut self) {
        let site = self.pick(&[0, 1]);
        assert!(self.command(site, "purge", Fault::None).ok, "the purge failed");
        self.assert_unchanged(site);
    }

    pub fn assert_unchanged(&mut self, site: usize) {
        let site = &mut self.sites[site];
        let before = site.observe();
        assert!(before == site.contents, "{} has changed, from\n{before}", site.name);
    }

    /// `names` are the keys or the prefix that it changes. It must be refused just if one of them is in a copy.
    fn send(
        &mut self,
        site: usize,
        names: &[&str],
        what: String,
        (method, path): (&str, &str),
        headers: &[(&str, &str)],
        body: &str,
    ) {
        let is_refused = names.iter().any(|name| self.sites[site].is_copy(name));
        self.note(site, what + if is_refused { " # At a copy" } else { "" });
        let (id, mut headers, mut is_repeated) = (self.transcript.len().to_string(), headers.to_vec(), false);
        headers.extend((!path.starts_with("/v1/rules")).then_some(("idempotency-key", id.as_str())));
        until("a busy node takes the write", || {
            let answer = exchange(self.sites[site].cluster.port, method, path, &headers, body.as_bytes());
            let is_done = match is_refused {
                true => answer.status == 409 && answer.text().contains("write at its source"),
                false => answer.status < 300 || (is_repeated && answer.status == 404),
            };
            assert!(is_done || [429, 503, 504].contains(&answer.status), "{} {}", answer.status, answer.text());
            is_repeated = true;
            is_done
        });
        if is_refused { self.assert_unchanged(site) } else { _ = self.sites[site].observe() }
    }
}
