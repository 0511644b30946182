//! `recover`: for losses beyond the promises.
//!
//! It touches only ranges that were just seen to refuse service, and only if it is given the code of a preview that
//! still holds, before and after a wait that makes the lost nodes' absence a long one.

use super::cut_off;
use super::{
    audit::{LOST_PIECES, find_all_broken},
    describe,
    strays::{Strays, ensure_none_hidden},
};
use crate::{
    connect::Cluster,
    output::{bytes, counted, say, warn},
};
use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use oncekv_client::Error;
use oncekv_placement::{
    rescue::{self, Rescue, TooFew},
    strays,
};
use oncekv_service::{Answer, Request, Response, Setback, Setbacks};
use oncekv_types::{Key, NodeId, RangeId, Space, Span, Tally, checksum};
use serde::Serialize;
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};

const REQUESTS_AT_ONCE: usize = 512;
const HELD_ACCESS: &str = "A revoked access key or a deleted policy may return. So access keys, and buckets' policies and CORS \
    rules, are held until `oncekv rule confirm`: check them first. This command's key and the first admin key go on working.";
const UNHELD_ACCESS: &str = "A revoked access key or a deleted policy may return, and may work at once: nothing is sure to hold \
    them until the upgrade to format 8 is finished. Check access keys, and buckets' policies and CORS rules, straight \
    afterwards; then run `oncekv rule confirm`.";

#[derive(clap::Args)]
pub struct Options {
    /// Carry out the preview that gave this code. Without it, nothing changes
    #[arg(long, value_name = "CODE")]
    accept_data_loss: Option<String>,
}

#[derive(Serialize)]
struct Step {
    #[serde(skip)]
    rescue: Rescue,
    keys: String,
    node: String,
    /// `None` if no complete copy is left.
    kept: Option<Tally>,
    /// Whether incomplete copies are merged instead.
    merged: bool,
    /// Whether only stand-ins are left.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    lacks_values: bool,
    /// Whether it may only be waiting for a lost node. It is then forced only if a vouch doesn't end that.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    has_majority: bool,
    /// Whether none of the range's members is left.
    orphaned: bool,
}

#[derive(Serialize)]
struct Plan {
    /// The nodes whose copies are given up.
    unreachable: Vec<String>,
    steps: Vec<Step>,
    /// If so, the ranges that the asked node does not know of are not in this plan.
    partial: bool,
    /// The survivors whose lost drives are given up.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    with_lost_drives: Vec<String>,
    /// With no steps: how many moved values an earlier recovery has left with no name.
    #[serde(skip_serializing_if = "Option::is_none")]
    nameless_values: Option<usize>,
    #[serde(skip)]
    with_strays: Vec<NodeId>,
    #[serde(skip)]
    holds_access: bool,
    #[serde(skip)]
    keeps_pieces: bool,
    /// It is no part of the code, since a survivor may yet learn that some have committed.
    #[serde(skip)]
    unapplied: Vec<Unapplied>,
}

/// The keys of a write that a survivor has logged and not applied.
#[derive(Serialize)]
#[serde(rename_all = "lowercase")]
enum Unapplied {
    Key(String),
    Keys(String),
}

impl Unapplied {
    fn of(span: &Span) -> Self {
        if *span == Span::only(&span.start) { Self::Key(name(&span.start)) } else { Self::Keys(describe(span)) }
    }
}

