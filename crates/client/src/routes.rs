//! Which node to ask. Everything here is a hint, since any node answers any request.

use crate::{builder::origin, identity::Membership, window::Window};
use oncekv_api::{RouteHints, encode, unescape};
use oncekv_types::MAX_KEY_BYTES;
use rand::seq::IteratorRandom;
use std::{
    collections::{BTreeMap, HashMap, HashSet},
    ops::Bound,
    sync::Arc,
    time::{Duration, Instant},
};

/// A route in use is looked up again this often, which is how splits and moves are followed. One change brings on
/// another, so a route is trusted no longer than it has stayed the same.
const FRESH_FOR: Duration = Duration::from_secs(3);
/// Or this often, after a sign of trouble.
const SUSPECT_FRESH_FOR: Duration = Duration::from_millis(200);
const SHUN_FOR: Duration = Duration::from_secs(2);
const MAX_LOOKUPS: usize = 4;

pub(crate) type Url = Arc<str>;

/// What decides which of a range's replicas suits a request best.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Traffic {
    Read,
    Write,
    /// A write with so many bytes that it pays to have them compressed before they leave the zone.
    Upload,
}

struct Route {
    end: Option<Vec<u8>>,
    /// The leader first, if it is known.
    replicas: Vec<Url>,
    asked: Instant,
    changed: Instant,
    /// Each read under way holds a clone.
    readers: Arc<()>,
}

impl Route {
    fn is_fresh(&self, suspect: bool) -> bool {
        let steady_for = if suspect { Duration::ZERO } else { self.asked - self.changed };
        self.asked.elapsed() < steady_for.clamp(SUSPECT_FRESH_FOR, FRESH_FOR)
    }
}

#[derive(Default)]
struct Node {
    answered: Option<Instant>,
    failed: Option<Instant>,
    probed: bool,
    /// It fails probes that others answer.
    silent: bool,
    is_in_own_zone: bool,
    membership: Membership,
    window: Arc<Window>,
}

pub(crate) struct Routes {
    endpoints: Vec<Url>,
    /// If so, a token never goes to a node that names itself with plain `http`.
    secure: bool,
    zone: Option<String>,
    by_start: BTreeMap<Vec<u8>, Route>,
    /// Every node heard of.
    nodes: HashMap<Url, Node>,
    lookups: Arc<()>,
}

pub(crate) struct Choice {
    pub url: Url,
    /// What a write must pass. A stand-in keeps writes waiting until their range has a leader, so it has one only while it is overloaded.
    pub window: Option<Arc<Window>>,
    _reader: Option<Arc<()>>,
}

/// Leave to look a route up. Drop it when done.
pub(crate) struct Lookup {
    /// For all that the old route covered, so that one answer has every part of a range that has split.
    pub path: String,
    _slot: Arc<()>,
}

impl Routes {
    pub fn new(endpoints: Vec<Url>, secure: bool, zone: Option<String>) -> Self {
        let nodes = endpoints.iter().map(|url| (url.clone(), Node::default())).collect();
        Self { endpoints, secure, zone, by_start: BTreeMap::new(), nodes, lookups: Arc::default() }
    }

    fn find_with_start(&mut self, key: &[u8]) -> Option<(&Vec<u8>, &mut Route)> {
        let found = self.by_start.range_mut::<[u8], _>((Bound::Unbounded, Bound::Included(key))).next_back();
        found.filter(|(_, route)| route.end.as_deref().is_none_or(|end| key < end))
    }

    fn find(&mut self, key: &[u8]) -> Option<&mut Route> {
        Some(self.find_with_start(key)?.1)
    }

    /// `None` also if it has just failed us.
    pub fn leader(&mut self, key: &str) -> Option<Url> {
        self.find(key.as_bytes())?.replicas.first().cloned().filter(|url| self.is_well(url))
    }

    pub fn choose_via(&mut self, via: Option<&Url>, key: Option<&str>, traffic: Traffic) -> Choice {
        match via.filter(|&url| self.nodes.contains_key(url) && self.is_well(url)) {
            Some(url) => Choice { url: url.clone(), window: None, _reader: None },
            None => self.choose(key, traffic),
        }
    }

