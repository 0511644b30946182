//! Says for each of the clients' requests, in one place, which node serves it and how.

use super::Services;
use crate::{
    cluster,
    env::Taken,
    mirror, purge, reads, recovery,
    routing::{Who, check_voters, response},
    scans,
    scheduler::Caller,
    task::{ANSWER_WITHIN, FIND_WITHIN, Fail, Served},
    upkeep::bundles,
    writes::{rules, spans},
};
use futures_util::{
    FutureExt, TryFutureExt,
    future::{BoxFuture, ready},
};
use oncekv_service::{Request, Response};
use oncekv_types::{BatchOutcome, CutRequest, Error, Formats, Key, NameHash, NodeId, Outcome, Span};
use oncekv_wire::{Op, Refusal};
use std::time::Duration;

type Answer<'a> = BoxFuture<'a, Served<Response>>;

/// The node that serves a request.
enum Server {
    /// The one that the client has reached.
    Here,
    /// One with a replica of the key's range.
    Replica(Key, Who),
    Node(NodeId),
    /// The one that keeps a scan or a snapshot open. It is asked again for so long.
    Keeper(NodeId, Duration),
}

fn leader_of(key: &Key) -> Server {
    Server::Replica(key.clone(), Who::Leader)
}

fn reader_of(key: &Key) -> Server {
    Server::Replica(key.clone(), Who::Reader)
}

/// A request, on one of the two nodes that see it.
#[derive(Clone, Copy)]
struct Hop<'a> {
    services: &'a Services,
    request: &'a Request,
    /// Otherwise a node has sent it here to be served. That may be this one.
    is_from_client: bool,
}

impl<'a> Hop<'a> {
    /// Sends the request to its server, unless it has come there. Only then does `serve` run.
    fn at(self, server: Server, serve: impl Future<Output = Served<Response>> + Send + 'a) -> Answer<'a> {
        match server {
            Server::Replica(key, who) if self.is_from_client => {
                async move { self.services.call_replica(&key, who, self.request.clone()).await }.boxed()
            }
            Server::Node(node) if self.is_from_client => self.services.call_node(node, self.request.clone()).boxed(),
            Server::Keeper(node, patience) if self.is_from_client => {
                let op = Op::Client(self.request.clone());
                async move { response(self.services.router.call_keeper(node, op, patience).await?) }.boxed()
            }
            _ => serve.boxed(),
        }
    }
}

impl Services {
    /// Takes a client's request to whichever node can serve it. A write finds its own way, and keeps its value from being cloned.
    pub(super) fn route(
        &self,
        request: Request,
        taken: Taken,
        caller: Option<Caller>,
    ) -> BoxFuture<'_, Served<Response>> {
        match request {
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
            Request::Get { ref key, value: false } | Request::GetWithin { ref key, .. }
                if key.selector().is_none() && self.router.reads_here(key) =>
            {
                self.get_here(key.clone(), request).boxed()
            }
            other => async move { self.dispatch(&other, None).await }.boxed(),
        }
    }

    /// As the router would have it, but with no call to this very node, and no second task.
    async fn get_here(&self, key: Key, request: Request) -> Served<Response> {
        let (own, deadline) = self.cx.env(|env| (env.id, env.now.moment + FIND_WITHIN));
        match self.get(own, &request).await {
            Err(Fail::Lost | Fail::Refused(Refusal::Elsewhere(_))) => {}
            served => return served,
        }
        response(Box::pin(self.router.call_leader(&key, deadline, || Ok(Op::Client(request.clone())))).await?.1)
    }

    fn get(&self, caller: NodeId, request: &Request) -> impl Future<Output = Served<Response>> {
        let (key, room_bytes, range) = match request {
            Request::Get { key, value } => (key, value.then_some(u32::MAX), None),
            Request::GetWithin { key, room_bytes, range } => (key, Some(*room_bytes), *range),
            other => unreachable!("{other:?} is no get"),
        };
        reads::get(self.sources(), caller, key.clone(), room_bytes, range)
    }

