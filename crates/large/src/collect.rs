//! Deletes the pieces that no manifest names, whatever replaced the manifest and whatever crashed.
//!
//! Each node looks at the bundles on its [`Agenda`], a bounded number in each round. It adds no key, so it works on a full
//! disk. Several nodes may look at the same bundle, and any step may be repeated or cut short.
//!
//! It trusts no clock: it counts [`Rounds`], each for the seconds since the last but at most five, so a clock's jump brings
//! forward one. They are short while it has something to wait for, so that a node which lives for only seconds gets on too.

use crate::{
    BundleId, Rounds, Wait,
    agenda::{Agenda, BUNDLES_IN_A_ROUND, Due},
    bundle::Found,
    calls::Store,
    cover::Cover,
    layout::{self, Phase, ROUNDS, Record, Summary},
    prune::Leftover,
    scans::SCAN_KEEP_ALIVE_S,
    strays::{Search, Unnamed},
};
use futures_util::{StreamExt, TryStreamExt, future::join_all, stream};
use oncekv_service::{Request, Service};
use oncekv_types::{Condition, Error, Item, Key, NodeId, ScanEntry, Value, Version};
use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::{sync::OnceCell, time::timeout};

const LEAST_PAUSE_S: u32 = 1;
const MOST_PAUSE_S: u32 = 5;
const SEARCH_STEPS_IN_A_ROUND: usize = 64;
pub(crate) const BUNDLES_AT_ONCE: usize = 16;
const ASK_SCANS_WITHIN: Duration = Duration::from_millis(500);
/// Whoever is alive writes its keep-alive more often than this. So one that has a stored count was not renewed in time.
const RENEWED_WITHIN_S: u32 = 7;
/// A keep-alive that has not been renewed for this long is that of a dead process.
const KEEP_ALIVE: Wait = Wait {
    attribute: ROUNDS,
    length: 25,
    stored_from: RENEWED_WITHIN_S,
    step: |seconds| seconds.min(MOST_PAUSE_S.into()) as u32,
};
/// Whoever was reading a value when it was replaced has written a keep-alive by then.
pub(crate) const READERS_KNOWN_AFTER_S: u32 = 10;
const KEEP_ALIVES_AT_ONCE: usize = 64;

/// A scan's keep-alive is not renewed between pages. Most are left to expire, so not every count is stored.
fn scan_patience(keep_alive: &Item) -> Wait {
    Wait { length: SCAN_KEEP_ALIVE_S, stored_from: layout::rounds(keep_alive) + RENEWED_WITHIN_S, ..KEEP_ALIVE }
}

/// For how many seconds a bundle must have been unwanted.
fn patience(record: &Record) -> Wait {
    match record.phase {
        Phase::Settled => Wait { length: READERS_KNOWN_AFTER_S, stored_from: 1, ..KEEP_ALIVE },
        // A writer that is alive has written its keep-alive by then, even through an election.
        Phase::Open | Phase::Prepared => Wait { length: 20, stored_from: 3, ..KEEP_ALIVE },
    }
}

/// Works in the background, for as long as the current runtime does.
pub fn start_collecting(service: Arc<dyn Service>, node: NodeId) {
    tokio::spawn(async move {
        let (store, mut collector) = (Store::new(service), Collector::default());
        let mut pause_s = LEAST_PAUSE_S;
        loop {
            tokio::time::sleep(Duration::from_secs(pause_s.into())).await;
            pause_s = collector.round(&store, node).await;
        }
    });
}

#[derive(Default)]
struct Collector {
    agenda: Agenda,
    /// These are looked at in every round.
    suspects: BTreeMap<BundleId, Suspect>,
    leftovers: BTreeMap<BundleId, Leftover>,
    keep_alives: BTreeMap<Key, Rounds>,
    search: Option<Search>,
}

/// A bundle that has been unwanted, or prepared, in each of the last rounds.
#[derive(Clone)]
struct Suspect {
    rounds: Rounds,
    /// The keep-alives that it waits for. Those that began later can't be for it, unless they name a scan.
    readers: Option<Vec<u64>>,
    /// For each of those whose scan has been asked: whether it can show the bundle.
    shown_by: BTreeMap<u64, bool>,
}

/// What a look at a bundle has shown.
enum Finding {
    /// It is a value with no piece to spare, or it is gone.
    Finished,
    /// It is being written, or some of its pieces have yet to go.
    Unfinished,
    Suspect(Suspect),
}

