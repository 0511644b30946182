//! Everything real around a node: its settings, its disk and index, and its connections to its peers.
//!
//! [`start`] claims the data folder and the peer port. Then `founding` finds the cluster, `boot` opens the node on a
//! [`disk`], and `driver` feeds it events from the disk, from `peers` and from the front ends.

mod boot;
mod callers;
pub mod config;
mod discovery;
pub mod disk;
mod driver;
mod folder;
mod founding;
mod growth_note;
mod inbox;
mod inspect;
mod lineage;
mod memory;
mod migration;
mod peers;
mod secrets;
mod shared_task;
mod tls;
mod uptime;
mod write_off;

pub use config::Config;
pub use folder::is_new_founder;
pub use inspect::{FolderReport, Saved, inspect, save_remnants, witness_path};
pub use oncekv_system::files::grow_handle_table;
pub use secrets::{make_secrets, renew_certificates};
pub use tls::Certificates;
pub use write_off::{StaysOut, rescue};

use anyhow::{Context, Result, anyhow, ensure};
use boot::Site;
use driver::Door;
use folder::Folder;
use oncekv_node::Event;
use oncekv_service::{FrontEndMetrics, RecentRequests, Service, Top};
use oncekv_system::{errors, files, pool, seal, threads, twin};
use oncekv_types::Moment;
use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};
use tokio::{
    net::TcpListener,
    sync::{SetOnce, watch},
    task::spawn_blocking,
};
use tokio_util::sync::{CancellationToken, DropGuard};
use uptime::Uptime;

/// A running node. Dropping it begins a clean stop.
pub struct Host {
    door: Arc<Door>,
    certificates: Option<Arc<Certificates>>,
    stop: DropGuard,
    ended: Arc<SetOnce<Result<()>>>,
    is_leaving: AtomicBool,
}

/// Marks a founder's empty folder, so that it may found a cluster. Without that, a node only ever joins one.
pub fn init(config: &Config) -> Result<()> {
    config.validate()?;
    ensure!(!config.founders.is_empty(), "only founders need `init`; {} has `join`, so just start it", config.name);
    disk::check_encrypted(config, &config.dir)?;
    Folder::claim(config)?.mark_as_founder()
}

/// Whether [`init`] has marked the folder, and it has yet to found its cluster.
pub fn is_yet_to_found(folder: &Path) -> bool {
    folder.join(folder::FOUNDER_MARK).exists()
}

/// Locks the folder, binds the peer port, and returns at once.
/// Until the cluster has been founded or joined, calls are answered with `Unavailable`.
pub async fn start(config: &Config) -> Result<Host> {
    config.validate()?;
    disk::check_encrypted(config, &config.dir)?;
    let tls = Certificates::open(config)?;
    migration::run(config, tls.as_deref()).await?;
    let claimed = config.clone();
    let folder = spawn_blocking(move || Folder::claim(&claimed)).await??;
    folder.formats().encryption.check(&config.info())?;
    let mut config = config.clone();
    if !folder.is_marked_as_founder()? {
        config.join.append(&mut config.founders);
    }
    let address = config.peer.listen;
    let listener =
        TcpListener::bind(address).await.with_context(|| format!("peer.listen: can't listen on {address}"))?;

    let began = Uptime::start();
    let door = Arc::new(Door::new(began));
    let (stop, ended) = (CancellationToken::new(), Arc::new(SetOnce::new()));
    let host = Host {
        door: door.clone(),
        certificates: tls.clone(),
        stop: stop.clone().drop_guard(),
        ended: ended.clone(),
        is_leaving: false.into(),
    };
    if let Some(certificates) = &tls {
        tokio::spawn(stop.clone().run_until_cancelled_owned(certificates.clone().watch()));
    }
    let site = Site { config, folder: folder.into(), listener: listener.into(), tls, door, stop, began };
    let life = tokio::spawn(Arc::new(site).live());
    tokio::spawn(async move { ended.set(life.await.unwrap_or_else(|panic| Err(panic.into()))) });
    Ok(host)
}

impl Host {
    pub fn service(&self) -> Arc<dyn Service> {
        self.door.clone()
    }

    pub fn outlook(&self) -> watch::Receiver<oncekv_types::Outlook> {
        self.door.outlook.subscribe()
    }

    /// Whether the front ends should hold as little as they can.
    pub fn memory_is_short(&self) -> watch::Receiver<bool> {
        self.door.memory_is_short.subscribe()
    }

    /// When the node's last absence ended, for [`Service::call_for`].
    pub fn back_at(&self) -> watch::Receiver<Moment> {
        self.door.back_at.subscribe()
    }

    /// `None` if the node speaks no TLS.
    pub fn certificates(&self) -> Option<&Arc<Certificates>> {
        self.certificates.as_ref()
    }

    /// For the cluster's status, with how long the node's certificate has left. Call it every second or more often.
    pub fn report_requests(&self, requests: RecentRequests, top: Option<Top>) {
        let certificate_seconds_left = self.certificates.as_ref().map(|certificates| certificates.seconds_left());
        let leaving = self.is_leaving.load(Ordering::Relaxed).then_some(true);
        self.door.post(Event::FrontEnds(FrontEndMetrics { requests, certificate_seconds_left, leaving, top }));
    }

    /// The node goes on serving, but the cluster's status no longer counts on it when another is to stop.
    pub fn give_notice(&self) {
        self.is_leaving.store(true, Ordering::Relaxed);
        self.report_requests(RecentRequests::default(), None);
    }

    /// Waits until the node can't go on, and says why. The process should then exit, for good if that is [`StaysOut`].
    pub async fn failed(&self) -> anyhow::Error {
        match self.ended.wait().await {
            Ok(()) => std::future::pending().await,
            Err(error) => error.downcast_ref::<StaysOut>().map_or_else(|| anyhow!("{error:#}"), |it| it.clone().into()),
        }
    }

    /// Hands over leadership, and lets go of the folder and the port.
    pub async fn stop(&self) {
        self.stop.token().cancel();
        self.ended.wait().await;
    }
}
