//! A node's log. It goes to standard error through a queue, so a reader that has stopped, or a disk that is full, costs
//! lines and never holds up the node.

use oncekv_host::config::{Log, LogFormat};
use std::io::{self, IsTerminal};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::{
    filter::{LevelFilter, Targets},
    prelude::*,
};

const QUEUED_LINES: usize = 8192;

/// Dropping the result writes out what is queued.
pub fn start(settings: &Log) -> WorkerGuard {
    let level = tracing::Level::from(settings.level);
    let filter = Targets::new().with_default(level).with_target(oncekv_s3::UNSAFE_LOG_TARGET, LevelFilter::OFF);
    let queue = NonBlockingBuilder::default().lossy(true).buffered_lines_limit(QUEUED_LINES).thread_name("log");
    let (writer, guard) = queue.finish(io::stderr());
    // It would report its own errors with `eprintln!`, which panics if that fails too.
    let logs = tracing_subscriber::fmt().with_max_level(level).with_writer(writer).log_internal_errors(false);
    match settings.format {
        LogFormat::Text => logs.with_ansi(io::stderr().is_terminal()).finish().with(filter).init(),
        LogFormat::Json => logs.json().flatten_event(true).finish().with(filter).init(),
    }
    guard
}
