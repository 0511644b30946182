//! `ListObjectVersions`. Until a bucket has versioning, each object has one version, whose id is `null`.

use super::text;
use crate::{
    attributes::{etag, timestamp},
    call::{Call, Reply},
    list::{MAX_ENTRIES, Naming, after, folders, limit, owner},
};
use futures_util::future::try_join;
use oncekv_access::Role;
use oncekv_types::{Folders, Item, Key, Scan, ScanEntry, Space, Span, VersionId};
use s3s::{S3Result, dto::*, s3_error};
use std::collections::BTreeSet;

/// Where a page begins among the versions of its marker's key.
#[derive(PartialEq)]
enum Place {
    /// Tools delete each page before they ask for the next, so if the marker's version is gone, the key begins again.
    BeforeAll,
    After {
        version: Box<Item>,
        /// The key's `null` version, if that comes later. Other unnamed ones go by their ids.
        null: Option<Box<Item>>,
    },
    AfterAll,
}

/// The scan for a page of a bucket with versioning.
fn scan_from(objects: &Span, folders: Option<&Folders>, marker: &Key, place: &Place) -> Scan {
    let start = match place {
        Place::BeforeAll => marker.clone(),
        Place::After { version, .. } => marker.kept_before(version.kept_order()),
        Place::AfterAll => after(objects, folders, marker).start,
    };
    Scan::of_histories(objects.from(&start))
}

impl Call<'_> {
    pub async fn list_object_versions(&self, input: ListObjectVersionsInput) -> Reply<ListObjectVersionsOutput> {
        let (start, prefix) = (format!("{}/", input.bucket), input.prefix.clone().unwrap_or_default());
        let objects = self.objects(Role::ReadOnly, &input.bucket, &prefix).await?;
        let (naming, versions) =
            (Naming::new(&start, &input.encoding_type)?, self.versioning(&input.bucket).await?.is_some());
        let folders = folders(&format!("{start}{prefix}"), &input.delimiter);
        let marker = Key::new(Space::User, &format!("{start}{}", input.key_marker.as_deref().unwrap_or_default()));
        let is_in_folder = folders.as_ref().is_some_and(|folders| folders.folder_of(&marker).is_some());
        let is_listed = versions && marker.could_be_stored() && objects.contains(&marker) && !is_in_folder;
        let id = self.marked_version(&input).await?.filter(|_| is_listed);
        let (most, mut place) = (limit(input.max_keys, MAX_ENTRIES)?, self.place_within(&marker, id).await?);
        let listing = loop {
            let scan = match versions {
                true => scan_from(&objects, folders.as_ref(), &marker, &place),
                false => Scan::of(after(&objects, folders.as_ref(), &marker)),
            };
            let scan = Scan { folders: folders.clone(), ..scan };
            let listing = self.store.list_objects_and_versions(&self.caller, &scan, &objects, most).await?;
            // If the marker's version has been deleted meanwhile, an older one may have become current, and so moved before that place.
            match self.place_within(&marker, id).await? {
                now if now == place => break listing,
                now => place = now,
            }
        };
        let mut begun = BTreeSet::from_iter((place != Place::BeforeAll).then_some(&marker));

        // Unlike `null`, this passes to no other version, so the next page can go by it.
        let lasting_id = |item: &Item| if versions { VersionId::Named(item.first_version()) } else { VersionId::Null };
        let (mut stored, mut markers, mut with_null) = (Vec::new(), Vec::new(), BTreeSet::new());
        for (key, item) in listing.items() {
            let version_id = Some(text(match &place {
                _ if item.id() != VersionId::Null || !with_null.insert(key) => lasting_id(item),
                Place::After { null: None, .. } if *key == marker => lasting_id(item),
                _ => VersionId::Null,
            }));
            let is_latest = Some(match item.is_marker() {
                _ if !begun.insert(key) => false,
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

    async fn marked_version(&self, input: &ListObjectVersionsInput) -> S3Result<Option<VersionId>> {
        let text = input.version_id_marker.as_deref().filter(|text| !text.is_empty());
        let id = self.asked_version(&input.bucket, text).await?;
        if id.is_some() && input.key_marker.as_ref().is_none_or(String::is_empty) {
            return Err(s3_error!(InvalidArgument, "a version id marker needs a key marker"));
        }
        Ok(id)
    }

    /// A value that is brought back gets a new version. So a place that is found twice has held in between.
    async fn place_within(&self, marker: &Key, id: Option<VersionId>) -> S3Result<Place> {
        let Some(id) = id else { return Ok(Place::AfterAll) };
        let (version, null) =
            try_join(self.store.head(&marker.at(id)), self.store.head(&marker.at(VersionId::Null))).await?;
        Ok(version.map_or(Place::BeforeAll, |version| {
            let null = null.filter(|null| null.position(marker) > version.position(marker));
            Place::After { version: version.into(), null: null.map(Box::new) }
        }))
    }
}
