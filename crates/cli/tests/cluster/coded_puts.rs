//! Puts that travel compressed, or as edits.

use crate::{
    harness::Cluster,
    http::{Node, kv},
    relay::{Relay, Verdict},
};
use base64::prelude::*;
use oncekv_client::{Builder, Client, Error};
use oncekv_types::{checksum, hash_bytes};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

const SIZE_BYTES: u64 = 40_000;

/// It compresses to about half.
fn text(seed: u64) -> Vec<u8> {
    let mut rng = SmallRng::seed_from_u64(seed);
    (0..SIZE_BYTES).map(|_| rng.random_range(b'a'..b'q')).collect()
}

fn edit(text: &mut Vec<u8>, number: usize) -> Vec<u8> {
    let at = number * 7919 % text.len();
    text.splice(at..at, format!("edit number {number}").repeat(9).bytes());
    text.clone()
}

async fn connect(builder: Builder) -> Client {
    let client = builder.build().unwrap();
    client.load_routes("").await.unwrap();
    client
}

async fn sent_by<T>(client: &Client, write: impl IntoFuture<Output = Result<T, Error>>) -> u64 {
    let before = client.sent_bytes();
    write.await.unwrap();
    client.sent_bytes() - before
}

#[tokio::test]
async fn a_save_travels_as_its_edits_and_does_all_that_a_put_does() {
    let cluster = Cluster::start("");
    let builder = || Client::builder(&cluster.endpoint());
    let (client, other, mut draft) = (connect(builder()).await, connect(builder()).await, text(1));
    assert!(sent_by(&client, client.put("k", draft.clone())).await < SIZE_BYTES * 6 / 10);
    for number in 0..40 {
        let (kind, tags) = (format!("text/{}", number / 15), [("tag".into(), (number / 25).to_string())].into());
        let put = client.put("k", edit(&mut draft, number)).content_type(&kind);
        let has_tags = number < 35;
        assert!(sent_by(&client, if has_tags { put.attributes(&tags) } else { put }).await < 1000);
        let found = other.get("k").await.unwrap().unwrap();
        assert!(found.value == draft && found.attributes["content-type"] == kind, "{number}");
        assert_eq!(found.attributes.get("tag"), tags.get("tag").filter(|_| has_tags));
    }
    let version = other.get("k").await.unwrap().unwrap().version;
    assert!(sent_by(&other, other.put("k", edit(&mut draft, 40)).if_version(&version)).await < 1000);

    // Each of these has a base that is no longer the key's.
    let mut rival = text(1);
    let stale = client.put("k", edit(&mut rival, 1)).if_version(&version).await;
    assert!(matches!(stale, Err(Error::ConditionFailed { .. })), "{stale:?}");
    client.delete("k").await.unwrap();
    assert!(sent_by(&other, other.put("k", edit(&mut draft, 41))).await < SIZE_BYTES * 7 / 10);
    assert!(client.get("k").await.unwrap().unwrap().value == draft);
    other.put("k", rival).await.unwrap();
    client.put("k", edit(&mut draft, 42)).await.unwrap();
    assert!(other.get("k").await.unwrap().unwrap().value == draft);

    let whole = connect(builder().whole_values()).await;
    whole.get("k").await.unwrap();
    assert!(sent_by(&whole, whole.put("k", edit(&mut draft, 43))).await > SIZE_BYTES);
}

#[tokio::test]
async fn s3_gives_the_checksum_of_a_save_that_travelled_as_its_edits() {
    let cluster = Cluster::start("--nodes 1");
    let (node, client, mut draft) = (cluster.node(1), connect(Client::builder(&cluster.endpoint())).await, text(1));
    assert_eq!(node.s3(Node::OPEN, "PUT", "/docs", &[], b"").status, 200);
    client.put("docs/k", draft.clone()).await.unwrap();
    assert!(sent_by(&client, client.put("docs/k", edit(&mut draft, 1))).await < 1000);
    let wanted = BASE64_STANDARD.encode(checksum(&draft).to_be_bytes());
    let [mode, all] = [("x-amz-checksum-mode", "ENABLED"), ("range", "bytes=0-")];
    for (method, headers) in [("GET", &[mode][..]), ("GET", &[mode, all]), ("HEAD", &[mode])] {
        let answer = node.s3(Node::OPEN, method, "/docs/k", headers, b"");
        assert_eq!(answer.header("x-amz-checksum-crc64nvme"), wanted, "{method} with {headers:?}");
    }
    let attributes = node.s3(Node::OPEN, "ATTRIBUTES", "/docs/k", &[("x-amz-object-attributes", "Checksum")], b"");
    assert!(attributes.text().contains(&wanted), "{}", attributes.text());
}

