//! The HTTP API, the metrics and the status page, over any [`Service`].
//!
//! This file routes requests. Every handler but those of the probes and the page's own files is given a [`Grant`].

mod admin;
mod audit;
mod batch;
mod body;
mod conditions;
mod cursor;
mod delete_many;
mod delete_prefix;
mod expiry;
mod failure;
mod kv;
mod last_restore;
mod metrics;
mod mirror;
mod page;
mod patch;
mod pieces;
mod point;
mod query;
mod readiness;
mod receive;
mod registries;
mod routes;
mod rules;
mod scan;
mod traffic;
mod versions;

pub use audit::{Audit, AuditLevel};
pub use pieces::SweepParts;

use audit::Asked;
use body::Reply;
use failure::Failure;
use http::{Method, StatusCode, request::Parts};
use hyper::body::Body as _;
use oncekv_access::{Access, Exported, Grant, Role};
use oncekv_gate::{Caller, Gate, PartlyFailed, Upload, Urgency};
use oncekv_large::ScanKeepAlives;
use oncekv_service::{ClusterStatus, NodeMetrics, RecentRequests, Request, Response, Service};
use oncekv_types::{Error, Format};
use query::Query;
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
    watchers: readiness::Watchers,
    scan_keep_alives: Arc<ScanKeepAlives>,
    collections: pieces::Collections,
}

