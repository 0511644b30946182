//! Keeps a copy's [notes](oncekv_api::copy::Note), under keys that no client can name.

use super::{RECORDS, earlier, records};
use crate::{
    Api, Call,
    body::{self, Reply},
    conditions,
    failure::Failure,
    note_names,
};
use futures_util::future::{BoxFuture, join_all};
use oncekv_api::copy::{MAX_NAME_BYTES, Notes, Origin, PLAN, Progress, Records, StoredNote, StoredNotes};
use oncekv_gate::{Rest, Start, Upload};
use oncekv_service::{Answer, Request, Response, Service};
use oncekv_types::{
    Change, Condition, Error, GivenDate, Key, Limit, Outcome, Scan, ScanEntry, Space, Span, Value, Version, Write,
};
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;

/// An outage of the notes must not hold up the figures that tell of it.
const PROGRESS_WITHIN: Duration = Duration::from_secs(2);
/// Those of as many parts as a mirror makes. A prefix that has more gets no listing.
const MAX_NOTES_BYTES: usize = 24 << 20;
/// What a note takes in memory, beside its bytes.
const NOTE_BYTES: usize = 512;

fn note_key(prefix: &str, name: &str) -> Key {
    Key::new(Space::Internal, &format!("copy/{}/{name}", note_names::name(prefix)))
}

/// The store, for a change of a table. It checks the plan between the table's read and its conditional write.
struct WhilePlanned {
    service: Arc<dyn Service>,
    plan: Key,
    version: String,
}

impl WhilePlanned {
    async fn holds(service: &dyn Service, plan: Key, version: &str) -> Result<bool, Error> {
        let found = service.call(Request::Get { key: plan, value: false }).await?;
        Ok(matches!(found, Response::Found { item, .. } if item.version.to_string() == version))
    }
}

impl Service for WhilePlanned {
    fn call(&self, request: Request) -> BoxFuture<'static, Answer> {
        let (service, plan, version) = (self.service.clone(), self.plan.clone(), self.version.clone());
        Box::pin(async move {
            match Self::holds(&*service, plan, &version).await? {
                true => service.call(request).await,
                false => Err(Error::Unavailable),
            }
        })
    }
}

impl Api {
    /// It fails, now or at a later call, unless the prefix's plan has this version.
    pub(super) async fn while_plan_is(
        &self,
        call: &Call,
        prefix: &str,
        version: String,
    ) -> Result<Arc<dyn Service>, Failure> {
        let plan = note_key(prefix, PLAN);
        if !WhilePlanned::holds(&*call.service, plan.clone(), &version).await? {
            return Err(conditions::failed(None));
        }
        Ok(Arc::new(WhilePlanned { service: call.service.clone(), plan, version }))
    }

    pub(crate) async fn list_copy_notes(&self, mut call: Call) -> Result<Reply, Failure> {
        let prefix = call.only_prefix()?;
        let make = async || Ok::<_, Failure>(Records::of(&self.copy_notes(&call, &prefix).await?).into());
        let (bytes, share) = self.gate.counted(call.caller(), make, bytes::Bytes::len).await?;
        Ok(body::text(RECORDS, share.into_iter().fold(bytes, |bytes, share| share.hold(bytes))))
    }

    /// A copy installs a seal range by range. So a reader's cut is whole only if this is the same before and after, and not `None`.
    /// The caller need not be allowed all keys of those copies.
    pub(crate) async fn list_installed_seals(&self, mut call: Call) -> Result<Reply, Failure> {
        let (copies, promotions) = self.access.copies_overlapping(&call.only_prefix()?).await?;
        // One may begin and end between two calls.
        let mut seals = vec![Some(promotions)];
        for prefix in &copies {
            let notes = Notes::decode(self.copy_notes(&call, prefix).await?).map_err(|_| Error::Unreadable)?;
            seals.push(notes.installed_seal());
        }
        Ok(records(Records::of(&Option::<Vec<u64>>::from_iter(seals))))
    }