#[tokio::test]
async fn saves_of_one_key_that_overlap_all_travel_as_edits() {
    let cluster = Cluster::start("--nodes 1");
    let (client, mut draft) = (connect(Client::builder(&cluster.endpoint())).await, text(1));
    client.put("k", draft.clone()).await.unwrap();
    let saves = Vec::from_iter((0..5).map(|number| client.put("k", edit(&mut draft, number)).into_future()));
    assert!(sent_by(&client, futures_util::future::try_join_all(saves)).await < 5 * 1000);
    assert!(cluster.node(1).get(&kv("k")).body == draft);
}

#[tokio::test]
async fn drafts_that_fit_the_cache_only_compressed_still_travel_as_edits() {
    let cluster = Cluster::start("--nodes 1");
    let client = connect(Client::builder(&cluster.endpoint()).cache_bytes(8 * SIZE_BYTES as usize)).await;
    let mut drafts = Vec::from_iter((0..10).map(text));
    for round in 0..12 {
        for (key, draft) in drafts.iter_mut().enumerate() {
            let sent_bytes = sent_by(&client, client.put(&key.to_string(), edit(draft, round))).await;
            assert!(sent_bytes < 1000 || round < 6, "{sent_bytes} bytes in round {round}");
        }
    }
    (0..10).for_each(|key| assert!(cluster.node(1).get(&kv(&key.to_string())).body == drafts[key]));
}

#[tokio::test]
async fn a_save_applies_once_whichever_forms_its_attempts_have() {
    let (relay, cluster) = Relay::with_cluster();
    let (client, mut draft) = (connect(Client::builder(&relay.url)).await, text(1));
    client.put("k", draft.clone()).await.unwrap();
    let first = client.put("k", edit(&mut draft, 1)).idempotency_key("mine").await.unwrap();
    let node = cluster.node(1);
    let again = node.send("PUT", &kv("k"), &[("idempotency-key", "mine")], &draft);
    assert_eq!(again.header("etag").trim_matches('"'), first);
    assert_eq!(node.send("PUT", &kv("k"), &[("idempotency-key", "mine")], &text(2)).status, 422);

    // The answer to the edits is lost, and another write follows them. So the resend's base is stale.
    let puts = AtomicU32::new(0);
    relay.set(move |line| match line.starts_with("PUT") && puts.fetch_add(1, Relaxed) == 0 {
        true => Verdict::Replace(None, Box::new(move || _ = node.send("PUT", &kv("k"), &[], b"later"))),
        false => Verdict::Pass,
    });
    assert!(sent_by(&client, client.put("k", edit(&mut draft, 2))).await > SIZE_BYTES / 3);
    assert_eq!(node.get(&kv("k")).text(), "later");

    // A gateway knows no such coding.
    let puts = AtomicU32::new(0);
    relay.set(move |line| match line.starts_with("PUT") && puts.fetch_add(1, Relaxed) == 0 {
        true => Verdict::Answer(415, "unknown coding".into()),
        false => Verdict::Pass,
    });
    assert!(sent_by(&client, client.put("other", draft.clone())).await > SIZE_BYTES);
    assert!(sent_by(&client, client.put("other", edit(&mut draft, 3))).await < 1000);
    assert!(node.get(&kv("other")).body == draft);

    // It goes on refusing, and the client stops trying.
    let puts = Arc::new(AtomicU32::new(0));
    let counted = puts.clone();
    relay.set(move |line| {
        match line.starts_with("PUT") && matches!(counted.fetch_add(1, Relaxed), count @ ..32 if count % 2 == 0) {
            true => Verdict::Answer(415, "unknown coding".into()),
            false => Verdict::Pass,
        }
    });
    for number in 0..17 {
        assert!(sent_by(&client, client.put("other", edit(&mut draft, number))).await > SIZE_BYTES);
    }
    assert_eq!(puts.load(Relaxed), 33);
}

