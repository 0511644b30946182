//! What mirrors and restores ask of a copy and its source.

mod calls;
mod notes;
mod settings;

pub use calls::*;
pub use notes::*;
pub use settings::{CopySettings, Lock};
