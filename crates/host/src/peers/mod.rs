//! Connections between nodes: one for each lane and direction, made when needed and closed when idle.
//!
//! Messages on a lane arrive in order or not at all, and nothing is ever sent twice.

mod admission;
mod frame;
mod hello;
mod inbound;
mod kinship;
mod lending;
mod loss;
mod names;
mod outbound;
mod progress;
mod reader;
mod relief;
mod socket;

pub use hello::{Card, Ousting, Refusal, Standing, may_run_format_1, may_run_old_format};
pub use outbound::Link;

use crate::{
    Config,
    config::Address,
    folder::{Charter, ClusterId, Folder},
    growth_note::GrowthNote,
    inbox::Inbox,
    tls::Certificates,
    uptime::Uptime,
};
use anyhow::{Context, Result};
use hello::{Hello, Purpose, Welcome};
use names::Names;
use oncekv_node::{Event, Footing};
use oncekv_types::{BootId, ForgottenFolders, Formats, NodeId, NodeInfo, Release};
use oncekv_wire::Lane;
use parking_lot::Mutex;
use socket::Stream;
use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::{Notify, Semaphore, SetOnce, watch},
    time::{Instant, timeout},
};
use tokio_util::sync::CancellationToken;

const HELLO_TIMEOUT: Duration = Duration::from_secs(5);
/// For a question that is asked while a caller waits for its greeting.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// This node among its peers, for the length of one boot.
pub struct Peers {
    /// But for the folder's tag.
    info: NodeInfo,
    folder: Arc<Folder>,
    pub boot: BootId,
    cluster: String,
    founders: Vec<Address>,
    growth_note: Option<GrowthNote>,
    began: Uptime,
    tls: Option<Arc<Certificates>>,
    names: Names,
    state: Mutex<State>,
    /// The latest that the node has heard of.
    pub formats: watch::Sender<Formats>,
    ousted: SetOnce<Ousting>,
    link_failed: Notify,
    /// Room for large messages that have begun to arrive, by lane.
    arriving: [Semaphore; 3],
    relief: Arc<relief::Relief>,
}

#[derive(Default)]
struct State {
    charter: Option<Charter>,
    footing: Footing,
    /// Set while the node runs.
    inbox: Option<Inbox>,
    /// The addresses that the node has asked us to use.
    members: BTreeMap<NodeId, NodeInfo>,
    /// Members to which a link is open, so that their addresses are surely right.
    linked: BTreeSet<NodeId>,
    /// Members that have tried to link to this node.
    callers: BTreeMap<NodeId, NodeInfo>,
    /// Processes that have reached this one while it had no cluster.
    askers: BTreeSet<BootId>,
    /// Processes that were turned away in doubt, and since when, until that has been logged.
    doubted: BTreeMap<BootId, Option<Instant>>,
    has_refused_to_grow: bool,
    /// All that this process has heard of, stored or not.
    forgotten: ForgottenFolders,
    /// The process that was last let in under each name.
    holders: HashMap<NodeId, Card>,
    /// Ends the connections that a peer has made since its last control connection began.
    sessions: HashMap<NodeId, CancellationToken>,
}

impl State {
    fn cluster_id(&self) -> Option<ClusterId> {
        self.charter.as_ref().map(|charter| charter.id)
    }
}

impl Peers {
    /// `began` is when the process did.
    pub fn new(config: &Config, tls: Option<Arc<Certificates>>, began: Uptime, folder: Arc<Folder>) -> Arc<Self> {
        let mut founders = config.founders.clone();
        founders.sort();
        let founding_epoch = folder.identity.founding_epoch.filter(|_| folder.charter().is_none());
        let boot =
            founding_epoch.unwrap_or_default().followed_by(oncekv_types::Epoch(rand::random_range(1..=u64::MAX)));
        Arc::new(Self {
            info: config.info(),
            boot: BootId(boot.0),
            cluster: config.cluster.clone(),
            founders,
            growth_note: GrowthNote::of(config),
            began,
            tls,
            names: Names::default(),
            state: Mutex::new(State { charter: folder.charter(), forgotten: folder.forgotten(), ..State::default() }),
            formats: watch::Sender::new(folder.formats_in_use()),
            folder,
            ousted: SetOnce::new(),
            link_failed: Notify::new(),
            arriving: Lane::ALL.map(|_| Semaphore::new(inbound::ARRIVING_BYTES)),
            relief: Arc::default(),
        })
    }

    pub fn card(&self) -> Card {
        let (formats, state) = (*self.formats.borrow(), self.state.lock());
        Card {
            info: NodeInfo { folder: Some(self.folder.tag()), ..self.info.clone() },
            lineage: self.folder.lineage(),
            is_raised: self.folder.was_raised && !state.footing.is_accepted,
            boot: self.boot,
            uptime: self.began.elapsed(),
            release: Release::this(),
            accepted: state.footing.is_accepted,
            forgotten: state.forgotten.clone(),
            formats,
        }
    }

    /// In sorted order.
    pub fn founders(&self) -> &[Address] {
        &self.founders
    }

    /// From now on this node no longer says that it has never run.
    pub fn enrol(&self, charter: Charter) {
        let mut state = self.state.lock();
        state.charter = Some(charter);
        // They may be of any cluster with this name.
        state.callers.clear();
    }