    /// A write goes to the leader. So does a read, unless others are under way: then the replicas take turns.
    /// But reads and uploads go to a replica in our own zone, if one is well.
    fn choose(&mut self, key: Option<&str>, traffic: Traffic) -> Choice {
        let reads = traffic == Traffic::Read;
        let route = key.and_then(|key| self.find(key.as_bytes()));
        let reader = route.as_ref().filter(|_| reads).map(|route| route.readers.clone());
        let mut replicas = route.map(|route| route.replicas.clone()).unwrap_or_default();
        if reader.as_ref().is_some_and(|reader| Arc::strong_count(reader) > 2) && !replicas.is_empty() {
            let turn = rand::random_range(0..replicas.len());
            replicas.rotate_left(turn);
        }
        let near =
            replicas.iter().find(|url| traffic != Traffic::Write && self.is_in_own_zone(url) && self.is_well(url));
        let url =
            near.or_else(|| replicas.iter().find(|url| self.is_well(url))).cloned().unwrap_or_else(|| self.any_node());
        let is_first_choice = near.is_some() || replicas.first().is_none_or(|leader| *leader == url);
        let window =
            Some(&self.node(&url).window).filter(|it| !reads && (is_first_choice || it.is_overloaded())).cloned();
        Choice { url, window, _reader: reader }
    }

    /// Whom to ask for a key's route. Only a member is sure to know who has replaced a `suspect` leader.
    pub fn informant(&mut self, key: &str, suspect: Option<&Url>) -> Url {
        let replicas = self.find(key.as_bytes()).map(|route| route.replicas.clone()).unwrap_or_default();
        let others = replicas.into_iter().filter(|url| Some(url) != suspect && self.is_well(url));
        others.choose(&mut rand::rng()).unwrap_or_else(|| self.any_node())
    }

    fn is_in_own_zone(&self, url: &Url) -> bool {
        self.zone.is_some() && self.nodes.get(url).is_some_and(|node| node.is_in_own_zone)
    }

    fn is_well(&self, url: &Url) -> bool {
        self.nodes.get(url).is_none_or(|node| !node.silent && node.failed.is_none_or(|at| at.elapsed() > SHUN_FOR))
    }

    fn any_node(&self) -> Url {
        let well = |url: &&Url| self.is_well(url);
        let url = self.endpoints.iter().find(well).or_else(|| self.nodes.keys().filter(well).choose(&mut rand::rng()));
        let longest_ago =
            || self.nodes.iter().min_by_key(|(_, node)| (node.silent, node.failed)).expect("there is an endpoint").0;
        url.unwrap_or_else(longest_ago).clone()
    }

    fn node(&mut self, url: &Url) -> &mut Node {
        self.nodes.entry(url.clone()).or_default()
    }

    pub fn may_use(&self, url: &Url) -> bool {
        url.starts_with("https:") == self.secure
    }

    pub fn is_endpoint(&self, url: &Url) -> bool {
        self.endpoints.contains(url)
    }

    pub fn membership(&mut self, url: &Url) -> &mut Membership {
        &mut self.node(url).membership
    }

    pub fn shun(&mut self, url: &Url) {
        let node = self.node(url);
        node.failed = Some(Instant::now());
        // Another may have its address by the time that it answers again.
        if node.membership != Membership::Foreign {
            node.membership = Membership::Unknown;
        }
    }

    pub fn heard_from(&mut self, url: &Url) -> &Window {
        let node = self.node(url);
        (node.answered, node.silent) = (Some(Instant::now()), false);
        &node.window
    }

    pub fn has_answered_since(&self, url: &Url, since: Instant) -> bool {
        self.nodes.get(url).is_some_and(|node| node.answered >= Some(since))
    }

    /// Whether every node has just failed us, and none has ever answered.
    pub fn never_reached(&self) -> bool {
        self.nodes.iter().all(|(url, node)| node.answered.is_none() && !self.is_well(url))
    }

    /// Whether the node has answered nothing for that long, and it is the caller's turn to probe it.
    pub fn begin_probe(&mut self, url: &Url, quiet: Duration) -> bool {
        let node = self.node(url);
        node.answered.is_none_or(|at| at.elapsed() >= quiet) && !std::mem::replace(&mut node.probed, true)
    }

