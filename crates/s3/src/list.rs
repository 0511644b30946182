//! Both listings of objects. A page is one scan, so it is one point in time. Its token is only the place that it
//! reached, so it works on any node and never expires.

use crate::{
    attributes::{etag, timestamp},
    call::{Call, Reply},
    lengthy::Lengthy,
    store::{Listing, renew},
};
use base64::prelude::*;
use oncekv_access::Role;
use oncekv_types::{Folders, Key, MAX_KEY_BYTES, Scan, Space, Span};
use s3s::{S3Result, dto::*, s3_error};
use std::time::Duration;

pub const MAX_ENTRIES: usize = 1000;
/// An empty page's token has this, and then the key to begin at. Any other is the last name given, which can't have this byte.
const FROM: u8 = 0xff;
/// Some clients, such as pyarrow, take an empty first page for an absent folder. So one is given only when time runs short.
pub const EMPTY_PAGE_AFTER: Duration = Duration::from_secs(6);

/// All keys share one account.
pub fn owner() -> Option<Owner> {
    Some(Owner { id: Some("oncekv".into()), display_name: Some("oncekv".into()) })
}

pub fn limit(asked: Option<i32>, most: usize) -> S3Result<usize> {
    let asked = asked.map_or(Ok(most), usize::try_from);
    Ok(asked.map_err(|_| s3_error!(InvalidArgument, "a listing's limit can't be negative"))?.min(most))
}

/// Turns keys into the names that a listing gives.
pub struct Naming {
    /// How much of each key is the same for the whole bucket.
    skipped_bytes: usize,
    url: bool,
}

impl Naming {
    pub fn new(bucket_start: &str, encoding: &Option<EncodingType>) -> S3Result<Self> {
        if encoding.as_ref().is_some_and(|encoding| encoding.as_str() != EncodingType::URL) {
            return Err(s3_error!(InvalidArgument, "the only encoding type is url"));
        }
        Ok(Self { skipped_bytes: bucket_start.len(), url: encoding.is_some() })
    }

    pub fn plain(&self, key: &Key) -> String {
        key.name()[self.skipped_bytes..].to_owned()
    }

    pub fn encode(&self, name: String) -> String {
        if self.url { oncekv_api::encode(name) } else { name }
    }

    pub fn folders(&self, listing: &Listing) -> Option<CommonPrefixList> {
        Some(listing.folders().map(|key| CommonPrefix { prefix: Some(self.encode(self.plain(key))) }).collect())
    }

    fn objects(&self, listing: &Listing, owner: Option<Owner>) -> Option<ObjectList> {
        let objects = listing.items().map(|(key, item)| Object {
            key: Some(self.encode(self.plain(key))),
            e_tag: Some(etag(item)),
            size: Some(oncekv_large::size_bytes(item) as i64),
            last_modified: timestamp(item.modified_unix_ms),
            storage_class: Some(ObjectStorageClass::from_static(ObjectStorageClass::STANDARD)),
            owner: owner.clone(),
            ..Default::default()
        });
        Some(objects.collect())
    }
}

/// The part of `span` that comes after `marker`, and after the folder that it is in.
pub fn after(span: &Span, folders: Option<&Folders>, marker: &Key) -> Span {
    let folder = folders.filter(|_| span.contains(marker)).and_then(|folders| folders.folder_of(marker));
    span.from(&folder.map_or_else(|| marker.successor(), |folder| folder.prefix_end()))
}

pub fn folders(whole_prefix: &str, delimiter: &Option<String>) -> Option<Folders> {
    let delimiter = delimiter.clone().filter(|delimiter| !delimiter.is_empty())?;
    Some(Folders { prefix_bytes: whole_prefix.len() as u32, delimiter })
}

