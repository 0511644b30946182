//! Greetings between nodes with given lineages, on real sockets. No node runs behind them.

use super::*;
use crate::{
    Config,
    folder::{Charter, ClusterId, Folder},
    inbox::Inbox,
    peers::hello::{self, Hello, Ousting, Purpose},
    uptime::Uptime,
};
use oncekv_node::Genesis;
use oncekv_types::{Epoch, Format, Formats};
use oncekv_wire::Lane;
use std::sync::Arc;
use tempfile::TempDir;
use tokio::net::{TcpListener, TcpStream};

struct Node {
    peers: Arc<Peers>,
    _root: TempDir,
}

fn alone() -> Lineage {
    Lineage::default().with_epoch(Epoch(1), 2).unwrap()
}

fn grown() -> Lineage {
    alone().before_a_join(3).unwrap()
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

    fn run(self, lineage: Lineage) -> Self {
        let charter = Charter { is_rescued: None, id: ClusterId(1), genesis: Genesis { founders: Vec::new() } };
        let formats = Formats::at(Format::OLDEST);
        self.peers.folder.enrol(charter.clone(), formats, lineage).unwrap();
        self.peers.enrol(charter);
        self.peers.learn_formats(formats);
        self.peers.admit(Inbox::default());
        self
    }

    async fn running(name: &str, lineage: Lineage) -> Self {
        Self::empty(name).await.run(lineage)
    }

    async fn is_let_in_by(&self, callee: &Self) -> bool {
        self.peers.ask(&callee.peers.info.peer_address.parse().unwrap()).await.is_ok()
    }

    /// Asks this node for a control lane.
    async fn reply_to(&self, from: Card) -> hello::Reply {
        let purpose = Purpose::Link { to: self.peers.info.id(), lane: Lane::Control };
        let greeting = Hello { cluster: "test".into(), cluster_id: Some(ClusterId(1)), from, purpose };
        hello::exchange(&mut TcpStream::connect(&self.peers.info.peer_address).await.unwrap(), &greeting).await.unwrap()
    }
}

async fn assert_apart(one: &Node, other: &Node) {
    let lineages = || [one, other].map(|node| node.peers.folder.lineage());
    let before = lineages();
    assert!(!one.is_let_in_by(other).await && !other.is_let_in_by(one).await, "two histories link");
    assert_eq!(lineages(), before);
}

#[tokio::test]
async fn a_joiner_that_has_yet_to_store_its_lineage_doubts_no_member() {
    let (joiner, member) = (Node::empty("n2").await, Node::running("n1", grown()).await);
    assert!(matches!(joiner.peers.ensure_one_history(&member.peers.card()), Err(Refusal::NotReady)));
    assert!(joiner.peers.state.lock().doubted.is_empty());
}

#[tokio::test]
async fn a_lone_copy_that_has_grown_links_with_no_real_node_even_one_that_has_asked_it_first() {
    let (copy, new) = (Node::running("n1", grown()).await, Node::empty("n4").await);
    assert!(new.is_let_in_by(&copy).await);
    assert_apart(&new.run(Lineage::default()), &copy).await;
}

#[tokio::test]
async fn a_lone_copy_is_written_off_by_a_cluster_that_grew_before_format_4() {
    let (copy, real) = (Node::running("n1", alone()).await, Node::running("n2", Lineage::default()).await);
    assert!(!real.is_let_in_by(&copy).await && !real.peers.ousted.initialized());
    assert!(matches!(copy.peers.ousted.get(), Some(Ousting::WrittenOff(_))), "the copy goes on serving");
}

#[tokio::test]
async fn a_node_that_has_not_finished_format_4_gets_no_link_whoever_calls() {
    for (required, active) in [(2, 2), (3, 3), (4, 3)] {
        let (node, old) =
            (Node::running("n1", Lineage::default()).await, Node::running("n2", Lineage::default()).await);
        assert!(node.is_let_in_by(&old).await && node.reply_to(old.peers.card()).await.is_ok());
        old.peers.formats.send_replace(Formats { required: Format(required), ..Formats::at(Format(active)) });
        let refusal = node.reply_to(old.peers.card()).await.unwrap_err();
        assert!(matches!(refusal.ousting(&old.peers.card()), Some(Ousting::Refused(_))), "{refusal}");
        assert!(!node.is_let_in_by(&old).await && !node.peers.ousted.initialized());
    }
}
