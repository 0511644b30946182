//! Text for people. Nothing that a user stored can reach their terminal as a control character.

use anyhow::Result;
use bytesize::ByteSize;
use comfy_table::{CellAlignment, Table, presets};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use std::{
    borrow::Cow,
    fmt::Display,
    io::{self, Write},
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

static WARNS_IN_JSON: AtomicBool = AtomicBool::new(false);

/// Unlike `println!`, this does not panic when nobody reads our output any more.
pub fn say(line: impl Display) -> Result<()> {
    Ok(writeln!(io::stdout(), "{line}")?)
}

/// From now on, each warning is a line of JSON.
pub fn warn_in_json() {
    WARNS_IN_JSON.store(true, Ordering::Relaxed);
}

pub fn warn(line: impl Display) {
    match WARNS_IN_JSON.load(Ordering::Relaxed) {
        true => say_aside(serde_json::json!({ "warning": line.to_string() })),
        false => say_aside(line),
    }
}

/// On standard error, as it is.
pub fn say_aside(line: impl Display) {
    let _nobody_listens = writeln!(io::stderr(), "{line}");
}

pub fn printable(text: &str) -> Cow<'_, str> {
    if text.contains(char::is_control) { format!("{text:?}").into() } else { text.into() }
}

pub fn bytes(count: u64) -> String {
    ByteSize(count).display().si().to_string()
}

/// As in `1 key` and `2 keys`.
pub fn counted(count: u64, noun: &str) -> String {
    format!("{} {noun}{}", indicatif::HumanCount(count), if count == 1 { "" } else { "s" })
}

pub fn time(seconds: u64) -> String {
    let rounded = if seconds < 120 { seconds } else { seconds / 60 * 60 };
    humantime::format_duration(Duration::from_secs(rounded)).to_string()
}

/// The first `texts` columns are set to the left, and the others, of numbers, to the right.
pub fn table<const N: usize>(header: [&str; N], texts: usize, rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(header).add_rows(rows);
    for (index, column) in table.column_iter_mut().enumerate() {
        column.set_padding((0, 2));
        column.set_cell_alignment(if index < texts { CellAlignment::Left } else { CellAlignment::Right });
    }
    table.trim_fmt()
}

/// Shown on standard error if that is a terminal, and gone when dropped. The template is indicatif's.
pub fn progress(template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("our templates are valid");
    let bar = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
    if !bar.is_hidden() {
        bar.enable_steady_tick(Duration::from_millis(200));
    }
    bar
}
