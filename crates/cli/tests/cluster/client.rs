//! The calls of the Rust client that no command makes.

use crate::{harness::Cluster, relay::Relay};
use oncekv_client::{Client, Entry, Error, Record};

async fn list(client: &Client) -> Vec<Record> {
    let (mut scan, mut records) = (client.scan("").await.unwrap(), Vec::new());
    while let Some(Entry::Key(record, _)) = scan.next().await.unwrap() {
        records.push(record);
    }
    records
}

#[tokio::test]
async fn batch_deletes_spare_what_was_written_since_the_listing() {
    let cluster = Cluster::start("--nodes 1");
    let client = Client::builder(&format!("http://127.0.0.1:{}", cluster.port)).build().unwrap();
    for key in ["a", "b", "c", "d"] {
        client.put(key, "old").await.unwrap();
    }
    client.delete_many(&["a".into(), "absent".into()]).await.unwrap();
    let listed = list(&client).await;
    assert_eq!(Vec::from_iter(listed.iter().map(|record| &record.key)), ["b", "c", "d"]);

    client.put("c", "new").await.unwrap();
    assert_eq!(client.delete_listed(&listed).await.unwrap(), ["c"]);
    let left = list(&client).await;
    assert_eq!(Vec::from_iter(left.iter().map(|record| &record.key)), ["c"]);
    assert!(client.delete_listed(&left).await.unwrap().is_empty() && list(&client).await.is_empty());
}

#[tokio::test]
async fn a_hot_value_is_not_sent_again_until_it_changes() {
    let cluster = Cluster::start("--nodes 1");
    let client = Client::builder(&format!("http://127.0.0.1:{}", cluster.port)).build().unwrap();
    let get = async || client.get("k").await.unwrap();
    for byte in [1, 2] {
        let version = client.put("k", vec![byte; 100_000]).await.unwrap();
        let [first, second, third] = [get().await, get().await, get().await].map(Option::unwrap);
        assert_eq!((&first.version, &first.value[..], &first), (&version, &[byte; 100_000][..], &third));
        assert_eq!(second.value.as_ptr(), third.value.as_ptr());
    }
    client.delete("k").await.unwrap();
    assert_eq!(get().await, None);
}

/// A node can't tell such a request from the second copy of one that has created the key.
#[tokio::test]
async fn behind_a_proxy_only_a_receipt_proves_that_a_failed_condition_was_not_the_write_s_own_doing() {
    let (relay, _cluster) = Relay::with_cluster();
    let client = Client::builder(&relay.url).build().unwrap();
    client.put("k", "text").await.unwrap();
    let keyed = client.put("k", "text").if_absent().await;
    assert!(matches!(keyed, Err(Error::ConditionFailed { .. })), "{keyed:?}");
    let unkeyed = client.put("k", "text").if_absent().at_most_once().await;
    assert!(matches!(unkeyed, Err(Error::OutcomeUnknown(_))), "{unkeyed:?}");
}
