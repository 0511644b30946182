//! The HTTP API, the metrics and the status page, over any [`Service`].
//!
//! This file holds each request to its [`Route`], and passes it on. Every handler but those of the probes and the page's own files is given a [`Grant`].

mod admin;
mod audit;
mod batch;
mod body;
mod coded;
mod conditions;
mod copy;
mod cors;
mod cursor;
mod delete_many;
mod delete_prefix;
mod expiry;
mod failure;
mod kv;
mod last_restore;
mod metrics;
mod note_names;
mod page;
mod patch;
mod pieces;
mod point;
mod query;
mod readiness;
mod receive;
mod registries;
mod router;
mod routes;
mod rules;
mod scan;
mod tokens;
mod traffic;
mod usage;
mod versions;

pub use audit::{Audit, AuditLevel};
pub use pieces::SweepParts;
pub use router::{ROUTES, Route};

use audit::Asked;
use body::Reply;
use failure::Failure;
use http::{Method, StatusCode, request::Parts};
use hyper::body::Body as _;
use oncekv_access::{Access, Exported, Grant, Role};
use oncekv_gate::{Caller, Gate, PartlyFailed, ShowsData, Upload, Urgency};
use oncekv_large::ScanKeepAlives;
use oncekv_service::{ClusterStatus, NodeMetrics, RecentRequests, Request, Response, Service};
use oncekv_types::Error;
use query::Query;
use router::Handler;
use std::{
    convert::Infallible,
    sync::{Arc, OnceLock},
    time::Instant,
};
use traffic::Traffic;

pub struct Api {
    service: Arc<dyn Service>,
    gate: Arc<Gate>,
    access: Access,
    buckets: Arc<dyn Exported>,
    traffic: Traffic,
    audit: OnceLock<Audit>,
    /// Unset if there are none.
    cors_origins: OnceLock<Vec<String>>,
    /// Set if puts must come whole.
    refuses_codings: OnceLock<()>,
    watchers: readiness::Watchers,
    scan_keep_alives: Arc<ScanKeepAlives>,
    collections: pieces::Collections,
    /// Held while a copy's settings are in memory, parsed.
    parsing_settings: tokio::sync::Mutex<()>,
    kept_values: copy::KeptValues,
}

/// A request whose sender is known.
struct Call {
    route: &'static Route,
    head: Parts,
    query: Query,
    grant: Grant,
    /// The store, for as long as the grant holds.
    service: Arc<dyn Service>,
    /// By the cluster's clock.
    arrived: std::time::SystemTime,
    began: tokio::time::Instant,
}

impl Call {
    fn caller(&self) -> &Caller {
        self.head.extensions.get().expect("the gate names the caller")
    }

    /// For a request whose one parameter is a prefix, all of which the grant must cover.
    fn only_prefix(&mut self) -> Result<String, Failure> {
        let prefix = self.query.bound("prefix")?;
        self.query.finish()?;
        self.grant.require_span(self.route.role, &query::span_of(&prefix, "", ""))?;
        Ok(prefix)
    }
}

impl Api {
    pub fn new(
        service: Arc<dyn Service>,
        gate: Arc<Gate>,
        access: Access,
        buckets: Arc<dyn Exported>,
        sweep_parts: SweepParts,
    ) -> Arc<Self> {
        let scan_keep_alives = ScanKeepAlives::new(service.clone());
        Arc::new(Self {
            service,
            gate,
            access,
            buckets,
            traffic: Traffic::new(),
            audit: OnceLock::new(),
            cors_origins: OnceLock::new(),
            refuses_codings: OnceLock::new(),
            watchers: Default::default(),
            scan_keep_alives,
            collections: pieces::Collections::new(sweep_parts),
            parsing_settings: Default::default(),
            kept_values: Default::default(),
        })
    }

