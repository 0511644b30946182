//! Lists the uploads that are under way, and their parts.

use super::{ALGORITHM, ID_DIGITS, MAX_PART_NUMBER, RECORDS, Upload, begun_unix_ms, is_in, part_bytes};
use crate::{
    attributes::{etag, timestamp},
    call::{Call, Reply},
    catalog::BucketRecord,
    digests::{CHECKSUM_TYPE, with_checksum},
    list::{self, EMPTY_PAGE_AFTER, MAX_ENTRIES, Naming, owner},
    store::renew,
};
use oncekv_access::Role;
use oncekv_types::{Folders, Key, Scan, ScanEntry, Space, Span};
use s3s::{dto::*, s3_error};

fn initiator() -> Option<Initiator> {
    owner().map(|Owner { id, display_name }| Initiator { id, display_name })
}

/// Splits `NAME\0ID`.
fn name_and_id(mut text: String) -> (String, String) {
    let id = text.split_off(text.len() - ID_DIGITS);
    text.pop();
    (text, id)
}

/// Leaves out what a deleted bucket of the same name has left behind, and folds the other records into their folders. No node
/// could, as it can't tell the two apart. Returns the end of the last folder.
fn fold_uploads(entries: &mut Vec<ScanEntry>, bucket: &BucketRecord, folders: Option<&Folders>) -> Option<Key> {
    entries.retain(|entry| matches!(entry, ScanEntry::Item { item, .. } if is_in(bucket, item)));
    let mut end = None;
    for entry in entries.iter_mut() {
        if let Some(folder) = folders.and_then(|folders| folders.folder_of(entry.key())) {
            end = Some(folder.prefix_end());
            *entry = ScanEntry::Folder(folder);
        }
    }
    entries.dedup_by(|one, other| one.key() == other.key());
    end
}

impl Call<'_> {
    pub async fn list_parts(&self, input: ListPartsInput) -> Reply<ListPartsOutput> {
        let (upload, record) = self.upload(Role::ReadOnly, &input.bucket, &input.key, &input.upload_id).await?;
        let marker = input.part_number_marker.unwrap_or(0).clamp(0, MAX_PART_NUMBER);
        let limit = list::limit(input.max_parts, MAX_ENTRIES)?;
        let listing =
            self.store.list(&self.caller, &Scan::of(upload.parts().from(&upload.part(marker + 1))), limit).await?;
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
            span = list::after(&span, folders.as_ref(), &key(&format!("{name}\0{id}")));
        }
        let (naming, limit) =
            (Naming::new(&start, &input.encoding_type)?, list::limit(input.max_uploads, MAX_ENTRIES)?);
        let bucket = self.require_bucket(&input.bucket).await?;
        let sift = |entries: &mut Vec<ScanEntry>| fold_uploads(entries, &bucket, folders.as_ref());
        let goes_on = |found: &[ScanEntry]| match found {
            [] => renew(&self.caller),
            _ => self.arrived.elapsed() < EMPTY_PAGE_AFTER,
        };
        let listing = self.store.list_sifted(&self.caller, &Scan::of(span), limit, sift, goes_on).await?;
        let last = listing.last().map(|key| naming.plain(key));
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
}
