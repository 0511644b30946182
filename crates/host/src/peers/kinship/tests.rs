//! Greetings between nodes with given lineages, on real sockets. No node runs behind them.

use super::*;
use crate::{
    Config,
    folder::{Charter, ClusterId, Folder},
    inbox::Inbox,
    lineage::step_number,
    peers::hello::{self, Hello, Ousting, Purpose},
    uptime::Uptime,
};
use oncekv_node::{Footing, Genesis};
use oncekv_types::{Epoch, FolderId, Format, Rank};
use oncekv_wire::Lane;
use std::sync::Arc;
use tempfile::TempDir;
use tokio::net::{TcpListener, TcpStream};

const UNSEALED: Formats = Formats { required: Format::THIRD, active: Format::THIRD };
const SEALED: Formats = Formats { required: Format::FOURTH, active: Format::FOURTH };

struct Node {
    peers: Arc<Peers>,
    _root: TempDir,
}

/// Of a cluster that has grown from that folder.
fn grown_from(folder: FolderId) -> Lineage {
    let alone = Lineage::default().with_epoch(Epoch(1), step_number(folder, 2)).unwrap();
    alone.before_a_join(step_number(folder, 3)).unwrap()
}

fn grown(_own: FolderId) -> Lineage {
    grown_from(FolderId(u64::MAX))
}

fn none(_own: FolderId) -> Lineage {
    Lineage::default()
}

