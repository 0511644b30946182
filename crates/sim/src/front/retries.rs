//! The attempts at an S3 call take effect once, and all get the first answer, refusals too.
//!
//! Each client has a bucket to itself, so it knows what every call must be told. It sends some calls twice at once, and
//! repeats earlier ones after later ones have changed what they would meet.

use super::{
    PREFIX,
    client::{Answer, Client},
    s3::Call,
};
use crate::{ms, secs};
use bytes::Bytes;
use futures_util::future::{join, join_all};
use std::{collections::BTreeMap, time::Duration};

/// With the time that its attempts may take, a repeat stays within the five minutes.
const REPEATED_WITHIN: Duration = secs(150);
const A_MONTH: Duration = secs(30 * 86_400);
const NO_BUCKET: &str = "404 NoSuchBucket";
const NO_KEY: &str = "404 NoSuchKey";
const FAILED: &str = "412 PreconditionFailed";

#[derive(Clone, Debug, PartialEq)]
struct Object {
    bytes: Bytes,
    etag: String,
    note: Option<String>,
}

/// What all attempts at a call are told.
#[derive(Clone, Debug, PartialEq)]
struct Told {
    outcome: String,
    etag: Option<String>,
    modified: Option<String>,
}

impl Told {
    fn of(answer: &Answer) -> Self {
        let modified = answer.element("LastModified").map(Into::into);
        Self { outcome: answer.outcome(), etag: answer.etag(), modified }
    }
}

/// Its methods give `None` once a call has got no answer for so long that the bucket's state is unknown.
struct Owner<'a> {
    client: &'a Client,
    bucket: String,
    /// `None` while there is no bucket.
    objects: Option<BTreeMap<String, Object>>,
    /// When each was first sent.
    past: Vec<(Duration, Call, Told)>,
}

pub(super) async fn repeat_calls(client: Client) {
    let own_buckets = async || {
        while !client.is_calm() {
            let bucket = format!("{PREFIX}own-{}", client.serial());
            let mut owner = Owner { client: &client, bucket, objects: None, past: Vec::new() };
            while client.goes_on(ms(10)..ms(300)).await && owner.step().await.is_some() {}
        }
    };
    join_all([(); 2].map(|()| own_buckets())).await;
}

