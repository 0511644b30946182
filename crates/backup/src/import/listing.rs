//! Lists the source's objects, each with all its versions in their true order.
//!
//! It relies on no order of keys, since some stores list folder by folder. Those may skip keys, so absence from a listing proves nothing.

use super::{
    LeftOut, persist,
    source::{Broken, Refusal, Source, etag, header},
};
use anyhow::{Context, Result, ensure};
use http::{HeaderMap, Method};
use itertools::Itertools;
use oncekv_types::{LATEST_UNIX_MS, MAX_VERSIONS, Versioning};
use serde::{Deserialize, de::IgnoredAny};
use std::{collections::BTreeMap, sync::Arc};
use time::{OffsetDateTime, format_description::well_known::Rfc3339};

pub const NULL: &str = "null";

/// A version, or a delete marker.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Listed {
    /// `None` in a bucket that has never had versioning.
    pub id: Option<String>,
    pub is_marker: bool,
    pub is_latest: bool,
    /// Its page has shown that the source lists markers in their places among the versions.
    pub is_in_place: bool,
    pub unix_ms: u64,
    /// Without its quotes.
    pub etag: String,
    pub size_bytes: u64,
}

/// Each object's name, and its versions as the source has listed them.
pub type Objects = BTreeMap<String, Vec<Listed>>;

#[derive(Deserialize)]
struct Page {
    #[serde(rename = "$value", default)]
    fields: Vec<Field>,
}

/// As a list, since the order of versions and markers matters.
#[derive(Deserialize)]
enum Field {
    Contents(Entry),
    Version(Entry),
    DeleteMarker(Entry),
    IsTruncated(bool),
    EncodingType(String),
    NextContinuationToken(String),
    NextKeyMarker(String),
    NextVersionIdMarker(String),
    Error(IgnoredAny),
    #[serde(other)]
    Other,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Entry {
    key: String,
    version_id: Option<String>,
    #[serde(default)]
    is_latest: bool,
    last_modified: String,
    #[serde(default)]
    e_tag: String,
    #[serde(default)]
    size: u64,
}

/// Where a page begins. All is empty for the first.
#[derive(Clone, Default, PartialEq)]
struct Marker {
    token: String,
    key: String,
    id: String,
}

pub async fn versioning(source: &Source) -> Result<Option<Versioning>> {
    #[derive(Deserialize)]
    struct Configuration {
        #[serde(rename = "Status", default)]
        status: String,
    }
    match source.get_xml("", &[("versioning", "")], "VersioningConfiguration").await {
        Ok(Configuration { status }) if status.is_empty() => Ok(None),
        Ok(Configuration { status }) if status == "Suspended" => Ok(Some(Versioning::Suspended)),
        Ok(_) => Ok(Some(Versioning::Enabled)),
        Err(error) if Refusal::status_of(&error) == Some(501) => Ok(None),
        Err(error) => Err(error),
    }
}

/// Also gives where the next begins, unless this is the last.
async fn page(
    source: &Source,
    has_versions: bool,
    from: &Marker,
    scope: &[(&str, &str)],
) -> Result<(Vec<(String, Listed)>, Option<Marker>)> {
    let (kind, root) =
        if has_versions { (("versions", ""), "ListVersionsResult") } else { (("list-type", "2"), "ListBucketResult") };
    let markers = [("continuation-token", &*from.token), ("key-marker", &from.key), ("version-id-marker", &from.id)];
    let query = [kind, ("encoding-type", "url")].into_iter().chain(scope.iter().copied());
    let query = Vec::from_iter(query.chain(markers.into_iter().filter(|(_, text)| !text.is_empty())));
    let read = async || {
        let Page { fields } = source.get_xml("", &query, root).await?;
        // A 200 may be followed by a failure.
        let is_whole = fields.iter().any(|it| matches!(it, Field::IsTruncated(_)))
            && !fields.iter().any(|it| matches!(it, Field::Error(_)));
        ensure!(is_whole, Broken("a page of its listing has an error, or doesn't say whether more follow".into()));
        Ok(fields)
    };
    let fields = persist(read).await?;
    let is_escaped = fields.iter().any(|field| matches!(field, Field::EncodingType(kind) if kind == "url"));
    let name = |text: String| match is_escaped {
        true => oncekv_api::decode_text(&text.replace('+', " ")).with_context(|| format!("the source lists {text:?}")),
        false => Ok(text),
    };
    let kinds = fields.iter().filter(|it| matches!(it, Field::Version(_) | Field::DeleteMarker(_)));
    let is_in_place = kinds.map(std::mem::discriminant).dedup().count() > 2;
    let (mut entries, mut next, mut is_truncated) = (Vec::new(), Marker::default(), false);
    for field in fields {
        let is_marker = matches!(field, Field::DeleteMarker(_));
        match field {
            Field::Contents(entry) | Field::Version(entry) | Field::DeleteMarker(entry) => {
                let Entry { key, version_id, is_latest, last_modified, e_tag, size: size_bytes } = entry;
                let date = OffsetDateTime::parse(&last_modified, &Rfc3339);
                let date = date.with_context(|| format!("the source dates {key:?} {last_modified:?}"))?;
                let unix_ms = (date.unix_timestamp_nanos() / 1_000_000).clamp(0, LATEST_UNIX_MS.into()) as u64;
                let id = has_versions.then(|| version_id.filter(|id| !id.is_empty()).unwrap_or(NULL.into()));
                let (etag, size_bytes) =
                    if is_marker { Default::default() } else { (e_tag.trim_matches('"').into(), size_bytes) };
                let is_latest = is_latest || !has_versions;
                entries.push((name(key)?, Listed { id, is_marker, is_latest, is_in_place, unix_ms, etag, size_bytes }));
            }
            Field::IsTruncated(is) => is_truncated = is,
            Field::NextContinuationToken(token) => next.token = token,
            Field::NextKeyMarker(key) => next.key = name(key)?,
            Field::NextVersionIdMarker(id) => next.id = id,
            Field::EncodingType(_) | Field::Error(_) | Field::Other => {}
        }
    }
    ensure!(!is_truncated || (next != *from && next != Marker::default()), "the source's listing does not advance");
    Ok((entries, is_truncated.then_some(next)))
}

pub struct Listing {
    source: Arc<Source>,
    has_versions: bool,
    /// It has only names that begin so, and have no further slash.
    near: Option<String>,
    from: Marker,
    /// The objects with which the last page may have ended. One may have more versions.
    unfinished: Objects,
}

impl Listing {
    pub fn new(source: Arc<Source>, has_versions: bool) -> Self {
        Self { source, has_versions, near: None, from: Marker::default(), unfinished: Objects::new() }
    }

