//! The parts of a node that serve requests, and which of them serves what.

use crate::{
    checks::Checks,
    cluster::{self, Coordination, Metrics, Reports},
    cx::Cx,
    env::Taken,
    hot::Hot,
    memory::Memory,
    mirror,
    purge::{self, Purges},
    reads,
    recovery::{self, CatchUp, Fills, Forcing, Snapshots, ValueRepair},
    replicas::other_logs,
    replicas::{fates, steer},
    routing::{Router, Who, response},
    scans::{self, ChangeWaits, PartRead, Parts, Scans},
    scheduler::Caller,
    shipping::{Feeds, Inbox},
    task::{ANSWER_WITHIN, FIND_WITHIN, Fail, Served, Shared},
    upkeep::{bundles, moves},
    writes::{Attempt, Forwarder, Leader, batches, rules, spans},
};
use futures_util::{FutureExt, TryFutureExt, future::BoxFuture};
use oncekv_codec::Encoded;
use oncekv_service::{Request, Response};
use oncekv_types::{
    BatchOutcome, Cursor, CutRequest, Error, Format, Formats, Key, MoveName, NameHash, NodeId, Outcome, SnapshotId,
    Span,
};
use oncekv_wire::{Op, Refusal, Reply};
use std::{sync::Arc, time::Duration};

const DONE: Reply = Reply::Client(Response::Done);

pub struct Services {
    pub cx: Cx,
    pub router: Arc<Router>,
    pub memory: Arc<Memory>,
    pub hot: Hot,
    pub inbox: Arc<Shared<Inbox>>,
    pub feeds: Shared<Feeds>,
    pub repair: Arc<ValueRepair>,
    pub catch_up: Arc<CatchUp>,
    pub fills: Arc<Fills>,
    forcing: Forcing,
    pub snapshots: Snapshots,
    pub leader: Arc<Leader>,
    pub forwarder: Arc<Forwarder>,
    pub parts: Arc<Parts>,
    pub scans: Scans,
    pub change_waits: ChangeWaits,
    pub checks: Arc<Checks>,
    purges: Arc<Purges>,
    unmarked: purge::Unmarked,
    pub metrics: Arc<Metrics>,
    pub reports: Arc<Reports>,
    pub coordination: Arc<Coordination>,
}

