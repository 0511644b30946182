//! This node's part in placement: it reports, obeys, and coordinates while it leads the system range.

mod coordinate;
mod delays;
mod forgotten;
mod metrics;
mod report;
mod retirement;
mod start;

pub use coordinate::Coordination;
pub use forgotten::{look_for_forgotten_forever, spread_forget, store_forget};
pub use metrics::Metrics;
pub use report::Reports;
pub use retirement::store_forgotten;