impl Call<'_> {
    pub async fn list_objects(&self, input: ListObjectsInput) -> Reply<ListObjectsOutput> {
        let input = ListObjectsV2Input::from(input);
        let marker = input.start_after.clone().unwrap_or_default();
        let (scan, naming) = self.scan_after(&input, &marker).await?;
        // A marker can't name a place within a folder, so this page must not be empty.
        let listing = self.store.list(&self.caller, &scan, limit(input.max_keys, MAX_ENTRIES)?).await?;
        Ok(listing.answer(ListObjectsOutput {
            name: Some(input.bucket),
            // Amazon leaves this one as it is, and so SDKs don't decode it.
            prefix: Some(input.prefix.unwrap_or_default()),
            delimiter: input.delimiter.filter(|text| !text.is_empty()).map(|text| naming.encode(text)),
            marker: Some(naming.encode(marker)),
            max_keys: input.max_keys.or(Some(MAX_ENTRIES as i32)),
            encoding_type: input.encoding_type,
            contents: naming.objects(&listing, owner()),
            common_prefixes: naming.folders(&listing),
            is_truncated: Some(listing.more),
            next_marker: listing.last().map(|key| naming.encode(naming.plain(key))),
            request_charged: None,
        }))
    }

    pub async fn list_objects_v2(&self, input: ListObjectsV2Input) -> Reply<ListObjectsV2Output> {
        let foreign = || s3_error!(InvalidArgument, "the continuation token is not one of ours");
        let token = input.continuation_token.as_deref().unwrap_or_default();
        let token = BASE64_URL_SAFE_NO_PAD.decode(token).map_err(|_| foreign())?;
        let (marker, from) = match &token[..] {
            [] => (input.start_after.as_deref().unwrap_or_default(), Key::default()),
            [FROM, key @ ..] if key.len() <= 2 * MAX_KEY_BYTES => ("", Key::from_raw(key)),
            name => (str::from_utf8(name).map_err(|_| foreign())?, Key::default()),
        };
        let (scan, naming) = self.scan_after(&input, marker).await?;
        let scan = Scan { span: scan.span.from(&from), ..scan };
        let may_take_long = self.extensions.get::<Lengthy>().is_some();
        let goes_on = || if may_take_long { renew(&self.caller) } else { self.arrived.elapsed() < EMPTY_PAGE_AFTER };
        let listing = self.store.list_while(&self.caller, &scan, limit(input.max_keys, MAX_ENTRIES)?, goes_on).await?;
        let next_token = match &listing.rest {
            Some(rest) => Some([&[FROM], rest.raw()].concat()),
            None => listing.last().map(|key| naming.plain(key).into_bytes()),
        };
        Ok(listing.answer(ListObjectsV2Output {
            name: Some(input.bucket),
            prefix: Some(naming.encode(input.prefix.unwrap_or_default())),
            delimiter: input.delimiter.filter(|text| !text.is_empty()).map(|text| naming.encode(text)),
            start_after: input.start_after.map(|name| naming.encode(name)),
            continuation_token: input.continuation_token,
            max_keys: input.max_keys.or(Some(MAX_ENTRIES as i32)),
            encoding_type: input.encoding_type,
            key_count: Some(listing.entries.len() as i32),
            contents: naming.objects(&listing, owner().filter(|_| input.fetch_owner == Some(true))),
            common_prefixes: naming.folders(&listing),
            is_truncated: Some(listing.more),
            next_continuation_token: next_token.map(|token| BASE64_URL_SAFE_NO_PAD.encode(token)),
            request_charged: None,
        }))
    }

    async fn scan_after(&self, input: &ListObjectsV2Input, marker: &str) -> S3Result<(Scan, Naming)> {
        let (start, prefix) = (format!("{}/", input.bucket), input.prefix.as_deref().unwrap_or_default());
        let span = self.objects(Role::ReadOnly, &input.bucket, prefix).await?;
        let naming = Naming::new(&start, &input.encoding_type)?;
        let folders = folders(&format!("{start}{prefix}"), &input.delimiter);
        let span = after(&span, folders.as_ref(), &Key::new(Space::User, &format!("{start}{marker}")));
        Ok((Scan { folders, ..Scan::of(span) }, naming))
    }
}
