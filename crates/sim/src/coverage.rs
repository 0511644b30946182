//! Counts what runs actually did, so that a passing run is known to have tried something.

use oncekv_service::{Answer, NodeMetrics, Request, Response};
use oncekv_storage::{
    disk::{BLOCK_BYTES, FileId, Job, Run, SegmentKind},
    log::Batch,
};
use oncekv_types::{Change, Error, Form, Outcome, Write};
use std::{collections::BTreeMap, fmt};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage {
    /// For each kind of event: how many runs had it, and how often it happened in all.
    counts: BTreeMap<&'static str, (u64, u64)>,
}

fn is_header(bytes: &[u8]) -> bool {
    let decoded = bytes.first_chunk().map(|salt| Batch::decode(bytes, u64::from_le_bytes(*salt)));
    matches!(decoded, Some(Ok(Some(_))))
}

impl Coverage {
    pub fn hit(&mut self, name: &'static str) {
        self.add(name, 1);
    }

    pub fn add(&mut self, name: &'static str, times: u64) {
        if times > 0 {
            self.counts.entry(name).or_insert((1, 0)).1 += times;
        }
    }

    pub fn runs(&self, name: &str) -> u64 {
        self.counts.get(name).map_or(0, |&(runs, _)| runs)
    }

    pub fn times(&self, name: &str) -> u64 {
        self.counts.get(name).map_or(0, |&(_, times)| times)
    }

    pub fn merge(&mut self, other: &Self) {
        for (name, (runs, times)) in &other.counts {
            let sum = self.counts.entry(name).or_default();
            *sum = (sum.0 + runs, sum.1 + times);
        }
    }

    pub(crate) fn add_job(&mut self, job: &Job) {
        if let Job::Write(runs) = job {
            let packed =
                runs.iter().flat_map(|run| &run.parts).filter(|(at, _)| !(*at as u64).is_multiple_of(BLOCK_BYTES));
            self.add("disk: value packed into a shared block", packed.count() as u64);
            let in_segments = runs.iter().filter(|run| run.region.file.segment().is_some()).flat_map(|run| &run.parts);
            self.add("disk: header beside its blobs", in_segments.filter(|(_, part)| is_header(part)).count() as u64);
        }
        let is_priming =
            |run: &Run| run.region.file.segment().is_some() && run.region.len_bytes > 0 && run.parts.is_empty();
        self.hit(match job {
            Job::Write(runs) if runs.iter().all(is_priming) => "disk: zeros ahead of the log",
            Job::Write(_) | Job::HashAndWrite(_) => "disk: write",
            Job::Read(_) | Job::Warm(_) | Job::Work(_) | Job::OnDrive(..) => "disk: read",
            Job::Create { file: FileId::Segment(id), .. } if id.kind == SegmentKind::Sorted => "disk: new sorted file",
            Job::Create { .. } => "disk: new log file",
            Job::Punch(_) => "disk: punch",
            Job::Remove(_) => "disk: remove a file",
            Job::Commit(_) => "disk: checkpoint",
            Job::Relink => "disk: names checked",
            Job::Scrub { .. } => "disk: index scrubbed",
            Job::Compact | Job::Erase(_) => "disk: index rewritten",
        });
    }

    /// Takes a process's last figures.
    pub(crate) fn add_metrics(&mut self, metrics: &NodeMetrics) {
        self.add("node: election", metrics.elections_total);
        self.add("node: failover", metrics.failovers_total);
        self.add("node: KiB caught up or repaired", metrics.catch_up_bytes_total >> 10);
        self.add("node: KiB freed", metrics.disk.freed_bytes_total >> 10);
        self.add("node: KiB rewritten by cleanup", metrics.disk.rewritten_bytes_total >> 10);
        self.add("node: damaged value found", metrics.disk.damaged_values_total);
    }

    pub(crate) fn add_answer(&mut self, request: &Request, answer: &Answer) {
        self.hit(match (request, answer) {
            (
                Request::Write(Write { change: Change::Patch(patch), .. }),
                Ok(Response::Written(Outcome::Stored { .. })),
            ) => {
                if patch.put.is_some() {
                    "answer: stored from a patch"
                } else if patch.reach.is_append {
                    "answer: appended"
                } else {
                    "answer: edited"
                }
            }
            (_, Ok(Response::Batched(oncekv_types::BatchOutcome::Applied(_)))) => "answer: batch applied",
            (_, Ok(Response::Batched(_))) => "answer: batch failed",
            (_, Ok(Response::Written(Outcome::Misfit(_)))) => "answer: the edit doesn't fit",
            (_, Ok(Response::Found { item, value: Some(_) })) if item.tail.is_some() => "answer: get of a tail",
            (_, Ok(Response::Written(Outcome::Stored { .. }))) => "answer: stored",
            (_, Ok(Response::Written(Outcome::Deleted))) => "answer: deleted",
            (_, Ok(Response::Written(Outcome::ConditionFailed { .. }))) => "answer: condition failed",
            (_, Ok(Response::Written(Outcome::IdempotencyMismatch))) => "answer: idempotency mismatch",
            (_, Ok(Response::Found { item, value: Some(_) })) if !item.form.is_plain() => match item.form {
                Form::Delta { sketch: Some(_), .. } => "answer: get of a delta that a sketch found",
                Form::Delta { .. } => "answer: get of a delta",
                _ => "answer: get of a compressed value",
            },
            (_, Ok(Response::Found { .. } | Response::Absent)) => "answer: get",
            (Request::Scan { .. }, Ok(_)) => "answer: first page",
            (Request::ScanChanges { since: Some(_), .. }, Ok(_)) => "answer: changes since a point",
            (_, Ok(Response::Changed)) => "answer: a waiting reader is woken",
            (Request::List { .. }, Ok(_)) => "answer: listing",
            (Request::NextPage { .. }, Ok(_)) => "answer: later page",
            (_, Ok(_)) => return,
            (_, Err(Error::Overloaded(_))) => "answer: overloaded",
            (_, Err(Error::Unavailable)) => "answer: unavailable",
            (_, Err(Error::OutcomeUnknown | Error::OutcomeForgotten)) => "answer: unknown",
            (_, Err(Error::NoSpace)) => "answer: no space",
            (_, Err(Error::ScanGone)) => "answer: scan gone",
            (_, Err(Error::PointGone)) => "answer: point gone",
            (_, Err(Error::TooManyVersions)) => "answer: too many versions",
            (_, Err(Error::Unreadable)) => "answer: unreadable",
            (_, Err(Error::IsCopy)) => "answer: is a copy",
            (_, Err(Error::NeedsValue)) => "answer: a put needs its value",
            (_, Err(Error::Revoked)) => "answer: revoked",
        });
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{:<44}{:>10}{:>14}", "", "runs", "times")?;
        self.counts.iter().try_for_each(|(name, (runs, times))| writeln!(f, "{name:<44}{runs:>10}{times:>14}"))
    }
}
