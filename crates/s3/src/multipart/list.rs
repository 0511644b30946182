//! Lists the uploads that are under way, and their parts.

use super::{ALGORITHM, ID_DIGITS, MAX_PART_NUMBER, RECORDS, Upload, begun_unix_ms, is_in, part_bytes};
use crate::{
    attributes::{etag, timestamp},
    call::{Call, Reply},
    digests::{CHECKSUM_TYPE, with_checksum},
    list::{self, MAX_ENTRIES, Naming, owner},
};
use futures_util::{StreamExt, TryStreamExt, future::ready, stream};
use oncekv_access::Role;
use oncekv_types::{Key, Scan, ScanEntry, Space, Span};
use s3s::{S3Result, dto::*, s3_error};

const FOLDERS_AT_ONCE: usize = 16;

fn initiator() -> Option<Initiator> {
    owner().map(|Owner { id, display_name }| Initiator { id, display_name })
}

/// Splits `NAME\0ID`.
fn name_and_id(mut text: String) -> (String, String) {
    let id = text.split_off(text.len() - ID_DIGITS);
    text.pop();
    (text, id)
}

impl Call<'_> {
    pub async fn list_parts(&self, input: ListPartsInput) -> Reply<ListPartsOutput> {
        let (upload, record) = self.upload(Role::ReadOnly, &input.bucket, &input.key, &input.upload_id).await?;
        let marker = input.part_number_marker.unwrap_or(0).clamp(0, MAX_PART_NUMBER);
        let limit = list::limit(input.max_parts, MAX_ENTRIES)?;
        let listing = self
            .store
            .list_for(
                &self.caller,
                Scan { span: upload.parts().from(&upload.part(marker + 1)), folders: None, versions: false },
                limit,
            )
            .await?;
        let parts = listing.items().map(|(key, item)| {
            let part = Part {
                part_number: Some(Upload::of_part(key).1),
                e_tag: Some(etag(item)),
                size: Some(part_bytes(item) as i64),
                last_modified: timestamp(item.modified_unix_ms),
                ..Default::default()
            };
            with_checksum!(part, item.attributes)
        });
        Ok(listing.answer(ListPartsOutput {
            bucket: Some(input.bucket),
            key: Some(input.key),
            upload_id: Some(input.upload_id),
            part_number_marker: Some(marker),
            max_parts: Some(limit as i32),
            parts: Some(parts.collect()),
            is_truncated: Some(listing.more),
            next_part_number_marker: listing.last().map(|key| Upload::of_part(key).1),
            checksum_algorithm: record.attributes.get(ALGORITHM).map(|it| it.to_owned().into()),
            checksum_type: record.attributes.get(CHECKSUM_TYPE).map(|it| it.to_owned().into()),
            storage_class: Some(StorageClass::from_static(StorageClass::STANDARD)),
            owner: owner(),
            initiator: initiator(),
            ..Default::default()
        }))
    }

    pub async fn list_multipart_uploads(&self, input: ListMultipartUploadsInput) -> Reply<ListMultipartUploadsOutput> {
        let (start, prefix) = (format!("{RECORDS}{}/", input.bucket), input.prefix.unwrap_or_default());
        self.objects(Role::ReadOnly, &input.bucket, &prefix).await?;
        let folders = list::folders(&format!("{start}{prefix}"), &input.delimiter);
        // Another might be found in an id.
        if folders.as_ref().is_some_and(|folders| folders.delimiter != "/") {
            return Err(s3_error!(NotImplemented, "uploads can be listed only with the delimiter /"));
        }
        let key = |name: &str| Key::new(Space::Internal, &format!("{start}{name}"));
        let mut span = Span::prefix(key(&prefix));
        if let Some(name) = input.key_marker.as_ref().filter(|name| !name.is_empty()) {
            // With no id, all of the name's uploads are passed over. `z` is above every digit.
            let id = input.upload_id_marker.as_deref().filter(|id| !id.is_empty()).unwrap_or("z");
            span = list::after(&span, folders.as_ref(), &key(&format!("{name}\0{id}")), false);
        }
        let (naming, limit) =
            (Naming::new(&start, &input.encoding_type)?, list::limit(input.max_uploads, MAX_ENTRIES)?);
        let mut listing = self.store.list_for(&self.caller, Scan { span, folders, versions: false }, limit).await?;
        let last = listing.last().map(|key| naming.plain(key));
        listing.entries = self.of_this_bucket(&input.bucket, std::mem::take(&mut listing.entries)).await?;
        let uploads = listing.items().map(|(key, record)| {
            let (name, id) = name_and_id(naming.plain(key));
            MultipartUpload {
                key: Some(naming.encode(name)),
                upload_id: Some(id),
                initiated: timestamp(begun_unix_ms(key)),
                checksum_algorithm: record.attributes.get(ALGORITHM).map(|it| it.to_owned().into()),
                checksum_type: record.attributes.get(CHECKSUM_TYPE).map(|it| it.to_owned().into()),
                storage_class: Some(StorageClass::from_static(StorageClass::STANDARD)),
                owner: owner(),
                initiator: initiator(),
            }
        });
        let next = last.map(|text| if text.ends_with('/') { (text, String::new()) } else { name_and_id(text) });
        let (next_name, next_upload_id_marker) = next.unzip();
        Ok(listing.answer(ListMultipartUploadsOutput {
            bucket: Some(input.bucket),
            prefix: Some(naming.encode(prefix)),
            delimiter: input.delimiter.map(|text| naming.encode(text)),
            key_marker: input.key_marker.map(|name| naming.encode(name)),
            upload_id_marker: input.upload_id_marker,
            max_uploads: Some(limit as i32),
            encoding_type: input.encoding_type,
            uploads: Some(uploads.collect()),
            common_prefixes: naming.folders(&listing),
            is_truncated: Some(listing.more),
            next_key_marker: next_name.map(|name| naming.encode(name)),
            next_upload_id_marker,
            request_charged: None,
        }))
    }

    /// Leaves out what a deleted bucket of the same name has left behind.
    async fn of_this_bucket(&self, name: &str, entries: Vec<ScanEntry>) -> S3Result<Vec<ScanEntry>> {
        let bucket = &self.require_bucket(name).await?;
        let if_its_own = |entry| async move {
            let is_its_own = match &entry {
                ScanEntry::Item { item, .. } => is_in(bucket, item),
                ScanEntry::Deleted(_) => false,
                ScanEntry::Folder(folder) => {
                    let first = self.store.list(Span::prefix(folder.clone()), None, 1).await?;
                    let all = || self.store.list_all(Span::prefix(folder.clone()));
                    let has_its_own = first.items().any(|(_, record)| is_in(bucket, record));
                    has_its_own || all().try_any(|(_, record)| ready(is_in(bucket, &record))).await?
                }
            };
            S3Result::Ok(is_its_own.then_some(entry))
        };
        stream::iter(entries)
            .map(if_its_own)
            .buffered(FOLDERS_AT_ONCE)
            .try_filter_map(|it| ready(Ok(it)))
            .try_collect()
            .await
    }
}
