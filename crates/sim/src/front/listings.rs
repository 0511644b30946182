//! A page of a listing is one point in time, and has just the names that its bounds and markers allow, in order.

use super::{
    PREFIX,
    client::{Answer, Client, Exchange},
    copies::{await_newest_format, once},
    objects::create_bucket,
    rules::destroy_all,
    s3::Call,
};
use crate::ms;
use bytes::Bytes;
use futures_util::future::join;
use http::Request;
use serde_json::Value;
use std::{cell::Cell, collections::BTreeMap};

/// The kept versions of some are stored after the next names.
const NAMES: [&str; 9] = ["\0", "a/k", "a/k\0x", "k", "k\0", "k\0/z", "k\0x", "k\0x\0y", "kx"];

/// A name, and the id of one of its versions. A folder has none.
type Entry = (String, Option<String>);

fn encoded(name: &str) -> String {
    name.replace('\0', "%00").replace('/', "%2F")
}

async fn create_versioned_bucket(client: &Client, bucket: &str) -> Option<()> {
    await_newest_format(client).await.then_some(())?;
    create_bucket(client, bucket).await?;
    let body = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
    let call = Call::new("PUT", &format!("{bucket}?versioning=")).body(body.into()).keyed(client);
    assert_eq!(call.insist(client).await?.status, 200, "wrong answer: versioning was refused");
    Some(())
}