impl Owner<'_> {
    async fn step(&mut self) -> Option<()> {
        let [key, other] = [(); 2].map(|()| format!("{}/{}", self.bucket, self.client.dice().within(0..2)));
        let action = self.client.dice().within(0..20);
        match action {
            _ if self.objects.is_none() && self.client.chance(50) => self.create_bucket().await?,
            0 => self.create_bucket().await?,
            1..3 => self.delete_bucket().await?,
            3..7 => self.put(&key).await?,
            7..10 => self.delete(&key).await?,
            10..13 => self.copy(&other, &key).await?,
            13 if self.objects.is_some() => self.upload(&key).await?,
            _ => self.repeat().await?,
        }
        self.compare(&key).await?;
        self.compare(&other).await
    }

    fn object(&self, key: &str) -> Option<&Object> {
        self.objects.as_ref()?.get(key)
    }

    /// Makes the call, which must be refused so, or else get `success`. Gives the answer of one that succeeded.
    async fn call(&mut self, call: Call, refusal: Option<&str>, success: &str) -> Option<Option<Told>> {
        let (client, sent) = (self.client, self.client.now());
        let call = call.keyed(client);
        let is_sent_twice = client.chance(25);
        let told = match is_sent_twice {
            true => {
                let (one, other) = join(call.insist(client), call.insist(client)).await;
                let [one, other] = [one?, other?].map(|answer| Told::of(&answer));
                assert!(one == other, "another answer: two attempts at {call:?} got {one:?} and {other:?}");
                one
            }
            false => Told::of(&call.insist(client).await?),
        };
        let (expected, objects) = (refusal.unwrap_or(success), &self.objects);
        assert!(told.outcome == expected, "wrong answer: {call:?} got {told:?}, not {expected}, with {objects:?}");
        self.past.push((sent, call, told.clone()));
        Some(refusal.is_none().then_some(told))
    }

    async fn repeat(&mut self) -> Option<()> {
        let client = self.client;
        self.past.retain(|(sent, ..)| client.now() < *sent + REPEATED_WITHIN);
        let Some((_, call, first)) = client.dice().pick_any(self.past.iter().rev().take(12)) else { return Some(()) };
        self.expect_again(call, first).await?;
        client.hit(if first.outcome.starts_with('2') {
            "s3: a write was repeated"
        } else {
            "s3: a refusal was repeated"
        });
        Some(())
    }

    async fn expect_again(&self, call: &Call, first: &Told) -> Option<()> {
        let told = Told::of(&call.insist(self.client).await?);
        assert!(told == *first, "another answer: {call:?} got {first:?}, and its repeat {told:?}");
        Some(())
    }

    async fn compare(&self, key: &str) -> Option<()> {
        let answer = Call::new("GET", key).insist(self.client).await?;
        let note = answer.header("x-amz-meta-note").map(Into::into);
        let found = match answer.outcome() {
            outcome if outcome == "200" => Ok(Object { bytes: answer.body.clone()?, etag: answer.etag()?, note }),
            outcome => Err(outcome),
        };
        let expected = self.object(key).cloned().ok_or(if self.objects.is_some() { NO_KEY } else { NO_BUCKET }.into());
        assert!(found == expected, "not applied once: {key} is {found:?}, and should be {expected:?}");
        Some(())
    }

    /// Adds a condition or none, and says how a write of `key` is then refused.
    fn with_condition(&self, call: Call, key: &str) -> (Call, Option<&'static str>) {
        let (current, now) = (self.object(key), self.client.time_of_day());
        let is_right = self.client.chance(50);
        let etag = current.filter(|_| is_right).map_or("0".repeat(32), |object| object.etag.clone());
        let date = httpdate::fmt_http_date(if is_right { now + A_MONTH } else { now - A_MONTH });
        let kind = self.client.dice().within(0..8);
        let (call, refusal) = match kind {
            0..3 => (
                call.header("if-match", format!("\"{etag}\"")),
                current.map_or(Some(NO_KEY), |_| (!is_right).then_some(FAILED)),
            ),
            3 => (call.header("if-unmodified-since", date), current.filter(|_| !is_right).map(|_| FAILED)),
            4 if call.is_put() => (call.header("if-none-match", "*"), current.map(|_| FAILED)),
            _ => (call, None),
        };
        (call, if self.objects.is_some() { refusal } else { Some(NO_BUCKET) })
    }

    fn store(&mut self, key: &str, bytes: Bytes, note: Option<String>, told: Option<Told>) {
        if let Some((objects, told)) = self.objects.as_mut().zip(told) {
            let etag = told.etag.unwrap_or_else(|| panic!("wrong answer: a write of {key} got no ETag"));
            objects.insert(key.into(), Object { bytes, etag, note });
        }
    }

    /// Some bodies recur, so an ETag comes back, and a condition on it holds again.
    async fn put(&mut self, key: &str) -> Option<()> {
        let bytes = Bytes::from(self.client.dice().pick(&["one", "two", "three"]));
        let note = self.client.serial().to_string();
        let put = Call::new("PUT", key).header("x-amz-meta-note", &note).body(bytes.clone());
        let (put, refusal) = self.with_condition(put, key);
        let told = self.call(put, refusal, "200").await?;
        self.store(key, bytes, Some(note), told);
        Some(())
    }

    async fn delete(&mut self, key: &str) -> Option<()> {
        let (delete, refusal) = self.with_condition(Call::new("DELETE", key), key);
        if self.call(delete, refusal, "204").await?.is_some() {
            self.objects.as_mut()?.remove(key);
        }
        Some(())
    }

    async fn copy(&mut self, from: &str, key: &str) -> Option<()> {
        let note = self.client.serial().to_string();
        let copy = Call::new("PUT", key).header("x-amz-copy-source", from).header("x-amz-meta-note", &note);
        let (copy, refusal) = self.with_condition(copy.header("x-amz-metadata-directive", "REPLACE"), key);
        let bytes = self.object(from).map(|source| source.bytes.clone());
        let refusal = if self.objects.is_some() && bytes.is_none() { Some(NO_KEY) } else { refusal };
        let told = self.call(copy, refusal, "200").await?;
        self.store(key, bytes.unwrap_or_default(), Some(note), told);
        Some(())
    }

    /// An upload of one part. Its completion is repeated at once, since it may get 404 once its bucket has gone.
    async fn upload(&mut self, key: &str) -> Option<()> {
        let (client, bytes) = (self.client, self.client.fresh_body(100));
        let begun = Call::new("POST", &format!("{key}?uploads=")).insist(client).await?;
        let id = begun.element("UploadId").unwrap_or_else(|| panic!("wrong answer: an upload got {begun:?}"));
        let part = Call::new("PUT", &format!("{key}?partNumber=1&uploadId={id}")).body(bytes.clone());
        let etag = part.keyed(client).insist(client).await?.etag().expect("a part is answered with its ETag");
        let list = format!("<Part><PartNumber>1</PartNumber><ETag>\"{etag}\"</ETag></Part>");
        let xml = format!("<CompleteMultipartUpload>{list}</CompleteMultipartUpload>");
        let complete = Call::new("POST", &format!("{key}?uploadId={id}")).body(xml.into());
        let told = self.call(complete, None, "200").await?;
        self.store(key, bytes, None, told);
        let (_, complete, first) = self.past.pop()?;
        if client.chance(50) {
            self.put(key).await?;
        }
        self.expect_again(&complete, &first).await?;
        client.hit("s3: a completion was repeated");
        Some(())
    }

    async fn create_bucket(&mut self) -> Option<()> {
        self.call(Call::new("PUT", &self.bucket), None, "200").await?;
        self.objects.get_or_insert_default();
        Some(())
    }

    async fn delete_bucket(&mut self) -> Option<()> {
        let refusal =
            self.objects.as_ref().map_or(Some(NO_BUCKET), |it| (!it.is_empty()).then_some("409 BucketNotEmpty"));
        if self.call(Call::new("DELETE", &self.bucket), refusal, "204").await?.is_some() {
            self.objects = None;
        }
        Some(())
    }
}
