//! What no well-behaved client would send, and what only a simulated node can show. Real clients are in `../clients`.

mod bodies;
mod client;
mod clocks;
mod faults;
mod forms;
mod guards;
mod lists;
mod meanings;
mod memory;
mod outlooks;
mod receipts;
mod recovery;
mod refusals;
mod retries;
mod shared_ids;
mod shares;
mod strangers;
mod tags;
mod top;
mod uploads;
mod version_ids;