    /// The handler for [`Gate::listen`].
    pub async fn answer(self: Arc<Self>, request: http::Request<Upload>) -> Reply {
        if let Some(switch) = oncekv_gate::switch_to_sharing(&request) {
            return switch.map(|()| body::empty(StatusCode::OK).into_body());
        }
        let route = Route::find(request.method(), request.uri().path());
        let reads = route.is_none_or(Route::reads);
        self.observe_as(Asked::of_route(route, &request), request, async |mut request| {
            let caller: Caller = request.extensions().get().cloned().expect("the gate names the caller");
            let tells_of_proxy =
                (!reads || request.uri().path() == "/v1/routes") && oncekv_gate::is_through_proxy(request.headers());
            let offer = oncekv_gate::offer_sharing(&request);
            let cors = self.cors_origins.get().map(|origins| cors::Cors::take(origins, &mut request));
            let routed = match cors.as_ref().and_then(cors::Cors::answer_preflight) {
                Some(answer) => Ok(answer),
                None => caller.in_time(reads, || self.route(route, request)).await,
            };
            let mut reply = routed.unwrap_or_else(|late| Err(late.into())).unwrap_or_else(Failure::into_reply);
            if reads && route.is_some_and(|route| route.method == "POST") {
                reply.extensions_mut().insert(ShowsData);
            }
            if tells_of_proxy {
                reply.headers_mut().insert(oncekv_api::PROXIED, http::HeaderValue::from_static("true"));
            }
            self.name_cluster(&mut reply);
            reply.headers_mut().extend(offer);
            if route.is_some() {
                self.name_missing(&mut reply);
            }
            cors.into_iter().for_each(|cors| cors.add_to(reply.headers_mut()));
            reply
        })
        .await
    }

    /// Call it once, before any request.
    pub fn keep_audit(&self, audit: Audit) {
        assert!(self.audit.set(audit).is_ok(), "a node has one audit log");
    }

    /// Call it once, before any request. `*` stands for every origin.
    pub fn allow_origins(&self, origins: Vec<String>) {
        assert!(origins.is_empty() || self.cors_origins.set(origins).is_ok(), "a node has one list of origins");
    }

    /// Has `answer` answer a request of the S3 API, and puts that in this node's metrics and its audit log.
    pub fn observe<B, F: Future<Output = http::Response<B>>>(
        &self,
        operation: &'static str,
        request: http::Request<Upload>,
        answer: impl FnOnce(http::Request<Upload>) -> F,
    ) -> impl Future<Output = http::Response<B>> {
        self.observe_as(Asked::of_s3(operation, &request), request, answer)
    }

    async fn observe_as<B, F: Future<Output = http::Response<B>>>(
        &self,
        asked: Asked,
        request: http::Request<Upload>,
        answer: impl FnOnce(http::Request<Upload>) -> F,
    ) -> http::Response<B> {
        let caller: Caller = request.extensions().get().cloned().expect("the gate names the caller");
        let (began, received_bytes) = (Instant::now(), request.body().size_hint().lower());
        let reply = answer(request).await;
        let status = reply.extensions().get().map_or(reply.status(), |&PartlyFailed(status)| status);
        if let Some(reason) = reply.headers().get(oncekv_api::OVERLOAD).and_then(|reason| reason.to_str().ok()) {
            self.traffic.record_overload(reason);
        }
        self.traffic.record(asked.operation, status, began.elapsed());
        let note = caller.take_note();
        if let Some(id) = note.access_key.as_ref().filter(|_| !self.access.is_open()) {
            let stated = reply.headers().get(http::header::CONTENT_LENGTH).filter(|_| asked.method != Method::HEAD);
            let sent_bytes = stated.and_then(|text| text.to_str().ok()?.parse().ok()).unwrap_or(0);
            self.traffic.record_for_key(id, status, received_bytes, sent_bytes);
        }
        if let Some(audit) = self.audit.get() {
            audit.record(&asked, note, status);
        }
        reply
    }

    /// Stores when each access key was last used.
    pub async fn keep_uses(&self) -> Infallible {
        self.access.keep_uses(|| self.traffic.requests_by_key()).await
    }

