//! A writer of one key under a rule that keeps all versions. It checks that each which was acknowledged stays until it is destroyed.

use super::Client;
use anyhow::{Context, Result, ensure};
use oncekv_api::{ScanLine, encode};
use oncekv_history::Body;

pub struct Author {
    key: String,
    /// The oldest first.
    saved: Vec<(String, Body)>,
    destroyed: Vec<String>,
}

impl Author {
    pub fn new(key: String) -> Self {
        Self { key, saved: Vec::new(), destroyed: Vec::new() }
    }

    pub fn count(&self) -> usize {
        self.saved.len()
    }

    fn path(&self, version: Option<&String>) -> String {
        format!("/v1/kv/{}{}", encode(&self.key), version.map(|it| format!("?version={it}")).unwrap_or_default())
    }

    pub fn save(&mut self, client: &Client, bytes: &[u8]) {
        let reply = client.send(client.request("PUT", &self.path(None)), bytes).reply.ok();
        self.saved.extend(reply.filter(|it| it.status == 200).and_then(|it| Some((it.etag()?, Body::of(bytes)))));
    }

    pub fn delete(&self, client: &Client) {
        client.send(client.request("DELETE", &self.path(None)), &[]);
    }

    pub fn destroy(&mut self, client: &Client, place: usize) {
        let (version, _) = self.saved.remove(place);
        match client.send(client.request("DELETE", &self.path(Some(&version))), &[]).reply.map(|reply| reply.status) {
            Ok(204) => self.destroyed.push(version),
            Ok(404) => client.record.wrong(format_args!("{} has lost its version {version}", self.key)),
            _ => {}
        }
    }

    /// `None` if it got no definite answer.
    pub fn read(&self, client: &Client, place: usize) -> Option<()> {
        let (version, body) = &self.saved[place];
        let sent = client.send(client.request("GET", &self.path(Some(version))), &[]);
        if Body::of(&client.accepted(&sent, &[200])?.body) != *body {
            client.record.wrong(format_args!("{} has other bytes as its version {version}", self.key));
        }
        Some(())
    }

    /// For a healthy cluster.
    pub fn check(&self, client: &Client) -> Result<()> {
        (0..self.count()).try_for_each(|place| self.read(client, place)).context("a version could not be read")?;
        let mut listed = Vec::new();
        for line in client.call("GET", &format!("/v1/scan?versions=true&prefix={}", encode(&self.key)))?.lines().rev() {
            if let ScanLine::Record(record) = serde_json::from_str(line)? {
                ensure!(!self.destroyed.contains(&record.version), "{record:?} was destroyed");
                listed.push(record.version);
            }
        }
        listed.retain(|version| self.saved.iter().any(|(saved, _)| saved == version));
        ensure!(listed.iter().eq(self.saved.iter().map(|(version, _)| version)), "{} lists only {listed:?}", self.key);
        Ok(())
    }
}
