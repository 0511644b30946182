//! A real cluster behind a relay that can interrupt a command, and the model's record of what it holds.

use crate::{
    contents::Contents,
    copy::Offers,
    harness::{Cluster, Ran, until},
    http::exchange,
    relay::{Relay, Verdict},
};
use serde_json::json;
use std::{
    collections::BTreeSet,
    env,
    fs::File,
    net::TcpListener,
    process::Child,
    sync::{
        Arc,
        atomic::{AtomicIsize, Ordering::SeqCst},
    },
};

/// What befalls a command once the site has had so many of its requests.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    None,
    KilledAfter(isize),
    AnswerLostAfter(isize),
}

pub struct Site {
    pub name: &'static str,
    pub cluster: Cluster,
    relay: Relay,
    pub contents: Contents,
    /// The prefixes that it says are copies.
    pub copies: Vec<String>,
    pub offers: Offers,
    /// The keys that have ever lost their values.
    pub deleted: BTreeSet<String>,
    /// Every state that it has had.
    pub past: Vec<Contents>,
}

impl Site {
    pub fn start(name: &'static str) -> Self {
        let (cluster, relay) = loop {
            let (mut cluster, listener) = (Cluster::unstarted(), TcpListener::bind("127.0.0.1:0").unwrap());
            let (address, relay) = (listener.local_addr().unwrap(), Relay::serve(listener, cluster.port));
            cluster.endpoint_port = address.port();
            cluster.binary = env::var_os("SITE_BINARY").map_or(cluster.binary.clone(), Into::into);
            match cluster.try_start(&format!("--nodes 1 --set storage.capacity=1GiB --set http.advertise={address}")) {
                Ok(()) => break (cluster, relay),
                Err(problem) => assert!(problem.contains("Address already in use"), "{problem}"),
            }
        };
        Self {
            name,
            cluster,
            relay,
            contents: Contents::default(),
            copies: Vec::new(),
            offers: Offers::default(),
            deleted: [].into(),
            past: [].into(),
        }
    }

    pub fn is_copy(&self, name: &str) -> bool {
        self.copies.iter().any(|prefix| name.starts_with(prefix))
    }

    /// Reads the site, and gives what it held before.
    pub fn observe(&mut self) -> Contents {
        let before = std::mem::replace(&mut self.contents, Contents::read(self.cluster.node(1)));
        let rules = exchange(self.cluster.port, "GET", "/v1/rules?copies=true", &[], b"").json();
        self.copies = rules["copies"].as_object().into_iter().flat_map(|it| it.keys().cloned()).collect();
        self.deleted.extend(before.keys.keys().filter(|key| self.contents.value(key).is_none()).cloned());
        self.past.push(self.contents.clone());
        before
    }

    /// A command is about to make the prefix a copy of `source`.
    pub fn offer(&mut self, prefix: &str, source: &Contents) {
        if !self.is_copy(prefix) {
            self.offers.add(prefix, &self.contents);
        }
        self.offers.add(prefix, source);
    }

    /// Runs a command, with `fault` among its requests to this site. `line` may end in `< FILE` or `> FILE`.
    pub fn run(&self, line: &str, fault: Fault) -> Ran {
        self.spawn(line, fault).wait()
    }

    /// Its address, for a command that is run at the other site.
    pub fn open(&self) -> String {
        self.relay.set(|_| Verdict::Pass);
        self.cluster.endpoint()
    }

    pub fn spawn(&self, line: &str, fault: Fault) -> Running {
        let left = Arc::new(AtomicIsize::new(match fault {
            Fault::None => isize::MAX,
            Fault::KilledAfter(count) | Fault::AnswerLostAfter(count) => count,
        }));
        let (under_way, is_lossy) = (Arc::new(()), matches!(fault, Fault::AnswerLostAfter(_)));
        let (counter, tokens) = (left.clone(), Arc::downgrade(&under_way));
        self.relay.set(move |_| match (tokens.upgrade(), counter.fetch_sub(1, SeqCst)) {
            (Some(token), 0) if is_lossy => Verdict::Replace(None, Box::new(|| drop(token))),
            (Some(token), left) if is_lossy || left > 0 => Verdict::PauseAfter(u64::MAX, Box::new(|| drop(token))),
            _ => Verdict::Answer(503, json!({ "error": "unavailable", "message": "by the test" })),
        });
        let mut command = self.cluster.command(&format!("{} --timeout 60s", line.split(['<', '>']).next().unwrap()));
        let log = self.cluster.path("command.log");
        let file = File::create(&log).unwrap();
        command.stdout(file.try_clone().unwrap()).stderr(file);
        if let Some((_, path)) = line.split_once("< ") {
            command.stdin(File::open(path).unwrap());
        } else if let Some((_, path)) = line.split_once("> ") {
            command.stdout(File::create(path).unwrap());
        }
        Running {
            child: command.spawn().unwrap(),
            log,
            relay_port: self.cluster.endpoint_port,
            left,
            under_way,
            is_lossy,
        }
    }
}

pub struct Running {
    child: Child,
    log: std::path::PathBuf,
    relay_port: u16,
    /// Requests until the fault.
    left: Arc<AtomicIsize>,
    /// Each request that the node has yet to answer holds a clone.
    under_way: Arc<()>,
    is_lossy: bool,
}

impl Running {
    pub fn kill(self) -> Ran {
        self.left.store(-1, SeqCst);
        self.wait()
    }

    /// Lets it go on, where it would have been killed.
    pub fn spare(self) -> Ran {
        self.left.store(isize::MAX, SeqCst);
        self.wait()
    }

    pub fn until_ended_or_cut_off(&mut self) {
        until("the command ends", || {
            let is_over = self.child.try_wait().unwrap().is_some() || (!self.is_lossy && self.left.load(SeqCst) < 0);
            is_over && Arc::strong_count(&self.under_way) == 1
        });
    }

    /// No request of the command takes effect after this, so the site can be judged.
    fn wait(mut self) -> Ran {
        self.until_ended_or_cut_off();
        self.child.kill().unwrap();
        let ok = self.child.wait().unwrap().success();
        self.left.store(-1, SeqCst);
        // The relay accepts connections in order, so none of this command's is left for the next one's rule.
        exchange(self.relay_port, "GET", "/", &[], b"");
        Ran { ok, out: Vec::new(), err: std::fs::read_to_string(&self.log).unwrap() }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _it_may_have_ended = (self.child.kill(), self.child.wait());
    }
}
