//! A node's log. It goes to standard error through a queue, so a reader that has stopped, or a disk that is full, costs
//! lines and never holds up the node.

use oncekv_host::config::{Audited, Config, LogFormat};
use oncekv_http::{Audit, AuditLevel};
use std::{
    backtrace::{Backtrace, BacktraceStatus},
    io::{self, IsTerminal, Write},
};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::{
    filter::{LevelFilter, Targets},
    prelude::*,
};

const QUEUED_LINES: usize = 8192;

/// Dropping the guard writes out what is queued.
pub fn start(config: &Config) -> (WorkerGuard, Option<Audit>) {
    let settings = &config.log;
    let level = tracing::Level::from(settings.level);
    let filter = Targets::new().with_default(level).with_target(oncekv_s3::UNSAFE_LOG_TARGET, LevelFilter::OFF);
    let queue = NonBlockingBuilder::default().lossy(true).buffered_lines_limit(QUEUED_LINES).thread_name("log");
    let (writer, guard) = queue.finish(io::stderr());
    let audited = match settings.audit {
        Audited::Off => None,
        Audited::Admin => Some(AuditLevel::Admin),
        Audited::Writes => Some(AuditLevel::Writes),
        Audited::All => Some(AuditLevel::All),
    };
    let mut lines = writer.clone();
    let audit =
        audited.map(|level| Audit::new(config.name.clone(), level, move |line| _ = lines.write(line.as_bytes())));
    // It would report its own errors with `eprintln!`, which panics if that fails too.
    let logs = tracing_subscriber::fmt().with_max_level(level).with_writer(writer).log_internal_errors(false);
    match settings.format {
        LogFormat::Text => logs.with_ansi(io::stderr().is_terminal()).finish().with(filter).init(),
        LogFormat::Json => logs.json().flatten_event(true).finish().with(filter).init(),
    }
    std::panic::set_hook(Box::new(log_panic));
    (guard, audit)
}

/// The usual hook would wait for standard error.
fn log_panic(panic: &std::panic::PanicHookInfo) {
    let trace = Some(Backtrace::capture()).filter(|trace| trace.status() == BacktraceStatus::Captured);
    tracing::error!(thread = std::thread::current().name(), trace = trace.map(tracing::field::display), "{panic}");
}