impl Options {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let nothing = || cluster.report(json!({ "steps": [] }), "Nothing to recover: every known range has a majority");
        warn("Asking each node and range whether it serves. One that does not takes a while to say so.");
        let mut plan = Plan::make(cluster).await?;
        if plan.steps.is_empty() && plan.nameless_values.is_none() {
            return nothing();
        }
        let Some(code) = self.accept_data_loss else {
            return cluster
                .report(json!({ "plan": plan, "unapplied": plan.unapplied, "code": plan.code() }), plan.preview());
        };
        ensure!(code == plan.code(), "that is not the code of what would happen now; preview `oncekv recover` again");
        if !plan.steps.is_empty() {
            warn(format_args!(
                "Waiting {} s. Keep the lost nodes stopped: after that long they can't serve their old ranges again.",
                rescue::WAIT.as_secs()
            ));
            cut_off::wait_while_stopped(cluster, &plan.unreachable, rescue::WAIT).await?;
            plan = Plan::make(cluster).await?;
            ensure!(code == plan.code(), "the cluster has changed meanwhile; preview `oncekv recover` again");
        }
        let planned = Vec::from_iter(plan.steps.drain(..).map(|step| step.rescue));
        let (count, left) = (planned.len(), rescue::vouch(asker(cluster), planned, &plan.unreachable).await);
        plan.set_steps(left.map_err(anyhow::Error::msg)?);
        let spared = (count - plan.steps.len()) as u64;
        if spared > 0 {
            warn(format_args!("{} only waited for the lost nodes, and lost nothing", counted(spared, "range")));
        }
        plan.keys_to_check().for_each(warn);
        let (mut setbacks, mut more_in_logs) = (Vec::new(), BTreeMap::<_, u64>::new());
        let mut carrier = Strays { cluster, moved: Vec::new() };
        let advice = |step: &Step| format!("{}; make sure that the other nodes are up, and preview again", step.keys);
        for (step, request) in plan.steps.iter().filter_map(|step| Some((step, step.rescue.preparation()?))) {
            cluster.maintain(request).await.with_context(|| advice(step))?;
        }
        for step in &plan.steps {
            let answer = cluster.maintain(step.rescue.request()).await.with_context(|| advice(step))?;
            let Setbacks { keys, more } = match answer {
                Response::Setbacks(setbacks) => setbacks,
                _ => Setbacks { keys: Vec::new(), more: 0 },
            };
            // At once, since a later step may fail.
            for (key, setback) in keys {
                warn(format_args!("{}: {}", name(&key), explain(setback)));
                setbacks.push((name(&key), setback));
            }
            if more > 0 {
                warn(format_args!("The log of {} names {} like these", step.node, counted(more, "more key")));
                *more_in_logs.entry(&step.node).or_default() += more;
            }
            if !plan.keeps_pieces {
                // Whatever fails here is tried again below.
                _ = strays::settle_large(&mut carrier, &plan.with_strays).await;
            }
        }
        let unsettled = strays::settle_all(&mut carrier, &plan.with_strays).await;
        let moved = carrier.moved;
        let given = BTreeSet::from_iter(moved.iter().filter_map(|value| value.key.as_ref()));
        let setbacks = Vec::from_iter(setbacks.into_iter().map(|(key, setback)| {
            let is_back = setback == Setback::Removed && given.contains(&key);
            json!({ "key": key, "setback": if is_back { Setback::Older } else { setback } })
        }));
        if plan.steps.iter().any(|step| step.merged) {
            warn(
                "If the damage took outcomes of idempotency keys, a merged range refuses writes that have such a \
                 key, as those of `oncekv put` do, for about six minutes. `oncekv status` shows that, and it ends unaided.",
            );
        }
        plan.steps.iter().filter(|step| step.rescue.range.id == RangeId::SYSTEM).for_each(|_| warn(plan.access()));
        let broken = broken_large_values(cluster).await;
        let recovered = counted(plan.steps.len() as u64, "range");
        cluster.report(
            json!({ "recovered": plan, "only_waited": spared, "unapplied": plan.unapplied, "setbacks": setbacks, "moved": moved, "more_setbacks_in_logs": more_in_logs, "broken_large_values": broken }),
            format_args!("Recovered {recovered}, each with one replica for now"),
        )?;
        if !cluster.json {
            say("Next: `oncekv status`. If some keys are still unavailable, preview `oncekv recover` again")?;
            say("Next: start the lost nodes with empty folders, or add new ones; then `oncekv verify`")?;
        }
        let cause = match unsettled {
            Ok(0) => return Ok(()),
            Ok(_) => "some nodes or ranges don't answer".into(),
            Err(cause) => cause,
        };
        bail!(
            "moved values may still have no name: {cause}. The nodes keep them; once that has ended, preview `oncekv recover` again"
        )
    }
}

