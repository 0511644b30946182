//! A gateway loses or replaces each answer in turn, for every call and command that writes keys.
//!
//! A rule keeps every version, so a write that applies twice leaves one too many.

use crate::{
    harness::Cluster,
    http::{Node, kv},
    relay::{Relay, Verdict},
};
use oncekv_client::{Client, Entry, Error, Operation};
use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
};

#[derive(Debug, PartialEq)]
enum Told {
    Done,
    Unknown,
    NotApplied(String),
}

/// Each trial's own keys.
struct Folder {
    prefix: String,
    /// The two versions of its `a`.
    old: String,
    current: String,
}

impl Folder {
    fn fill(node: Node, prefix: String) -> Self {
        let [old, current, ..] = [("a", "old"), ("a", "current"), ("b", "b"), ("f/x", "x"), ("f/y", "y")]
            .map(|(name, value)| node.put(&format!("{prefix}{name}"), value).trim_matches('"').to_owned());
        Self { prefix, old, current }
    }

    fn key(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }

    /// The values of each name, the newest first. `None` is a delete.
    fn histories(&self, node: Node) -> BTreeMap<String, Vec<Option<String>>> {
        let mut histories = BTreeMap::<_, Vec<_>>::new();
        for line in node.get(&format!("/v1/scan?versions=true&prefix={}", self.prefix)).lines() {
            let (Some(key), Some(version)) = (line["key"].as_str(), line["version"].as_str()) else { continue };
            let value = || node.get(&format!("{}?version={version}", kv(key))).text().to_owned();
            histories
                .entry(key[self.prefix.len()..].to_owned())
                .or_default()
                .push((line["deleted"] != true).then(value));
        }
        histories
    }
}

struct Gateway {
    relay: Relay,
    cluster: Cluster,
    trials: AtomicUsize,
}

impl Gateway {
    fn start() -> Self {
        let (relay, cluster) = Relay::with_cluster();
        cluster.run("rule set --all --history").text();
        Self { relay, cluster, trials: 0.into() }
    }

    /// Spoils the answer of that number. Also returns how many requests there were.
    fn trial(&self, spoiled: usize, status: Option<u16>, write: impl Fn(&Folder) -> Told) -> (Folder, Told, usize) {
        let folder = self.new_folder();
        let requests = Arc::new(AtomicUsize::new(0));
        let counted = requests.clone();
        self.relay.set(move |_| match counted.fetch_add(1, SeqCst) == spoiled {
            true => Verdict::Replace(status, Box::new(|| ())),
            false => Verdict::Pass,
        });
        let told = write(&folder);
        (folder, told, requests.load(SeqCst))
    }

    fn new_folder(&self) -> Folder {
        Folder::fill(self.cluster.node(1), format!("{}/", self.trials.fetch_add(1, SeqCst)))
    }

    fn spoil_each_answer(&self, what: &str, write: impl Fn(&Folder) -> Told) {
        let node = self.cluster.node(1);
        let (folder, told, requests) = self.trial(usize::MAX, None, &write);
        let (before, after) = (self.new_folder().histories(node), folder.histories(node));
        assert!(told == Told::Done && before != after, "{what} does nothing: {told:?}");
        for (spoiled, status) in (0..requests).flat_map(|at| [None, Some(404), Some(412), Some(503)].map(|it| (at, it)))
        {
            let (folder, told, _) = self.trial(spoiled, status, &write);
            let now = folder.histories(node);
            let is_either = |name| [&before, &after].iter().any(|it| it.get(name) == now.get(name));
            let is_right = match told {
                Told::Done => now == after,
                Told::Unknown => now.keys().chain(before.keys()).all(is_either),
                Told::NotApplied(_) => now == before,
            };
            assert!(is_right, "{what}, with {status:?} for answer {spoiled}, said {told:?} and left {now:?}");
        }
    }
}

