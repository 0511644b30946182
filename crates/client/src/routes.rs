//! Which node to ask. Everything here is a hint, since any node answers any request.

use crate::{builder::origin, health::Health, identity::Membership, window::Window};
use oncekv_api::{RouteHints, encode, unescape};
use oncekv_types::{Hedges, MAX_KEY_BYTES};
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
const MAX_LOOKUPS: usize = 4;
/// With three zones, one of so many is likely to have outlived the loss of one.
const MOST_OTHERS: usize = 3;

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
    health: Health,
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
    by_name: HashMap<String, Url>,
    lookups: Arc<()>,
    pub hedges: Hedges,
}

pub(crate) struct Choice {
    pub url: Url,
    /// What a write must pass. A stand-in keeps writes waiting until their range has a leader, so it has one only while it is overloaded.
    pub window: Option<Arc<Window>>,
    /// The leader, if this is a read that goes to another replica.
    pub second: Option<Url>,
    _reader: Option<Arc<()>>,
}

/// Leave to look a route up. Drop it when done.
pub(crate) struct Lookup {
    /// For all that the old route covered, so that one answer has every part of a range that has split.
    pub path: String,
    _slot: Option<Arc<()>>,
}

impl Routes {
    pub fn new(endpoints: Vec<Url>, secure: bool, zone: Option<String>) -> Self {
        let nodes = endpoints.iter().map(|url| (url.clone(), Node::default())).collect();
        let (by_start, by_name, lookups, hedges) = Default::default();
        Self { endpoints, secure, zone, by_start, nodes, by_name, lookups, hedges }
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
            Some(url) => Choice { url: url.clone(), window: None, second: None, _reader: None },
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
        let leader = replicas.first().filter(|_| reads).cloned();
        // A follower that is late with a probe is passed over at once, since the leader must answer in any case.
        replicas.retain(|url| !reads || leader.as_ref() == Some(url) || !self.is_probed(url));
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
        Choice { second: leader.filter(|leader| *leader != url), url, window, _reader: reader }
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
        self.nodes.get(url).is_none_or(|node| node.health.is_well())
    }

    fn is_probed(&self, url: &Url) -> bool {
        self.nodes.get(url).is_some_and(|node| node.health.is_probed())
    }

    /// Whether a read that has waited for `first` since then may go to `second` too. If so, that counts as a hedge.
    pub fn take_hedge(&mut self, first: &Url, since: Instant, second: &Url) -> bool {
        let is_overloaded = [first, second].into_iter().any(|url| self.node(url).window.is_overloaded());
        let is_sound = self.is_well(second) && !self.is_probed(second);
        !self.health(first).has_answered_since(since) && is_sound && !is_overloaded && self.hedges.take()
    }