    /// Of each copy that a mirror keeps here, and that the caller may read. One whose notes can't be read in time is infinitely far behind.
    pub(crate) async fn mirrored_copies(&self, call: &Call) -> Vec<(String, Progress)> {
        let progress = async |prefix: String| {
            let stored = timeout(PROGRESS_WITHIN, self.copy_notes(call, &prefix)).await.ok().and_then(Result::ok);
            let progress = match stored.and_then(|stored| Notes::decode(stored).ok()) {
                Some(notes) => notes.progress().filter(|_| notes.plan().is_some_and(|plan| !plan.state.has_ended()))?,
                None => Progress::UNKNOWN,
            };
            Some((prefix, progress))
        };
        let prefixes = self.access.known_copies().into_keys().filter(|prefix| prefix.starts_with(&call.grant.prefix));
        join_all(prefixes.map(progress)).await.into_iter().flatten().collect()
    }

    async fn copy_notes(&self, call: &Call, prefix: &str) -> Result<StoredNotes, Failure> {
        let now_unix_ms = self.gate.cluster_time(self.service.now()).0;
        let scan = Scan::of(Span::prefix(note_key(prefix, "")));
        let mut pages = self.gate.scan(&call.service, call.caller(), Start::Changes(scan, None), true, None).await?;
        let (mut notes, mut bytes, mut has_plan) = (Vec::new(), 0, false);
        while let Some(batch) = pages.next().await? {
            for entry in &batch.entries {
                let ScanEntry::Item { key, item, value: Some(value) } = entry else { panic!("{entry:?} is no note") };
                let (version, unix_ms) = (item.version, item.modified_unix_ms);
                notes.push(StoredNote { bytes: batch.hold(value.bytes().clone()), version, unix_ms });
                has_plan |= *key == note_key(prefix, PLAN);
                bytes += value.bytes().len() + NOTE_BYTES;
            }
            if bytes > MAX_NOTES_BYTES {
                return Err(Error::Overloaded(Limit::Memory).into());
            }
        }
        let Rest::Point(point) = pages.rest().await? else { panic!("a scan of changes ended without a point") };
        let origin = |id: u128| Origin::Cluster(id.to_be_bytes());
        let earlier_source = if has_plan { None } else { earlier::source(call, prefix).await?.map(origin) };
        let cluster = origin(self.service.cluster_id().unwrap_or_default());
        let overlaps = |other: &String| other != prefix && (other.starts_with(prefix) || prefix.starts_with(other));
        let overlaps_copy = self.access.known_copies().keys().any(overlaps);
        Ok(StoredNotes { cluster, now_unix_ms, eras: point.eras(), notes, earlier_source, overlaps_copy })
    }

    /// An empty body deletes the note. It answers with the new version, or 412.
    pub(crate) async fn write_copy_note(&self, mut call: Call, upload: Upload) -> Result<Reply, Failure> {
        let name = call.query.text("name").filter(|name| name.len() <= MAX_NAME_BYTES);
        let name = name.ok_or_else(|| crate::query::bad_query("a note has a short `name`"))?;
        let replaces = call.query.parsed::<Version>("replaces", "a version")?;
        let prefix = call.only_prefix()?;
        if name == PLAN && replaces.is_none() {
            earlier::end(&call, &prefix).await?;
        }
        let key = note_key(&prefix, &name);
        let (bytes, _reservation) = self.receive(&call, upload).await?;
        let modified_unix_ms = Some(GivenDate::new(self.gate.cluster_time(self.service.now()).0));
        let change = match bytes.is_empty() {
            true => Change::Delete,
            false => {
                Change::Put { value: Value::new(bytes), attributes: Default::default(), modified_unix_ms, guard: None }
            }
        };
        let write = Write::new(key, change, replaces.map_or_else(Condition::absent, Condition::version));
        match call.service.call(Request::Write(write)).await? {
            Response::Written(Outcome::Stored { version, .. }) => Ok(records(Records::of(&version))),
            Response::Written(Outcome::Deleted) => Ok(records(Records::of(&Version::default()))),
            _ => Err(conditions::failed(None)),
        }
    }
}