impl Services {
    /// Each part gets the ones that it may call.
    pub fn new(cx: Cx) -> Self {
        let (router, inbox) = (Arc::new(Router::new(cx.clone())), Arc::<Shared<Inbox>>::default());
        let repair = Arc::new(ValueRepair::new(cx.clone()));
        let catch_up = Arc::new(CatchUp::new(cx.clone(), repair.clone()));
        let memory = Arc::new(Memory::new(cx.clone()));
        let fills = Arc::new(Fills::new(cx.clone(), repair.clone()));
        let leader = Arc::new(Leader::new(cx.clone(), router.clone(), repair.clone(), memory.clone()));
        let forwarder = Arc::new(Forwarder::new(cx.clone(), router.clone(), leader.clone(), inbox.clone()));
        let parts = Arc::new(Parts::new(cx.clone(), repair.clone(), memory.clone()));
        let metrics =
            Arc::new(Metrics::new(cx.clone(), catch_up.clone(), fills.clone(), repair.clone(), parts.clone()));
        let checks = Arc::new(Checks::new(cx.clone()));
        Self {
            feeds: Shared::default(),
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

    /// Takes a client's request to whichever node can serve it.
    pub(super) fn route(
        &self,
        request: Request,
        taken: Taken,
        caller: Option<Caller>,
    ) -> BoxFuture<'_, Served<Response>> {
        match request {
            // Apart, since a future is as large as its largest branch, and is copied as it is made.
            Request::Write(write) => self
                .forwarder
                .write_taken(write, taken, caller.expect("a write has one"))
                .map_ok(Response::Written)
                .boxed(),
            Request::Batch(batch) => {
                let answer = |outcome| match outcome {
                    Outcome::Batch(outcome) => Response::Batched(outcome),
                    Outcome::IdempotencyMismatch => Response::Batched(BatchOutcome::IdempotencyMismatch),
                    other => unreachable!("a batch has ended with {other:?}"),
                };
                self.forwarder.write_taken(batch.into(), taken, caller.expect("a batch has one")).map_ok(answer).boxed()
            }
            Request::DeleteSpan(delete) => {
                spans::forward(&self.cx, &self.router, delete, taken, caller.expect("a delete has one")).boxed()
            }
            Request::GetWithin { key, room_bytes, range }
                if key.selector().is_none() && self.router.reads_here(&key) =>
            {
                self.get_here(key, room_bytes, range).boxed()
            }
            other => self.route_other(other).boxed(),
        }
    }

    /// As the router would have it, but with no call to this very node, and no second task.
    async fn get_here(&self, key: Key, room_bytes: u32, range: Option<oncekv_types::ByteRange>) -> Served<Response> {
        let (own, deadline) = self.cx.env(|env| (env.id, env.now.moment + FIND_WITHIN));
        match reads::get(self.sources(), own, key.clone(), Some(room_bytes), range).await {
            Err(Fail::Lost | Fail::Refused(oncekv_wire::Refusal::Elsewhere(_))) => {}
            served => return served,
        }
        let op = || Ok(Op::Client(Request::GetWithin { key: key.clone(), room_bytes, range }));
        response(Box::pin(self.router.call_leader(&key, deadline, op)).await?.1)
    }

    async fn route_other(&self, request: Request) -> Served<Response> {
        let (key, who) = match request {
            Request::Write(_) | Request::Batch(_) | Request::DeleteSpan(_) => unreachable!("a write finds its own way"),
            Request::Status => return self.coordination.status().await,
            Request::Get { ref key, value: true } | Request::GetWithin { ref key, .. }
                if key.selector().is_none() && !self.has_replica(key) =>
            {
                let key = key.clone();
                let ask = |request| self.call_replica(&key, Who::Reader, request);
                return Box::pin(self.hot.get(key.clone(), request, ask)).await;
            }
            Request::Get { ref key, .. } | Request::GetWithin { ref key, .. } => (key.client_key(), Who::Reader),
            Request::GetStored { ref key, .. } => (key.clone(), Who::Reader),
            Request::TrimRange(ref bound) => (bound.clone(), Who::Leader),
            Request::AbsorbRange(_) => (Key::default(), Who::Leader),
            Request::Install(_) | Request::NoteBlind { .. } | Request::EraseMoves(_)
                if self.cx.env(|env| env.formats.active() < Format::SEVENTH) =>
            {
                return Err(Error::Unavailable.into());
            }
            Request::ListMoves { end, .. } if self.cx.env(|env| env.formats.active() < Format::SEVENTH) => {
                return Ok(Response::Moves { names: Vec::new(), next: MoveName { from: end, to: Key::default() } });
            }
            Request::ListMoves { ref first, .. } => (first.from.clone(), Who::Reader),
            Request::EraseMoves(ref names) => (names.first().cloned().unwrap_or_default().from, Who::Leader),
            Request::Install(ref install) => (install.from.clone(), Who::Leader),
            Request::FenceMirrors(ref span) | Request::NoteBlind { ref span, .. } => (span.start.clone(), Who::Leader),
            Request::Receipt { ref key, .. } => (key.clone(), Who::Reader),
            Request::Scan { ref scan, .. } | Request::ScanChanges { ref scan, .. } | Request::List { ref scan, .. }
                if scan.span.is_empty() =>
            {
                return Ok(Response::Page(Default::default()));
            }
            Request::AwaitChange { span, since } => return Box::pin(self.change_waits.await_change(span, since)).await,
            Request::Scan { ref scan, .. } | Request::ScanChanges { ref scan, .. } => {
                self.cx.env(|env| scans::coordinator(env, &scan.span))
            }
            Request::List { ref scan, .. } => (scan.span.start.clone(), Who::Reader),
            Request::Cut(_) if self.cx.env(|env| env.formats.active() < Format::SEVENTH) => {
                return Err(Error::Unavailable.into());
            }
            Request::Cut(CutRequest::Open(ref span)) => self.cx.env(|env| scans::coordinator(env, span)),
            Request::Cut(
                CutRequest::View { cursor: Cursor { node, .. }, .. }
                | CutRequest::List { snapshot: SnapshotId { node, .. }, .. }
                | CutRequest::Read { snapshot: SnapshotId { node, .. }, .. },
            ) => return response(self.router.call_keeper(node, Op::Client(request), Duration::ZERO).await?),
            Request::Flush(key) => return Box::pin(self.forwarder.flush(key)).await,
            Request::StartCheck(ref span)
            | Request::DropBases(ref span)
            | Request::PurgeStep { ref span, .. }
            | Request::NoteRules { ref span, .. } => (span.start.clone(), Who::Leader),
            Request::NextPage { ref cursor, .. } | Request::CloseScan(ref cursor) => {
                return response(self.router.call_keeper(cursor.node, Op::Client(request), FIND_WITHIN).await?);
            }
            Request::Replicas { node } => {
                recovery::fill_gaps_in_routes(&self.cx, node).await?;
                return self.at_node(node, request).await;
            }
            Request::SpreadForget(node) => return crate::cluster::spread_forget(&self.cx, node).await,
            // A node with no replica reads too few clocks.
            Request::AcceptClocks | Request::AcceptLeap => (Key::default(), Who::Leader),
            Request::PollCheck { node, .. }
            | Request::Purge { node, .. }
            | Request::Table { node, .. }
            | Request::Vouch { node, .. }
            | Request::ForceRange { node, .. } => {
                return self.at_node(node, request).await;
            }
            Request::DirtyBundles(_)
            | Request::CleanBundles(_)
            | Request::Routes(_)
            | Request::ShareTable(..)
            | Request::Metrics
            | Request::RequireFormat(_) => {
                return Box::pin(self.serve_client(self.cx.env(|env| env.id), request)).await;
            }
        };
        self.call_replica(&key, who, request).await
    }

    async fn call_replica(&self, key: &Key, who: Who, request: Request) -> Served<Response> {
        response(self.router.call(key, who, self.cx.now() + FIND_WITHIN, Op::Client(request)).await?.1)
    }

    fn sources(&self) -> reads::Sources<'_> {
        reads::Sources { cx: &self.cx, router: &self.router, repair: &self.repair, memory: &self.memory }
    }

