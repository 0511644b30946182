//! What a finished backup in parts says of itself.

use crate::{
    archive::{Ending, Header, Summary},
    span::Span,
};
use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

pub const PLAN: &str = "plan.json";
pub const MANIFEST: &str = "backup.json";

#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    pub header: Header,
    pub parts: Vec<Part>,
    /// The changes from the parts' many points to one later point, for all keys. Without it, a key that moved from a late part to an
    /// early one would be in neither. From format 4, it is missing only if the parts stand for one point as they are.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub closing: Option<Part>,
}

impl Manifest {
    pub fn files(&self) -> impl Iterator<Item = String> {
        self.parts.iter().chain(&self.closing).flat_map(|part| [part.archive(), part.listing()])
    }

    /// What the parts hold, and the time of the whole.
    pub fn summary(&self) -> Summary {
        let parts = self.parts.iter().map(|part| part.ending.summary.clone()).reduce(Summary::and).unwrap_or_default();
        let totals = parts.totals;
        Summary { totals, ..self.closing.as_ref().map_or(parts, |closing| closing.ending.summary.clone()) }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Part {
    #[serde(flatten)]
    pub span: Span,
    pub name: String,
    #[serde(flatten)]
    pub ending: Ending,
    pub listing_checksum: String,
}

impl Part {
    pub fn archive(&self) -> String {
        format!("{}.tar", self.name)
    }

    pub fn listing(&self) -> String {
        format!("{}.keys", self.name)
    }
}

pub fn listing_checksum(listing: &[u8]) -> String {
    format!("{:016x}", oncekv_types::checksum(listing))
}

/// Every key must belong to exactly one part.
pub fn check_spans(parts: &[Part]) -> Result<()> {
    let ends_are_open = parts
        .first()
        .zip(parts.last())
        .is_some_and(|(first, last)| first.span.start.is_empty() && last.span.end.is_empty());
    let has_no_gap = parts.array_windows().all(|[earlier, later]| earlier.span.end == later.span.start);
    ensure!(ends_are_open && has_no_gap, "its parts do not fit together; they come from different backups");
    Ok(())
}