    pub fn end_probe(&mut self, url: &Url) {
        self.heard_from(url);
        self.node(url).probed = false;
    }

    pub fn mark_silent(&mut self, url: &Url) {
        self.node(url).silent = true;
    }

    pub fn is_silent_beside_others(&self, url: &Url) -> bool {
        self.nodes.get(url).is_some_and(|node| node.silent) && self.other_than(url).is_some()
    }

    /// Any that is neither silent nor another cluster's.
    pub fn other_than(&self, url: &Url) -> Option<Url> {
        let may_serve = |node: &Node| !node.silent && node.membership != Membership::Foreign;
        let others = self.nodes.iter().filter(|(other, node)| *other != url && may_serve(node));
        others.choose(&mut rand::rng()).map(|(other, _)| other.clone())
    }

    /// For a node that nobody probes any more. An endpoint begins afresh, or it would count as silent for ever.
    pub fn forget(&mut self, url: &Url) {
        *self.node(url) = Node::default();
        if !self.is_endpoint(url) {
            self.nodes.remove(url);
            self.by_start.values_mut().for_each(|route| route.replicas.retain(|replica| replica != url));
        }
    }

    /// Whether the key's route is unknown or old, and it is the caller's turn to ask for it.
    pub fn begin_lookup(&mut self, key: &str, suspect: bool) -> Option<Lookup> {
        if Arc::strong_count(&self.lookups) > MAX_LOOKUPS {
            return None;
        }
        // A range may end in the middle of a character, and a query can't.
        let text = |bound: &[u8]| str::from_utf8(bound).ok().filter(|text| text.len() <= MAX_KEY_BYTES).map(encode);
        let (start, end) = match self.find_with_start(key.as_bytes()) {
            Some((_, route)) if route.is_fresh(suspect) => return None,
            Some((start, route)) => {
                route.asked = Instant::now();
                (text(start), text(route.end.as_deref().unwrap_or_default()))
            }
            None => (None, None),
        };
        let (start, end) = (start.unwrap_or_else(|| encode(key)), end.unwrap_or_else(|| encode([key, "\0"].concat())));
        let path = format!("/v1/routes?start={start}&end={end}");
        Some(Lookup { path, _slot: self.lookups.clone() })
    }

