//! S3 calls that race: objects are linearizable, and a put and the deletion of its bucket never both succeed.

use super::{PREFIX, client::Client, s3::Call};
use crate::{ms, secs, us};
use bytes::Bytes;
use futures_util::future::{join, join_all};
use oncekv_history::{Action, Body, Condition, Outcome, Seen, Write};

pub(super) async fn create_bucket(client: &Client, bucket: &str) -> Option<()> {
    let answer = Call::new("PUT", bucket).keyed(client).insist(client).await?;
    assert!(answer.status == 200, "wrong answer: the creation of {bucket} got {answer:?}");
    Some(())
}

/// No two puts have the same bytes, so an ETag serves as a version.
pub(super) async fn race_on_objects(client: Client) {
    let (client, bucket) = (&client, format!("{PREFIX}shared"));
    let race = async || {
        while client.goes_on(ms(20)..ms(800)).await {
            let key = format!("{bucket}/{}", client.dice().within(0..2));
            let condition = match get(client, &key).await {
                _ if client.chance(30) => Condition::Always,
                Some(etag) => Condition::Version(etag),
                None => Condition::Absent,
            };
            let action = client.dice().within(0..10);
            match action {
                0 if condition != Condition::Absent => write(client, &key, None, condition).await,
                1..3 => change_metadata(client, &key).await,
                _ => write(client, &key, Some(client.fresh_body(300)), condition).await,
            }
        }
    };
    if create_bucket(client, &bucket).await.is_some() {
        join_all([(); 3].map(|()| race())).await;
    }
}

/// Gives the ETag, if it found an object.
async fn get(client: &Client, key: &str) -> Option<String> {
    let sent = client.now();
    let answer = Call::new("GET", key).send(client).await;
    let found = match (&*answer.outcome(), answer.etag().zip(answer.body.as_ref())) {
        _ if answer.is_passing() => return None,
        ("200", Some((etag, bytes))) => Some(Seen::with_bytes(etag, bytes)),
        ("404 NoSuchKey", _) => None,
        _ => panic!("wrong answer: a get of {key} got {answer:?}"),
    };
    client.record(sent, client.now(), Action::Get { key: key.into(), found });
    answer.etag()
}

/// It is recorded as one write, since its attempts take effect once, and a refusal holds for all of them.
async fn write(client: &Client, key: &str, value: Option<Bytes>, condition: Condition) {
    let call = value.clone().map_or(Call::new("DELETE", key), |value| Call::new("PUT", key).body(value)).keyed(client);
    let call = match &condition {
        Condition::Version(etag) => call.header("if-match", format!("\"{etag}\"")),
        Condition::Absent => call.header("if-none-match", "*"),
        Condition::Always | Condition::Present => call,
    };
    let sent = client.now();
    let answer = call.insist(client).await;
    let outcome = match answer.as_ref().map(|answer| (answer.outcome(), answer.etag())) {
        None => Outcome::Unknown,
        Some((outcome, etag)) => match (&*outcome, etag) {
            ("200", Some(version)) => Outcome::Stored { version },
            ("204", _) => Outcome::Deleted,
            ("404 NoSuchKey", _) => Outcome::ConditionFailed { current: None },
            ("412 PreconditionFailed", _) if condition != Condition::Always => Outcome::Refused,
            _ => panic!("wrong answer: {call:?} got {answer:?}"),
        },
    };
    client.hit(if outcome == Outcome::Refused { "s3: a race was lost" } else { "s3: a write in a race" });
    let write =
        Write { key: key.into(), body: value.as_deref().map(Body::of), condition, idempotency_key: None, outcome };
    client.record(sent, client.now(), Action::Write(write));
}

/// It is not recorded, as it must never change the object's bytes.
async fn change_metadata(client: &Client, key: &str) {
    let copy = Call::new("PUT", key).header("x-amz-copy-source", key).header("x-amz-metadata-directive", "REPLACE");
    let copy = copy.header("x-amz-meta-serial", client.serial());
    let call = if client.chance(50) { copy } else { Call::tagging(key, client.serial()) };
    call.keyed(client).insist(client).await;
}

pub(super) async fn race_puts_with_deletions_of_buckets(client: Client) {
    let client = &client;
    while client.goes_on(ms(10)..ms(500)).await {
        let bucket = format!("{PREFIX}doomed-{}", client.serial());
        if create_bucket(client, &bucket).await.is_none() {
            continue;
        }
        // Every node has then heard of the bucket.
        client.think(ms(10)..secs(2)).await;
        let put = async {
            client.think(us(100)..secs(2)).await;
            Call::new("PUT", &format!("{bucket}/a")).body(client.fresh_body(50)).keyed(client).insist(client).await
        };
        let delete = Call::new("DELETE", &bucket).keyed(client);
        let (put, deleted) = join(put, delete.insist(client)).await;
        let Some((put, deleted)) = put.zip(deleted) else { continue };
        match (&*put.outcome(), &*deleted.outcome()) {
            ("200", "409 BucketNotEmpty") => client.hit("s3: a put saved its bucket"),
            ("404 NoSuchBucket", "204") => client.hit("s3: a put found its bucket gone"),
            both => panic!("bucket race: a put into {bucket} and its deletion got {both:?}"),
        }
    }
}