    fn any_node(&self) -> Url {
        let well = |url: &&Url| self.is_well(url);
        let url = self.endpoints.iter().find(well).or_else(|| self.nodes.keys().filter(well).choose(&mut rand::rng()));
        let longest_ago =
            || self.nodes.iter().min_by_key(|(_, node)| node.health.rank()).expect("there is an endpoint").0;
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

    pub fn has_foreign_endpoint(&self) -> bool {
        self.endpoints.iter().filter_map(|url| self.nodes.get(url)).any(|node| node.membership == Membership::Foreign)
    }

    pub fn membership(&mut self, url: &Url) -> &mut Membership {
        &mut self.node(url).membership
    }

    pub fn health(&mut self, url: &Url) -> &mut Health {
        &mut self.node(url).health
    }

    pub fn url_of(&self, name: &str) -> Option<Url> {
        self.by_name.get(name).cloned()
    }

    pub fn shun(&mut self, url: &Url) {
        let node = self.node(url);
        node.health.note_failure();
        // Another may have its address by the time that it answers again.
        if node.membership != Membership::Foreign {
            node.membership = Membership::Unknown;
        }
    }

    pub fn heard_from(&mut self, url: &Url) -> &Window {
        let node = self.node(url);
        node.health.note_answer();
        &node.window
    }

    pub fn window(&mut self, url: &Url) -> &Window {
        &self.node(url).window
    }

    /// Whether every node has just failed us, and none has ever answered.
    pub fn never_reached(&self) -> bool {
        self.nodes.iter().all(|(url, node)| !node.health.has_ever_answered() && !self.is_well(url))
    }

    /// Whether to stop waiting for it. It may have been chosen for want of any other.
    pub fn is_gone_beside_others(&self, url: &Url, heeds_hearsay: bool) -> bool {
        let is_gone = |Node { health, .. }: &Node| match heeds_hearsay {
            true => health.is_silent() || health.is_missing(),
            false => health.is_silent() && !health.may_be_stopping(),
        };
        self.nodes.get(url).is_some_and(is_gone) && !self.others_than(url).is_empty()
    }

    /// Whether it has let a probe wait for long, and another leads the key. Nobody may name a node that has no replica of it.
    pub fn is_bypassed(&mut self, url: &Url, key: &str) -> bool {
        self.health(url).is_overdue() && self.leader(key).is_some_and(|leader| leader != *url)
    }

    /// A few that are neither silent, nor missing, nor another cluster's.
    pub fn others_than(&self, url: &Url) -> Vec<Url> {
        let may_serve = |node: &Node| {
            !node.health.is_silent() && !node.health.is_missing() && node.membership != Membership::Foreign
        };
        let others = self.nodes.iter().filter(|(other, node)| *other != url && may_serve(node));
        others.map(|(other, _)| other.clone()).sample(&mut rand::rng(), MOST_OTHERS)
    }

    /// For a node that nobody probes any more. An endpoint begins afresh, or it would count as silent for ever.
    pub fn forget(&mut self, url: &Url) {
        *self.node(url) = Node::default();
        if !self.is_endpoint(url) {
            self.nodes.remove(url);
            self.by_name.retain(|_, named| named != url);
            self.by_start.values_mut().for_each(|route| route.replicas.retain(|replica| replica != url));
        }
    }

    /// Whether the key's route is unknown or old, and it is the caller's turn to ask for it.
    pub fn begin_lookup(&mut self, key: &str, suspect: bool) -> Option<Lookup> {
        if Arc::strong_count(&self.lookups) > MAX_LOOKUPS {
            return None;
        }
        // Each write that goes round a missing leader costs a hop, until its successor is known.
        let leader = self.find(key.as_bytes()).and_then(|route| route.replicas.first().cloned());
        let suspect = suspect || leader.is_some_and(|leader| self.health(&leader).is_missing());
        if let Some(route) = self.find(key.as_bytes()) {
            if route.is_fresh(suspect) {
                return None;
            }
            route.asked = Instant::now();
        }
        Some(Lookup { path: self.lookup_path(key), _slot: Some(self.lookups.clone()) })
    }

    /// The key's other replicas whose turn it is to be asked about a node that is late. They then check on their leader.
    pub fn begin_inquiries(&mut self, key: &str, late: &Url) -> Vec<(Url, Lookup)> {
        if !self.health(late).is_late() {
            return Vec::new();
        }
        let mut others = self.find(key.as_bytes()).map(|route| route.replicas.clone()).unwrap_or_default();
        others.retain(|url| url != late && self.is_well(url));
        if others.is_empty() {
            others = self.others_than(late);
        }
        others.retain(|other| self.health(late).begin_inquiry(other));
        others.into_iter().map(|other| (other, Lookup { path: self.lookup_path(key), _slot: None })).collect()
    }

    fn lookup_path(&mut self, key: &str) -> String {
        // A range may end in the middle of a character, and a query can't.
        let text = |bound: &[u8]| str::from_utf8(bound).ok().filter(|text| text.len() <= MAX_KEY_BYTES).map(encode);
        let (start, end) = match self.find_with_start(key.as_bytes()) {
            Some((start, route)) => (text(start), text(route.end.as_deref().unwrap_or_default())),
            None => (None, None),
        };
        let (start, end) = (start.unwrap_or_else(|| encode(key)), end.unwrap_or_else(|| encode([key, "\0"].concat())));
        format!("/v1/routes?start={start}&end={end}")
    }

    pub fn learn(&mut self, hints: RouteHints) {
        let near = hints.zones.iter().filter(|(_, zone)| Some(*zone) == self.zone.as_ref());
        let near = HashSet::<Url>::from_iter(near.filter_map(|(url, _)| origin(url).ok()));
        for (url, name) in hints.names {
            // A route that may not be followed has no replicas.
            let is_used = hints.routes.iter().any(|route| route.replicas.contains(&url));
            let url = origin(&url).ok().filter(|url| is_used && self.may_use(url));
            self.by_name.extend(url.map(|url| (name, url)));
        }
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
        routes.health(&seed).mark_silent();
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
