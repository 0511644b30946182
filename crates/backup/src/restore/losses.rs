//! Finds what a prefix would lose by becoming a standby: its values and kept versions that no backup of the chain has.

use super::{
    Job,
    put::{comparable, has_bytes},
    rows::persist,
};
use crate::{
    archive::Value,
    listing::{Line, Walk},
    probe::{is_page_start, row_of},
    span::Span,
    threads::wait,
};
use anyhow::{Result, ensure};
use itertools::Itertools;
use oncekv_client::{Entry, Record};
use oncekv_command::output::{counted, warn};
use oncekv_types::PUT_AT;
use std::collections::BTreeMap;

/// The archives are read again for each so many keys whose values have to be compared.
const MOST_COMPARED: usize = 200_000;

/// By their keys in the backups: rows, each with the versions there that may have its value.
type Doubted = BTreeMap<String, Vec<(Record, Vec<String>)>>;

/// Names each. Unless they are given up, it fails if there are any.
pub fn refuse_losses(job: &Job, are_given_up: bool) -> Result<()> {
    let (into, mut count, mut start) = (job.names.prefixes().expect("it has a site").into, 0, Some(String::new()));
    let mut name = |record: &Record| {
        let what = if record.order.is_some() { "kept version" } else { "value" };
        warn(format_args!("Only this cluster has the {what} {} of {:?}", record.version, record.key));
        count += 1;
    };
    // A key's kept versions come after the keys that go on from it with a zero byte, so each kind is in order only by itself.
    let mut lookups = [Lookup::new(job)?, Lookup::new(job)?];
    // No scan would stay open while the archives are read.
    while let Some(first) = start.take() {
        let scan = job.client.scan(into).start(&first).versions().modified_given().attributes();
        let (mut scanner, mut doubted, mut before) = (wait(scan.read_ahead())?, Doubted::new(), first);
        while let Some(Entry::Key(record, _)) = wait(scanner.next())? {
            if doubted.len() >= MOST_COMPARED && is_page_start(&record, &before) {
                start = Some(record.key);
                break;
            }
            before.clone_from(&record.key);
            let key = job.names.original(&record.key);
            let lines = lookups[usize::from(record.order.is_some())].lines_of(key.clone())?;
            if record.deleted || lines.iter().any(|line| line.version.as_ref() == Some(&record.version)) {
                continue;
            }
            let alike = lines.iter().filter(|line| may_be_listed_as(&record, line)).flat_map(|it| it.version.clone());
            match Vec::from_iter(alike) {
                versions if versions.is_empty() => name(&record),
                versions => doubted.entry(key).or_default().push((record, versions)),
            }
        }
        drop(scanner);
        drop_saved(job, &mut doubted)?;
        doubted.values().flatten().for_each(|(record, _)| name(record));
    }
    ensure!(
        count == 0 || are_given_up,
        "a standby would lose {}, which no backup of this chain has. Save them with `oncekv backup`, and then give them up with \
         --overwrite. If clients may have written them, that takes --yes too",
        counted(count, "value")
    );
    Ok(())
}

/// A version keeps its id when it is brought back, but also when it is tagged. A put by a restore gives a value a new version and
/// its old date, which all files of a tar archive may share.
fn may_be_listed_as(record: &Record, line: &Line) -> bool {
    let was_restored = record.modified_given && record.attributes.as_ref().is_some_and(|it| !it.contains_key(PUT_AT));
    Line::from(record).lasting_id() == line.lasting_id() || (was_restored && line.date() == Some(&record.modified))
}

/// Leaves the rows whose bytes and attributes no archive has.
fn drop_saved(job: &Job, doubted: &mut Doubted) -> Result<()> {
    for backup in job.chain.backups().iter().filter(|backup| !backup.is_pipe()) {
        for (archive, span) in backup.spans.iter().enumerate() {
            if doubted.range(span.start.clone()..).next().is_none_or(|(key, _)| !span.contains(key)) {
                continue;
            }
            backup.each_value(archive, |saved, value| {
                let Some(rows) = doubted.get_mut(&saved.key) else { return Ok(()) };
                let (size, attributes) = (value.size(), comparable(saved.attributes.clone()));
                let is_alike = |(record, versions): &(Record, Vec<String>)| {
                    let own = comparable(record.attributes.clone().unwrap_or_default());
                    versions.contains(&saved.version) && record.size == size && own == attributes
                };
                if let Some(at) = rows.iter().position(is_alike)
                    && has_value(job, &rows[at].0, value)?
                {
                    rows.swap_remove(at);
                }
                Ok(())
            })?;
            doubted.retain(|_, rows| !rows.is_empty());
        }
    }
    Ok(())
}

fn has_value(job: &Job, record: &Record, value: Value) -> Result<bool> {
    let row = row_of(record)?;
    if !persist(|| job.probe.can_read(&row))? {
        return Ok(false);
    }
    match (wait(job.client.read(&record.key, Some(&record.version)).download())?, value) {
        (None, _) => Ok(false),
        (Some(found), Value::Whole(bytes)) => has_bytes(found, &mut &bytes[..]),
        (Some(found), Value::Streamed { source, .. }) => has_bytes(found, source),
    }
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
