//! What no well-behaved client would send, and what only a simulated node can show. Real clients are in `../clients`.

mod bodies;
mod client;
mod clocks;
mod faults;
mod guards;
mod lists;
mod meanings;
mod memory;
mod outlooks;
mod receipts;
mod refusals;
mod retries;
mod shared_ids;
mod upgrades;
mod uploads;
mod version_ids;

use oncekv_types::Format;

/// For the tests of retries.
const FORMAT: Format = Format::NEWEST;

/// Those tests again, before an upgrade.
#[path = "."]
#[expect(clippy::duplicate_mod)]
mod format4 {
    const FORMAT: super::Format = super::Format::FOURTH;

    mod refusals;
    mod retries;
    mod shared_ids;
}
