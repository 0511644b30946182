//! What `top` shows of S3's calls.

use crate::client::Server;
use std::time::Duration;

#[tokio::test]
async fn a_part_counts_under_its_object() {
    tokio::join!(count_a_part(4), count_a_part(2 << 20));
}

async fn count_a_part(size_bytes: usize) {
    let server = Server::open().await;
    assert_eq!(server.gate.top(), None);
    let created = server.request("POST", "/docs/ada/film?uploads=").send().await;
    let part = format!("/docs/ada/film?partNumber=1&uploadId={}", created.element("UploadId").unwrap());
    assert_eq!(server.put(&part, &"x".repeat(size_bytes)).await.outcome(), "200");
    tokio::time::sleep(Duration::from_secs(1)).await;
    let busiest = server.gate.top().unwrap().keys.remove(0);
    assert!(busiest.name == "docs/ada/film" && busiest.written_bytes_per_second > 0.0, "{busiest:?}");
}
