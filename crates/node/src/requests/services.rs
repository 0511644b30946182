//! The parts of a node that serve requests, and which of them serves each call of a peer.

use crate::{
    checks::Checks,
    cluster::{self, Coordination, Metrics, Reports},
    cx::Cx,
    hot::Hot,
    memory::Memory,
    purge::{self, Purges},
    recovery::{self, CatchUp, Fills, Forcing, Snapshots, ValueRepair},
    replicas::other_logs,
    replicas::{fates, steer},
    routing::Router,
    scans::{self, ChangeWaits, PartRead, Parts, Scans},
    scheduler::Caller,
    shipping::{Feeds, Inbox},
    task::{ANSWER_WITHIN, Fail, Served, Shared},
    upkeep::{laggards, moves},
    writes::{Attempt, Forwarder, Leader, batches, spans},
};
use oncekv_codec::Encoded;
use oncekv_service::{Request, Response};
use oncekv_types::NodeId;
use oncekv_wire::{Op, Refusal, Reply};
use std::{sync::Arc, time::Duration};

const DONE: Reply = Reply::Client(Response::Done);

pub struct Services {
    pub cx: Cx,
    pub router: Arc<Router>,
    pub memory: Arc<Memory>,
    pub hot: Hot,
    pub inbox: Arc<Shared<Inbox>>,
    pub feeds: Arc<Shared<Feeds>>,
    pub repair: Arc<ValueRepair>,
    pub catch_up: Arc<CatchUp>,
    pub fills: Arc<Fills>,
    pub(super) forcing: Forcing,
    pub snapshots: Snapshots,
    pub leader: Arc<Leader>,
    pub forwarder: Arc<Forwarder>,
    pub parts: Arc<Parts>,
    pub scans: Scans,
    pub change_waits: ChangeWaits,
    pub checks: Arc<Checks>,
    pub(super) purges: Arc<Purges>,
    pub(super) unmarked: purge::Unmarked,
    pub metrics: Arc<Metrics>,
    pub reports: Arc<Reports>,
    pub coordination: Arc<Coordination>,
}

impl Services {
    /// Each part gets the ones that it may call.
    pub fn new(cx: Cx) -> Self {
        let (router, inbox) = (Arc::new(Router::new(cx.clone())), Arc::<Shared<Inbox>>::default());
        let memory = Arc::new(Memory::new(cx.clone()));
        let repair = Arc::new(ValueRepair::new(cx.clone(), memory.clone()));
        let catch_up = Arc::new(CatchUp::new(cx.clone(), repair.clone()));
        let fills = Arc::new(Fills::new(cx.clone(), repair.clone()));
        let feeds = Arc::<Shared<Feeds>>::default();
        let leader = Arc::new(Leader::new(cx.clone(), router.clone(), repair.clone(), memory.clone(), feeds.clone()));
        let forwarder = Arc::new(Forwarder::new(cx.clone(), router.clone(), leader.clone(), inbox.clone()));
        let parts = Arc::new(Parts::new(cx.clone(), repair.clone(), memory.clone()));
        let metrics =
            Arc::new(Metrics::new(cx.clone(), catch_up.clone(), fills.clone(), repair.clone(), parts.clone()));
        let checks = Arc::new(Checks::new(cx.clone()));
        Self {
            feeds,
            hot: Hot::default(),
            unmarked: Default::default(),
            forcing: Forcing::new(cx.clone(), repair.clone()),
            snapshots: Snapshots::new(cx.clone()),
            scans: Scans::new(cx.clone(), router.clone(), parts.clone(), memory.clone()),
            change_waits: ChangeWaits::new(cx.clone(), router.clone()),
            purges: Arc::new(Purges::new(cx.clone(), router.clone(), checks.clone())),
            checks,
            reports: Arc::new(Reports::new(cx.clone(), router.clone(), metrics.clone())),
            coordination: Arc::new(Coordination::new(cx.clone(), router.clone(), forwarder.clone())),
            cx,
            router,
            memory,
            inbox,
            repair,
            catch_up,
            fills,
            leader,
            forwarder,
            parts,
            metrics,
        }
    }