impl Node {
    async fn empty(name: &str) -> Self {
        let (_root, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let mut config = Config::new(name, "test", _root.path());
        config.peer.listen = listener.local_addr().unwrap();
        let peers = Peers::new(&config, None, Uptime::start(), Folder::claim(&config).unwrap().into());
        tokio::spawn(peers.clone().listen(listener.into()));
        Self { peers, _root }
    }

    fn run(self, formats: Formats, lineage: Lineage) -> Self {
        let charter = Charter { id: ClusterId(1), genesis: Genesis { founders: Vec::new() } };
        self.peers.folder.enrol(charter.clone(), formats, Rank::default(), lineage).unwrap();
        self.peers.enrol(charter);
        self.peers.learn_formats(formats);
        self.peers.admit(Inbox::default());
        self
    }

    async fn running(name: &str, formats: Formats, lineage: impl Fn(FolderId) -> Lineage) -> Self {
        let node = Self::empty(name).await;
        let lineage = lineage(node.folder());
        node.run(formats, lineage)
    }

    fn folder(&self) -> FolderId {
        self.peers.folder.tag().id
    }

    fn knows(&self, member: &Self) {
        self.peers.meet(member.peers.card().info);
    }

    async fn is_let_in_by(&self, callee: &Self) -> bool {
        self.peers.ask(&callee.peers.info.peer_address.parse().unwrap()).await.is_ok()
    }

    /// Opens a control lane to this node.
    async fn lets_in(&self, from: Card) -> Option<TcpStream> {
        let purpose = Purpose::Link { to: self.peers.info.id(), lane: Lane::Control };
        self.welcomes(Hello { cluster: "test".into(), cluster_id: Some(ClusterId(1)), from, purpose }).await
    }

    async fn welcomes(&self, greeting: Hello) -> Option<TcpStream> {
        let mut tcp = TcpStream::connect(&self.peers.info.peer_address).await.unwrap();
        hello::exchange(&mut tcp, &greeting).await.unwrap().is_ok().then_some(tcp)
    }

    fn card_in_release_0_3_0(&self) -> Card {
        let card = self.peers.card();
        Card { info: NodeInfo { folder: None, ..card.info }, lineage: Lineage::default(), ..card }
    }
}

async fn assert_apart(one: &Node, other: &Node) {
    let lineages = || [one, other].map(|node| node.peers.lineage());
    let before = lineages();
    assert!(!one.is_let_in_by(other).await && !other.is_let_in_by(one).await, "two histories link");
    assert_eq!(lineages(), before);
}

#[tokio::test]
async fn a_joiner_that_has_yet_to_store_its_lineage_doubts_no_member() {
    let (joiner, member) = (Node::empty("n2").await, Node::running("n1", SEALED, grown).await);
    assert!(matches!(joiner.peers.ensure_one_history(&member.peers.card()), Err(Refusal::NotReady)));
    assert!(joiner.peers.state.lock().doubted.is_empty());
}

#[tokio::test]
async fn before_the_seal_a_lone_copy_is_written_off_by_two_callers_that_are_at_work_and_by_no_former_node() {
    let alone = |own| Lineage::default().with_epoch(Epoch(1), step_number(own, 2)).unwrap();
    let (copy, caller) = (Node::running("n1", UNSEALED, alone).await, Node::running("n2", UNSEALED, none).await);
    let forgotten = Node::running("n3", UNSEALED, none).await;
    copy.peers.set_footing(Footing {
        is_alone: true,
        forgotten: [forgotten.folder()].into(),
        is_accepted: true,
        ..Footing::default()
    });
    let accepted = |card| Card { accepted: true, ..card };
    let first = accepted(Node::running("n4", UNSEALED, none).await.peers.card());
    for former in [
        first.clone(),
        first,
        caller.peers.card(),
        accepted(caller.card_in_release_0_3_0()),
        accepted(forgotten.peers.card()),
    ] {
        assert!(copy.lets_in(former).await.is_none() && !copy.peers.ousted.initialized());
    }
    assert!(copy.lets_in(accepted(caller.peers.card())).await.is_none());
    assert!(matches!(copy.peers.ousted.get(), Some(Ousting::WrittenOff(_))), "the copy goes on serving");
}

#[tokio::test]
async fn a_lone_copy_that_has_grown_before_the_upgrade_is_finished_links_with_no_real_node() {
    let copy = Node::running("n1", UNSEALED, grown_from).await;
    let joiner = Node::running("n2", UNSEALED, |_| copy.peers.lineage()).await;
    copy.knows(&joiner);
    joiner.knows(&copy);
    for name in ["n2", "n3"] {
        let real = Node::running(name, UNSEALED, none).await;
        real.knows(&copy);
        assert_apart(&real, &copy).await;
    }
    let real = Node::running("n3", UNSEALED, none).await;
    assert_apart(&real, &joiner).await;
    assert!(copy.lets_in(real.card_in_release_0_3_0()).await.is_none());
}

#[tokio::test]
async fn nor_with_a_new_node_that_asked_it_and_joined_the_real_ones() {
    for formats in [UNSEALED, SEALED] {
        let (copy, new) = (Node::running("n1", formats, grown_from).await, Node::empty("n4").await);
        assert!(new.is_let_in_by(&copy).await);
        assert_apart(&new.run(UNSEALED, Lineage::default()), &copy).await;
    }
}

#[tokio::test]
async fn a_node_of_an_earlier_release_joins_a_cluster_that_has_so_grown_through_any_member() {
    let (first, second) = (Node::running("n1", UNSEALED, grown).await, Node::running("n2", UNSEALED, grown).await);
    first.knows(&second);
    let joiner = Node::running("n3", UNSEALED, none).await.card_in_release_0_3_0();
    let question = Hello { cluster: "test".into(), cluster_id: None, from: joiner.clone(), purpose: Purpose::Ask };
    assert!(second.welcomes(question).await.is_some() && second.lets_in(joiner.clone()).await.is_some());
    second.peers.meet(joiner.info.clone());
    assert!(first.lets_in(joiner).await.is_some());
}

#[tokio::test]
async fn a_member_that_has_dropped_its_lineage_gets_it_back_whoever_calls() {
    for (is_founder, calls) in itertools::iproduct!([false, true], [false, true]) {
        let member = Node::running("n1", UNSEALED, none).await;
        let lineage = |own| grown_from(if is_founder { member.folder() } else { own });
        let fellow = Node::running("n2", UNSEALED, lineage).await;
        fellow.knows(&member);
        assert!(if calls { member.is_let_in_by(&fellow) } else { fellow.is_let_in_by(&member) }.await);
        assert_eq!(member.peers.lineage(), fellow.peers.lineage());
    }
}

#[tokio::test]
async fn a_member_s_disk_from_before_the_seal_is_let_in_and_takes_the_cluster_s_lineage() {
    let lineages: [fn(FolderId) -> Lineage; 2] = [none, grown];
    for (old, calls) in itertools::iproduct!([0, 1], [false, true]) {
        let disk = Node::running("n2", UNSEALED, lineages[old]).await;
        let fellow = Node::running("n1", SEALED, lineages[1 - old]).await;
        let sealed = fellow.peers.lineage();
        assert_apart(&disk, &fellow).await;
        fellow.knows(&disk);
        assert!(if calls { disk.is_let_in_by(&fellow) } else { fellow.is_let_in_by(&disk) }.await, "it is turned away");
        assert_eq!([disk.peers.lineage().at(SEALED), fellow.peers.lineage()], [sealed.clone(), sealed]);
    }
}

#[tokio::test]
async fn but_not_a_folder_that_has_run_alone_on_either_side() {
    let original = Node::running("n1", UNSEALED, none).await;
    let joiner_of_its_copy = Node::running("n4", SEALED, |_| grown_from(original.folder())).await;
    joiner_of_its_copy.knows(&original);
    assert_apart(&original, &joiner_of_its_copy).await;

    let (copy, real) = (Node::running("n1", UNSEALED, grown_from).await, Node::running("n2", SEALED, none).await);
    real.knows(&copy);
    assert_apart(&copy, &real).await;
}

#[tokio::test]
async fn a_node_ends_its_connections_for_a_new_lineage_but_not_for_the_one_that_the_upgrade_gives_to_all() {
    for (lineage, formats, ends_them) in [(none as fn(_) -> _, SEALED, false), (grown, UNSEALED, true)] {
        let (node, client) = (Node::running("n1", UNSEALED, none).await, Node::running("n2", UNSEALED, none).await);
        let _lane = node.lets_in(client.peers.card()).await.unwrap();
        let session = node.peers.state.lock().sessions[&client.peers.info.id()].clone();
        let ahead = Node::running("n3", formats, lineage).await;
        ahead.knows(&node);
        assert!(node.lets_in(ahead.peers.card()).await.is_some() && !node.peers.lineage().is_empty());
        assert_eq!(session.is_cancelled(), ends_them);
    }
}
