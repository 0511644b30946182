//! The two sites, and what all the workers of one process share.

use super::{holds::RoundNumbers, moves::Moves, source_rules::SourceRules};
use crate::span::Span;
use anyhow::{Context, Result};
use oncekv_api::{
    encode, encode_pairs,
    mirror::{Content, Noted, Notes, Plan, WriteNote},
};
use oncekv_client::{Client, Error, Method, Scan};
use oncekv_command::{connect::Cluster, output::warn};
use oncekv_types::Format;
use std::{
    collections::HashSet,
    sync::{
        Mutex,
        atomic::{AtomicBool, AtomicU64},
    },
    time::Duration,
};
use tokio::{sync::Semaphore, time::Instant};

const WARNS_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Site {
    pub name: &'static str,
    pub prefix: String,
    pub client: Client,
    /// For comparisons, which may copy everything.
    pub bulk: Client,
}

impl Site {
    pub fn new(name: &'static str, cluster: &Cluster, prefix: &str) -> Result<Self> {
        Ok(Self {
            name,
            prefix: prefix.into(),
            client: cluster.client.clone(),
            bulk: cluster.builder()?.bulk().build()?,
        })
    }

    pub fn scan(&self, span: &Span) -> Scan {
        crate::span::scan(span, &self.client, &self.prefix)
    }

    pub async fn format(&self) -> Result<Format> {
        Ok(self.client.status().await.context(self.name)?.formats().active)
    }

    /// Only if it says so.
    pub async fn has_range_down(&self) -> bool {
        self.client.status().await.is_ok_and(|status| !status.complete || status.ranges_unavailable > 0)
    }

    fn notes_path(&self) -> String {
        format!("/v1/mirror?prefix={}", encode(&self.prefix))
    }

    pub async fn notes(&self) -> Result<Notes> {
        match self.client.call_json(Method::GET, &self.notes_path(), None::<&()>).await {
            Err(Error::Refused { status: 404, .. }) => anyhow::bail!("{} needs release 0.5.0 or later", self.name),
            answer => answer.context(self.name),
        }
    }

    /// `None` if the note or the plan has another version.
    pub async fn note(
        &self,
        content: Content,
        replaces: Option<&Noted>,
        plan: Option<&Noted>,
    ) -> Result<Option<Noted>> {
        let [replaces, plan] = [replaces, plan].map(|noted| noted.map(|noted| noted.version.clone()));
        self.write_note(WriteNote { content, replaces, plan, deletes: false }).await
    }

    pub async fn delete_note(&self, content: Content, noted: &Noted) -> Result<()> {
        self.write_note(WriteNote { content, replaces: Some(noted.version.clone()), plan: None, deletes: true })
            .await
            .map(drop)
    }

    async fn write_note(&self, write: WriteNote) -> Result<Option<Noted>> {
        match self.client.call_json_repeatable(Method::PUT, &self.notes_path(), Some(&write)).await {
            Err(Error::ConditionFailed { .. }) => Ok(None),
            answer => answer.map(Some).context(self.name),
        }
    }

    /// Afterwards no change of these keys applies whose ticket was taken before.
    pub async fn fence(&self, span: &Span) -> Result<()> {
        let mut next = Some(String::new());
        while let Some(from) = &next {
            let query =
                encode_pairs([("prefix", &self.prefix), ("start", &span.start), ("end", &span.end), ("from", from)]);
            next = self
                .client
                .call_json_repeatable(Method::PUT, &format!("/v1/mirror/fence?{query}"), None::<&()>)
                .await
                .context(self.name)?;
        }
        Ok(())
    }
}

/// What this process has copied.
#[derive(Default)]
pub struct Copied {
    pub keys: AtomicU64,
    pub deleted: AtomicU64,
    /// Of the values, as clients see them.
    pub bytes: AtomicU64,
    /// Of the bodies that went to the target.
    pub sent_bytes: AtomicU64,
}

pub struct Link {
    pub source: Site,
    pub target: Site,
    /// The target's. The process begins again when that rises.
    pub format: Format,
    pub plan: Plan,
    pub planned: Noted,
    /// This process's.
    pub id: String,
    pub overwrites: bool,
    pub jobs: Semaphore,
    pub copied: Copied,
    /// A digest of them, as they were last read.
    pub target_rules: AtomicU64,
    /// The target may have [erased](super::erased) versions that no sweep has looked for.
    pub wants_sweep: AtomicBool,
    pub rounds: RoundNumbers,
    pub moves: Moves,
    pub source_rules: SourceRules,
    /// Digests of the versions that it has named as conflicts.
    named_versions: Mutex<HashSet<u64>>,
    warned_at: Mutex<Option<Instant>>,
}

impl Link {
    pub fn new(
        source: Site,
        target: Site,
        format: Format,
        (plan, planned): (Plan, Noted),
        overwrites: bool,
        jobs: usize,
    ) -> Self {
        let (id, jobs) = (format!("{:016x}", rand::random::<u64>()), Semaphore::new(jobs));
        let (copied, target_rules, wants_sweep, rounds, moves, source_rules, named_versions, warned_at) =
            Default::default();
        Self {
            source,
            target,
            format,
            plan,
            planned,
            id,
            overwrites,
            jobs,
            copied,
            target_rules,
            wants_sweep,
            rounds,
            moves,
            source_rules,
            named_versions,
            warned_at,
        }
    }

    /// Whether the target still has the plan that this process works for.
    pub fn is_planned(&self, notes: &Notes) -> bool {
        notes.plan().is_some_and(|(_, noted)| noted.version == self.planned.version)
    }

    /// Notes that the version with this digest has been named. False if it had been already.
    pub fn note_named(&self, digest: u64) -> bool {
        self.named_versions.lock().expect("nothing panics under this lock").insert(digest)
    }

    /// An outage fails every pass of every part, so most failures go unsaid.
    pub fn warn_of(&self, error: &anyhow::Error) {
        let mut warned_at = self.warned_at.lock().expect("nothing panics under this lock");
        if warned_at.is_none_or(|at| at.elapsed() > WARNS_EVERY) {
            *warned_at = Some(Instant::now());
            warn(format_args!("Trying again: {error:#}"));
        }
    }
}