    /// Hands `publish` the recent requests of both APIs several times a second, and logs refusals.
    pub async fn watch_traffic(&self, publish: impl FnMut(RecentRequests)) -> Infallible {
        self.traffic.watch(publish).await
    }

    /// The first step of a stop: `/readyz` fails from now on. If a balancer is checking it, this waits until it has heard.
    pub async fn give_notice(&self) {
        self.watchers.give_notice().await;
    }

    async fn route(&self, route: Option<&'static Route>, request: http::Request<Upload>) -> Result<Reply, Failure> {
        oncekv_gate::check_head(&request).map_err(|error| Failure::bad("bad_header", error))?;
        self.check_cluster(request.headers())?;
        let (head, upload) = request.into_parts();
        let (method, uri) = (head.method.clone(), head.uri.clone());
        let (path, reads) = (uri.path(), method == Method::GET || method == Method::HEAD);
        match path {
            "/healthz" if reads => return Ok(body::text("text/plain", "ok\n")),
            "/readyz" if reads => return Box::pin(self.readiness()).await,
            _ => {}
        }
        if let Some(file) = page::file(path).filter(|_| reads) {
            return Ok(file);
        }
        let grant = self.access.authenticate(&head.headers).await?;
        grant.is_bulk.then(Urgency::make_current_bulk);
        head.extensions.get::<Caller>().expect("the gate names the caller").answer_under(&grant);
        let route = route.ok_or_else(|| router::refusal(path))?;
        route.admit(&grant)?;
        receive::check_headers(&head, route)?;
        if !route.works_alone {
            self.gate.await_format().await?;
        }
        let (service, arrived) = (grant.guard(&self.service), self.gate.time_of_day());
        let (query, began) = (Query::parse(uri.query())?, tokio::time::Instant::now());
        if !route.takes_query {
            query.finish()?;
        }
        let (mut call, name) = (Call { route, query, head, service, grant, arrived, began }, &path[route.path.len()..]);
        if route.path != "/v1/kv/" {
            // Boxed, or every request would have to make room for the largest of these.
            return Box::pin(self.route_other(call, name, upload)).await;
        }
        let version = call.query.text("version");
        call.query.finish()?;
        if version.is_some() && route.handler == Handler::Delete {
            receive::check_erasure(&call.head.headers)?;
        }
        match route.handler {
            _ if let Some(version) = &version => Box::pin(self.route_version(&call, name, version)).await,
            // This future is copied several times as it is made, so the handlers' state is kept out of it.
            Handler::Get => Box::pin(self.get(&call, kv::key(&call, name, Role::ReadOnly)?)).await,
            Handler::Put if call.head.headers.contains_key(coded::VALUE) => {
                Box::pin(self.put_coded(&call, name, upload)).await
            }
            Handler::Put => Box::pin(self.put(&call, name, upload)).await,
            Handler::Patch => Box::pin(self.patch(&call, name, upload)).await,
            Handler::Delete => Box::pin(self.delete(&call, name, upload)).await,
            _ => unreachable!("no other route names a key"),
        }
    }

