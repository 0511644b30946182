//! Keeps a mirror's notes at its target, under keys that no client can name.

use crate::{
    Api, Call,
    body::{self, Reply},
    conditions,
    failure::Failure,
};
use oncekv_access::Role;
use oncekv_api::mirror::{Content, Noted, Notes, Plan, Progress, WriteNote};
use oncekv_gate::{Start, Upload};
use oncekv_service::{Request, Response};
use oncekv_types::{
    Change, Condition, Error, GivenDate, Key, Outcome, Scan, ScanEntry, Space, Span, Value, Write, checksum,
};

/// They lie together, so that the metrics find all mirrors.
const PLANS: &str = "mirror/plan/";

fn plan_key(prefix: &str) -> Key {
    Key::new(Space::Internal, &format!("{PLANS}{:016x}", checksum(prefix.as_bytes())))
}

fn other_key(prefix: &str, name: &str) -> Key {
    Key::new(Space::Internal, &format!("mirror/{:016x}/{name}", checksum(prefix.as_bytes())))
}

fn prefix(call: &mut Call, role: Role) -> Result<String, Failure> {
    let prefix = call.query.bound("prefix")?;
    call.query.finish()?;
    call.grant.require_span(role, &Span::prefix(Key::new(Space::User, &prefix)))?;
    Ok(prefix)
}

fn unix_ms(call: &Call) -> u64 {
    call.arrived.duration_since(std::time::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

impl Api {
    pub(super) async fn list_notes(&self, mut call: Call) -> Result<Reply, Failure> {
        let prefix = prefix(&mut call, Role::ReadOnly)?;
        let plans = self.notes_under(&call, Key::new(Space::Internal, PLANS)).await?;
        Ok(body::json(&self.notes(&call, &prefix, &plans).await?))
    }

    /// Of each prefix that is being mirrored here, and that the caller may read.
    pub(crate) async fn mirrors(&self, call: &Call) -> Result<Vec<(String, Progress)>, Error> {
        let (plans, mut mirrors) = (self.notes_under(call, Key::new(Space::Internal, PLANS)).await?, Vec::new());
        for Plan { prefix, .. } in running(&plans).filter(|plan| plan.prefix.starts_with(&call.grant.prefix)) {
            mirrors.extend(self.notes(call, prefix, &plans).await?.progress().map(|it| (prefix.clone(), it)));
        }
        Ok(mirrors)
    }

    async fn notes(&self, call: &Call, prefix: &str, plans: &[(Content, Noted)]) -> Result<Notes, Error> {
        let mut notes = self.notes_under(call, other_key(prefix, "")).await?;
        notes
            .extend(plans.iter().filter(|(it, _)| matches!(it, Content::Plan(plan) if plan.prefix == prefix)).cloned());
        let overlaps =
            |it: &&Plan| it.prefix != prefix && (it.prefix.starts_with(prefix) || prefix.starts_with(&it.prefix));
        let overlapping = running(plans).filter(overlaps).map(|plan| plan.source.clone()).collect();
        let cluster = format!("{:032x}", self.service.cluster_id().unwrap_or_default());
        Ok(Notes { cluster, now_unix_ms: unix_ms(call), notes, overlapping })
    }

    async fn notes_under(&self, call: &Call, prefix: Key) -> Result<Vec<(Content, Noted)>, Error> {
        let start = Start::New(Scan { span: Span::prefix(prefix), folders: None, versions: false });
        let (mut pages, mut notes) =
            (self.gate.scan(&call.service, call.caller(), start, true, None).await?, Vec::new());
        while let Some(batch) = pages.next().await? {
            for entry in &batch.entries {
                let ScanEntry::Item { item, value: Some(value), .. } = entry else { panic!("{entry:?} is no note") };
                let noted = Noted { version: item.version.to_string(), unix_ms: item.modified_unix_ms };
                notes.push((serde_json::from_slice(value.bytes()).map_err(|_| Error::Unreadable)?, noted));
            }
        }
        Ok(notes)
    }

    pub(super) async fn write_note(&self, mut call: Call, upload: Upload) -> Result<Reply, Failure> {
        let prefix = prefix(&mut call, Role::ReadWrite)?;
        let WriteNote { content, replaces, plan, deletes } = self.read_json(&call, upload).await?;
        let key = match &content {
            Content::Plan(plan) => Some(plan_key(&prefix)).filter(|_| plan.prefix == prefix),
            other => Some(other_key(&prefix, &other.name())).filter(Key::could_be_stored),
        };
        let key = key.ok_or_else(|| Failure::bad("bad_body", "this is no note for that prefix"))?;
        if let Content::Plan(plan) = &content {
            call.caller().remark(if plan.is_promoted { "promote" } else { "begin" }.into());
        }
        let replaces =
            replaces.map(|text| text.parse()).transpose().map_err(|error| Failure::bad("bad_body", error))?;
        if let Some(plan) = plan {
            let found = call.service.call(Request::Get { key: plan_key(&prefix), value: false }).await?;
            if !matches!(found, Response::Found { item, .. } if item.version.to_string() == plan) {
                return Err(conditions::failed(None));
            }
        }
        let (value, unix_ms) =
            (Value::new(serde_json::to_vec(&content).expect("it has text keys").into()), unix_ms(&call));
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
        match call.service.call(Request::Write(write)).await? {
            Response::Written(Outcome::Stored { version, .. }) => {
                Ok(body::json(&Noted { version: version.to_string(), unix_ms }))
            }
            Response::Written(Outcome::Deleted) => Ok(body::json(&Noted { version: String::new(), unix_ms })),
            _ => Err(conditions::failed(None)),
        }
    }
}

fn running(plans: &[(Content, Noted)]) -> impl Iterator<Item = &Plan> {
    plans.iter().filter_map(|(content, _)| match content {
        Content::Plan(plan) if !plan.is_promoted => Some(plan),
        _ => None,
    })
}