    /// For any request but a write. It is from a client, unless a node has sent it here to be served.
    pub(super) fn dispatch<'a>(&'a self, request: &'a Request, sender: Option<NodeId>) -> Answer<'a> {
        let (cx, is_from_client) = (&self.cx, sender.is_none());
        let (hop, caller) =
            (Hop { services: self, request, is_from_client }, sender.unwrap_or_else(|| cx.env(|env| env.id)));
        let (placement, now) = (|| leader_of(&Key::default()), |answer: Served<Response>| ready(answer).boxed());
        match request {
            Request::Write(_) | Request::Batch(_) | Request::DeleteSpan(_) => now(Err(cx.elsewhere(&Key::END))),
            Request::Flush(_) | Request::AwaitChange { .. } if !is_from_client => now(Err(cx.elsewhere(&Key::END))),
            Request::Flush(key) => self.forwarder.flush(key.clone()).boxed(),

            // Reads.
            Request::Get { key, value: true } | Request::GetWithin { key, .. }
                if is_from_client && key.selector().is_none() && !self.has_replica(key) =>
            {
                let ask = move |request| self.call_replica(key, Who::Reader, request);
                self.hot.get(key.clone(), request.clone(), ask).boxed()
            }
            Request::Get { key, .. } | Request::GetWithin { key, .. } => {
                hop.at(Server::Replica(key.client_key(), Who::Reader), self.get(caller, request))
            }
            Request::Receipt { key, idempotency_key } => {
                hop.at(reader_of(key), reads::receipt(cx, key.clone(), idempotency_key.clone()))
            }

            // Scans.
            Request::Scan { scan, .. } | Request::ScanChanges { scan, .. } | Request::List { scan, .. }
                if is_from_client && scan.span.is_empty() =>
            {
                now(Ok(Response::Page(Default::default())))
            }
            Request::Scan { scan, page } => hop.at(self.coordinator_of(&scan.span), async move {
                self.scans.start(caller, scan.clone(), *page).await.map(Response::Page)
            }),
            Request::ScanChanges { scan, since, page } => hop.at(self.coordinator_of(&scan.span), async move {
                self.scans.start_changes(caller, scan.clone(), since.clone(), *page).await.map(Response::Page)
            }),
            Request::List { scan, entries, room_bytes } => hop.at(reader_of(&scan.span.start), async move {
                self.scans.list(caller, scan.clone(), *entries, *room_bytes).await.map(Response::Page)
            }),
            Request::NextPage { cursor, page } => hop.at(Server::Keeper(cursor.node, FIND_WITHIN), async move {
                self.scans.next_page(caller, cursor.clone(), *page).await.map(Response::Page)
            }),
            Request::CloseScan(cursor) => hop.at(Server::Keeper(cursor.node, FIND_WITHIN), async move {
                self.scans.close(cursor.scan);
                Ok(Response::Done)
            }),
            Request::AwaitChange { span, since } => self.change_waits.await_change(span.clone(), since.clone()).boxed(),

            // Copies.
            Request::Cut(CutRequest::Open(span)) => hop.at(self.coordinator_of(span), async move {
                Ok(Response::Cut(self.scans.open_cut(span.clone()).await?.into()))
            }),
            Request::Cut(CutRequest::View { cursor, span }) => hop
                .at(Server::Keeper(cursor.node, Duration::ZERO), async move {
                    Ok(Response::Cut(self.scans.view_cut(cursor.clone(), span)?.into()))
                }),
            Request::Cut(CutRequest::List { snapshot, selections }) => hop
                .at(Server::Keeper(snapshot.node, Duration::ZERO), async move {
                    self.parts.list_rows(caller, *snapshot, selections.clone()).await.map(Response::Page)
                }),
            Request::Cut(CutRequest::Read { snapshot, values, room_bytes }) => {
                hop.at(Server::Keeper(snapshot.node, Duration::ZERO), async move {
                    self.parts.read_rows(caller, *snapshot, values.clone(), *room_bytes).await.map(Response::Page)
                })
            }
            Request::GetStored { .. } => now(Err(Error::Unavailable.into())),
            Request::Install(install) => hop.at(leader_of(&install.from), async move {
                self.leader.installs.step(cx, (**install).clone()).await.map(Response::Installed)
            }),
            Request::FenceMirrors(span) => {
                hop.at(leader_of(&span.start), mirror::fence(cx, span.clone()).map_ok(Response::Step))
            }
            Request::Copies(span) => {
                hop.at(leader_of(&span.start), crate::writes::copies::known(cx, span.clone()).map_ok(Response::Copies))
            }
            Request::NoteBlind { span, known_unix_ms } => hop.at(
                leader_of(&span.start),
                mirror::note_blind(cx, span.clone(), *known_unix_ms).map_ok(Response::Step),
            ),

            // Purges.
            Request::DropBases(span) => hop.at(leader_of(&span.start), async move {
                let (step, _) =
                    purge::step(self.sources(), &self.leader, &self.unmarked, span.clone(), true, None, false).await?;
                Ok(Response::Step(step))
            }),
            Request::PurgeStep { span, is_covered, names_up_to, keeps_moves } => {
                hop.at(leader_of(&span.start), async move {
                    let (step, left) = purge::step(
                        self.sources(),
                        &self.leader,
                        &self.unmarked,
                        span.clone(),
                        *is_covered,
                        *names_up_to,
                        *keeps_moves,
                    )
                    .await?;
                    Ok(if names_up_to.is_some() { Response::Step(step) } else { Response::PurgeStep(step, left) })
                })
            }
            Request::ListMoves { first, end, targets } => hop.at(reader_of(&first.from), async move {
                purge::list_moves(cx, first.clone(), end.clone(), targets.clone()).await
            }),
            Request::EraseMoves(names) => hop
                .at(names.first().map_or(Server::Here, |first| leader_of(&first.from)), async move {
                    purge::erase_moves(cx, &self.router, names.clone()).await.map(Response::Step)
                }),
            Request::TrimRange(bound) => {
                hop.at(leader_of(bound), purge::trim(cx, bound.clone()).map_ok(Response::Bound))
            }
            Request::AbsorbRange(bound) => hop.at(placement(), async move { self.coordination.absorb(bound) }),
            Request::Purge { node, purge, prefix } => hop.at(Server::Node(*node), async move {
                self.hot.clear();
                Ok(Response::Purge(self.purges.poll(*purge, prefix.clone()).await))
            }),

            // Checks and recoveries.
            Request::StartCheck(span) => hop.at(leader_of(&span.start), self.checks.propose(span.clone())),
            Request::PollCheck { node, check, series } => {
                hop.at(Server::Node(*node), self.checks.poll_with_checkup(*check, series.unwrap_or(*check)))
            }
            Request::Replicas { node } if is_from_client => {
                recovery::fill_gaps_in_routes(cx, *node).and_then(|()| self.call_node(*node, request.clone())).boxed()
            }
            Request::Replicas { .. } => now(cx.with(|replicas, env| recovery::replica_states(replicas, env))),
            Request::ApplyLog { node, .. } => hop.at(Server::Node(*node), ready(Ok(Response::Done))),
            Request::Strays { node, step } => {
                hop.at(Server::Node(*node), recovery::strays::serve(self.sources(), &self.forwarder, step.clone()))
            }
            Request::RuleOutStrays(names) => recovery::strays::rule_out(cx, names).boxed(),
            Request::ForceRange { node, range, survivors } => {
                hop.at(Server::Node(*node), self.forcing.force(range.clone(), survivors.clone()))
            }
            Request::Vouch { node, absent, has_waited } => hop.at(Server::Node(*node), async move {
                if cx.env(|env| env.must_wait_to_be_excused(*has_waited == Some(true))) {
                    return Ok(Response::HasMoved);
                }
                cx.env(|env| env.vouch(absent));
                Ok(Response::Done)
            }),

            // The cluster.
            Request::Status if is_from_client => self.coordination.status().boxed(),
            Request::Status => self.coordination.survey().boxed(),
            Request::SpreadForget(node) if is_from_client => cluster::spread_forget(cx, *node).boxed(),
            Request::SpreadForget(node) => cluster::store_forget(cx, &self.router, *node).boxed(),
            Request::NoteRules { span, serial } => hop.at(
                leader_of(&span.start),
                rules::note(cx, &self.router, span.clone(), *serial).map_ok(Response::Step),
            ),
            // A node with no replica reads too few clocks.
            Request::AcceptClocks | Request::AcceptLeap => hop.at(placement(), async move {
                cx.env(|env| env.calendar.accept(matches!(request, Request::AcceptLeap))).ok_or(Error::Unavailable)?;
                Ok(cx.env(|env| env.calendar.lag_seconds()).map_or(Response::Done, Response::ClocksLeapt))
            }),
            Request::Table { node, table, own } => {
                hop.at(Server::Node(*node), async move { Ok(self.report_table(*table, *own)) })
            }

            // Whichever node is asked serves these.
            Request::Routes(span) => now(Ok(self.routes(caller, span))),
            Request::Metrics => {
                let mut metrics = Box::new(self.metrics.gather());
                // Front ends act on it. Only placement must go by what is stored.
                metrics.formats = metrics.formats.merge(Formats::at(cx.env(|env| env.formats.active())));
                now(Ok(Response::Metrics(metrics)))
            }
            Request::DirtyBundles(from) => bundles::list_dirty(cx, from.clone()).map_ok(Response::DirtyBundles).boxed(),
            Request::CleanBundles(flags) => {
                bundles::clean(cx, flags.clone());
                now(Ok(Response::Done))
            }
            Request::RequireFormat(required) => {
                cx.env(|env| env.learn_formats(Formats { required: *required, ..Formats::default() }));
                now(Ok(Response::Done))
            }
            Request::ShareTable(copy, leased_until) => {
                let moment = cx.now();
                cx.env(|env| env.rules.share(copy));
                self.leader.permits.with(|permits| permits.share(copy.clone(), *leased_until, moment));
                now(Ok(self.report_table(copy.table, Some(u64::MAX))))
            }
        }
    }

    fn coordinator_of(&self, span: &Span) -> Server {
        let (key, who) = self.cx.env(|env| scans::coordinator(env, span));
        Server::Replica(key, who)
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

    async fn call_node(&self, node: NodeId, request: Request) -> Served<Response> {
        if !self.cx.env(|env| env.peers.knows(node)) {
            return Err(Error::Unavailable.into());
        }
        response(self.cx.call(node, Op::Client(request), self.cx.now() + ANSWER_WITHIN).await?)
    }

    fn report_table(&self, table: NameHash, askers_serial: Option<u64>) -> Response {
        let process = self.cx.env(|env| env.describe_process());
        self.leader.permits.with(|permits| permits.report(table, askers_serial, process))
    }

    /// A peer will wait for every node that is named here, so it gets no hearsay.
    fn routes(&self, caller: NodeId, span: &Span) -> Response {
        self.cx.env(|env| {
            check_voters(env, span);
            let named =
                env.peers.iter().filter(|&(node, _)| caller == env.id || !env.roll.is_hearsay(node, &env.peers));
            let nodes = named.map(|(_, info)| info).chain([&env.settings.info]).cloned().collect();
            Response::Routes { routes: env.routes.overlapping(span).cloned().collect(), nodes }
        })
    }
}