    async fn route_other(&self, call: Call, name: &str, upload: Upload) -> Result<Reply, Failure> {
        use Handler::*;
        match call.route.handler {
            Get | Put | Patch | Delete => unreachable!("these name a key"),
            Batch => self.batch(&call, upload).await,
            DeleteMany => self.delete_many(&call, upload).await,
            DeletePrefix => self.delete_prefix(call, upload).await,
            Scan => self.scan(call).await,
            Usage => self.usage(call).await,
            Top => Ok(body::json(&self.status().await?.top())),
            Routes => self.routes(call).await,
            Status => self.status_for(call).await,
            NodeMetrics => Ok(self.node_metrics_page().await),
            ClusterMetrics => self.cluster_metrics_page(&call).await,
            CopySettings => self.copy_settings(call).await,
            LockCopy => self.lock_copy(call, upload).await,
            SetCopySettings => self.set_copy_settings(call, upload).await,
            UnlockCopy => self.unlock_copy(call).await,
            ListInstalledSeals => self.list_installed_seals(call).await,
            ListCopyNotes => self.list_copy_notes(call).await,
            WriteCopyNote => self.write_copy_note(call, upload).await,
            ReadForCopy => self.read_for_copy(&call, upload).await,
            WriteToCopy => self.write_to_copy(&call, upload).await,
            StageLarge => self.stage_large(&call, upload).await,
            ExportRegistries => self.export_registries(&call).await,
            RestoreRegistries => self.restore_registries(&call, upload).await,
            LastRestore => self.last_restore(call).await,
            NoteRestore => self.note_restore(call, upload).await,
            ListRules => self.list_rules(call).await,
            GetRule => self.get_rule(name).await,
            SetRule => self.set_rule(&call, name, upload).await,
            RemoveRule => self.remove_rule(&call, name).await,
            ListKeys => self.list_keys(&call).await,
            CreateKey => self.create_key(&call, upload).await,
            RevokeKey => self.revoke_key(&call, name).await,
            CreateToken => self.create_token(&call, upload).await,
            ForgetNode => self.forget_node(&call, name).await,
            BeginDrain => self.set_drain(&call, name, true).await,
            EndDrain => self.set_drain(&call, name, false).await,
            ConfirmRules => self.confirm_rules(&call).await,
            AcceptClocks => self.accept_clocks(&call).await,
            PauseRepair => self.pause_repair(&call).await,
            ResumeRepair => self.resume_repair(&call).await,
            RequireFormat => self.require_format(&call, name).await,
            Maintain => self.maintain(&call, upload).await,
            ReadStray => self.read_stray(&call, upload).await,
            CollectPieces => self.collect_pieces(&call, upload).await,
            AuditPieces => self.audit_pieces(&call, upload).await,
        }
    }

    async fn readiness(&self) -> Result<Reply, Failure> {
        let is_fit = |metrics: Box<NodeMetrics>| metrics.ready && !metrics.is_catching_up;
        if !self.watchers.check(!self.gate.is_draining() && is_fit(self.node_metrics().await?)) {
            let message = "the node is starting, catching up after its start, stopping, or cut off from its peers";
            return Err(Failure::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message));
        }
        Ok(body::text("text/plain", "ready\n"))
    }

    async fn node_metrics(&self) -> Result<Box<NodeMetrics>, Error> {
        match self.service.call(Request::Metrics).await? {
            Response::Metrics(metrics) => Ok(metrics),
            other => panic!("a request for metrics was answered with {other:?}"),
        }
    }

    async fn status_for(&self, mut call: Call) -> Result<Reply, Failure> {
        let wants_history = call.query.flag("history")?;
        call.query.finish()?;
        let (status, mirrors) = futures_util::future::join(self.status(), self.mirrored_copies(&call)).await;
        let (mut status, allowed) = (status?, call.grant.span());
        for (prefix, progress) in mirrors {
            let lag_seconds = Some(progress.lag_seconds).filter(|lag| lag.is_finite());
            status.mirrors.insert(
                prefix,
                oncekv_service::MirrorStatus { lag_seconds, has_diverged: progress.diverged.is_some() },
            );
        }
        status.unavailable = status.unavailable.iter().filter_map(|outage| outage.within(&allowed)).collect();
        let own = &call.grant.prefix;
        status.held_grants = Some(self.access.held_keys() + self.buckets.held()).filter(|&count| count > 0);
        status.copies = self.access.known_copies();
        status.copies.retain(|prefix, _| prefix.starts_with(own) || own.starts_with(prefix));
        status.nodes.iter_mut().for_each(|node| node.drives = node.metrics.disk.drives().into());
        status.history.retain(|_| wants_history);
        Ok(body::json(&status))
    }

    async fn status(&self) -> Result<Box<ClusterStatus>, Error> {
        match self.service.call(Request::Status).await? {
            Response::Status(status) => Ok(status),
            other => panic!("a request for the status was answered with {other:?}"),
        }
    }
}
