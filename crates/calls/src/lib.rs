//! Shared connections: many calls of the HTTP API at once on one connection, which are answered in any order.
//!
//! A *call* is an HTTP request and its answer. This crate has their frames and heads, and the client's end of a
//! connection. The node's end is in `oncekv-gate`. `docs/internals/shared-connections.md` describes the protocol.

mod client;
mod frame;
mod head;

pub use client::{Answer, Connection, Failure, Load, Outgoing, Pending, upgrade};
pub use frame::{Frame, HEADER_BYTES, Kind, Malformed, Parser};
pub use head::{AnswerHead, RequestHead};

/// A `GET` of this, with [`PROTOCOL`] as its `Upgrade`, makes its connection a shared one.
pub const PATH: &str = "/v1/calls";
pub const PROTOCOL: &str = "oncekv-calls/1";
/// The header of a plain answer by which a node says that it speaks [`PROTOCOL`], which is its value.
pub const OFFER: &str = "oncekv-upgrade";

/// A request with a longer head needs a connection of its own.
pub const MAX_HEAD_BYTES: usize = 8 << 10;
/// On one connection. Further calls wait in the client.
pub const MAX_OPEN_CALLS: usize = 1024;
/// A longer body or answer would keep a small call waiting.
pub const LARGE_BYTES: usize = 64 << 10;
/// The most that a frame of data may have.
pub const MAX_DATA_BYTES: usize = 256 << 10;
/// How much of one answer may be on its way, or wait for its reader.
pub const ANSWER_WINDOW_BYTES: usize = 4 << 20;
/// What either end's kernel should hold beyond what is on its way. The rest waits where other calls can pass it.
pub const UNSENT_BYTES: u32 = 128 << 10;
/// While it has calls, a node sends something at least this often.
pub const HEARTBEAT: std::time::Duration = std::time::Duration::from_millis(500);
