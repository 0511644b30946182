//! What a front end knows of a request's caller.

use crate::Moment;
use std::pin::Pin;

#[derive(Clone, Copy, Debug, Default)]
pub struct Arrival {
    /// The request was sent after this moment. If the node has been away since, it may be of any age, and so a change is refused.
    pub sent_after: Moment,
    /// When the caller will stop waiting, by the node's own clock.
    pub deadline: Option<Moment>,
    /// It gets only what others leave.
    pub is_bulk: bool,
    /// Its front end has kept it in line for so long that a refusal for overload would come late.
    pub has_waited: bool,
}

/// Ends once the caller has left.
pub type Departure = Pin<Box<dyn Future<Output = ()> + Send>>;
