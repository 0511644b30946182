//! How many bytes this node's copies may have asked each peer for, and which peer they ask next.
//!
//! A node whose loop is full answers late, and that is when its ranges most need to leave it. So a window grows for as long as
//! chunks spend their time at the peer, and a copy's rate doesn't fall with the peer's delay. It shrinks once chunks only queue:
//! here for the disk, or behind each other on a slow link or disk, which clients use too. See `journal/copy-windows.md`.

use oncekv_types::{Moment, NodeId};
use std::{collections::BTreeMap, time::Duration};

/// The largest window, and the most for all peers together, in messages.
const MOST_MESSAGES: u64 = 8;
const MOST_MESSAGES_IN_ALL: u64 = 16;
/// Chunks are not taken to queue at a peer that answers within this, or within twice what it takes over a lone one.
const QUEUED_AFTER: Duration = Duration::from_millis(500);
/// No other member is asked in place of a source that answers within this.
const LATE_AFTER: Duration = Duration::from_millis(50);
/// What is known of a peer is forgotten once it has not been asked for this long, or for twenty times its delay.
const KNOWN_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Windows(BTreeMap<NodeId, Window>);

#[derive(Default)]
struct Window {
    /// Another chunk may be asked for while no more than this is open.
    limit_bytes: u64,
    /// Asked for, and not stored yet.
    open_bytes: u64,
    chunks: u32,
    unanswered: u32,
    /// Its last answer, or the question that has ended a rest.
    heard_at: Moment,
    /// How long its last answer took, and the last that no other was ahead of.
    delay: Duration,
    lone_delay: Duration,
}

/// One that has been asked for.
pub struct Chunk {
    pub lender: NodeId,
    pub bytes: u64,
    is_lone: bool,
    asked_at: Moment,
    delay: Duration,
}

impl Windows {
    /// The least busy of the source and the others that may have its values.
    pub fn choose(&self, source: NodeId, others: &[NodeId], now: Moment) -> NodeId {
        let delay = |node: &NodeId| self.0.get(node).map_or(Duration::ZERO, |window| window.present_delay(now));
        let others = others.iter().copied().filter(|_| delay(&source) > LATE_AFTER);
        others.filter(|other| delay(other) < delay(&source)).min_by_key(delay).unwrap_or(source)
    }

    pub fn has_room(&self, lender: NodeId, message_bytes: u64) -> bool {
        let all_bytes: u64 = self.0.values().map(|window| window.open_bytes).sum();
        self.0.get(&lender).is_none_or(|window| window.open_bytes <= window.limit_bytes)
            && self.open_bytes(lender) < MOST_MESSAGES * message_bytes
            && all_bytes < MOST_MESSAGES_IN_ALL * message_bytes
    }

    pub fn open_bytes(&self, lender: NodeId) -> u64 {
        self.0.get(&lender).map_or(0, |window| window.open_bytes)
    }

    /// [`Windows::on_answer`] and [`Windows::on_stored`] must follow, whatever becomes of the chunk.
    pub fn on_question(&mut self, lender: NodeId, bytes: u64, now: Moment) -> Chunk {
        let window = self.0.entry(lender).or_default();
        let is_lone = window.unanswered == 0;
        window.heard_at = if is_lone { now } else { window.heard_at };
        (window.chunks, window.unanswered) = (window.chunks + 1, window.unanswered + 1);
        window.open_bytes += bytes;
        Chunk { lender, bytes, is_lone, asked_at: now, delay: Duration::ZERO }
    }

    /// A failure counts as a very late answer, however soon it came.
    pub fn on_answer(&mut self, chunk: &mut Chunk, has_failed: bool, now: Moment) {
        let window = self.of(chunk);
        chunk.delay = now - chunk.asked_at;
        (window.unanswered, window.heard_at) = (window.unanswered - 1, now);
        window.delay = chunk.delay.max(if has_failed { QUEUED_AFTER } else { Duration::ZERO });
        window.lone_delay = if chunk.is_lone { window.delay } else { window.lone_delay };
    }