    pub fn learn_formats(&self, formats: Formats) {
        // A node may have been let in just before. Its links end before this one can say that it has stored the news.
        let state = self.state.lock();
        self.formats.send_modify(|known| *known = known.merge(formats));
        let barred = state.holders.iter().filter(|(_, holder)| formats.encryption.check(&holder.info).is_err());
        barred.filter_map(|(node, _)| state.sessions.get(node)).for_each(CancellationToken::cancel);
        if let Err(reason) = formats.encryption.check(&self.info) {
            let refusal = Refusal::Release { node: self.info.name.clone(), reason: reason.to_string() };
            let _ = self.ousted.set(Ousting::Refused(refusal));
        }
    }

    /// From now on peers may link to this node.
    pub fn admit(&self, inbox: Inbox) {
        self.state.lock().inbox = Some(inbox);
    }

    fn is_running(&self) -> bool {
        self.state.lock().inbox.is_some()
    }

    pub fn meet(&self, member: NodeInfo) {
        self.state.lock().members.insert(member.id(), member);
    }

    /// Ends its connections too, as the node meets a peer only when that opens one. It may have been only paused.
    pub fn forget(&self, member: NodeId) {
        let mut state = self.state.lock();
        state.sessions.remove(&member).inspect(CancellationToken::cancel);
        state.members.remove(&member);
    }

    /// Whether this node has another address for the member, and no open link to it.
    pub fn may_have_moved(&self, member: &NodeInfo) -> bool {
        let state = self.state.lock();
        !state.linked.contains(&member.id())
            && state.members.get(&member.id()).is_some_and(|known| known.peer_address != member.peer_address)
    }

    /// Tells the running node what a member has said of itself, unless a link to that member is open.
    pub fn introduce(&self, member: NodeInfo) {
        let state = self.state.lock();
        if let Some(inbox) = state.inbox.as_ref().filter(|_| !state.linked.contains(&member.id())) {
            inbox.post(Event::Met(member));
        }
    }

    /// Ends once a link has failed since it last ended.
    pub async fn link_failure(&self) {
        self.link_failed.notified().await;
    }

    pub fn callers(&self) -> Vec<NodeInfo> {
        let state = self.state.lock();
        state.callers.values().filter(|caller| !caller.is_among(&state.forgotten)).cloned().collect()
    }

    pub fn has_been_asked_by(&self, process: &Card) -> bool {
        self.state.lock().askers.contains(&process.boot)
    }

    /// Ends the node, and keeps its folder from running again.
    pub fn write_off(&self, reason: String) {
        let _ = self.ousted.set(Ousting::WrittenOff(reason));
    }

    pub async fn ousted(&self) -> Ousting {
        self.ousted.wait().await.clone()
    }

    /// If the callee refuses, the error is a [`Refusal`].
    pub async fn ask(&self, address: &Address) -> Result<(Card, Standing)> {
        let (_, welcome) = self.dial(address, Purpose::Ask).await?;
        Ok((welcome.from, welcome.standing.context("it did not say where it stands")?))
    }

    /// Who is there. It changes nothing at either end.
    pub async fn probe(&self, address: &Address) -> Result<Card> {
        Ok(timeout(PROBE_TIMEOUT, self.dial(address, Purpose::Probe)).await??.1.from)
    }

    async fn dial(&self, address: &Address, purpose: Purpose) -> Result<(Stream, Welcome)> {
        let lane = if let Purpose::Link { lane, .. } = purpose { lane } else { Lane::Control };
        // A look-up alone may take as long as the greeting is given.
        let candidates = self.names.resolve(address).await?;
        let greet = async {
            let mut stream = socket::connect(address, &candidates, lane, self.tls.as_deref()).await?;
            let cluster_id = self.state.lock().cluster_id();
            let greeting = Hello { cluster: self.cluster.clone(), cluster_id, from: self.card(), purpose };
            let reply = hello::exchange(&mut stream, &greeting).await?;
            if let Some(ousting) = reply.as_ref().err().and_then(|refusal| refusal.ousting(&greeting.from)) {
                let _ = self.ousted.set(ousting);
            }
            let welcome = reply?;
            if !matches!(purpose, Purpose::Probe) {
                welcome.from.ensure_upgraded()?;
            }
            let is_running =
                matches!(purpose, Purpose::Link { .. }) || matches!(welcome.standing, Some(Standing::Running { .. }));
            if cluster_id.is_some() && is_running {
                self.prepare_for_member(&welcome.from).await?;
            }
            Ok((stream, welcome))
        };
        timeout(HELLO_TIMEOUT, greet).await.context("it did not greet us in time")?
    }

    fn standing(&self) -> Standing {
        let state = self.state.lock();
        match (&state.charter, &state.inbox) {
            (None, _) => Standing::Fresh { founders: self.founders.clone() },
            (Some(_), None) => Standing::Opening,
            (Some(charter), Some(_)) => {
                let members = state.members.values().filter(|member| !state.footing.visitors.contains(&member.id()));
                Standing::Running { charter: charter.clone(), members: members.cloned().collect() }
            }
        }
    }
}
