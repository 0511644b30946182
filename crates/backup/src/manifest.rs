//! What a finished backup in parts says of itself.

use crate::{
    archive::{Ending, Header, Summary},
    span::Span,
};
use serde::{Deserialize, Serialize};

pub const PLAN: &str = "plan.json";
pub const MANIFEST: &str = "backup.json";

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub header: Header,
    pub parts: Vec<Part>,
}

impl Manifest {
    pub fn summary(&self) -> Summary {
        self.parts.iter().map(|part| part.ending.summary.clone()).reduce(Summary::and).unwrap_or_default()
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