    /// Serves a call on this node, or refuses it.
    pub(super) async fn serve(&self, from: NodeId, op: Op, caller: Option<Caller>) -> Served<Reply> {
        match op {
            Op::Client(Request::DeleteSpan(delete)) => {
                let step = spans::lead(&self.cx, &self.leader, delete, caller.expect("a delete has one"));
                Ok(Reply::Client(Response::Step(Box::pin(step).await?)))
            }
            Op::Client(request) => self.dispatch(&request, Some(from)).await.map(Reply::Client),
            Op::Write {
                range, term, version, write, kept, waited_ms, expiry, patience_ms, is_bulk, encoding, ..
            } => {
                let deadline = patience_ms.map(|ms| self.cx.now() + Duration::from_millis(ms.into()));
                let caller = caller.expect("a write has one").with_urgency(deadline, is_bulk == Some(true));
                if let Some(size_bytes) = write.change.body_bytes().filter(|_| kept) {
                    self.feeds.with(|feeds| feeds.note_kept(from, version, size_bytes));
                }
                let (write, _reservation) = self.memory.take_for_write(from, write).await?;
                let outcome = self
                    .leader
                    .settle(
                        Attempt { range, term, version, write, waited_ms, expiry, caller, encoding }.into(),
                        self.cx.now() + ANSWER_WITHIN,
                    )
                    .await?;
                Ok(Reply::Client(Response::Written(outcome)))
            }
            Op::Encode { key, version, value } => {
                let (value, _reservation) = self.memory.take_for_arrived(from, 3 * value.size_bytes(), value).await?;
                let encoded = Box::pin(self.leader.encoder.encode_ahead(&key, version, value)).await?;
                let Encoded { blob, form } = encoded.ok_or(Fail::Refused(Refusal::NeedsValue))?;
                Ok(Reply::Encoded { blob, form })
            }
            Op::WriteAhead { version, blob, sent } => {
                Box::pin(crate::writes::bursts::write_ahead(&self.cx, version, blob, sent)).await.map(|()| DONE)
            }
            Op::Prepare { prepare, .. } => Box::pin(self.leader.prepare(from, *prepare)).await,
            Op::Secure(staged) => Box::pin(batches::borrow::secure(&self.cx, staged)).await.map(|()| DONE),
            Op::Ruling { holder, is_final } => {
                Box::pin(self.leader.running.rule(&self.cx, holder, is_final)).await.map(Reply::Ruling)
            }
            Op::Resolve { batch, is_committed, key, had_by } => {
                let step = Box::pin(batches::resolve::in_range(&self.cx, batch, is_committed, had_by, key)).await?;
                Ok(Reply::Client(Response::Step(step)))
            }
            Op::ReadState(_) | Op::ReadStates(_) | Op::Withdraw(_) | Op::Backlogged => unreachable!("it needs no task"),
            Op::Fate(sought) | Op::Bar(sought, _) => {
                Ok(Reply::Verdict(self.cx.with(|replicas, env| fates::latest_verdict(replicas, env, sought))?))
            }
            Op::LaterRoutes(ranges) => Ok(recovery::later_routes(&self.cx, &ranges).await),
            Op::Locate(key) => Err(self.router.answer_locate(&key).await),
            Op::Fetch(wanted) => {
                wanted.first().into_iter().for_each(|(key, _)| self.snapshots.keep(from, key));
                Box::pin(self.repair.lend(from, wanted, u32::MAX)).await
            }
            Op::FetchUnlessBusy(wanted, most_ahead) => Box::pin(self.repair.lend(from, wanted, most_ahead)).await,
            Op::CheckBases(key, bases) => Box::pin(self.leader.encoder.spread.check(&key, &bases)).await.map(|()| DONE),
            Op::Leads(span) => {
                crate::reads::await_own_disk(&self.cx, &span).await?;
                Ok(Reply::Spans(self.cx.with(|replicas, env| scans::led_spans(replicas, env, &span))))
            }
            Op::OpenPart { span, hold_us } => {
                Box::pin(self.parts.open_held(&span, Duration::from_micros(hold_us))).await
            }
            Op::ConfirmPart(part, committed) => Box::pin(self.parts.confirm(part, committed.unwrap_or_default())).await,
            Op::ReadPart { part, span, folders, size, is_first, since, versions, keys } => {
                let scan = oncekv_types::Scan { span, folders, versions: versions == Some(true), keys };
                Box::pin(self.parts.read(PartRead { caller: from, part, scan, size, is_first, since })).await
            }
            Op::RaiseStamps { span, least } => scans::raise_stamps(&self.cx, span, least).await.map(|()| DONE),
            Op::AwaitChange { wait, span, led } => self.change_waits.watch(wait, span, led).await.map(Reply::Client),
            Op::EndWait(wait) => {
                self.cx.env(|env| env.change_waiters.end(wait));
                Ok(DONE)
            }
            Op::KeepPart(part) => self.parts.follow(part).map(|()| DONE),
            Op::ClosePart(part) => Ok(self.parts.close(part).map(|()| DONE)?),
            Op::OpenSource { range, replica, least_index, since } => {
                self.snapshots.open(range, replica, least_index, since).await
            }
            Op::ListItems { source, from, end, after } => self.snapshots.list_items(source, from, end, after).await,
            Op::Contacts(question) => Ok(self.cx.env(|env| {
                let judgement = question.and_then(|(asker, progress)| env.heard_progress.on_ping(asker, progress));
                Reply::Contacts { heard: Default::default(), unpaused_boot: None, judgement }
            })),
            Op::Incarnations(ranges) => {
                Ok(self.cx.with(|replicas, env| recovery::successors::known_incarnations(replicas, env, &ranges)))
            }
            Op::LastRulesChange(below) => recovery::last_rules_change(&self.cx, &self.router, below).await,
            Op::ListUnlisted { span, from } => recovery::list_unlisted(&self.cx, span, from).await,
            Op::ListUnapplied { range, after } => {
                Ok(self.cx.with(|replicas, env| other_logs::list(replicas, env, range, after)))
            }
            Op::StopReplica(range) => recovery::stops::stop(&self.cx, from, range).await.map(Reply::Stopped),
            Op::MayResume(stopped) => self.forcing.may_resume(&stopped).map(|()| DONE),
            Op::Laggards(key) => Box::pin(laggards::find(&self.cx, &key)).await.map(Reply::Laggards),
            Op::ListEndedBatches { span, from } => recovery::list_ended_batches(&self.cx, span, from).await,
            Op::OpenBatches(span) => recovery::list_open_batches(&self.cx, span).await,
            Op::Whereabouts(to) => Box::pin(moves::whereabouts(&self.cx, to)).await,
            Op::MovesInto { span, first } => Box::pin(recovery::list_moves_into(&self.cx, span, first)).await,
            Op::ListRemains(span) => recovery::list_remains(&self.cx, span).await,
            Op::ListRemainingRows { span, from, kind } => {
                recovery::list_remaining_rows(&self.cx, kind.unwrap_or_default(), span, from).await
            }
            Op::ListRows { source, from, new_only, kind } => {
                self.snapshots.list_rows(source, kind.unwrap_or_default(), from, new_only == Some(true)).await
            }
            Op::Freeze { range, generation } => {
                self.cx.with(|replicas, env| steer::freeze(replicas, env, range, generation));
                Ok(DONE)
            }
            Op::ConfirmValues { span, generation } => self.repair.confirm_values(from, &span, generation),
            Op::Report(report) => self.coordination.on_report(from, *report),
            Op::StoreForgotten(folders) => Ok(cluster::store_forgotten(&self.cx, folders).await),
            Op::Describe => self.metrics.probe().await.map(|()| Reply::Report(Box::new(self.reports.full_report()))),
            Op::ReportNow => {
                self.metrics.probe().await?;
                self.reports.report_to(from).await.map(|()| DONE)
            }
        }
    }
}
