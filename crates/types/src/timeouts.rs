//! The timeouts that depend on each other, each derived from those that it has to outlast.

use std::time::Duration;

const fn sum(one: Duration, other: Duration) -> Duration {
    one.saturating_add(other)
}

// A request's answer. Each layer gives the one below it time to answer by itself.

/// How long a request looks for a node that can serve it.
pub const FIND_WITHIN: Duration = Duration::from_secs(4);
/// How long a request waits for a node that is starting, so that a restart refuses nobody.
pub const OPEN_WITHIN: Duration = Duration::from_secs(4);
/// The node's loop answers by then: a node that is found at the last moment gets as long again.
pub const NODE_ANSWERS_WITHIN: Duration = sum(FIND_WITHIN, FIND_WITHIN);
/// The host answers by then, even if a stalled disk holds up the loop.
pub const HOST_ANSWERS_WITHIN: Duration = sum(NODE_ANSWERS_WITHIN, Duration::from_millis(900));
/// A front end answers by then, however many calls it makes.
pub const FRONT_END_ANSWERS_WITHIN: Duration = sum(HOST_ANSWERS_WITHIN, Duration::from_millis(400));
/// What clients are promised.
pub const ANSWER_BEGINS_WITHIN: Duration = Duration::from_secs(10);
const _: () = assert!(FRONT_END_ANSWERS_WITHIN.as_millis() < ANSWER_BEGINS_WITHIN.as_millis());
/// A client waits this long for an answer to begin.
pub const CLIENT_AWAITS_ANSWER: Duration = sum(ANSWER_BEGINS_WITHIN, Duration::from_secs(2));

// How late a change can take effect.

/// A node that stands still for longer has been absent, and refuses the changes that may have waited for it.
pub const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// From when a node takes a change until a leader proposes it, in cluster time. It is no longer than a pause, since a
/// machine that was frozen with its clocks may take a change before it learns of its absence.
pub const CHANGE_LASTS: Duration = LONGEST_PAUSE;
const _: () = assert!(NODE_ANSWERS_WITHIN.as_millis() < CHANGE_LASTS.as_millis());
/// The same on any node that may be in the cluster. Release 0.4.0 gives a change 15 s.
pub const ANY_CHANGE_LASTS: Duration = Duration::from_secs(15);
const _: () = assert!(CHANGE_LASTS.as_millis() <= ANY_CHANGE_LASTS.as_millis());
/// A leap of the cluster's time by this much makes a node that was frozen leap too, and ends the changes that it had taken.
pub const BEYOND_CHANGES: Duration = sum(ANY_CHANGE_LASTS, LONGEST_PAUSE);

// Repeats.

/// Clients are promised that a repeat which reaches a node within this time of the first attempt takes no second effect.
pub const REPEATS_WITHIN: Duration = Duration::from_secs(300);
/// The client begins no repeat later than this, which leaves the last one a minute to arrive.
pub const CLIENT_REPEATS_FOR: Duration = REPEATS_WITHIN.saturating_sub(Duration::from_secs(60));
/// How long a repeat can then take unnoticed: in a socket, in a front end, and on its way to the leader.
pub const REPEAT_TAKES: Duration = sum(sum(LONGEST_PAUSE, ANSWER_BEGINS_WITHIN), ANY_CHANGE_LASTS);
/// An idempotency key is remembered for at least this long.
pub const RECEIPT_LASTS: Duration = sum(REPEATS_WITHIN, REPEAT_TAKES);
/// How many times as long a receipt lasts if its write asks for that.
pub const LONG_RECEIPT_LIVES: u8 = 3;
pub const LONG_RECEIPT_LASTS: Duration = RECEIPT_LASTS.saturating_mul(LONG_RECEIPT_LIVES as u32);

// Tables, such as the access keys.

/// How long a node may use its copy of a table, from when it began to ask whether that is current.
pub const LEASE: Duration = Duration::from_secs(3);
/// The same, on a clock that runs a tenth slower than ours.
pub const LEASE_AT_MOST: Duration = sum(LEASE, Duration::from_millis(300));
