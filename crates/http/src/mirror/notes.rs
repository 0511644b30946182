//! Keeps a mirror's notes at its target, under keys that no client can name.

use crate::{
    Api, Call,
    body::{self, Reply},
    conditions,
    copy::WhilePlanned,
    failure::Failure,
    note_names, receive,
};
use oncekv_api::mirror::{Content, Noted, Notes, Plan, Progress, WriteNote};
use oncekv_gate::{Batch, Start, Upload};
use oncekv_service::{Request, Response, Service};
use oncekv_types::{
    Change, Condition, Error, GivenDate, Item, Key, Limit, MAX_VALUE_BYTES, Outcome, Scan, ScanEntry, Space, Span,
    Value, Write,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// They lie together, so that the metrics find all mirrors.
const PLANS: &str = "mirror/plan/";
/// An outage of the mirrors' notes must not hold up the figures that tell of it.
pub(crate) const MIRRORS_WITHIN: Duration = Duration::from_secs(2);
/// A cluster's id is far shorter.
const MAX_ID_BYTES: usize = 128;
/// The note of records, and those of as many parts as a mirror makes. A prefix that has more gets no listing.
const MAX_NOTES_BYTES: usize = MAX_VALUE_BYTES + (8 << 20);
/// What a note takes in memory, beside its text.
const NOTE_BYTES: usize = 512;

fn plan_key(name: &str) -> Key {
    Key::new(Space::Internal, &format!("{PLANS}{name}"))
}

fn other_key(name: &str, note: &str) -> Key {
    Key::new(Space::Internal, &format!("mirror/{name}/{note}"))
}

fn noted(item: &Item) -> Noted {
    Noted { version: item.version.to_string(), unix_ms: item.modified_unix_ms }
}

fn parse(text: &[u8]) -> Result<Content, Error> {
    serde_json::from_slice(text).map_err(|_| Error::Unreadable)
}

fn parse_plan(value: &Value) -> Result<Plan, Error> {
    if let Content::Plan(plan) = parse(value.bytes())? { Ok(plan) } else { Err(Error::Unreadable) }
}

async fn plan_named(call: &Call, name: &str) -> Result<Option<(Plan, Noted)>, Error> {
    match call.service.call(Request::Get { key: plan_key(name), value: true }).await? {
        Response::Found { item, value: Some(value) } => Ok(Some((parse_plan(&value)?, noted(&item)))),
        _ => Ok(None),
    }
}

impl Api {
    /// It fails, now or at a later call, unless the prefix's plan has this version.
    pub(super) async fn while_planned(
        &self,
        call: &Call,
        prefix: &str,
        version: String,
    ) -> Result<Arc<dyn Service>, Failure> {
        call.grant.require_span(call.route.role, &crate::query::span_of(prefix, "", ""))?;
        let name = self.name_of(call, prefix).await?;
        if plan_named(call, &name).await?.is_none_or(|(_, noted)| noted.version != version) {
            return Err(conditions::failed(None));
        }
        Ok(Arc::new(WhilePlanned { service: call.service.clone(), plan: plan_key(&name), version }))
    }

    /// What the keys of the prefix's notes have in its place. A mirror that began before format 6 keeps its old name, which its
    /// plan shows to be its own.
    async fn name_of(&self, call: &Call, prefix: &str) -> Result<String, Failure> {
        let old = note_names::old_name(prefix);
        match plan_named(call, &old).await? {
            Some((plan, _)) if plan.prefix == prefix => Ok(old),
            _ => Ok(note_names::name(prefix)),
        }
    }

    /// The id of its source, if such a mirror copies the prefix here.
    pub(crate) async fn earlier_source(&self, call: &Call, prefix: &str) -> Result<Option<u128>, Failure> {
        let plan = plan_named(call, &self.name_of(call, prefix).await?).await?.filter(|(plan, _)| !plan.is_promoted);
        Ok(plan.and_then(|(plan, _)| u128::from_str_radix(&plan.source, 16).ok()))
    }

    /// Its processes take the prefix for promoted. A fence must follow.
    pub(crate) async fn end_earlier_mirror(&self, call: &Call, prefix: &str) -> Result<(), Failure> {
        let name = self.name_of(call, prefix).await?;
        let Some((plan, _)) = plan_named(call, &name).await?.filter(|(plan, _)| !plan.is_promoted) else {
            return Ok(());
        };
        let value = serde_json::to_vec(&Content::Plan(Plan { is_promoted: true, ..plan })).expect("it has text keys");
        let put = Change::Put {
            value: Value::new(value.into()),
            attributes: Default::default(),
            modified_unix_ms: None,
            guard: None,
        };
        Ok(call.service.call(Request::Write(Write::new(plan_key(&name), put, Condition::default()))).await.map(drop)?)
    }

    pub(crate) async fn list_notes(&self, mut call: Call) -> Result<Reply, Failure> {
        let prefix = call.only_prefix()?;
        let list = async || {
            let mut overlapping = BTreeSet::new();
            self.each_running_plan(&call, |other| {
                if other.prefix != prefix && (other.prefix.starts_with(&prefix) || prefix.starts_with(&other.prefix)) {
                    overlapping.insert(other.source);
                }
            })
            .await?;
            Ok(Notes { overlapping: Vec::from_iter(overlapping), ..self.notes(&call, &prefix).await? })
        };
        self.counted_json(&call, list).await
    }

    /// Of each prefix that is being mirrored here, and that the caller may read. One whose notes can't be read in time is infinitely far behind.
    pub(crate) async fn mirrors(&self, call: &Call) -> Vec<(String, Progress)> {
        let mut known = BTreeMap::new();
        let is_allowed = |prefix: &String| prefix.starts_with(&call.grant.prefix);
        let read = async {
            let mut prefixes = BTreeSet::new();
            self.each_running_plan(call, |plan| _ = prefixes.insert(plan.prefix)).await?;
            self.mirrored.lock().expect("nothing panics under this lock").clone_from(&prefixes);
            prefixes.retain(is_allowed);
            for prefix in prefixes {
                let progress = self.notes(call, &prefix).await.ok().and_then(|notes| notes.progress());
                known.extend(progress.map(|progress| (prefix, progress)));
            }
            Ok::<_, Error>(())
        };
        let _the_rest_are_unknown = tokio::time::timeout(MIRRORS_WITHIN, read).await;
        let unknown = Progress { lag_seconds: f64::INFINITY, ..Progress::default() };
        let prefixes = self.mirrored.lock().expect("nothing panics under this lock").clone();
        prefixes.into_iter().filter(is_allowed).map(|it| (it.clone(), known.remove(&it).unwrap_or(unknown))).collect()
    }

    async fn notes(&self, call: &Call, prefix: &str) -> Result<Notes, Failure> {
        let name = self.name_of(call, prefix).await?;
        let plan = plan_named(call, &name).await?.filter(|(plan, _)| plan.prefix == prefix);
        // They stay text, and counted, for as long as this may wait.
        let (mut texts, mut bytes) = (Vec::new(), 0);
        self.each_note(call, other_key(&name, ""), |batch, item, value| {
            texts.push((batch.hold(value.bytes().clone()), noted(item)));
            bytes += value.bytes().len() + NOTE_BYTES;
            if bytes <= MAX_NOTES_BYTES { Ok(()) } else { Err(Error::Overloaded(Limit::Memory)) }
        })
        .await?;
        let notes = texts.into_iter().map(|(text, noted)| Ok((parse(&text)?, noted)));
        let notes =
            notes.chain(plan.map(|(plan, noted)| Ok((Content::Plan(plan), noted)))).collect::<Result<_, Error>>()?;
        let cluster = format!("{:032x}", self.service.cluster_id().unwrap_or_default());
        Ok(Notes { cluster, now_unix_ms: self.gate.cluster_time(self.service.now()).0, notes, overlapping: Vec::new() })
    }

    /// Release 0.5.0 took plans that name no cluster. Those are passed over.
    async fn each_running_plan(&self, call: &Call, mut take: impl FnMut(Plan)) -> Result<(), Error> {
        self.each_note(call, plan_key(""), |_, _, value| {
            let plan = parse_plan(value)?;
            if !plan.is_promoted && plan.source.len() <= MAX_ID_BYTES {
                take(plan);
            }
            Ok(())
        })
        .await
    }

    pub(crate) async fn each_note(
        &self,
        call: &Call,
        under: Key,
        mut take: impl FnMut(&Batch, &Item, &Value) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let start = Start::New(Scan::of(Span::prefix(under)));
        let mut pages = self.gate.scan(&call.service, call.caller(), start, true, None).await?;
        while let Some(batch) = pages.next().await? {
            for entry in &batch.entries {
                let ScanEntry::Item { item, value: Some(value), .. } = entry else { panic!("{entry:?} is no note") };
                take(&batch, item, value)?;
            }
        }
        Ok(())
    }

    pub(crate) async fn write_note(&self, mut call: Call, upload: Upload) -> Result<Reply, Failure> {
        let prefix = call.only_prefix()?;
        let name = self.name_of(&call, &prefix).await?;
        let (body, _reservation) = self.receive(&call, upload).await?;
        let WriteNote { content, replaces, plan, deletes } = receive::json(&body)?;
        let key = match &content {
            Content::Plan(plan) => {
                Some(plan_key(&name)).filter(|_| plan.prefix == prefix && plan.source.len() <= MAX_ID_BYTES)
            }
            other => Some(other_key(&name, &other.name())).filter(Key::could_be_stored),
        };
        let value = Value::new(serde_json::to_vec(&content).expect("it has text keys").into());
        let key = key.filter(|_| value.bytes().len() <= MAX_VALUE_BYTES);
        let key = key.ok_or_else(|| Failure::bad("bad_body", "this is no note for that prefix"))?;
        if let Content::Plan(plan) = &content {
            call.caller().remark(if plan.is_promoted { "promote" } else { "begin" }.into());
        }
        let promotes = matches!(&content, Content::Plan(plan) if plan.is_promoted);
        drop((body, content));
        let replaces =
            replaces.map(|text| text.parse()).transpose().map_err(|error| Failure::bad("bad_body", error))?;
        if plan.is_some() && plan != plan_named(&call, &name).await?.map(|(_, noted)| noted.version) {
            return Err(conditions::failed(None));
        }
        let unix_ms = self.gate.cluster_time(self.service.now()).0;
        let put = Change::Put {
            value,
            attributes: Default::default(),
            modified_unix_ms: Some(GivenDate::new(unix_ms)),
            guard: None,
        };
        let write = Write::new(
            key,
            if deletes { Change::Delete } else { put },
            replaces.map_or_else(Condition::absent, Condition::version),
        );
        let written = call.service.call(Request::Write(write)).await?;
        // Also if that has failed, since an earlier try may have ended just here.
        if promotes {
            self.fence_records(&call).await.map_err(|_| Error::OutcomeUnknown)?;
        }
        match written {
            Response::Written(Outcome::Stored { version, .. }) => {
                Ok(body::json(&Noted { version: version.to_string(), unix_ms }))
            }
            Response::Written(Outcome::Deleted) => Ok(body::json(&Noted { version: String::new(), unix_ms })),
            _ => Err(conditions::failed(None)),
        }
    }
}
