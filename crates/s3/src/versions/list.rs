//! `ListObjectVersions`. Until a bucket has versioning, each object has one version, whose id is `null`.

use super::text;
use crate::{
    attributes::{etag, timestamp},
    call::{Call, Reply},
    list::{MAX_ENTRIES, Naming, after, folders, limit, owner},
};
use oncekv_access::Role;
use oncekv_types::{Item, Key, Scan, ScanEntry, Space, VersionId};
use s3s::{S3Result, dto::*, s3_error};
use std::collections::BTreeSet;

impl Call<'_> {
    pub async fn list_object_versions(&self, input: ListObjectVersionsInput) -> Reply<ListObjectVersionsOutput> {
        let (start, prefix) = (format!("{}/", input.bucket), input.prefix.clone().unwrap_or_default());
        let objects = self.objects(Role::ReadOnly, &input.bucket, &prefix).await?;
        let (naming, versions) =
            (Naming::new(&start, &input.encoding_type)?, self.versioning(&input.bucket).await?.is_some());
        let folders = folders(&format!("{start}{prefix}"), &input.delimiter);
        let marker = Key::new(Space::User, &format!("{start}{}", input.key_marker.as_deref().unwrap_or_default()));
        let later_keys = after(&objects, folders.as_ref(), &marker, versions);
        let find_place = async || {
            S3Result::<_>::Ok(
                self.place_within(&marker, &input)
                    .await?
                    .filter(|_| versions && later_keys.start == marker.successor()),
            )
        };
        let mut place = find_place().await?;
        let listing = loop {
            let span = place.as_ref().map_or_else(|| later_keys.clone(), |from| objects.from(from));
            let scan = Scan { span, folders: folders.clone(), versions };
            let listing = self.store.list_for(&self.caller, scan, limit(input.max_keys, MAX_ENTRIES)?).await?;
            // If the marker's version has been deleted meanwhile, an older one may have become current, and so moved before that place.
            match find_place().await? {
                now if now == place => break listing,
                now => place = now,
            }
        };
        let mut begun = BTreeSet::from_iter(place.filter(|from| *from != marker).map(|_| &marker));

        // Unlike `null`, this passes to no other version, so the next page can go by it.
        let lasting_id = |item: &Item| if versions { VersionId::Named(item.first_version()) } else { VersionId::Null };
        let (mut stored, mut markers, mut with_null) = (Vec::new(), Vec::new(), BTreeSet::new());
        for (key, item) in listing.items().filter(|(key, _)| objects.contains(key)) {
            let version_id = Some(text(match item.id() == VersionId::Null && with_null.insert(key) {
                true if *key <= marker => self.shown_id(key, item).await?,
                true => VersionId::Null,
                false => lasting_id(item),
            }));
            let is_latest = Some(match item.is_marker() {
                _ if !begun.insert(key) => false,
                // Keys that go on from it with a zero byte lie before its history, so an earlier page may have had its value.
                true if *key < marker => self.store.head(key).await?.is_none(),
                true => true,
                false => item.replaced_unix_ms().is_none(),
            });
            let (key, last_modified) = (Some(naming.encode(naming.plain(key))), timestamp(item.modified_unix_ms));
            match item.is_marker() {
                true => markers.push(DeleteMarkerEntry { is_latest, key, last_modified, owner: owner(), version_id }),
                false => stored.push(ObjectVersion {
                    is_latest,
                    key,
                    last_modified,
                    owner: owner(),
                    version_id,
                    e_tag: Some(etag(item)),
                    size: Some(oncekv_large::size_bytes(item) as i64),
                    storage_class: Some(ObjectVersionStorageClass::from_static(ObjectVersionStorageClass::STANDARD)),
                    ..Default::default()
                }),
            }
        }
        let next_version_id_marker = match listing.entries.last().filter(|_| listing.more) {
            Some(ScanEntry::Item { item, .. }) => Some(text(lasting_id(item))),
            _ => None,
        };
        Ok(listing.answer(ListObjectVersionsOutput {
            name: Some(input.bucket),
            prefix: Some(naming.encode(prefix)),
            delimiter: input.delimiter.filter(|text| !text.is_empty()).map(|text| naming.encode(text)),
            key_marker: Some(naming.encode(input.key_marker.unwrap_or_default())),
            version_id_marker: Some(input.version_id_marker.unwrap_or_default()),
            max_keys: input.max_keys.or(Some(MAX_ENTRIES as i32)),
            encoding_type: input.encoding_type,
            versions: Some(stored),
            delete_markers: Some(markers),
            common_prefixes: naming.folders(&listing),
            is_truncated: Some(listing.more),
            next_key_marker: listing.last().map(|key| naming.encode(naming.plain(key))),
            next_version_id_marker,
            request_charged: None,
        }))
    }

    /// Where the listing goes on among the versions of its marker's key. Tools delete each page before they ask for the
    /// next, so if the version is gone, the key begins again.
    async fn place_within(&self, marker: &Key, input: &ListObjectVersionsInput) -> S3Result<Option<Key>> {
        let text = input.version_id_marker.as_deref().filter(|text| !text.is_empty());
        let has_key = input.key_marker.as_ref().is_some_and(|name| !name.is_empty());
        Ok(match self.asked_version(&input.bucket, text).await? {
            Some(_) if !has_key => return Err(s3_error!(InvalidArgument, "a version id marker needs a key marker")),
            Some(id) if marker.could_be_stored() && self.grant.span().contains(marker) => Some(
                self.store.head(&marker.at(id)).await?.map_or(marker.clone(), |item| item.position(marker).successor()),
            ),
            _ => has_key.then(|| marker.history().end),
        })
    }
}