impl Plan {
    async fn make(cluster: &Cluster) -> Result<Self> {
        let plan = rescue::plan(asker(cluster)).await.map_err(anyhow::Error::msg)?;
        if !plan.rescues.is_empty() {
            ensure!(
                plan.written_off.is_empty(),
                "the folder of {} was written off, and what is recovered from it could displace the real cluster's data. \
                 To get at its data, stop it and run `oncekv rescue --config FILE`. Only if it does belong to the real \
                 cluster, delete the file `was-written-off` in it, and restart it",
                plan.written_off.join(", ")
            );
            ensure!(
                plan.with_away_drives.is_empty(),
                "a drive of {} is away, and may have the last copies of values. Bring it back, and preview `oncekv recover` \
                 again. To give it up instead, replace it, or wait until `repair.after` has passed",
                plan.with_away_drives.join(", ")
            );
            cut_off::ensure_stopped(cluster, &plan.unreachable).await?;
        }
        if let Some(TooFew { to_replace, lost }) = plan.too_few.filter(|_| !plan.rescues.is_empty()) {
            bail!(
                "too few nodes are left: the lost ones could come back and serve their old ranges without them. Erase \
                 the folders of {to_replace} of {}, start them under the same names, and preview `oncekv recover` again",
                lost.join(", ")
            );
        }
        let rescue::Plan {
            unreachable,
            partial,
            with_lost_drives,
            rescues,
            with_strays,
            holds_access,
            keeps_pieces,
            ..
        } = plan;
        if with_strays.is_empty() {
            ensure_none_hidden(cluster, &unreachable).await?;
        }
        let asked = if rescues.is_empty() { &with_strays[..] } else { &[] };
        let (held, _) =
            strays::list(&mut Strays { cluster, moved: Vec::new() }, asked, false).await.map_err(anyhow::Error::msg)?;
        let (nameless_values, steps, unapplied) = (Some(held.len()).filter(|&count| count > 0), Vec::new(), Vec::new());
        let mut plan = Self {
            unreachable,
            partial,
            with_lost_drives,
            nameless_values,
            with_strays,
            holds_access,
            keeps_pieces,
            steps,
            unapplied,
        };
        plan.set_steps(rescues);
        Ok(plan)
    }

    fn set_steps(&mut self, rescues: Vec<Rescue>) {
        let step = |rescue: Rescue| Step {
            keys: match rescue.range.id {
                RangeId::SYSTEM => "the lists of nodes, access keys and buckets".into(),
                _ => describe(&rescue.range.span),
            },
            node: rescue.node.clone(),
            kept: rescue.kept,
            merged: rescue.merged,
            lacks_values: rescue.lacks_values,
            has_majority: rescue.has_majority,
            orphaned: !rescue.stays_with_a_member(),
            rescue,
        };
        self.unapplied = rescues.iter().flat_map(|rescue| &rescue.unapplied).map(Unapplied::of).collect();
        self.steps = rescues.into_iter().map(step).collect();
    }