    fn has_replica(&self, key: &Key) -> bool {
        self.cx.with(|replicas, _| replicas.serving(key).is_some())
    }

    async fn at_node(&self, node: NodeId, request: Request) -> Served<Response> {
        if !self.cx.env(|env| env.peers.knows(node)) {
            return Err(Error::Unavailable.into());
        }
        response(self.cx.call(node, Op::Client(request), self.cx.now() + ANSWER_WITHIN).await?)
    }

    /// Serves a call on this node, or refuses it.
    pub(super) async fn serve(&self, from: NodeId, op: Op, caller: Option<Caller>) -> Served<Reply> {
        match op {
            Op::Client(Request::DeleteSpan(delete)) => {
                let step = spans::lead(&self.cx, &self.leader, delete, caller.expect("a delete has one"));
                Ok(Reply::Client(Response::Step(Box::pin(step).await?)))
            }
            Op::Client(request) => Box::pin(self.serve_client(from, request)).await.map(Reply::Client),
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
            Op::Prepare { prepare, .. } => Box::pin(self.leader.prepare(from, *prepare)).await,
            Op::Secure(staged) => Box::pin(batches::borrow::secure(&self.cx, staged)).await.map(|()| DONE),
            Op::Ruling { holder, is_final } => {
                Box::pin(self.leader.running.rule(&self.cx, holder, is_final)).await.map(Reply::Ruling)
            }
            Op::Resolve { batch, is_committed, key } => {
                let step = Box::pin(batches::resolve::in_range(&self.cx, batch, is_committed, key)).await?;
                Ok(Reply::Client(Response::Step(step)))
            }
            Op::ReadState(_) | Op::ReadStates(_) | Op::Withdraw(_) | Op::Backlogged => unreachable!("it needs no task"),
            Op::Fate(sought) | Op::Bar(sought, _) => {
                Ok(Reply::Verdict(self.cx.with(|replicas, _| fates::verdict(replicas, sought))))
            }
            Op::LaterRoutes(ranges) => Ok(recovery::later_routes(&self.cx, &ranges).await),
            Op::Locate(key) => Err(self.router.answer_locate(&key).await),
            Op::Fetch(wanted) => {
                wanted.first().into_iter().for_each(|(key, _)| self.snapshots.keep(from, key));
                Box::pin(self.repair.lend(wanted)).await
            }
            Op::Leads(span) => Ok(Reply::Spans(self.cx.with(|replicas, env| scans::led_spans(replicas, env, &span)))),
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
            Op::Describe => Ok(Reply::Report(Box::new(self.reports.full_report()))),
            Op::ReportNow => self.reports.report_to(from).await.map(|()| DONE),
        }
    }