#[tokio::test]
async fn nothing_travels_compressed_to_a_node_that_excepts_a_prefix() {
    let cluster = Cluster::start(r#"--nodes 1 --set compression.except=["secrets/"]"#);
    let (client, mut draft) = (connect(Client::builder(&cluster.endpoint())).await, text(1));
    for number in 0..3 {
        assert!(sent_by(&client, client.put("secrets/k", edit(&mut draft, number))).await > SIZE_BYTES);
    }
}

fn send(node: Node, token: &str, (coding, value): (&str, &str), body: &[u8]) -> u16 {
    let headers = [("authorization", token), ("content-encoding", coding), ("oncekv-value", value)];
    node.send("PUT", &kv("k"), &Vec::from_iter(headers.into_iter().filter(|(_, text)| !text.is_empty())), body).status
}

#[test]
fn a_bad_form_changes_nothing_and_edits_need_the_right_to_read() {
    let (cluster, admin) = Cluster::secured("--nodes 1");
    let node = cluster.node(1);
    let admin = oncekv_access::Credentials::read_bearer_token(admin.as_ref()).unwrap();
    let admin = &format!("Bearer {admin}");
    let asked = br#"{"prefixes":[""],"actions":["write"]}"#;
    let made = node.send("POST", "/v1/tokens", &[("authorization", admin)], asked);
    let made: serde_json::Value = serde_json::from_slice(&made.body).unwrap();
    let writer = &format!("Bearer {}", made["token"].as_str().unwrap());

    let old = text(1);
    let put = node.send("PUT", &kv("k"), &[("authorization", writer)], &old);
    assert_eq!(put.header("accept-encoding"), "oncekv-zstd");
    let base = put.header("etag").trim_matches('"');
    let (new, patch) = ([b"x", &old[..]].concat(), b"0 0 1\nx");
    let blob = &oncekv_codec::compress_to_send(&new).unwrap()[..];
    let about = |size_bytes: usize| format!("{size_bytes} {:x}", checksum(&new));
    let edited = |size_bytes, base: &str| format!("{} {:x} {base}", about(size_bytes), hash_bytes(0, &new));
    let (zstd, edits, size) = ("oncekv-zstd", "oncekv-edits", new.len());
    let long_patch = [&b"0 30000 30001\n"[..], &text(2)[..30_001]].concat();
    for (token, (coding, value), body, status) in [
        (writer, (edits, edited(size, base)), &patch[..], 403),
        (admin, (edits, edited(size + 1, base)), patch, 409),
        (admin, (edits, edited(size, &oncekv_types::Version::default().to_string())), patch, 409),
        (admin, (edits, edited(size, base)), b"50000 0 1\nx", 409),
        (admin, (edits, edited(size, base)), &long_patch, 409),
        (admin, (edits, edited(size, base)), b"0 0 1\ny", 409),
        (admin, ("oncekv-checked-edits", format!("{} 0", edited(size, base))), b"0 0 1\ny", 409),
        (admin, (edits, edited(size, base)), b"0 0 2\nx", 400),
        (admin, (edits, about(size)), patch, 400),
        (admin, (edits, String::new()), patch, 400),
        (admin, ("", edited(size, base)), patch, 400),
        (admin, ("gzip", about(size)), blob, 400),
        (admin, (zstd, about(size - 1)), blob, 400),
        (admin, (zstd, about((16 << 20) + 1)), blob, 400),
        (admin, (zstd, format!("{size} 0")), blob, 400),
        (admin, (zstd, about(size)), &blob[1..], 400),
        (admin, (zstd, about(size)), &new, 400),
    ] {
        assert_eq!(send(node, token, (coding, &value), body), status, "{coding} {value}");
    }
    let get = || node.send("GET", &kv("k"), &[("authorization", admin)], b"");
    assert_eq!(get().header("etag"), put.header("etag"));
    assert_eq!(send(node, admin, (edits, &edited(size, base)), patch), 200);
    assert!(get().body == new);
    assert_eq!(send(node, writer, (zstd, &about(size)), blob), 200);
    assert!(get().body == new);
}
