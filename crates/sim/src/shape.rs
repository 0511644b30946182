//! What a cluster looks like before anything happens to it.

use crate::{Conditions, Dice, Drives, ms, secs, us};
use oncekv_node::Settings;

use oncekv_types::NodeInfo;
use std::{ops::Range, time::Duration};

const KIB: u64 = 1 << 10;

#[derive(Clone, Debug)]
pub struct Shape {
    /// Those beyond the founders join.
    pub nodes: usize,
    pub founders: usize,
    /// Nodes take them in turn. Zero for none.
    pub zones: usize,
    /// Whether a node can tell that two processes run under one name. Otherwise they take the address in turns.
    pub finds_namesakes: bool,
    /// Every node's, but for its name.
    pub settings: Settings,
    /// For the first nodes, how many times larger their disks and their limits for a range are than those.
    pub sizes: Vec<u64>,
    pub conditions: Conditions,
    pub disk_time: Range<Duration>,
    pub drives: Drives,
    /// The longest that a process takes to notice an event.
    pub scheduling_time: Duration,
    /// For a random run: how many keys its clients use, and how long its faults go on.
    pub keys: usize,
    /// How many of the puts are of drafts, which get compressed or become deltas.
    pub text_percent: u32,
    pub fault_time: Duration,
}

impl Default for Shape {
    /// Three nodes with the product's own defaults for a 256 MiB disk, except that ranges don't split.
    fn default() -> Self {
        let mut settings = Settings::new(NodeInfo::default(), 256 << 20);
        (settings.range_max_bytes, settings.placement.heavy_load_bytes_per_s) = (1 << 30, 1 << 40);
        Self {
            nodes: 3,
            founders: 3,
            zones: 0,
            finds_namesakes: false,
            settings,
            sizes: Vec::new(),
            conditions: Conditions::default(),
            disk_time: us(200)..ms(4),
            drives: Drives::default(),
            scheduling_time: us(100),
            keys: 48,
            text_percent: 0,
            fault_time: secs(20),
        }
    }
}

impl Shape {
    /// Sizes and paces so small that a few hundred writes set everything in motion.
    pub fn tiny() -> Self {
        let mut settings = Settings::new(NodeInfo::default(), 4096 * KIB);
        settings.storage = oncekv_storage::Settings {
            journal_bytes: 128 * KIB,
            least_journal_bytes: 64 * KIB,
            min_segment_bytes: 64 * KIB,
            max_segment_bytes: 128 * KIB,
            batch_bytes: 48 * KIB,
            backlog_bytes: 128 * KIB,
            checkpoint_dead_bytes: 64 * KIB,
            memtable_bytes: 48 * KIB,
            cache_bytes: 32 * KIB,
            index_reserve_bytes: 128 * KIB,
            log_reserve_bytes: 128 * KIB,
            idle_after: ms(500),
            idle_bytes_per_s: 30 * KIB,
            step_bytes: 64 * KIB,
            least_copy_bytes_per_s: 128 * KIB,
            scrub_bytes_per_s: 256 * KIB,
            scrub_rest: secs(10),
            ..settings.storage
        };
        settings.placement = oncekv_placement::Settings {
            patience: secs(2),
            load_window: secs(3),
            move_rest: secs(5),
            merge_after: secs(2),
            ..settings.placement
        };
        let settings = Settings {
            range_max_bytes: 64 * KIB,
            repair_after: secs(4),
            retained_log_bytes: 8 * KIB,
            outrun_log_bytes: 256 * KIB,
            changed_keys_bytes: 16 * KIB,
            waiting_bytes: 512 * KIB,
            message_bytes: 16 * KIB,
            borrow_from_bytes: 2 * KIB,
            step_keys: 5,
            ..settings
        };
        Self { settings, ..Self::default() }
    }

    pub fn draw(dice: &mut Dice) -> Self {
        let mut settings = Self::tiny().settings;
        let storage = &mut settings.storage;
        storage.capacity_bytes = dice.pick(&[900, 1400, 4096, 4096]) * KIB;

        storage.journal_bytes = dice.pick(&[64, 128, 256]) * KIB;
        storage.checkpoint_dead_bytes = dice.pick(&[16, 64, 256]) * KIB;
        storage.cache_bytes = dice.pick(&[0, 32, 512]) * KIB;
        storage.idle_bytes_per_s = dice.pick(&[30 * KIB, u64::MAX]);
        storage.operations_per_s = dice.pick(&[None, None, Some(4), Some(30)]);
        storage.cold_after = ms(dice.pick(&[0, 1000]));
        storage.batch_bytes = dice.pick(&[16, 48, 1024]) * KIB;
        storage.annex_above_bytes = dice.pick(&[0, 200, 4 * KIB]);
        // From a draw that there is anyway, so that each seed keeps its others.
        storage.least_piece_bytes = if storage.annex_above_bytes == 200 { 256 * KIB } else { 4 * KIB };
        settings.range_max_bytes = dice.pick(&[32, 64, 64, 512]) * KIB;
        settings.base_cache_bytes = dice.pick(&[0, 16, 1024]) * KIB;
        settings.range_max_keys = dice.pick(&[10, 1000, 1000]);
        settings.suspend_after = secs(dice.pick(&[2, 3, 6, 50]));
        settings.repair_after = secs(dice.pick(&[2, 4, 10]));
        settings.retained_log_bytes = dice.pick(&[1, 8, 256]) * KIB;
        settings.changed_keys_bytes = dice.pick(&[1, 64, 64]) * KIB;
        settings.remembered_fates = dice.pick(&[3, 1000, 1000]);
        settings.step_keys = dice.pick(&[2, 5, 100]);
        settings.receipt_life = dice.pick(&[secs(3), settings.receipt_life, settings.receipt_life]);
        settings.keep_changes = settings.receipt_life;
        settings.scan_life = secs(dice.pick(&[3, 60]));
        settings.placement.heavy_load_bytes_per_s = dice.pick(&[64, 1024]) * KIB;
        let nodes = dice.pick(&[3, 3, 4, 4, 5]);
        Self {
            nodes,
            founders: dice.within(3..=nodes),
            zones: 0,
            finds_namesakes: false,
            settings,
            sizes: Vec::new(),
            conditions: Conditions { delay: us(50)..dice.pick(&[us(400), ms(4), ms(25)]), ..Conditions::default() },
            disk_time: us(100)..dice.pick(&[ms(1), ms(12), ms(50)]),
            drives: Drives::default(),
            scheduling_time: dice.pick(&[us(50), ms(2)]),
            text_percent: dice.pick(&[0, 50, 95]),
            keys: dice.pick(&[8, 24, 48, 96]),
            fault_time: secs(dice.pick(&[6, 12, 24])),
        }
    }

    pub(crate) fn settings(&self, node: usize) -> Settings {
        let name = format!("n{node}");
        let zone = node.checked_rem(self.zones).map_or(String::new(), |zone| format!("z{zone}"));
        let info =
            NodeInfo { zone, peer_address: format!("{name}:1"), host: name.clone(), name, ..NodeInfo::default() };
        let (mut settings, size) = (Settings { info, ..self.settings.clone() }, self.sizes.get(node).unwrap_or(&1));
        settings.storage.capacity_bytes *= size;
        settings.range_max_bytes *= size;
        settings
    }
}
