//! What settings must satisfy beyond their types. Above all: a node that other machines can reach does not start
//! without credentials and TLS, unless each is turned off by name.

use super::{Config, LEAST_CAPACITY, MAX_DRIVES, Size};
use std::{collections::BTreeSet, time::Duration};

const MAX_LABEL_BYTES: usize = 253;

#[derive(Debug, thiserror::Error)]
#[error("{key}: {problem}")]
pub(super) struct Fault {
    pub key: &'static str,
    problem: String,
}

fn require(holds: bool, key: &'static str, problem: impl Into<String>) -> Result<(), Fault> {
    if holds { Ok(()) } else { Err(Fault { key, problem: problem.into() }) }
}

impl Config {
    pub fn validate(&self) -> anyhow::Result<()> {
        Ok(self.check()?)
    }

    pub(super) fn check(&self) -> Result<(), Fault> {
        self.check_labels()?;
        self.check_drives()?;
        self.check_addresses()?;
        self.check_origins()?;
        self.check_amounts()?;
        self.check_protections()
    }

    fn check_labels(&self) -> Result<(), Fault> {
        let labels = [
            ("name", Some(&self.name)),
            ("cluster", Some(&self.cluster)),
            ("host", self.host.as_ref()),
            ("zone", self.zone.as_ref().filter(|zone| !zone.is_empty())),
        ];
        for (key, label) in labels {
            let valid = label.is_none_or(|label| is_label(label));
            require(valid, key, format!("use 1 to {MAX_LABEL_BYTES} letters, digits, `.`, `_`, `-` or `:`"))?;
        }
        require(!self.dir.as_os_str().is_empty(), "dir", "name the folder for the node's data")
    }

    fn check_drives(&self) -> Result<(), Fault> {
        require(self.drives.len() <= MAX_DRIVES, "drives", format!("a node may have at most {MAX_DRIVES}"))?;
        for (at, drive) in self.drives.iter().enumerate() {
            require(!drive.as_os_str().is_empty(), "drives", "name a folder for each")?;
            let mut others = self.drives[..at].iter().chain([&self.dir]);
            if let Some(other) = others.find(|other| other.starts_with(drive) || drive.starts_with(other)) {
                let problem =
                    format!("{} overlaps {}; give each a folder of its own", drive.display(), other.display());
                return Err(Fault { key: "drives", problem });
            }
        }
        Ok(())
    }

    fn check_addresses(&self) -> Result<(), Fault> {
        require(
            self.founders.is_empty() != self.join.is_empty(),
            "founders",
            "set either `founders`, on each of a new cluster's first nodes, or `join`, on a later one",
        )?;
        let distinct: BTreeSet<_> = self.founders.iter().collect();
        require(distinct.len() == self.founders.len(), "founders", "an address is listed twice")?;
        let dialled = [
            ("founders", &self.founders[..]),
            ("join", &self.join),
            ("peer.advertise", &[self.peer_address()]),
            ("http.advertise", &[self.http_address()]),
        ];
        for (key, addresses) in dialled {
            for address in addresses {
                let problem = format!("nobody can connect to {address}; give an address that others can reach");
                require(address.can_be_dialled(), key, problem)?;
            }
        }
        let is_label = |label: &str| !label.is_empty() && label.chars().all(|c| c.is_ascii_alphanumeric() || c == '-');
        let is_name = |name: &String| name.split('.').all(is_label) && name.parse::<std::net::IpAddr>().is_err();
        require(self.s3.domain.iter().all(is_name), "s3.domain", "must be a DNS name with no port, like s3.example.com")
    }

    /// An origin is compared as a browser sends it, so one that is spelt otherwise would never match.
    fn check_origins(&self) -> Result<(), Fault> {
        let is_plain = |it: char| it.is_ascii_lowercase() || it.is_ascii_digit() || ".-_:[]".contains(it);
        let is_origin = |text: &str| match text.split_once("://") {
            Some(("http", host)) if host.ends_with(":80") => false,
            Some(("https", host)) if host.ends_with(":443") => false,
            Some((scheme, host)) => [scheme, host].iter().all(|part| !part.is_empty() && part.chars().all(is_plain)),
            None => text == "*" && self.wants_credentials(),
        };
        let problem = "an origin is like https://app.example.com, in lower case, with no path or default port; \
                       `*` is only for a node that asks for credentials";
        require(self.http.cors_origins.iter().all(|it| is_origin(it)), "http.cors_origins", problem)
    }

    fn check_amounts(&self) -> Result<(), Fault> {
        let sizes = [
            ("storage.capacity", self.storage.capacity, LEAST_CAPACITY),
            ("storage.drive_capacity", self.storage.drive_capacity, Size(16 << 20)),
            ("storage.scrub", self.storage.scrub, Size(1 << 20)),
            ("storage.cache", self.storage.cache, Size(8 << 20)),
            ("range.max_size", self.range.max_size, Size(1 << 20)),
            ("limits.memory", self.limits.memory, Size(64 << 20)),
        ];
        for (key, size, least) in sizes {
            require(size.is_none_or(|size| size >= least), key, format!("must be at least {least}"))?;
        }
        // Just under a month, so that `10M` can't pass for ten minutes.
        let allowed = Duration::from_secs(1)..=Duration::from_secs(30 * 24 * 3600);
        let times = [
            ("repair.after", self.repair.after),
            ("changes.keep", self.changes.keep),
            ("limits.idle", self.limits.idle),
            ("s3.upload_lifetime", self.s3.upload_lifetime),
        ];
        for (key, time) in times {
            require(
                time.is_none_or(|time| allowed.contains(&time)),
                key,
                "must be from 1s to 30days (`m` is minutes, and `M` months)",
            )?;
        }
        let gather = self.limits.gather.is_none_or(|time| time <= Duration::from_millis(20));
        require(gather, "limits.gather", "must be at most 20ms")?;
        let connections = self.limits.connections.is_none_or(|count| (1..=1_000_000).contains(&count));
        require(connections, "limits.connections", "must be from 1 to 1000000")
    }

    fn check_protections(&self) -> Result<(), Fault> {
        let has_certificate = self.tls.cert.is_some() && self.tls.key.is_some();
        let protections = [
            ("auth.required", self.wants_credentials(), self.auth.admin_key.is_some(), "auth.admin_key"),
            ("tls.clients", self.wants_client_tls(), has_certificate, "tls.cert and tls.key"),
            (
                "tls.peers",
                self.wants_peer_tls(),
                has_certificate && self.tls.ca.is_some(),
                "tls.ca, tls.cert and tls.key",
            ),
        ];
        let why = if self.is_exposed() { "the node listens beyond loopback, so this is on" } else { "this is on" };
        for (key, wanted, given, files) in protections {
            let advice = "`oncekv secrets` makes the files";
            require(!wanted || given, key, format!("{why}, and needs {files} ({advice}); or set {key} = false"))?;
        }
        Ok(())
    }
}

fn is_label(text: &str) -> bool {
    (1..=MAX_LABEL_BYTES).contains(&text.len())
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-:".contains(&byte))
}