    pub fn learn(&mut self, hints: RouteHints) {
        let near = hints.zones.iter().filter(|(_, zone)| Some(*zone) == self.zone.as_ref());
        let near = HashSet::<Url>::from_iter(near.filter_map(|(url, _)| origin(url).ok()));
        for hint in hints.routes {
            let (Ok(start), Ok(end)) = (unescape(&hint.start), hint.end.as_deref().map(unescape).transpose()) else {
                continue;
            };
            let followers = hint.replicas.iter().filter(|&url| Some(url) != hint.leader.as_ref());
            let urls = hint.leader.iter().chain(followers).filter_map(|url| origin(url).ok());
            let replicas: Vec<Url> = urls.filter(|url| self.may_use(url)).collect();
            for url in &replicas {
                self.node(url).is_in_own_zone = near.contains(url);
            }
            let same = self.by_start.get(&start).filter(|old| old.end == end && old.replicas == replicas);
            let asked = Instant::now();
            let changed = same.map_or(asked, |old| old.changed);
            let later = self.by_start.range(start.clone()..).map(|(start, _)| start);
            let covered: Vec<_> =
                later.take_while(|&start| end.as_ref().is_none_or(|end| start < end)).cloned().collect();
            for start in covered {
                self.by_start.remove(&start);
            }
            self.by_start.insert(start, Route { end, replicas, asked, changed, readers: Arc::default() });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_api::RouteHint;

    fn learn(routes: &mut Routes, start: &str, end: Option<&str>, leader: &str) {
        let replicas = ["https://a", "https://b", "https://c"].map(String::from).into();
        let hint = RouteHint { start: start.into(), end: end.map(Into::into), leader: Some(leader.into()), replicas };
        let zones = ["a", "b", "c"].map(|node| (format!("https://{node}"), format!("zone-{node}"))).into();
        routes.learn(RouteHints { routes: vec![hint], zones, ..RouteHints::default() });
    }

    fn writes_go(routes: &mut Routes, keys: [&str; 2]) -> [String; 2] {
        keys.map(|key| routes.choose(Some(key), Traffic::Write).url.to_string())
    }

    #[test]
    fn writes_follow_splits_merges_and_failures() {
        let routes = &mut Routes::new(vec!["https://seed".into()], true, None);
        learn(routes, "m", None, "https://b");
        assert_eq!(writes_go(routes, ["a", "z"]), ["https://seed", "https://b"]);
        learn(routes, "", Some("m"), "https://c");
        assert_eq!(writes_go(routes, ["a", "m"]), ["https://c", "https://b"]);
        learn(routes, "", None, "https://c");
        assert_eq!(writes_go(routes, ["a", "z"]), ["https://c", "https://c"]);
        routes.shun(&"https://c".into());
        assert_eq!(writes_go(routes, ["a", "z"]), ["https://a", "https://a"]);
    }

    #[test]
    fn an_endpoint_that_was_long_silent_is_tried_again() {
        let (routes, seed) = (&mut Routes::new(vec!["https://seed".into()], true, None), "https://seed".into());
        learn(routes, "", None, "https://b");
        routes.mark_silent(&seed);
        routes.forget(&seed);
        for moved in ["https://a", "https://b", "https://c"] {
            routes.shun(&moved.into());
        }
        assert_eq!(writes_go(routes, ["a", "z"]), ["https://seed", "https://seed"]);
    }

    #[test]
    fn a_lookup_names_no_bound_that_a_node_would_refuse() {
        for (start, end) in [("a%C3".into(), "b%C3".into()), ("a".repeat(2000), "b".repeat(2000))] {
            let routes = &mut Routes::new(vec!["https://seed".into()], true, None);
            learn(routes, &start, Some(&end), "https://b");
            routes.find(b"b").unwrap().asked -= FRESH_FOR;
            routes.find(b"b").unwrap().changed -= FRESH_FOR;
            assert_eq!(routes.begin_lookup("b", false).unwrap().path, "/v1/routes?start=b&end=b%00");
        }
    }

    #[test]
    fn a_caller_may_name_only_a_known_node() {
        let routes = &mut Routes::new(vec!["https://seed".into()], true, None);
        learn(routes, "", None, "https://b");
        let goes = ["https://c", "https://stranger"]
            .map(|url| routes.choose_via(Some(&url.into()), Some("k"), Traffic::Read).url);
        assert_eq!(goes, ["https://c".into(), "https://b".into()]);
    }

    #[test]
    fn a_secure_client_never_follows_a_plain_route() {
        let routes = &mut Routes::new(vec!["https://seed".into()], true, None);
        learn(routes, "", None, "http://plain");
        assert_eq!(writes_go(routes, ["a", "z"]), ["https://a", "https://a"]);
    }

    #[test]
    fn reads_and_uploads_stay_in_the_client_s_zone_until_its_replica_fails() {
        let routes = &mut Routes::new(vec!["https://seed".into()], true, Some("zone-c".into()));
        learn(routes, "", None, "https://b");
        let all_go = |routes: &mut Routes| {
            [Traffic::Read, Traffic::Upload, Traffic::Write].map(|it| routes.choose(Some("k"), it).url.to_string())
        };
        assert_eq!(all_go(routes), ["https://c", "https://c", "https://b"]);
        routes.shun(&"https://c".into());
        assert_eq!(all_go(routes), ["https://b"; 3]);
    }

    #[test]
    fn busy_reads_use_every_replica() {
        let routes = &mut Routes::new(vec!["https://seed".into()], true, None);
        learn(routes, "", None, "https://b");
        let reads: Vec<_> = (0..200).map(|_| routes.choose(Some("hot"), Traffic::Read)).collect();
        assert_eq!(&*reads[0].url, "https://b");
        assert_eq!(reads.iter().map(|read| &read.url).collect::<HashSet<_>>().len(), 3);
    }
}
