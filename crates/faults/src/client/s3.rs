//! The requests of the S3 API, signed by a library that knows nothing of oncekv.
//!
//! An object's ETag stands for its version. That works because no two values are the same, and because keys that are
//! used through S3 are not recorded through HTTP.

use super::{Change, Client, Found};
use oncekv_history::{Action, Condition, Entry, Outcome, Scan, Seen, Span};
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle, actions::ListObjectsV2};
use std::{sync::LazyLock, time::Duration};
use ureq::http::{Request, request::Builder};

/// Every key of a run begins with this and a slash.
pub const BUCKET: &str = "faults";

static CREDENTIALS: LazyLock<Credentials> = LazyLock::new(|| Credentials::new("oncekv", "oncekv"));

fn object(key: &str) -> &str {
    &key[BUCKET.len() + 1..]
}

fn signed<'a>(method: &str, action: impl S3Action<'a>) -> Builder {
    Request::builder().method(method).uri(action.sign(Duration::from_secs(600)).as_str())
}

impl Client {
    fn bucket(&self) -> Bucket {
        let url = self.endpoint().s3.as_ref().and_then(|url| url.parse().ok()).expect("the node has an S3 URL");
        Bucket::new(url, UrlStyle::Path, BUCKET, "us-east-1").expect("the URL names a host")
    }

    /// Whether the bucket exists now.
    pub fn s3_make_bucket(&self) -> bool {
        let sent = self.send(signed("PUT", self.bucket().create_bucket(&CREDENTIALS)), &[]);
        sent.reply.is_ok_and(|reply| matches!(reply.status, 200 | 409))
    }

    pub fn s3_write(&self, change: &Change) -> Outcome {
        let (bucket, name) = (self.bucket(), object(&change.key));
        let mut request = match change.value {
            Some(_) => signed("PUT", bucket.put_object(Some(&CREDENTIALS), name)),
            None => signed("DELETE", bucket.delete_object(Some(&CREDENTIALS), name)),
        };
        if let Some((name, text)) = change.condition_header() {
            request = request.header(name, text);
        }
        self.add_write(change, &self.send(request, change.bytes()), |reply| match (reply.status, &change.condition) {
            (404, Condition::Version(_)) => Some(Outcome::ConditionFailed { current: None }),
            // These don't say what the key holds, so they only promise that nothing changed.
            (409 | 412, Condition::Absent | Condition::Version(_)) => Some(Outcome::Refused),
            _ => None,
        })
    }

    pub fn s3_get(&self, key: &str) -> Option<Option<Found>> {
        self.add_get(key, self.send(signed("GET", self.bucket().get_object(Some(&CREDENTIALS), object(key))), &[]))
    }

    /// Reads one page, since only a page is one point in time. Gives its entries if it is the only one.
    pub fn s3_list(&self, prefix: &str, folders: bool, page_size: usize) -> Option<Vec<Entry>> {
        let bucket = self.bucket();
        let mut list = bucket.list_objects_v2(Some(&CREDENTIALS));
        list.with_prefix(object(prefix));
        list.with_max_keys(page_size);
        if folders {
            list.with_delimiter("/");
        }
        let sent = self.send(signed("GET", list), &[]);
        let reply = self.accepted(&sent, &[200]).filter(|reply| reply.whole)?;
        let page = ListObjectsV2::parse_response(&String::from_utf8_lossy(&reply.body));
        let page = page.inspect_err(|_| self.unexpected(&sent)).ok()?;
        let items = page.contents.into_iter().map(|object| {
            let version = object.etag.unwrap_or_default().trim_matches('"').into();
            let seen = Seen { version, size_bytes: object.size.unwrap_or_default(), checksum: None };
            Entry::Item { key: format!("{BUCKET}/{}", object.key), seen }
        });
        let subfolders = page.common_prefixes.iter().map(|folder| Entry::Folder(format!("{BUCKET}/{}", folder.prefix)));
        let mut entries: Vec<_> = items.chain(subfolders).collect();
        if folders {
            // S3 gives objects and folders in lists of their own.
            entries.sort_by(|one, other| one.name().cmp(other.name()));
        }
        let (span, complete) = (Span::Prefix(prefix.into()), page.next_continuation_token.is_none());
        let scan = Scan { span, delimiter: folders.then(|| "/".into()), entries: entries.clone(), complete };
        self.add(&sent.during, Action::Scan(scan));
        complete.then_some(entries)
    }
}
