//! What mirrors and restores ask of a copy and its source.

mod settings;

pub use settings::{CopySettings, Lock};
