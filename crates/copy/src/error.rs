//! Errors, by what the caller should do next.

use crate::Divergence;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Error {
    /// Try again.
    #[error("{0}")]
    Passing(String),
    /// Read the notes again.
    #[error("another process has changed the copy's plan, or has taken over")]
    Overtaken,
    /// Try again once there is room.
    #[error("the target is full; give it more room, or see --install-now")]
    Full,
    /// A site has said no, and will until the cause has gone.
    #[error("{site}: {message}")]
    Refused { site: &'static str, code: String, message: String },
    /// The command doesn't fit the sites' state, for this reason.
    #[error("{0}")]
    Unfit(&'static str),
    #[error("the target has diverged: {0}. It keeps its data, and waits for --overwrite")]
    Diverged(Divergence),
    /// It had been, before the mirror began.
    #[error("the target has taken over; mirror it back to the source, or after a drill run this with --once --resume")]
    Promoted,
    /// It was promoted while the mirror ran.
    #[error("the target has taken over, so the mirror ends")]
    Ended,
    /// It can't be promoted until an operator has seen to this.
    #[error("at the target, {0}")]
    BucketDiffers(oncekv_types::BucketDiffers),
    #[error("only the target has {0} of its values, versions or deletes")]
    WouldLose(u64),
    #[error("the target has received much that is newer than its last complete snapshot")]
    MuchStaged,
}

impl Error {
    pub fn may_pass(&self) -> bool {
        matches!(self, Self::Passing(_) | Self::Overtaken | Self::Full)
    }
}
