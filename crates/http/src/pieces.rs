//! What operators' commands ask of large values' pieces. Both jobs outlast a request, so the caller comes again.
//!
//! The first step of a purge deletes the pieces of dead large values, and the parts of uploads that have ended. An audit
//! finds the values that lack pieces.

use crate::{
    Api, Call,
    body::{self, Reply},
    failure::Failure,
};
use futures_util::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use oncekv_gate::Upload;
use oncekv_large::{Audit, Purged};
use oncekv_service::Service;
use oncekv_types::{MoveTargets, PurgeProgress};
use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
    time::Duration,
};

const KEPT: usize = 16;
const POLL_FOR: Duration = Duration::from_secs(1);

type Collection = Shared<BoxFuture<'static, PurgeProgress>>;

/// Deletes the parts that S3's ended uploads have left behind. With a prefix, it first ends all uploads there.
pub type SweepParts = Box<dyn Fn(Option<String>) -> BoxFuture<'static, Result<(), String>> + Send + Sync>;

#[derive(serde::Deserialize)]
struct Asked {
    purge: u64,
    prefix: Option<String>,
    /// In place of a prefix. Release 0.7.0 ignores it, and so collects for all keys.
    old_names: Option<MoveTargets>,
}

#[derive(serde::Deserialize)]
#[serde(untagged)]
enum Body {
    /// The number of a purge of all keys, as the command of release 0.7.0 sends it.
    All(u64),
    Some(Asked),
}

pub struct Collections {
    sweep_parts: SweepParts,
    /// The latest first, each with the number of its purge.
    runs: Mutex<VecDeque<(u64, Collection)>>,
}

impl Collections {
    pub fn new(sweep_parts: SweepParts) -> Self {
        Self { sweep_parts, runs: Mutex::default() }
    }

    fn find_or_begin(&self, Asked { purge, prefix, old_names }: Asked, api: &Api) -> Collection {
        let mut runs = self.runs.lock().expect("no holder panics");
        if let Some((_, run)) = runs.iter().find(|(other, _)| *other == purge) {
            return run.clone();
        }
        let purged = prefix.clone().map(Purged::Prefix).or(old_names.map(Purged::OldNames)).unwrap_or(Purged::All);
        let run = collect((self.sweep_parts)(prefix), api.service.clone(), purged).boxed().shared();
        tokio::spawn(run.clone());
        runs.truncate(KEPT - 1);
        runs.push_front((purge, run.clone()));
        run
    }
}

async fn collect(
    sweep: impl Future<Output = Result<(), String>>,
    service: Arc<dyn Service>,
    purged: Purged,
) -> PurgeProgress {
    if let Err(reason) = sweep.await {
        return PurgeProgress::Failed(reason);
    }
    match oncekv_large::collect_of(service, purged).await {
        Ok(()) => PurgeProgress::Finished,
        Err(error) => PurgeProgress::Failed(error.to_string()),
    }
}

impl Api {
    pub(crate) async fn audit_pieces(&self, call: &Call, upload: Upload) -> Result<Reply, Failure> {
        let audit: Audit = self.read_json(call, upload).await?;
        Ok(body::json(&audit.step(call.service.clone()).await?))
    }

    pub(crate) async fn collect_pieces(&self, call: &Call, upload: Upload) -> Result<Reply, Failure> {
        let asked = match self.read_json(call, upload).await? {
            Body::All(purge) => Asked { purge, prefix: None, old_names: None },
            Body::Some(asked) => asked,
        };
        let run = self.collections.find_or_begin(asked, self);
        let ended = tokio::time::timeout(POLL_FOR, run).await;
        Ok(body::json(&ended.unwrap_or_else(|_| PurgeProgress::UnderWay("deleting unused pieces".into()))))
    }
}
