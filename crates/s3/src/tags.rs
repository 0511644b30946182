//! An object's tags. They are one of its attributes, so whatever copies or keeps an object takes them along.

use crate::{
    call::{Call, Reply},
    conditions::conflict,
    error::{self, failed},
    once::{Target, Try},
    versions::refuse_marker,
    write::TRIES,
};
use http::{HeaderName, StatusCode};
use oncekv_access::Role;
use oncekv_large::Staged;
use oncekv_types::{Attributes, Change, Condition, FirstWrite, GivenDate, Item, Keep, Key, Outcome, VersionId};
use s3s::{S3Error, S3Response, S3Result, dto::*, s3_error};
use std::collections::BTreeMap;

/// Names the header and the attribute. Both are written like a query.
pub const TAGGING: &str = oncekv_types::TAGS;
pub const COUNT: HeaderName = HeaderName::from_static("x-amz-tagging-count");

/// Begins the answer that a receipt keeps, before a version's id.
pub const NAMES: &str = "version=";

const MAX_TAGS: usize = 10;
const MAX_KEY_CHARS: usize = 128;
const MAX_VALUE_CHARS: usize = 256;

#[derive(Default, PartialEq)]
pub struct Tags(BTreeMap<String, String>);

fn invalid(message: impl ToString) -> S3Error {
    error::custom(StatusCode::BAD_REQUEST, "InvalidTag", message)
}

fn named_id(first: FirstWrite) -> Option<String> {
    first.answer?.strip_prefix(NAMES).map(String::from)
}

impl Tags {
    pub fn new(pairs: impl IntoIterator<Item = (String, String)>) -> S3Result<Self> {
        let tags = Self::stored(pairs)?;
        match tags.text().contains(crate::is_unreadable) {
            true => Err(invalid("a tag can't have U+FFFE or U+FFFF, since XML can't")),
            false => Ok(tags),
        }
    }

    /// Release 0.7.0 took more than [`Tags::new`] does.
    fn stored(pairs: impl IntoIterator<Item = (String, String)>) -> S3Result<Self> {
        let mut tags = BTreeMap::new();
        let fits = |text: &str, most| text.chars().count() <= most && !text.contains(char::is_control);
        for (key, value) in pairs {
            if key.is_empty() || !fits(&key, MAX_KEY_CHARS) || !fits(&value, MAX_VALUE_CHARS) {
                let limits = format!("a key of 1 to {MAX_KEY_CHARS} characters and a value of up to {MAX_VALUE_CHARS}");
                return Err(invalid(format!("a tag has {limits}, with no control characters")));
            }
            if tags.insert(key, value).is_some() || tags.len() > MAX_TAGS {
                return Err(invalid(format!("an object has at most {MAX_TAGS} tags, each with a key of its own")));
            }
        }
        Ok(Self(tags))
    }

    pub fn parse(query: &str) -> S3Result<Self> {
        Self::new(oncekv_api::decode_pairs(query).map_err(invalid)?)
    }

    pub fn of_xml(tagging: Tagging) -> S3Result<Self> {
        Self::new(tagging.tag_set.into_iter().map(|it| (it.key.unwrap_or_default(), it.value.unwrap_or_default())))
    }

    /// The HTTP API may have given the attribute any text.
    pub fn of(attributes: &Attributes) -> Self {
        attributes
            .get(TAGGING)
            .and_then(|text| Self::stored(oncekv_api::decode_pairs(text).ok()?).ok())
            .unwrap_or_default()
    }

    pub fn count(&self) -> Option<usize> {
        Some(self.0.len()).filter(|count| *count > 0)
    }

    /// It escapes only what it must, since an object's attributes have little room.
    pub fn text(&self) -> String {
        let escape = |text: &str| {
            text.replace('%', "%25").replace('&', "%26").replace('=', "%3D").replace('+', "%2B").replace(' ', "+")
        };
        Vec::from_iter(self.0.iter().map(|(key, value)| format!("{}={}", escape(key), escape(value)))).join("&")
    }

    /// In place of any that they have.
    pub fn put_into(&self, attributes: &mut Attributes) {
        attributes.remove(TAGGING);
        attributes.extend(self.count().map(|_| (TAGGING.into(), self.text())));
    }
}