impl Collector {
    /// Returns the pause before the next.
    async fn round(&mut self, store: &Store, node: NodeId) -> u32 {
        let mut due = Due::default();
        let listed = note(self.agenda.begin_round(store, node, &mut due).await);
        let bundles = BTreeSet::from_iter(due.bundles().chain(self.suspects.keys().copied()));
        // However short the rounds, they look at no more in a second than the longest may.
        let earned_s = (bundles.len() * MOST_PAUSE_S as usize).div_ceil(BUNDLES_IN_A_ROUND) as u32;
        let (leftovers, unnamed) = Default::default();
        let round = &Round { store, keep_alives: OnceCell::new(), leftovers, unnamed };
        note(self.prune(round).await);
        let suspects = &self.suspects;
        let visit = |bundle| async move {
            let before = suspects.get(&bundle).cloned();
            let found = note(round.visit(bundle, before.clone()).await);
            // A round in which we could not look does not count.
            (bundle, found.unwrap_or(before.map_or(Finding::Unfinished, Finding::Suspect)))
        };
        let findings: Vec<_> = stream::iter(bundles).map(visit).buffer_unordered(BUNDLES_AT_ONCE).collect().await;
        let mut finished = BTreeSet::new();
        self.suspects.clear();
        for (bundle, finding) in findings {
            match finding {
                Finding::Finished => _ = finished.insert(bundle),
                Finding::Unfinished => {}
                Finding::Suspect(suspect) => _ = self.suspects.insert(bundle, suspect),
            }
        }
        note(self.agenda.end_round(store, due, &finished).await);
        for (bundle, leftover) in round.leftovers.lock().expect("no holder panics").drain(..) {
            self.leftovers.entry(bundle).or_insert(leftover);
        }
        note(self.expire_keep_alives(round, node).await);
        let unnamed = std::mem::take(&mut *round.unnamed.lock().expect("no holder panics"));
        note(self.search(store, unnamed).await);
        match listed.is_some() && self.suspects.is_empty() && self.leftovers.is_empty() && self.keep_alives.is_empty() {
            true => MOST_PAUSE_S,
            false => earned_s.clamp(LEAST_PAUSE_S, MOST_PAUSE_S),
        }
    }

    /// Those that are met while a search is under way will be met again.
    async fn search(&mut self, store: &Store, unnamed: Unnamed) -> Result<(), Error> {
        self.search.take_if(|search| search.is_over());
        let search = match &mut self.search {
            Some(search) => search,
            None if unnamed.is_empty() => return Ok(()),
            None => self.search.insert(Search::begin(store, unnamed).await?),
        };
        search.drop_deleted(store).await?;
        for _ in 0..SEARCH_STEPS_IN_A_ROUND {
            if !search.is_over() {
                search.step(store).await?;
            }
        }
        Ok(())
    }

    /// It comes first in a round, so the keep-alives are listed only once these are ripe.
    async fn prune(&mut self, round: &Round<'_>) -> Result<(), Error> {
        let ripe: Vec<_> = self.leftovers.iter().filter(|(_, it)| it.is_ripe()).map(|(bundle, _)| *bundle).collect();
        let mut deletions = Vec::new();
        for bundle in ripe {
            let keep_alives = round.keep_alives().await?;
            if let Entry::Occupied(mut leftover) = self.leftovers.entry(bundle)
                && !leftover.get_mut().is_held(keep_alives)
            {
                deletions.push(round.store.delete_runs(bundle, leftover.remove().runs));
            }
        }
        stream::iter(deletions).buffer_unordered(BUNDLES_AT_ONCE).try_collect().await
    }

    async fn expire_keep_alives(&mut self, round: &Round<'_>, node: NodeId) -> Result<(), Error> {
        let routes = round.store.routes(&layout::all_keep_alives()).await?;
        // Whoever waits for keep-alives counts too, as their range may change its leader in every round.
        if !round.keep_alives.initialized() && routes.first().is_none_or(|route| route.leader != Some(node)) {
            self.keep_alives.clear();
            return Ok(());
        }
        let mut counts = Vec::new();
        for (key, StoredKeepAlive { item, value, .. }) in round.keep_alives().await? {
            let wait = if layout::is_scan_keep_alive(key) { scan_patience(item) } else { KEEP_ALIVE };
            let before = self.keep_alives.get(key).copied();
            counts.push(async move {
                let rounds = wait.count(round.store.service(), key, item, value, before).await;
                let is_gone =
                    rounds.is_over && note(round.store.delete(key, Condition::version(rounds.version)).await).is_some();
                (!is_gone).then(|| (key.clone(), rounds))
            });
        }
        let kept: Vec<_> = stream::iter(counts).buffer_unordered(KEEP_ALIVES_AT_ONCE).collect().await;
        self.keep_alives = kept.into_iter().flatten().collect();
        Ok(())
    }
}

