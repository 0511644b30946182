//! The node as the outside sees it: events in, effects out, and its tasks run in between.

use crate::{Effect, Event, Footing, Now, Settings, Start, core::Core, replicas::tombstones, task::Task};
use futures_util::{
    StreamExt,
    stream::FuturesUnordered,
    task::{ArcWake, waker_ref},
};
use oncekv_storage::{Result, disk::Disk};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc::{self, Receiver},
    },
    task::{Context, Poll},
};

/// Any error is fatal: drop the node. After `IndexDamaged`, it can be opened again on an empty index.
pub struct Node {
    core: Core,
    spawned: Receiver<Task>,
    tasks: FuturesUnordered<Task>,
    woken: Arc<Woken>,
    /// As of the last tick.
    footing: Footing,
    is_footing_new: bool,
}

struct Woken(AtomicBool);

impl ArcWake for Woken {
    fn wake_by_ref(woken: &Arc<Self>) {
        woken.0.store(true, Ordering::Relaxed);
    }
}

impl Node {
    /// Blocks while it replays the log.
    pub fn open(settings: Settings, disk: Arc<dyn Disk>, start: Start, now: Now) -> Result<Self> {
        let (spawner, spawned) = mpsc::channel();
        let core = Core::open(settings, disk, start, now, spawner)?;
        let (footing, woken) = (core.footing(), Arc::new(Woken(AtomicBool::new(true))));
        Ok(Self { core, spawned, tasks: FuturesUnordered::new(), woken, footing, is_footing_new: false })
    }

    /// Feed it every event that is waiting before calling [`Node::flush`], so that they share batches.
    pub fn handle(&mut self, now: Now, event: Event) -> Result<()> {
        let may_change_footing = matches!(event, Event::Tick | Event::Met(_));
        self.core.handle(now, event)?;
        if may_change_footing {
            let earlier = std::mem::replace(&mut self.footing, self.core.footing());
            self.is_footing_new |= earlier != self.footing;
        }
        Ok(())
    }

    pub fn flush(&mut self, now: Now) -> Result<Vec<Effect>> {
        loop {
            self.core.work(now)?;
            if !self.run_tasks()? {
                let mut effects = self.core.take_effects()?;
                // The host learns that a peer is a visitor before it meets it.
                if std::mem::take(&mut self.is_footing_new) {
                    effects.insert(0, Effect::Footing(self.footing.clone()));
                }
                return Ok(effects);
            }
        }
    }

    /// Until none can go on, so that the writes which they queue are proposed together. Returns whether any ran.
    fn run_tasks(&mut self) -> Result<bool> {
        let (waker, mut has_run) = (waker_ref(&self.woken), false);
        loop {
            let running = self.tasks.len();
            self.tasks.extend(self.spawned.try_iter());
            if !self.woken.0.swap(false, Ordering::Relaxed) && self.tasks.len() == running {
                return Ok(has_run);
            }
            has_run = true;
            while let Poll::Ready(Some(ended)) = self.tasks.poll_next_unpin(&mut Context::from_waker(&waker)) {
                ended?;
            }
        }
    }

    /// When to flush again if no event has come by then.
    pub fn wake_at(&self) -> Option<oncekv_types::Moment> {
        self.core.wake_at()
    }

    /// While false, the log lane should not be read, so that leaders feel this node's disk.
    pub fn wants_log(&self) -> bool {
        self.core.wants_log()
    }

    pub fn outlook(&self) -> oncekv_types::Outlook {
        let clocks = self.core.cx().with(|replicas, env| env.clocks(replicas.iter().map(|own| own.range())));
        self.core.cx().env(|env| oncekv_types::Outlook {
            format: env.formats.active(),
            encryption: env.formats.stored().encryption,
            cluster_lead_ms: env.clock.time().0.saturating_sub(env.now.moment.0.as_millis() as u64),
            certainty: env.formats.certainty(env.settings.release.newest_format, env.now.moment),
            clock_correction_seconds: -env.clock_error_seconds(),
            clock_doubt_ms: clocks.doubt_ms,
            missing: self.core.missing(),
        })
    }

    /// Whether the outlook's missing nodes have changed. Clients should not wait a tick for that.
    pub fn take_new_missing(&mut self) -> bool {
        self.core.take_new_missing()
    }

    /// When its last absence ended. It takes no change that may have been sent before then.
    pub fn back_at(&self) -> oncekv_types::Moment {
        self.core.cx().env(|env| env.clock.back_at())
    }

    pub fn epoch(&self) -> oncekv_types::Epoch {
        self.core.cx().env(|env| env.peers.own().epoch)
    }

    /// For the host to begin with. [`Effect::Footing`] brings the changes.
    pub fn footing(&mut self) -> Footing {
        self.footing = self.core.footing();
        self.footing.clone()
    }

    pub fn metrics(&self) -> oncekv_service::NodeMetrics {
        self.core.metrics()
    }

