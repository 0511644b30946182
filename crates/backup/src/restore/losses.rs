//! Finds what a prefix would lose by becoming a standby: its values and kept versions that no backup of the chain has.

use super::Job;
use crate::{
    listing::{Line, Walk},
    span::Span,
    threads::wait,
};
use anyhow::{Result, ensure};
use itertools::Itertools;
use oncekv_client::{Entry, Record};
use oncekv_command::output::{counted, warn};
use oncekv_types::PUT_AT;

/// Names each. Unless they are given up, it fails if there are any.
pub fn refuse_losses(job: &Job, are_given_up: bool) -> Result<()> {
    let into = job.names.prefixes().expect("it has a site").into;
    let mut scanner = wait(job.client.scan(into).versions().modified_given().attributes().read_ahead())?;
    // A key's kept versions come after the keys that go on from it with a zero byte, so each kind is in order only by itself.
    let (mut lookups, mut count) = ([Lookup::new(job)?, Lookup::new(job)?], 0);
    while let Some(Entry::Key(record, _)) = wait(scanner.next())? {
        let lines = lookups[usize::from(record.order.is_some())].lines_of(job.names.original(&record.key))?;
        if !record.deleted && !lines.iter().any(|line| is_listed_as(&record, line)) {
            let what = if record.order.is_some() { "kept version" } else { "value" };
            warn(format_args!("Only this cluster has the {what} {} of {:?}", record.version, record.key));
            count += 1;
        }
    }
    ensure!(
        count == 0 || are_given_up,
        "a standby would lose {}, which no backup of this chain has. Save them with `oncekv backup`, and then give them up with \
         --overwrite. If clients may have written them, that takes --yes too",
        counted(count, "value")
    );
    Ok(())
}

/// Releases up to 0.6.0 restored a value with a new version and its old date, and most with no id.
fn is_listed_as(record: &Record, line: &Line) -> bool {
    let was_restored = record.modified_given && record.attributes.as_ref().is_some_and(|it| !it.contains_key(PUT_AT));
    Line::from(record).lasting_id() == line.lasting_id() || (was_restored && line.date() == Some(&record.modified))
}

/// What all the backups list of keys that come in order.
struct Lookup<'a> {
    /// Each backup's values, and its kept versions.
    walks: Vec<(Walk<'a>, Walk<'a>)>,
    key: Option<String>,
    lines: Vec<Line>,
}

impl<'a> Lookup<'a> {
    fn new(job: &'a Job) -> Result<Self> {
        let all = Span::default();
        let walks = job.chain.backups().iter().map(|backup| {
            let values = Walk::new(crate::chain::listing(std::slice::from_ref(backup), &all))?;
            anyhow::Ok((values, backup.walk_versions(&all)?))
        });
        Ok(Self { walks: walks.try_collect()?, key: None, lines: Vec::new() })
    }

    fn lines_of(&mut self, key: String) -> Result<&[Line]> {
        if self.key.as_ref() != Some(&key) {
            self.lines.clear();
            for (values, kept) in &mut self.walks {
                self.lines.extend(values.line_of(&key)?.into_iter().chain(kept.kept_of(&key)?));
            }
            self.key = Some(key);
        }
        Ok(&self.lines)
    }
}