fn note<T>(result: Result<T, Error>) -> Option<T> {
    result.inspect_err(|error| tracing::debug!(%error, "unused pieces are left for a later round")).ok()
}

pub(crate) struct StoredKeepAlive {
    item: Item,
    value: Value,
    pub cover: Cover,
}

pub(crate) type KeepAlives = BTreeMap<Key, StoredKeepAlive>;

struct Round<'a> {
    store: &'a Store,
    keep_alives: OnceCell<KeepAlives>,
    /// Those that this round has found.
    leftovers: Mutex<Vec<(BundleId, Leftover)>>,
    unnamed: Mutex<Unnamed>,
}

impl Round<'_> {
    async fn visit(&self, bundle: BundleId, before: Option<Suspect>) -> Result<Finding, Error> {
        let Some(Found { record, item }) = self.store.record(bundle).await? else {
            let runs = self.store.runs(bundle).await?;
            if runs.is_empty() {
                return Ok(Finding::Finished);
            }
            let unnamed = self.store.collect_strays(bundle, runs).await?;
            self.unnamed.lock().expect("no holder panics").extend(unnamed);
            return Ok(Finding::Unfinished);
        };
        // The record was read before this, so a settled bundle's manifest can't be written after the look at its key.
        match record.phase {
            Phase::Settled if self.store.is_current(bundle, &record).await? => self.tidy(bundle, &record, &item).await,
            Phase::Open | Phase::Prepared if !record.is_aborted && self.store.head(&record.keeper).await?.is_some() => {
                Ok(Finding::Unfinished)
            }
            _ => Ok(self.pursue(bundle, record, item, before).await?.map_or(Finding::Unfinished, Finding::Suspect)),
        }
    }

    /// For a bundle that is a value.
    async fn tidy(&self, bundle: BundleId, record: &Record, item: &Item) -> Result<Finding, Error> {
        // A forced recovery has brought its manifest back, and it may get new readers.
        if record.last_readers.is_some() || layout::rounds(item) > 0 {
            self.store.restart_wait(bundle, record, item.version).await?;
        }
        let Some(leftover) = self.store.leftover(bundle, record, self.store.runs(bundle).await?).await? else {
            return Ok(Finding::Finished);
        };
        self.leftovers.lock().expect("no holder panics").push((bundle, leftover));
        Ok(Finding::Unfinished)
    }

    /// For one that is unwanted. Returns what to remember, if it is still a suspect.
    async fn pursue(
        &self,
        bundle: BundleId,
        record: Record,
        item: Item,
        before: Option<Suspect>,
    ) -> Result<Option<Suspect>, Error> {
        let shown_by = before.as_ref().map(|before| before.shown_by.clone()).unwrap_or_default();
        let before = before.filter(|before| before.rounds.version == item.version);
        let (key, value) = (bundle.record(), record.in_phase(record.phase));
        if record.last_readers.is_some() {
            let suspect =
                Suspect { rounds: Rounds::over(item.version), readers: record.last_readers.clone(), shown_by };
            return self.delete_unless_held(bundle, &record, suspect).await;
        }
        let counted = before.as_ref().map(|before| before.rounds);
        let rounds = patience(&record).count(self.store.service(), &key, &item, &value, counted).await;
        let suspect = Suspect { rounds, readers: before.and_then(|before| before.readers), shown_by };
        match record.phase {
            Phase::Prepared if rounds.is_over || record.is_aborted => {
                // The next rounds see whether a manifest has arrived.
                self.store.settle(bundle, &record, rounds.version).await.map(|()| Some(suspect))
            }
            Phase::Open if rounds.is_over => {
                if self.store.end_open(bundle, &record, rounds.version).await? {
                    self.store.delete_pieces(bundle, &record).await?;
                }
                Ok(None)
            }
            Phase::Settled if rounds.is_over => self.delete_unless_held(bundle, &record, suspect).await,
            _ => Ok(Some(suspect)),
        }
    }

    async fn delete_unless_held(
        &self,
        bundle: BundleId,
        record: &Record,
        mut suspect: Suspect,
    ) -> Result<Option<Suspect>, Error> {
        let keep_alives = self.keep_alives().await?;
        let may_read = |key: &Key, keep_alive: &StoredKeepAlive| {
            (record.may_lack_names() || record.keys().any(|holder| keep_alive.cover.contains(holder)))
                && !record.earlier_scans.contains(&layout::keep_alive_id(key))
        };
        let covering = || {
            keep_alives
                .iter()
                .filter(|(key, keep_alive)| may_read(key, keep_alive))
                .map(|(key, _)| layout::keep_alive_id(key))
        };
        let readers = suspect.readers.get_or_insert_with(|| covering().collect());
        let version = suspect.rounds.version;
        // A scan may have relied on its cohort's keep-alive until it got its own.
        let awaited = keep_alives.iter().filter(|(key, it)| {
            may_read(key, it) && (layout::names_a_scan(&it.item) || readers.contains(&layout::keep_alive_id(key)))
        });
        if !self.is_shown(bundle, record, awaited.collect(), readers, &mut suspect.shown_by).await {
            return self.store.delete_bundle(bundle, record, version).await.map(|()| None);
        }
        // Or each new collector would also wait for those who have begun since.
        if record.last_readers.is_none() {
            let noted = Record { earlier_scans: Vec::new(), last_readers: Some(readers.clone()), ..record.clone() };
            let _or_it_is_kept_in_memory = self.store.set_phase(bundle, &noted, version, Phase::Settled).await;
        }
        Ok(Some(suspect))
    }

    /// Whether any of these may still show the bundle. A scan would keep all that was replaced just before it began or lies
    /// beside its span, or keep values although its node has crashed. So it is asked what it has at the key. That counts
    /// as a use of the scan, so it is asked only once.
    async fn is_shown(
        &self,
        bundle: BundleId,
        record: &Record,
        keep_alives: Vec<(&Key, &StoredKeepAlive)>,
        readers: &[u64],
        shown_by: &mut BTreeMap<u64, bool>,
    ) -> bool {
        let known = &*shown_by;
        let ask = async |key: &Key, keep_alive: &Item| {
            let id = layout::keep_alive_id(key);
            if let Some(&shows) = known.get(&id) {
                return Some((id, shows));
            }
            let cursors: Vec<_> = record.keys().map(|key| layout::cursor_at(keep_alive, key)).collect::<Option<_>>()?;
            let shows_any = async {
                for cursor in cursors {
                    if self.store.has_at(cursor, |item| names(item, bundle)).await? {
                        return Ok(true);
                    }
                }
                // It can't be asked for a name that is forgotten.
                Ok(record.may_lack_names() && readers.contains(&id))
            };
            match timeout(ASK_SCANS_WITHIN, shows_any).await.ok()? {
                Ok(shows) => Some((id, shows)),
                // A page that is still being sent outlives its scan.
                Err(Error::ScanGone) if layout::is_overdue(keep_alive) || !readers.contains(&id) => Some((id, false)),
                Err(_) => None,
            }
        };
        let mut questions = Vec::new();
        for (key, keep_alive) in keep_alives {
            questions.push(ask(key, &keep_alive.item));
        }
        let answers = join_all(questions).await;
        shown_by.extend(answers.iter().flatten().copied());
        answers.iter().any(|answer| answer.is_none_or(|(_, shows)| shows))
    }

    async fn keep_alives(&self) -> Result<&KeepAlives, Error> {
        let list = || async {
            let (mut keep_alives, mut rest) = (KeepAlives::new(), Some(layout::all_keep_alives()));
            while let Some(span) = rest {
                let page;
                (page, rest) = self.store.page(span, None, true).await?;
                for entry in page {
                    if let ScanEntry::Item { key, item, value: Some(value) } = entry {
                        keep_alives.insert(key, StoredKeepAlive { cover: Cover::decode(&item, &value)?, item, value });
                    }
                }
            }
            Ok(keep_alives)
        };
        self.keep_alives.get_or_try_init(list).await
    }
}

impl Store {
    /// Does nothing unless its record is still at `version`. It fails while `recover` may yet give the value a name.
    pub(crate) async fn delete_bundle(&self, bundle: BundleId, record: &Record, version: Version) -> Result<(), Error> {
        if record.may_have_moved() {
            let names = record.keys().filter(|_| !record.may_lack_names()).cloned().collect();
            self.service().call(Request::RuleOutStrays(names)).await?;
            // It may have got one just now.
            if self.is_current(bundle, record).await? {
                return Ok(());
            }
        }
        if self.delete(&bundle.record(), Condition::version(version)).await? {
            self.delete_pieces(bundle, record).await?;
        }
        Ok(())
    }

    pub(crate) async fn delete_runs(&self, bundle: BundleId, runs: Vec<u64>) -> Result<(), Error> {
        for run in runs {
            self.delete_span(&bundle.pieces_of(run)).await?;
        }
        Ok(())
    }
}

pub(crate) fn names(item: &Item, bundle: BundleId) -> bool {
    Summary::of(item).is_some_and(|summary| summary.bundle == bundle)
}