    async fn serve_client(&self, caller: NodeId, request: Request) -> Served<Response> {
        match request {
            Request::Write(_) | Request::Batch(_) | Request::Flush(_) | Request::AwaitChange { .. } => {
                Err(self.cx.elsewhere(&Key::END))
            }
            Request::Get { key, value } => {
                reads::get(self.sources(), caller, key, value.then_some(u32::MAX), None).await
            }
            Request::Receipt { key, idempotency_key: text } => Box::pin(reads::receipt(&self.cx, key, text)).await,
            Request::GetWithin { key, room_bytes, range } => {
                reads::get(self.sources(), caller, key, Some(room_bytes), range).await
            }
            Request::GetStored { key, room_bytes, has_base } => {
                Box::pin(mirror::get_stored(self.sources(), caller, key, room_bytes, has_base)).await
            }
            Request::FenceMirrors(span) => Box::pin(mirror::fence(&self.cx, span)).await.map(Response::Step),
            Request::NoteBlind { span, known_unix_ms } => {
                Box::pin(mirror::note_blind(&self.cx, span, known_unix_ms)).await.map(Response::Step)
            }
            Request::Install(install) => {
                Box::pin(self.leader.installs.step(&self.cx, *install)).await.map(Response::Installed)
            }
            Request::Scan { scan, page } => self.scans.start(caller, scan, page).await.map(Response::Page),
            Request::ScanChanges { scan, since, page } => {
                Box::pin(self.scans.start_changes(caller, scan, since, page)).await.map(Response::Page)
            }
            Request::List { scan, entries, room_bytes } => {
                self.scans.list(caller, scan, entries, room_bytes).await.map(Response::Page)
            }
            Request::Cut(request) => Box::pin(self.serve_cut(caller, request)).await,
            Request::NextPage { cursor, page } => self.scans.next_page(caller, cursor, page).await.map(Response::Page),
            Request::CloseScan(cursor) => {
                self.scans.close(cursor.scan);
                Ok(Response::Done)
            }
            Request::Status => self.coordination.survey().await,
            Request::Routes(span) => Ok(self.routes(caller, &span)),
            Request::Metrics => {
                let mut metrics = Box::new(self.metrics.gather());
                // Front ends act on it. Only placement must go by what is stored.
                metrics.formats = metrics.formats.merge(Formats::at(self.cx.env(|env| env.formats.active())));
                Ok(Response::Metrics(metrics))
            }
            Request::StartCheck(span) => self.checks.propose(span).await,
            Request::PollCheck { check, series, .. } => {
                self.checks.poll_with_checkup(check, series.unwrap_or(check)).await
            }
            // Boxed, so that a get doesn't carry their state about.
            Request::DeleteSpan(_) => unreachable!("it is served with its caller"),
            Request::DropBases(span) => {
                Box::pin(purge::step(&self.cx, &self.repair, &self.leader, &self.unmarked, span, true))
                    .await
                    .map(|it| Response::Step(it.0))
            }
            Request::PurgeStep { span, is_covered } => {
                let (step, left) =
                    Box::pin(purge::step(&self.cx, &self.repair, &self.leader, &self.unmarked, span, is_covered))
                        .await?;
                Ok(Response::PurgeStep(step, left))
            }
            Request::ListMoves { first, end, targets } => {
                Box::pin(purge::list_moves(&self.cx, first, end, targets)).await
            }
            Request::EraseMoves(names) => Box::pin(purge::erase_moves(&self.cx, names)).await.map(Response::Step),
            Request::NoteRules { span, serial } => {
                Box::pin(rules::note(&self.cx, &self.router, span, serial)).await.map(Response::Step)
            }
            Request::TrimRange(bound) => Box::pin(purge::trim(&self.cx, bound)).await.map(Response::Bound),
            Request::AbsorbRange(bound) => self.coordination.absorb(&bound),
            Request::Purge { purge, prefix, .. } => {
                self.hot.clear();
                Ok(Response::Purge(self.purges.poll(purge, prefix).await))
            }
            Request::DirtyBundles(from) => {
                Box::pin(bundles::list_dirty(&self.cx, from)).await.map(Response::DirtyBundles)
            }
            Request::CleanBundles(flags) => {
                bundles::clean(&self.cx, flags);
                Ok(Response::Done)
            }
            Request::Replicas { .. } => self.cx.with(|replicas, env| recovery::replica_states(replicas, env)),
            Request::SpreadForget(node) => crate::cluster::store_forget(&self.cx, &self.router, node).await,
            Request::Vouch { has_waited, .. }
                if self.cx.env(|env| env.must_wait_to_be_excused(has_waited == Some(true))) =>
            {
                Ok(Response::HasMoved)
            }
            Request::Vouch { absent, .. } => {
                self.cx.env(|env| env.vouch(&absent));
                Ok(Response::Done)
            }
            Request::AcceptClocks | Request::AcceptLeap => {
                self.cx
                    .env(|env| env.calendar.accept(matches!(request, Request::AcceptLeap)))
                    .ok_or(Error::Unavailable)?;
                Ok(self.cx.env(|env| env.calendar.lag_seconds()).map_or(Response::Done, Response::ClocksLeapt))
            }
            Request::RequireFormat(required) => {
                self.cx.env(|env| env.learn_formats(Formats { required, ..Formats::default() }));
                Ok(Response::Done)
            }
            Request::ShareTable(copy, leased_until) => {
                let (now, table) = (self.cx.now(), copy.table);
                self.cx.env(|env| env.rules.share(&copy));
                self.leader.permits.with(|permits| permits.share(copy, leased_until, now));
                Ok(self.report_table(table, Some(u64::MAX)))
            }
            Request::Table { table, own, .. } => Ok(self.report_table(table, own)),
            Request::ForceRange { range, survivors, .. } => self.forcing.force(range, survivors).await,
        }
    }

