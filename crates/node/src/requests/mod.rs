//! Requests, from clients and from other nodes. Any node takes any request, and finds the node that can serve it.

mod dispatch;
mod open;
mod services;

pub use open::Requests;
pub use services::Services;
