//! Runs one node with its front ends.
//!
//! A clean stop first tells any balancer, then finishes the clients' requests while the node can still serve them, and
//! then hands over leadership. So a rolling restart fails no request.

use super::{bind, logging, settings::Settings, told_to_stop};
use anyhow::{Context, Result};
use futures_util::FutureExt;
use oncekv_access::{Access, Credentials};
use oncekv_gate::{Gate, Limits};
use oncekv_host::{Certificates, Config};
use oncekv_http::Api;
use oncekv_s3::S3;
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};

/// Every answer begins within this time.
const DRAIN_TIME: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    settings: Settings,
    /// Threads for clients' and peers' connections. While large values keep them full, peers get as many again [default: a
    /// quarter of the cores, from 2 to 4]
    #[arg(long, env = "ONCEKV_THREADS")]
    pub threads: Option<std::num::NonZero<usize>>,
}

impl Options {
    pub async fn run(self) -> Result<()> {
        let mut hang_ups = signal(SignalKind::hangup())?;
        let config = self.settings.load()?;
        oncekv_host::disk::check_witness_folder()?;
        let (_log, audit) = logging::start(&config);
        let stop = told_to_stop()?;
        let admin = admin_key(&config)?;
        // This comes first, since it waits for a killed process to let go of the folder, and so of the ports.
        let host = oncekv_host::start(&config).await?;
        let tls = host.certificates().and_then(Certificates::for_clients);
        let http_listener = bind("http.listen", config.http.listen)?;
        let s3_listener = bind("s3.listen", config.s3.listen)?;

        let gate = Gate::new(limits(&config), config.dir.clone());
        gate.follow(host.outlook());
        gate.give_way(host.memory_is_short());
        let service = gate.date_calls(host.service(), host.back_at());
        let access = match admin {
            Some(admin) => Access::required(service.clone(), admin),
            None => Access::open(service.clone(), vec![config.http_address().host().into()]),
        };
        let clock = gate.clone();
        let access = access.with_clock(move || clock.clocks());
        oncekv_large::start_collecting(service.clone(), config.info().id());
        let names =
            oncekv_s3::Names { domain: config.s3.domain.clone(), own: Some(config.http_address().host().into()) };
        let s3 = S3::start(service.clone(), gate.clone(), access.clone(), names, config.s3.upload_lifetime);
        let sweeper = s3.clone();
        let sweep_parts = Box::new(move |prefix| sweeper.clone().sweep_parts(prefix).boxed());
        let api = Api::new(service.clone(), gate.clone(), access, s3.buckets(), sweep_parts);
        audit.into_iter().for_each(|audit| api.keep_audit(audit));
        api.allow_origins(config.http.cors_origins.clone());
        if config.compression.enabled == Some(false) || !config.compression.except.is_empty() {
            api.refuse_codings();
        }
        let counter = api.clone();
        gate.listen(s3_listener, tls.clone(), move |request| {
            let (counter, s3) = (counter.clone(), s3.clone());
            async move { counter.observe(s3.operation(&request), request, |request| s3.handle(request)).await }
        });
        let answering = api.clone();
        gate.listen(http_listener, tls, move |request| answering.clone().answer(request));
        let (version, url) = (env!("CARGO_PKG_VERSION"), config.info().http_url);
        tracing::info!(name = config.name, version, url, credentials = config.wants_credentials(), "listening");

        let reload = async {
            while hang_ups.recv().await.is_some() {
                host.certificates().inspect(|certificates| certificates.reload_soon());
            }
        };
        let leave = async {
            stop.await;
            tracing::info!("stopping");
            host.give_notice();
            api.give_notice().await;
        };
        tokio::select! {
            () = reload => unreachable!("signals never end"),
            never = api.watch_traffic(|requests| host.report_requests(requests, gate.top())) => match never {},
            never = api.keep_uses() => match never {},
            error = host.failed() => return Err(error),
            () = leave => {}
        }
        gate.drain(DRAIN_TIME).await;
        host.stop().await;
        tracing::info!("stopped");
        Ok(())
    }
}

/// `None` if the node asks for no credentials.
pub fn admin_key(config: &Config) -> Result<Option<Credentials>> {
    let path = config.auth.admin_key.as_ref().filter(|_| config.wants_credentials());
    path.map(|path| Credentials::read(path).context("auth.admin_key")).transpose()
}

fn limits(config: &Config) -> Limits {
    let default = Limits::default();
    Limits {
        memory_bytes: config.limits.memory.map_or(default.memory_bytes, |size| size.0 as usize),
        connections: config.limits.connections.unwrap_or(default.connections),
        idle: config.limits.idle.unwrap_or(default.idle),
        rescan_every: config.changes.keep.map_or(default.rescan_every, |keep| keep / 4),
    }
}
