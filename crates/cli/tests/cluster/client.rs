//! The calls of the Rust client that no command makes.

use crate::harness::Cluster;
use oncekv_client::{Client, Entry, Record};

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