    /// It has `waited` behind others for the disk, which then `took` so long over it.
    pub fn on_stored(&mut self, chunk: Chunk, waited: Duration, took: Duration) {
        let window = self.of(&chunk);
        // A window would gain little where the disk takes many times the delay.
        if waited + took / 8 > chunk.delay || chunk.delay > QUEUED_AFTER.max(2 * window.lone_delay) {
            window.limit_bytes = window.limit_bytes.saturating_sub(chunk.bytes / 2);
        } else if window.limit_bytes < 2 * window.open_bytes {
            window.limit_bytes += chunk.bytes;
        }
        (window.chunks, window.open_bytes) = (window.chunks - 1, window.open_bytes - chunk.bytes);
    }

    pub fn on_tick(&mut self, now: Moment) {
        let is_known = |window: &Window| now - window.heard_at < KNOWN_FOR.max(20 * window.delay);
        self.0.retain(|_, window| window.chunks > 0 || is_known(window));
    }

    fn of(&mut self, chunk: &Chunk) -> &mut Window {
        self.0.get_mut(&chunk.lender).expect("a window stays while a chunk is open")
    }
}

impl Window {
    fn present_delay(&self, now: Moment) -> Duration {
        if self.unanswered > 0 { self.delay.max(now - self.heard_at) } else { self.delay }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    const MESSAGE_BYTES: u64 = 1 << 20;
    const CHUNK_BYTES: u64 = MESSAGE_BYTES / 8;
    const SOURCE: NodeId = NodeId(1);

    fn at(ms: u64) -> Moment {
        Moment(Duration::from_millis(ms))
    }

    /// How many chunks are open in the end. The link and the disk each take one at a time.
    fn open_chunks(delay_ms: u64, link_ms: u64, disk_ms: u64) -> u64 {
        let (mut windows, mut open) = (Windows::default(), VecDeque::new());
        let (mut now_ms, mut link_free_ms) = (0, 0);
        for _ in 0..1000 {
            while windows.has_room(SOURCE, MESSAGE_BYTES) {
                link_free_ms = link_free_ms.max(now_ms + delay_ms) + link_ms;
                open.push_back((windows.on_question(SOURCE, CHUNK_BYTES, at(now_ms)), link_free_ms));
            }
            let (mut chunk, answered_ms) = open.pop_front().unwrap();
            windows.on_answer(&mut chunk, false, at(answered_ms));
            let [waited, took] = [now_ms.saturating_sub(answered_ms), disk_ms].map(Duration::from_millis);
            windows.on_stored(chunk, waited, took);
            now_ms = now_ms.max(answered_ms) + disk_ms;
        }
        open.len() as u64 + 1
    }

    #[test]
    fn a_window_covers_its_peer_s_delay_up_to_its_limit_and_builds_no_long_queue() {
        assert_eq!([open_chunks(200, 0, 1), open_chunks(3000, 0, 1)], [64, 64]);
        assert!((10..=22).contains(&open_chunks(200, 0, 20)), "{}", open_chunks(200, 0, 20));
        assert_eq!(open_chunks(1, 0, 60), 1);
        assert!(open_chunks(1, 100, 1) < 10, "a slow link has {}", open_chunks(1, 100, 1));
    }

    #[test]
    fn another_member_is_asked_only_while_it_answers_sooner_than_a_late_source() {
        let (mut windows, other) = (Windows::default(), NodeId(2));
        let mut first = windows.on_question(SOURCE, CHUNK_BYTES, at(0));
        assert_eq!(windows.choose(SOURCE, &[other], at(40)), SOURCE);
        windows.on_answer(&mut first, false, at(200));
        assert_eq!(windows.choose(SOURCE, &[other], at(200)), other);
        windows.on_question(other, CHUNK_BYTES, at(200));
        assert_eq!([300, 500].map(|ms| windows.choose(SOURCE, &[other], at(ms))), [other, SOURCE]);
    }
}