    fn access(&self) -> &'static str {
        if self.holds_access { HELD_ACCESS } else { UNHELD_ACCESS }
    }

    fn keys_to_check(&self) -> impl Iterator<Item = String> {
        let heading = "Check these afterwards. Their last writes were under way, and may be kept or lost, whatever their \
                       clients were told:";
        let names = self.unapplied.iter().map(|(Unapplied::Key(name) | Unapplied::Keys(name))| format!("  {name}"));
        self.unapplied.first().map(|_| heading.into()).into_iter().chain(names)
    }

    fn code(&self) -> String {
        format!("{:08x}", checksum(&serde_json::to_vec(self).expect("a plan has only text keys")) as u32)
    }

    fn preview(&self) -> String {
        let go_ahead = format!("To go ahead: oncekv recover --accept-data-loss {}", self.code());
        if let Some(count) = self.nameless_values {
            return format!(
                "PREVIEW: an earlier recovery has left {} with no name. Nothing has changed yet.\n\
                 Each gets its new or its old name, if that is free. The others are saved in the current directory.\n{go_ahead}",
                counted(count as u64, "moved value")
            );
        }
        let mut lines = vec![format!(
            "PREVIEW: {} can't serve. Nothing has changed yet.",
            counted(self.steps.len() as u64, "range")
        )];
        lines.extend(self.steps.iter().map(|Step { keys, node, kept, merged, lacks_values, .. }| match kept {
            _ if *lacks_values => format!(
                "  {keys}: NO COPY OF THE OLDER VALUES IS LEFT; keep the keys whose values the stand-in on {node} has"
            ),
            Some(kept) => {
                format!("  {keys}: keep the copy on {node} ({}, {})", counted(kept.keys, "key"), bytes(kept.bytes))
            }
            None if *merged => format!("  {keys}: no copy is complete; merge what its members have on {node}"),
            None => format!("  {keys}: NO COPY IS LEFT; begin on {node}, with any stray keys that nodes still have"),
        }));
        let with_majority = self.steps.iter().filter(|step| step.has_majority).count();
        if with_majority > 0 {
            lines.push(format!(
                "A majority is left of {with_majority} of these. Each that only waits for a lost node goes on with all its \
                 replicas instead, as after `oncekv node vouch`. So you also vouch that no node runs on an old copy of its disk."
            ));
        }
        lines.push(
            "Acknowledged writes that a kept copy lacks will be lost for good, and deleted keys may return.".into(),
        );
        lines.extend(self.keys_to_check());
        lines.push(
            "Keys of other ranges may lose their large values, whose pieces lie anywhere. They are named afterwards."
                .into(),
        );
        if self.steps.iter().any(|step| step.rescue.range.id == RangeId::SYSTEM) {
            lines.push(self.access().into());
            lines.push(
                "Changes of rules, versioning and lifecycles may be undone. Check them afterwards: nothing expires by them \
                 until `oncekv rule confirm`, and a range whose rules were undone takes no writes."
                    .into(),
            );
        }
        if self.steps.iter().any(|step| step.merged) {
            lines.push(
                "A key that every damaged index has lost will be absent, or have an older value. The lost values are \
                 still on disk, and will be written over. To copy them out first, stop the node and run `oncekv inspect DIR --save-lost FOLDER`."
                    .into(),
            );
        }
        if !self.with_lost_drives.is_empty() {
            lines.push(format!(
                "A DRIVE OF {} IS LOST: keys whose values only it has will be removed. If it can be brought back, do that first.",
                self.with_lost_drives.join(", ")
            ));
        }
        if self.partial {
            lines.push("The asked node does not know all members, so more lost ranges may show afterwards.".into());
        }
        if !self.unreachable.is_empty() {
            let names = self.unreachable.join(", ");
            lines.push(format!(
                "Unreachable: {names}. If their disks can be brought back, do that instead: it loses nothing."
            ));
            if self.unreachable.len() == 1 {
                lines.push(format!("So does starting {names} with an empty folder, if no other disk was lost."));
            }
            lines.push(
                "Otherwise make sure that they are stopped, on machines whose clocks run on: while they are cut off or \
                 frozen, they may still serve.".into(),
            );
            lines.push(
                "By going ahead you also vouch that no node which answers is on a folder that was written off: by `node \
                 forget`, by starting another under its name, or by an earlier `recover`. If one is, or you can't tell, \
                 erase the unreachable nodes' folders before they ever start again."
                    .into(),
            );
        }
        lines.push(go_ahead);
        lines.join("\n")
    }
}

/// Also names them at once. `None` if not all could be looked at.
async fn broken_large_values(cluster: &Cluster) -> Option<Vec<String>> {
    warn(
        "Looking for large values that have lost pieces. It is safe to interrupt this: `oncekv verify` does the same.",
    );
    let mut broken = Vec::new();
    let looked = find_all_broken(cluster, |key| {
        warn(format_args!("{}: {LOST_PIECES}", name(&key)));
        broken.push(name(&key));
    });
    let looked = looked.await.inspect_err(|error| warn(format_args!("Not all large values were checked: {error:#}")));
    looked.ok().map(|()| broken)
}

/// The store's own keys, such as pieces of large values, have their space in front.
pub(super) fn name(key: &Key) -> String {
    if Span::prefix(Key::new(Space::User, "")).contains(key) { key.name().into() } else { format!("{key:?}") }
}

fn explain(setback: Setback) -> &'static str {
    match setback {
        Setback::Removed => "removed, since no copy of its value was left",
        Setback::Older => "may be older than its last write, which could not be kept",
        Setback::LostVersion => "no copy was left of one of its kept versions",
        Setback::Torn => "it was in a batch that may now be applied to only some of its keys",
        Setback::Guessed => "its copies from release 0.2.0 differed, and the one with the later time was kept",
    }
}

/// Only the two errors that say something of a range or a node are answers. Any other ends the command.
pub(super) fn asker(cluster: &Cluster) -> impl AsyncFnMut(Vec<Request>) -> Result<Vec<Answer>, String> {
    async move |requests: Vec<Request>| {
        let answers = stream::iter(requests).map(async |request| match cluster.maintain(request).await {
            Ok(response) => Ok(Ok(response)),
            Err(Error::Unavailable(_)) => Ok(Err(oncekv_types::Error::Unavailable)),
            Err(Error::OutcomeUnknown(_)) => Ok(Err(oncekv_types::Error::OutcomeUnknown)),
            Err(error) => Err(error.to_string()),
        });
        answers.buffered(REQUESTS_AT_ONCE).try_collect().await
    }
}