/// A bucket always has one object, which moves from one end of its deleted objects to the other. It leaves no key behind.
pub(super) async fn list_beside_renames(client: Client) {
    let (client, bucket) = (&client, format!("{PREFIX}renamed"));
    // More than one call to a node passes over.
    let deleted = 41 * client.ask(|cluster| cluster.shape.settings.step_keys).await;
    if deleted > 250 || create_versioned_bucket(client, &bucket).await.is_none() {
        return;
    }
    let batch = async |lines: String| {
        let answer = once(client, Request::post("/v1/batch"), lines.into()).await;
        assert_eq!(answer.status, 200, "wrong answer: a batch got {answer:?}");
    };
    for tens in 0..deleted.div_ceil(10) {
        batch((0..10).map(|ones| format!("{{\"delete\":\"{bucket}/m{tens}{ones}\"}}\n")).collect()).await;
    }
    batch(format!("{{\"put\":\"{bucket}/z\",\"size\":0}}\n\n")).await;
    let has_ended = Cell::new(false);
    let rename = async {
        for (from, to) in [('z', 'a'), ('a', 'z')].repeat(20) {
            if client.goes_on(ms(1)..ms(100)).await {
                batch(format!(r#"{{"move":"{bucket}/{from}","to":"{bucket}/{to}"}}"#)).await;
            }
        }
        has_ended.set(true);
    };
    let list = async {
        while !has_ended.get() && client.goes_on(ms(1)..ms(20)).await {
            let query = client.dice().pick(&["", "list-type=2"]);
            let page = Call::new("GET", &format!("{bucket}?{query}")).send(client).await;
            if page.status == 200 && page.element("IsTruncated") == Some("false") {
                assert_eq!(page.text().matches("<Key>").count(), 1, "wrong page: {}", page.text());
                client.hit("s3: a page beside renames");
            }
        }
    };
    join(rename, list).await;
    destroy_all(client, &format!("{bucket}/")).await;
}

/// A bucket that nobody else writes.
struct Bucket<'a> {
    client: &'a Client,
    name: String,
    /// Each name's ids, the newest first, and whether each is a delete marker's.
    versions: BTreeMap<&'static str, Vec<(String, bool)>>,
}

/// It leaves no key behind.
pub(super) async fn list_versions_of_odd_names(client: Client) {
    let mut bucket = Bucket { client: &client, name: format!("{PREFIX}odd-names"), versions: BTreeMap::new() };
    if create_versioned_bucket(&client, &bucket.name).await.is_some() {
        bucket.run().await;
        destroy_all(&client, &format!("{}/", bucket.name)).await;
    }
}

impl Bucket<'_> {
    /// It ends at a write whose outcome stays unknown.
    async fn run(&mut self) -> Option<()> {
        for _ in 0..30 {
            self.client.goes_on(ms(10)..ms(500)).await.then_some(())?;
            self.write().await?;
            self.check_pages().await?;
            self.check_scan().await?;
        }
        Some(())
    }

    async fn write(&mut self) -> Option<()> {
        let (name, deletes) = (self.any_name(), self.client.chance(30));
        let target = format!("{}/{}", self.name, name.replace('\0', "%00"));
        let call = Call::new(if deletes { "DELETE" } else { "PUT" }, &target).header("content-length", 0);
        let answer = call.keyed(self.client).insist(self.client).await?;
        match answer.header("x-amz-version-id") {
            Some(id) => self.versions.entry(name).or_default().insert(0, (id.into(), deletes)),
            // Its range may end among the names that go on from it.
            None => assert_eq!(answer.outcome(), "400 MaxVersionsExceeded", "wrong answer: {name:?} got {answer:?}"),
        }
        Some(())
    }

    fn any_name(&self) -> &'static str {
        self.client.dice().pick(&NAMES)
    }

    /// In S3's order, and with whether each is a delete marker.
    fn entries(&self, delimiter: &str, is_listed: impl Fn(&str) -> bool) -> Vec<(Entry, bool)> {
        let mut entries = Vec::new();
        for (name, versions) in self.versions.iter().filter(|(name, _)| is_listed(name)) {
            match name.find(delimiter).filter(|_| !delimiter.is_empty()) {
                Some(at) => entries.push(((name[..=at].into(), None), false)),
                None => {
                    entries.extend(versions.iter().map(|(id, marks)| ((name.to_string(), Some(id.clone())), *marks)))
                }
            }
        }
        entries.dedup();
        entries
    }

    async fn check_pages(&self) -> Option<()> {
        let delimiter = self.client.dice().pick(&["", "/", "\0"]);
        let most = self.client.dice().pick(&[1, 2, 3, 5, 1000]);
        let (mut name, mut id) =
            (if self.client.chance(50) { encoded(self.any_name()) } else { String::new() }, String::new());
        let mut expected = self.entries(delimiter, |_| true);
        expected.retain(|((other, _), _)| *other > name.replace("%00", "\0").replace("%2F", "/"));
        loop {
            let (delimiter, bucket) = (encoded(delimiter), &self.name);
            let markers = format!("key-marker={name}&max-keys={most}&version-id-marker={id}");
            let call =
                Call::new("GET", &format!("{bucket}?delimiter={delimiter}&encoding-type=url&{markers}&versions="));
            let page = call.insist(self.client).await?;
            let listed = ["Version", "DeleteMarker", "CommonPrefixes"].map(|tag| elements(&page, tag));
            let mut wanted = [(); 3].map(|()| Vec::new());
            for (entry, is_marker) in expected.drain(..expected.len().min(listed.iter().map(Vec::len).sum())) {
                wanted[if entry.1.is_some() { usize::from(is_marker) } else { 2 }].push(entry);
            }
            assert_eq!(listed, wanted, "wrong page: {call:?}, for {:?}", self.versions);
            self.client.hit("s3: a page of versions with odd names");
            let Some(next) = page.element("NextKeyMarker") else { break };
            (name, id) = (encoded(next), page.element("NextVersionIdMarker").unwrap_or_default().into());
        }
        assert_eq!(expected, [], "wrong page: the last one has left these out");
        Some(())
    }

    async fn check_scan(&self) -> Option<()> {
        let bound = || format!("{}{}", self.any_name(), if self.client.chance(50) { "\0" } else { "" });
        let (mut bounds, bucket) = ([bound(), bound()], &self.name);
        bounds.sort();
        let [start, end] = bounds.each_ref().map(|bound| format!("{bucket}/{}", encoded(bound)));
        let query = format!("versions=true&delimiter=/&prefix={bucket}/&start={start}&end={end}");
        let answer =
            self.client.insist_on(&Exchange::http(Request::get(format!("/v1/scan?{query}")), Bytes::new())).await?;
        let lines = answer.text().lines().map(|line| line.parse::<Value>().expect("each line is JSON"));
        let name = |line: Value| Some(line["key"].as_str().or(line["prefix"].as_str())?[bucket.len() + 1..].to_owned());
        let mut listed = Vec::from_iter(lines.filter_map(name));
        listed.sort();
        let expected = self.entries("/", |name| *bounds[0] <= *name && *name < *bounds[1]);
        let expected = Vec::from_iter(expected.into_iter().map(|((name, _), _)| name));
        assert_eq!(listed, expected, "wrong answer: a scan with {query}, for {:?}", self.versions);
        Some(())
    }
}

fn elements(page: &Answer, tag: &str) -> Vec<Entry> {
    let entry = |text: &str| {
        let text = text.split_once(&format!("</{tag}>"))?.0;
        let field = |tag| Some(text.split_once(&format!("<{tag}>"))?.1.split_once('<')?.0.to_owned());
        Some((field("Key").or(field("Prefix"))?.replace("%00", "\0").replace("%2F", "/"), field("VersionId")))
    };
    page.text().split(&format!("<{tag}>")).skip(1).filter_map(entry).collect()
}