impl Call<'_> {
    pub async fn get_object_tagging(&self, input: GetObjectTaggingInput) -> Reply<GetObjectTaggingOutput> {
        let key = self.version_to_read(&input.bucket, &input.key, input.version_id.as_deref()).await?;
        let item = self.head(&key).await?;
        // The HTTP API and release 0.7.0 take letters that XML can't have.
        let readable = |text: String| Some(text.replace(crate::is_unreadable, "\u{fffd}"));
        let tags = Tags::of(&item.attributes).0.into_iter();
        let tags = tags.map(|(key, value)| Tag { key: readable(key), value: readable(value) });
        let version_id = self.id_of_item(&key, &item).await?;
        Ok(S3Response::new(GetObjectTaggingOutput { tag_set: tags.collect(), version_id }))
    }

    pub async fn put_object_tagging(&self, input: PutObjectTaggingInput) -> Reply<PutObjectTaggingOutput> {
        let tags = Tags::of_xml(input.tagging)?;
        let version_id = self.set_tags(&input.bucket, &input.key, input.version_id.as_deref(), tags).await?;
        Ok(S3Response::new(PutObjectTaggingOutput { version_id }))
    }

    pub async fn delete_object_tagging(&self, input: DeleteObjectTaggingInput) -> Reply<DeleteObjectTaggingOutput> {
        let version_id = self.set_tags(&input.bucket, &input.key, input.version_id.as_deref(), Tags::default()).await?;
        Ok(S3Response::new(DeleteObjectTaggingOutput { version_id }))
    }

    /// Gives the version's id.
    async fn set_tags(&self, bucket: &str, name: &str, version: Option<&str>, tags: Tags) -> S3Result<Option<String>> {
        let key = self.key(Role::ReadWrite, bucket, name)?;
        let once = self.idempotency_key_for(|| format!("tags {version:?} {}", tags.text()))?;
        let target = self.conditional_target(key, once, false);
        let set = async {
            self.require_bucket(bucket).await?;
            let id = self.asked_version(bucket, version).await?;
            self.refuse_in_copy(bucket, name).await?;
            self.retag(&target, &id.map_or(target.key.clone(), |id| target.key.at(id)), &tags).await
        };
        match set.await {
            Ok(Some(id)) => Ok(id),
            Ok(None) => {
                target.unless_refused().await?;
                Ok(target.large.receipt().await.map_err(failed)?.and_then(named_id))
            }
            Err(refusal) => target.settle(refusal).await.map(named_id),
        }
    }

    /// Puts the object again with its id and its date, as a restore would. So no rule keeps what that replaces.
    /// It gives the id for the answer, or `None` if another attempt has left a receipt.
    async fn retag(&self, target: &Target, asked: &Key, tags: &Tags) -> S3Result<Option<Option<String>>> {
        for _ in 0..TRIES {
            if target.large.receipt().await.map_err(failed)?.is_some() {
                return Ok(None);
            }
            // These bytes don't go to the client, so it must not be blamed for how long they are held.
            let found = self.store.gate.get(&*self.store.service, asked, &Default::default()).await.map_err(failed)?;
            let Some(found) = found else { return Err(self.not_found(asked).await) };
            let (item, mut attributes) = (found.item.clone(), found.item.attributes.clone());
            refuse_marker(&item)?;
            if item.replaced_unix_ms().is_some() {
                return Err(s3_error!(NotImplemented, "only the current version's tags can be changed"));
            }
            let id = self.id_of_item(&target.key, &item).await?;
            let answer = id.as_ref().map(|id| format!("{NAMES}{id}"));
            if Tags::of(&attributes) == *tags {
                if target.large.idempotency_key().is_none() {
                    return Ok(Some(id));
                }
                let mut nothing = Try::new(Change::Nothing, Condition::default());
                nothing.options.answer = answer;
                return target.write(nothing).await.map(|_| None);
            }
            tags.put_into(&mut attributes);
            if tags.count().is_some() {
                // They must leave it small enough to be copied.
                crate::attributes::for_copy(&Item { attributes: attributes.clone(), ..item.clone() })?;
                // A copy leaves some attributes out, which this write keeps.
                if !attributes.fit() {
                    return Err(s3_error!(MetadataTooLarge, "the object's attributes leave no room for these tags"));
                }
            }
            let access = &self.store.access;
            let rule_since = match item.stamped.is_some_and(|it| it.rules.is_some()) || access.has_expiries() {
                true => access.expiries().await.since_for(&target.key.name(), &item),
                false => None,
            };
            let date = GivenDate { unix_ms: item.modified_unix_ms, is_shared: item.shares_date(), rule_since };
            let is_suspended = item.id() == VersionId::Null;
            let continues = self.store.gate.format() >= oncekv_types::Format::EIGHTH;
            let keep = Keep { restores: Some(item.first_version()), is_suspended, continues, ..Keep::default() };
            let write = |value, attributes, guard| {
                let put = Change::Put { value, attributes, modified_unix_ms: Some(date), guard };
                let mut write = Try { keep: Some(keep.into()), ..Try::new(put, Condition::version(item.version)) };
                (write.options.is_tentative, write.options.answer) = (true, answer);
                self.write_object(target, write)
            };
            match Staged::same_as(found)
                .commit(attributes, write, error::is_unknown)
                .await
                .map_err(error::bad_commit)??
            {
                Outcome::Stored { .. } => return Ok(Some(id)),
                Outcome::ConditionFailed { .. } => {}
                Outcome::TooManyVersions => return Err(failed(oncekv_types::Error::TooManyVersions)),
                _ => return Ok(None),
            }
        }
        Err(conflict())
    }
}
