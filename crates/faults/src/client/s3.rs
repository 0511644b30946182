//! The reads of the S3 API, signed by a library that knows nothing of oncekv.
//!
//! An object's ETag stands for its version. That works because no two values are the same, and because keys that are
//! used through S3 are not recorded through HTTP.

use super::{Client, Exchange, Found, Silence, with_range};
use oncekv_history::{Action, Entry, Scan, Seen, Span};
use rusty_s3::{Bucket, S3Action, UrlStyle, actions::ListObjectsV2};
use std::{ops::Range, time::Duration};
use ureq::http::{Request, request::Builder};

/// Every key of a run begins with this and a slash.
pub const BUCKET: &str = "faults";

pub(super) fn object(key: &str) -> &str {
    &key[BUCKET.len() + 1..]
}

pub(super) fn signed<'a>(method: &str, action: impl S3Action<'a>) -> Builder {
    Request::builder().method(method).uri(action.sign(Duration::from_secs(600)).as_str())
}

impl Client {
    pub(super) fn bucket(&self) -> Bucket {
        let url = self.endpoint().s3.as_ref().and_then(|url| url.parse().ok()).expect("the node has an S3 URL");
        Bucket::new(url, UrlStyle::Path, BUCKET, "us-east-1").expect("the URL names a host")
    }

    /// A node may refuse a signature as too old or too new if its own clock is wrong, or if half of all clocks are.
    pub(super) fn s3_send(&self, request: Builder, body: &[u8]) -> Exchange {
        let mut sent = self.send(request, body);
        let is_for_age = |text: &str| {
            ["RequestTimeTooSkewed", "Request has expired", "Policy expired"].iter().any(|it| text.contains(it))
        };
        let refused = sent.reply.as_ref().is_ok_and(|reply| reply.status == 403 && is_for_age(&reply.text()));
        let wrong = self.record.wrong_clocks(sent.during.start);
        if refused && (wrong.contains(&self.node) || 2 * wrong.len() >= self.nodes()) {
            sent.reply = Err(Silence::NeverTaken);
        }
        sent
    }

    /// Whether the bucket exists now.
    pub fn s3_make_bucket(&self) -> bool {
        let sent = self.s3_send(signed("PUT", self.bucket().create_bucket(&self.access.credentials())), &[]);
        sent.reply.is_ok_and(|reply| matches!(reply.status, 200 | 409))
    }

    pub(super) fn get_object(&self, key: &str) -> Builder {
        signed("GET", self.bucket().get_object(Some(&self.access.credentials()), object(key)))
    }

    pub fn s3_get(&self, key: &str) -> Option<Option<Found>> {
        self.add_get(key, self.s3_send(self.get_object(key), &[]))
    }

    pub(super) fn s3_get_part(&self, key: &str, part: &Range<usize>) -> Exchange {
        self.s3_send(with_range(self.get_object(key), part), &[])
    }

    /// Reads one page, since only a page is one point in time. Gives its entries if it is the only one.
    pub fn s3_list(&self, prefix: &str, folders: bool, page_size: usize) -> Option<Vec<Entry>> {
        let (bucket, credentials) = (self.bucket(), self.access.credentials());
        let mut list = bucket.list_objects_v2(Some(&credentials));
        list.with_prefix(object(prefix));
        list.with_max_keys(page_size);
        if folders {
            list.with_delimiter("/");
        }
        let sent = self.s3_send(signed("GET", list), &[]);
        let reply = self.accepted(&sent, &[200]).filter(|reply| reply.whole)?;
        let page = ListObjectsV2::parse_response(&reply.text());
        let page = page.inspect_err(|_| self.unexpected(&sent)).ok()?;
        let items = page.contents.into_iter().map(|object| {
            let version = object.etag.unwrap_or_default().trim_matches('"').into();
            let seen = Seen { version, size_bytes: object.size.unwrap_or_default(), checksum: None, appends: None };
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