    pub fn routes(&self) -> oncekv_types::RouteTable {
        self.core.cx().env(|env| env.routes.clone())
    }

    /// The members that replicas here have to hear from, since a disk may be old or the node was away for long.
    pub fn awaited(&self) -> Vec<oncekv_types::Member> {
        self.core.cx().with(|replicas, env| {
            let for_doubt = replicas.iter().flat_map(|replica| replica.group().awaited());
            for_doubt.chain(crate::recovery::awaited(replicas, env)).collect()
        })
    }

    /// Other nodes, of which replicas here have to hear from some, since all their members were away for long.
    /// Voters in doubt that make a majority have to hear from all.
    pub fn awaited_keepers(&self) -> Vec<oncekv_types::NodeId> {
        self.core.cx().with(|replicas, env| {
            use crate::recovery::{awaited_keepers, judges, sole};
            [awaited_keepers(replicas, env), sole::awaited(replicas, env), judges::awaited(replicas, env)].concat()
        })
    }

    /// Those of the values that were last found damaged here.
    pub fn damaged_keys(&self) -> Vec<oncekv_types::Key> {
        self.core.cx().env(|env| env.store.damaged_keys())
    }

    /// If so, an audit can't check the space accounts.
    pub fn is_mending(&self) -> bool {
        self.core.cx().env(|env| env.store.is_mending())
    }

    /// If so, a block that the index doesn't list may be a value's last copy.
    pub fn may_have_unlisted_values(&self) -> bool {
        self.core.cx().env(|env| env.store.is_mending() || env.store.keeps_unlisted())
    }

    pub fn index_is_short(&self) -> bool {
        self.core.cx().env(|env| env.store.index_is_short())
    }

    /// Checks the space accounts against the index, and the rows against their ranges' stamps. It reads every record.
    pub fn audit(&self) -> std::result::Result<(), String> {
        self.core.cx().with(|replicas, env| {
            env.store.audit()?;
            replicas.iter().try_for_each(|own| crate::replicas::intents::audit(env.store.view(), own))?;
            replicas.iter().try_for_each(|own| tombstones::audit(env.store.view(), own))
        })
    }

    /// How many moved values it keeps for lack of their new names.
    pub fn retained(&self) -> usize {
        self.core.cx().env(|env| env.store.view().keys(&oncekv_types::Span::retained()).count())
    }

    /// Whether it has the key's item without the value, or a put of it so in a log.
    pub fn lacks_value(&self, key: &oncekv_types::Key) -> bool {
        self.core.cx().with(|replicas, env| {
            replicas.absent.has_put_of(key)
                || env.store.view().item(key).is_ok_and(|it| it.is_some_and(|it| it.needs_repair()))
        })
    }

    /// The drives that the keys of its replica of the range have blobs on. It reads every record.
    pub fn drives_of(
        &self,
        range: oncekv_types::RangeId,
    ) -> std::collections::BTreeSet<oncekv_storage::disk::DriveNumber> {
        self.core.cx().with(|replicas, env| {
            let items = replicas.get(range).into_iter().flat_map(|own| env.store.view().items(&own.range().span));
            items.flatten().flat_map(|(key, record)| record.locate_all(&key)).filter_map(|blob| blob.drive()).collect()
        })
    }

    /// How often each replica has told a leader that it lacks nothing. A reply counts when it is made, and may leave later.
    pub fn sound_replies(&self) -> std::collections::BTreeMap<oncekv_types::RangeId, u64> {
        self.core
            .cx()
            .with(|replicas, _| replicas.iter().map(|own| (own.range().id, own.group().sound_replies())).collect())
    }

    /// Whether a range that it leads has an intent or a decision.
    pub fn has_open_batch(&self) -> bool {
        self.core
            .cx()
            .with(|replicas, _| replicas.iter().any(|own| own.group().is_leader() && own.stamps().intents > 0))
    }

    /// For a key that a replica here shows as absent: its tombstone's stamp, or else its range's horizon.
    pub fn deleted_by(&self, key: &oncekv_types::Key) -> Option<oncekv_types::Stamp> {
        self.core.cx().with(|replicas, env| {
            let (own, view) = (replicas.serving(key)?, env.store.view());
            let tombstone = tombstones::get(view, key).ok().filter(|_| view.item(key) == Ok(None))?;
            Some(tombstone.map_or(own.stamps().horizon, |tombstone| tombstone.stamp))
        })
    }
}

impl std::fmt::Debug for Node {
    /// What each replica is doing, for finding out why a node is stuck.
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.core.cx().with(|replicas, env| {
            write!(f, "{:?}, {:?}, {:?}", env.peers.own(), env.store.metrics(), env.store)?;
            for replica in replicas.iter() {
                write!(f, "\n  {replica:?}")?;
            }
            env.routes.iter().try_for_each(|route| write!(f, "\n  {route:?}"))
        })
    }
}