    /// Also gives the rest, if there is any.
    pub async fn next(self) -> Result<(Objects, Option<Self>)> {
        let near = self.near.iter().flat_map(|name| [("prefix", &**name), ("delimiter", "/")]);
        let scope = Vec::from_iter(near.chain([("max-keys", "1000")]));
        let (entries, next) = page(&self.source, self.has_versions, &self.from, &scope).await?;
        // MinIO adds notes of its own to the next page's marker, so that does not name the object.
        let (mut objects, mut last_of_kind) = (self.unfinished, BTreeMap::new());
        if entries.is_empty()
            && let Some(from) = next
        {
            return Ok((Objects::new(), Some(Self { unfinished: objects, from, ..self })));
        }
        for (name, listed) in entries {
            last_of_kind.insert(listed.is_marker, name.clone());
            let versions = objects.entry(name).or_default();
            versions.extend((versions.len() <= MAX_VERSIONS).then_some(listed));
        }
        let unfinished = last_of_kind.values().filter_map(|name| objects.remove_entry(name));
        let rest = next.map(|from| Self { unfinished: unfinished.collect(), from, ..self });
        Ok((objects, rest))
    }
}

/// The versions of an object that a listing has lacked. There are none only if the source says that it has no such object.
pub async fn ask_for(source: &Arc<Source>, has_versions: bool, name: &str) -> Result<Vec<Listed>> {
    let (mut page, mut rest) =
        Listing { near: Some(name.into()), ..Listing::new(source.clone(), has_versions) }.next().await?;
    // Its versions come before longer names, and may fill pages.
    while let Some(more) = rest.filter(|rest| rest.unfinished.contains_key(name)) {
        (page, rest) = more.next().await?;
    }
    if let Some(versions) = page.remove(name) {
        return Ok(versions);
    }
    let Some(found) = persist(|| head(source, name)).await? else { return Ok(Vec::new()) };
    // SeaweedFS answers so for any folder, though it is no object. With versioning it needs no slash for that.
    let folder = format!("{name}/");
    let is_folder = ["", "0"].contains(&header(&found, "content-length"))
        && (name.ends_with('/') || (etag(&found).is_empty() && persist(|| head(source, &folder)).await?.is_some()));
    ensure!(is_folder, LeftOut::new("the source has it, but doesn't list its versions"));
    Ok(Vec::new())
}

/// `None` if there is no such object, as for a marker.
async fn head(source: &Source, name: &str) -> Result<Option<HeaderMap>> {
    match source.send(Method::HEAD, name, &[], HeaderMap::new()).await {
        Err(error) if Refusal::status_of(&error) == Some(404) => Ok(None),
        answer => Ok(Some(answer?.into_parts().0.headers)),
    }
}

/// The oldest first.
///
/// Some stores list a page's markers apart from its versions, and date both in whole seconds. Where the dates leave a doubt, this
/// asks what follows each marker.
pub async fn in_order(source: &Source, name: &str, mut all: Vec<Listed>) -> Result<Vec<Listed>> {
    const UNCLEAR: &str = "the order of its versions is unclear; they may be changing";
    ensure!(all.len() <= MAX_VERSIONS, LeftOut::new("it has over 10,000 versions"));
    let is_clear = |newer: &Listed, older: &Listed| newer.is_marker == older.is_marker || newer.unix_ms > older.unix_ms;
    if !all.iter().all(|it| it.is_in_place) && !all.is_sorted_by(is_clear) {
        let markers = Vec::from_iter(all.extract_if(.., |it| it.is_marker));
        for marker in markers.into_iter().rev() {
            let from = Marker { key: name.into(), id: marker.id.clone().unwrap_or_default(), ..Marker::default() };
            let place = match page(source, true, &from, &[("prefix", name), ("max-keys", "1")])
                .await?
                .0
                .first()
                .filter(|(key, _)| key == name)
            {
                Some((_, older)) => all.iter().position(|it| it.id == older.id).ok_or(LeftOut::new(UNCLEAR))?,
                None => all.len(),
            };
            all.insert(place, marker);
        }
        let fits_dates =
            |newer: &Listed, older: &Listed| newer.is_marker == older.is_marker || newer.unix_ms >= older.unix_ms;
        ensure!(all.is_sorted_by(fits_dates), LeftOut::new(UNCLEAR));
    }
    // SeaweedFS also calls a null version the latest.
    let [newest, older @ ..] = &all[..] else { return Ok(all) };
    let is_latest = newest.is_latest
        && (!older.iter().any(|it| it.is_latest)
            || persist(|| head(source, name)).await?.map(|head| etag(&head).to_owned())
                == (!newest.is_marker).then(|| newest.etag.clone()));
    ensure!(is_latest && all.iter().map(|it| &it.id).all_unique(), LeftOut::new(UNCLEAR));
    all.reverse();
    Ok(all)
}