    async fn serve_cut(&self, caller: NodeId, request: CutRequest) -> Served<Response> {
        Ok(match request {
            CutRequest::Open(span) => Response::Cut(self.scans.open_cut(span).await?.into()),
            CutRequest::View { cursor, span } => Response::Cut(self.scans.view_cut(cursor, &span)?.into()),
            CutRequest::List { snapshot, selections } => {
                Response::Page(self.parts.list_rows(caller, snapshot, selections).await?)
            }
            CutRequest::Read { snapshot, values, room_bytes } => {
                Response::Page(self.parts.read_rows(caller, snapshot, values, room_bytes).await?)
            }
        })
    }

    fn report_table(&self, table: NameHash, askers_serial: Option<u64>) -> Response {
        let process = self.cx.env(|env| env.describe_process());
        self.leader.permits.with(|permits| permits.report(table, askers_serial, process))
    }

    /// A peer will wait for every node that is named here, so it gets no hearsay.
    fn routes(&self, caller: NodeId, span: &Span) -> Response {
        self.cx.env(|env| {
            let named =
                env.peers.iter().filter(|&(node, _)| caller == env.id || !env.roll.is_hearsay(node, &env.peers));
            let nodes = named.map(|(_, info)| info).chain([&env.settings.info]).cloned().collect();
            Response::Routes { routes: env.routes.overlapping(span).cloned().collect(), nodes }
        })
    }
}