async fn call(what: &str, client: Client, folder: &Folder) -> Result<(), Error> {
    let ([a, b, new], Folder { old, current, .. }) = (["a", "b", "new"].map(|name| folder.key(name)), folder);
    let stream = || Ok(futures_util::stream::iter([Ok("new".into())]));
    match what {
        "put" => client.put(&a, "new").await.map(drop),
        "put if_version" => client.put(&a, "new").if_version(current).await.map(drop),
        "put if_absent" => client.put(&new, "new").if_absent().await.map(drop),
        "put exactly_once" => client.put(&a, "new").exactly_once().await.map(drop),
        "put at_most_once" => client.put(&a, "new").at_most_once().await.map(drop),
        "put_stream" => client.put_stream(&a, None, stream).await.map(drop),
        "save" => client.save(&a, current, b"current", b"currant").await.map(drop),
        "append" => client.append(&a, b" and more").await.map(drop),
        "delete" => client.delete(&a).await,
        "delete if_version" => client.delete(&a).if_version(current).await,
        "delete_version" => client.delete_version(&a, current).await,
        "delete_many" => client.delete_many(&[a, b]).await,
        "delete_prefix" => client.delete_prefix(&folder.key("f/")).await.map(|count| assert_eq!(count, 2)),
        "delete_listed" => {
            let Some(Entry::Key(record, _)) = client.scan(&a).await?.next().await? else { panic!("{a} is absent") };
            client.delete_listed(&[record]).await.map(|spared| assert!(spared.is_empty(), "it spared {spared:?}"))
        }
        "batch" => {
            let operations = [Operation::rename(&b, &new), Operation::append(&folder.key("f/x"), b"x")];
            client.batch(operations.into_iter().chain([Operation::copy_version(&a, old, &a)])).await.map(drop)
        }
        _ => unreachable!("{what}"),
    }
}

fn spoil_calls(calls: &[&str]) {
    let (gateway, runtime) = (Gateway::start(), tokio::runtime::Runtime::new().unwrap());
    for what in calls {
        gateway.spoil_each_answer(what, |folder| {
            let called = async { call(what, Client::builder(&gateway.relay.url).build()?, folder).await };
            match runtime.block_on(called) {
                Ok(()) => Told::Done,
                Err(Error::OutcomeUnknown(_)) => Told::Unknown,
                Err(error) => Told::NotApplied(error.to_string()),
            }
        });
    }
}

#[test]
fn no_put_applies_twice_or_is_denied() {
    spoil_calls(&["put", "put if_version", "put if_absent", "put exactly_once", "put at_most_once", "put_stream"]);
}

#[test]
fn no_edit_or_batch_applies_twice_or_is_denied() {
    spoil_calls(&["save", "append", "batch"]);
}

#[test]
fn no_delete_applies_twice_or_is_denied() {
    spoil_calls(&["delete", "delete if_version", "delete_version", "delete_many", "delete_prefix", "delete_listed"]);
}

/// In each line, `@` stands for the trial's folder.
fn spoil_commands(lines: &[&str]) {
    let gateway = Gateway::start();
    std::fs::create_dir(gateway.cluster.path("local")).unwrap();
    ["local/x", "local/z"].into_iter().for_each(|name| gateway.cluster.write(name, "local"));
    for line in lines {
        gateway.spoil_each_answer(line, |folder| {
            let line =
                line.replace('@', &folder.prefix).replace("OLD", &folder.old).replace("CURRENT", &folder.current);
            match gateway.cluster.pipe(b"new", &line) {
                ran if ran.ok => Told::Done,
                ran if ran.err.contains("unknown") || ran.err.contains("stopped after") => Told::Unknown,
                ran => Told::NotApplied(ran.err),
            }
        });
    }
}

#[test]
fn no_command_that_stores_applies_twice_or_is_denied() {
    spoil_commands(&[
        "put @a",
        "put @a --append",
        "put @a --if-version CURRENT",
        "put @a local/x --expires 1d",
        "cp -r local kv:@f",
        "versions @a --restore OLD",
    ]);
}

#[test]
fn no_command_that_removes_applies_twice_or_is_denied() {
    spoil_commands(&["rm @a", "rm @a --version CURRENT", "rm -r @f", "mv @a @new", "mv --force @a @b", "mv -r @f @g"]);
}