/// A request whose sender is known.
struct Call {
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
            watchers: Default::default(),
            scan_keep_alives,
            collections: pieces::Collections::new(sweep_parts),
        })
    }

    /// The handler for [`Gate::listen`].
    pub async fn answer(self: Arc<Self>, request: http::Request<Upload>) -> Reply {
        let operation = traffic::operation(request.method(), request.uri().path());
        self.observe(operation, request, async |request| {
            let routed = oncekv_gate::in_time(request, |request| self.route(request)).await;
            let mut reply = routed.unwrap_or_else(|late| Err(late.into())).unwrap_or_else(Failure::into_reply);
            self.name_cluster(&mut reply);
            reply
        })
        .await
    }

    /// Call it once, before any request.
    pub fn keep_audit(&self, audit: Audit) {
        assert!(self.audit.set(audit).is_ok(), "a node has one audit log");
    }

    /// Has `answer` answer a request of either API, and puts that in this node's metrics and its audit log.
    pub async fn observe<B, F: Future<Output = http::Response<B>>>(
        &self,
        operation: &'static str,
        request: http::Request<Upload>,
        answer: impl FnOnce(http::Request<Upload>) -> F,
    ) -> http::Response<B> {
        let caller: Caller = request.extensions().get().cloned().expect("the gate names the caller");
        let (asked, began, received_bytes) =
            (Asked::of(operation, &request), Instant::now(), request.body().size_hint().lower());
        let reply = answer(request).await;
        let status = reply.extensions().get().map_or(reply.status(), |&PartlyFailed(status)| status);
        if let Some(reason) = reply.headers().get(oncekv_api::OVERLOAD).and_then(|reason| reason.to_str().ok()) {
            self.traffic.record_overload(reason);
        }
        self.traffic.record(operation, status, began.elapsed());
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

    async fn route(&self, request: http::Request<Upload>) -> Result<Reply, Failure> {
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
        receive::check_headers(&head)?;
        // An operator needs these of a node that has lost all its peers.
        if !matches!(path, "/v1/status" | "/v1/routes" | "/v1/maintenance" | "/metrics" | "/metrics/cluster") {
            self.gate.await_format().await?;
        }
        let (service, arrived) = (grant.guard(&self.service), self.gate.time_of_day());
        let mut call = Call {
            query: Query::parse(uri.query())?,
            head,
            service,
            grant,
            arrived,
            began: tokio::time::Instant::now(),
        };
        call.caller().answer_under(&call.grant);
        if let Some(key) = path.strip_prefix("/v1/kv/")
            && let Some(version) = call.query.text("version")
        {
            call.query.finish()?;
            return Box::pin(self.route_version(&call, key, &version)).await;
        }
        if !matches!(
            path,
            "/v1/scan"
                | "/v1/routes"
                | "/v1/status"
                | "/v1/delete-prefix"
                | "/v1/last-restore"
                | "/v1/mirror"
                | "/v1/mirror/fence"
        ) {
            call.query.finish()?;
        }
        match (path.strip_prefix("/v1/kv/"), method.as_str()) {
            (Some(key), "GET" | "HEAD") => self.get(&call, kv::key(&call, key, Role::ReadOnly)?).await,
            (Some(key), "PUT") if call.head.headers.contains_key(oncekv_api::mirror::HEADER) => {
                Box::pin(self.put_mirrored(&call, key, upload)).await
            }
            (Some(key), "PUT") => self.put(&call, key, upload).await,
            (Some(key), "PATCH") => self.patch(&call, key, upload).await,
            (Some(key), "DELETE") => self.delete(&call, key).await,
            (Some(_), _) => Err(Failure::method("GET, HEAD, PUT, PATCH, DELETE")),
            // Boxed, or every request would have to make room for the largest of these.
            (None, method) => Box::pin(self.route_other(call, method, path, upload)).await,
        }
    }

    async fn route_other(&self, call: Call, method: &str, path: &str, upload: Upload) -> Result<Reply, Failure> {
        let segments: Vec<&str> = path.splitn(4, '/').skip(1).collect();
        match (&segments[..], method) {
            (["v1", "batch"], "POST") => self.batch(&call, upload).await,
            (["v1", "delete"], "POST") => self.delete_many(&call, upload).await,
            (["v1", "delete-prefix"], "POST") => self.delete_prefix(call, upload).await,
            (["v1", "mirror", rest @ ..], _) => self.mirror(call, method, rest, upload).await,
            (["v1", "scan"], "GET") => self.scan(call).await,
            (["v1", "routes"], "GET") => self.routes(call).await,
            (["v1", "status"], "GET") => self.status_for(call).await,
            (["metrics"], "GET") => Ok(self.node_metrics_page().await),
            (["metrics", "cluster"], "GET") => self.cluster_metrics_page(&call).await,
            (["v1", "scan" | "routes" | "status"] | ["metrics"] | ["metrics", "cluster"], _) => {
                Err(Failure::method("GET"))
            }
            (["v1", "registries"], "GET") => self.export_registries(&call).await,
            (["v1", "registries"], "PUT") => self.restore_registries(&call, upload).await,
            (["v1", "last-restore"], "GET") => self.last_restore(call).await,
            (["v1", "last-restore"], "PUT") => self.note_restore(call, upload).await,
            (["v1", "registries" | "last-restore"], _) => Err(Failure::method("GET, PUT")),
            (["v1", "rules"], "GET") => self.list_rules(&call).await,
            (["v1", "rules"], _) => Err(Failure::method("GET")),
            (["v1", "rules", prefix], "GET") => self.get_rule(&call, prefix).await,
            (["v1", "rules", prefix], "PUT") => self.set_rule(&call, prefix, upload).await,
            (["v1", "rules", prefix], "DELETE") => self.remove_rule(&call, prefix).await,
            (["v1", "rules", _], _) => Err(Failure::method("GET, PUT, DELETE")),
            (["v1", "keys"], "GET") => self.list_keys(&call).await,
            (["v1", "keys"], "POST") => self.create_key(&call, upload).await,
            (["v1", "keys"], _) => Err(Failure::method("GET, POST")),
            (["v1", "keys", id], "DELETE") => self.revoke_key(&call, id).await,
            (["v1", "nodes", name], "DELETE") => self.forget_node(&call, name).await,
            (["v1", "keys" | "nodes", _], _) => Err(Failure::method("DELETE")),
            (["v1", "drains", name], "PUT") => self.set_drain(&call, name, true).await,
            (["v1", "drains", name], "DELETE") => self.set_drain(&call, name, false).await,
            (["v1", "drains", _], _) => Err(Failure::method("PUT, DELETE")),
            (["v1", "repair", "pause"], "POST") => self.pause_repair(&call).await,
            (["v1", "repair", "resume"], "POST") => self.resume_repair(&call).await,
            (["v1", "repair", "pause" | "resume"], _) => Err(Failure::method("POST")),
            (["v1", "formats", format], "PUT") => self.require_format(&call, format).await,
            (["v1", "formats", _], _) => Err(Failure::method("PUT")),
            (["v1", "maintenance"], "POST") => self.maintain(&call, upload).await,
            (["v1", "maintenance", "pieces"], "POST") => self.collect_pieces(&call, upload).await,
            (["v1", "maintenance", "audit"], "POST") => self.audit_pieces(&call, upload).await,
            (
                ["v1", "maintenance" | "batch" | "delete" | "delete-prefix"]
                | ["v1", "maintenance", "pieces" | "audit"],
                _,
            ) => Err(Failure::method("POST")),
            _ => Err(Failure::new(StatusCode::NOT_FOUND, "no_such_path", "no such path; keys are under /v1/kv/")),
        }
    }

    fn needs_format_5(&self, what: &str) -> Result<(), Failure> {
        if self.gate.is_active(Format::FIFTH)? {
            return Ok(());
        }
        let message = format!("{what} needs format 5; run `oncekv finish-upgrade`");
        Err(Failure::new(StatusCode::CONFLICT, "old_format", message))
    }

    async fn readiness(&self) -> Result<Reply, Failure> {
        if !self.watchers.check(!self.gate.is_draining() && self.node_metrics().await?.ready) {
            let message = "the node is starting, stopping, or cut off from its peers";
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
        let (mut status, allowed) = (self.status().await?, call.grant.span());
        status.unavailable = status.unavailable.iter().filter_map(|outage| outage.within(&allowed)).collect();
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
