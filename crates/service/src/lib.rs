//! What a node can be asked, and what it tells: requests and answers, status, metrics, and reports to placement.
//!
//! These change far more often than the vocabulary in `types`. Storage, the index and the codec don't depend on them.
//! The numbers on fields and variants are what is sent: see [`oncekv_types::format`].

mod drain;
mod health;
mod metrics;
mod monitoring;
mod repair;
mod report;
mod request;
mod slowness;
mod status;
mod strays;
mod top;
mod upgrade;

pub use drain::*;
pub use health::*;
pub use metrics::*;
pub use monitoring::*;
pub use repair::*;
pub use report::*;
pub use request::*;
pub use slowness::*;
pub use status::*;
pub use strays::*;
pub use top::*;
pub use upgrade::*;
