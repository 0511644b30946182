//! What a mirror's workers say to its two sites, and the *notes* that they keep at the target.

use crate::Span;
use oncekv_types::MirrorRefusal;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A [`Permission`], as percent-encoded JSON.
pub const HEADER: &str = "oncekv-mirror";
/// In place of a point, in a scan of versions: it gives the changes that the cluster remembers from `after` a cluster time, with the
/// [destroyed versions](destroyed).
pub const SINCE_TOMBSTONES: &str = "tombstones";
/// In one read or write.
pub const MAX_KEYS: usize = 256;
/// What the values of one read or write may add up to, as clients see them.
pub const MAX_BYTES: usize = 40 << 20;

/// What such a scan has for a destroyed version, in place of a deleted key.
pub fn destroyed(key: &str, version_digest: u64) -> String {
    format!("{key}\0{version_digest:016x}")
}

/// A point of the target, with the span of its scan.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BoundPoint {
    pub span: Span,
    pub point: String,
}

/// Gives each key its [`oncekv_types::Ticket`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Permission {
    pub prefix: String,
    pub seen: BoundPoint,
    pub replaces: Option<BoundPoint>,
    /// Only on a put: the version that its value gets.
    pub version: Option<String>,
    /// Only on a put: its value's id. That of a null version needs format 6.
    pub id: Option<String>,
}

/// The body of `POST /v1/mirror/read`. The answer has an [`oncekv_types::StoredKey`] for each key that could be read.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Read {
    /// Each with the size up to which its value is wanted.
    pub keys: Vec<(String, u32)>,
    pub has_bases: bool,
}

/// `POST /v1/mirror/write` takes such keys, and answers with one of these for each.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Written {
    Done,
    Unchanged,
    Refused(MirrorRefusal),
    /// Not applied.
    Failed(String),
    NoSpace,
    /// Perhaps applied, now or later.
    Unknown,
}

/// The answer to `GET /v1/mirror/records`: each registry's records, by their names.
pub type Records = BTreeMap<String, BTreeMap<String, serde_json::Value>>;

pub const BUCKETS: &str = "buckets";
pub const RULES: &str = "rules";
/// An empty registry, which is there while the rules are [unconfirmed](crate::Registries::has_unconfirmed_rules).
pub const UNCONFIRMED: &str = "unconfirmed";

/// In the note of records: how many of those are conflicts.
pub const CONFLICTS: &str = "conflicts";

/// The prefix of the keys that a record is about.
pub fn keys_of_record(registry: &str, name: &str) -> String {
    if registry == BUCKETS { format!("{name}/") } else { name.into() }
}

/// The body of `PUT /v1/mirror/records`. It gets 412 unless the registry has `from`, or `to` already.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SwapRecord {
    pub registry: String,
    pub name: String,
    pub from: Option<serde_json::Value>,
    pub to: Option<serde_json::Value>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub prefix: String,
    /// That cluster's id.
    pub source: String,
    /// Rises with each change of direction or of source. Parts of another count for nothing.
    pub generation: u64,
    /// The target has taken over.
    pub is_promoted: bool,
    /// A process has run with `--resume` and no `--once`. Whatever starts that again doesn't mean to undo a later promotion.
    #[serde(default)]
    pub has_standing_resume: bool,
    /// When that cluster first became the source, by the target's cluster time. Zero if release 0.5.0 wrote the plan.
    #[serde(default)]
    pub began_unix_ms: u64,
}

/// The keys whose values at the target may be the last copies.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Doubt {
    /// Their digests.
    pub keys: BTreeSet<u64>,
    /// So may all from this key on.
    pub from: Option<String>,
}

/// After a change of direction: the keys that the target may have deleted as the source, though the other site never heard of that.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UnsentDeletes {
    /// By the present source's cluster time. What its clients have written since is later than such a delete.
    pub before_unix_ms: u64,
    /// Their digests. With `None`, any.
    pub keys: Option<BTreeSet<u64>>,
}

/// A span that one worker at a time copies.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub generation: u64,
    pub span: Span,
    pub worker: Option<String>,
    /// The changes up to these points have been dealt with.
    pub source_point: Option<String>,
    pub target_point: Option<String>,
    /// From this key on, the two sites have yet to be compared.
    pub compares_from: Option<String>,
    /// The source may have lost writes that the target has.
    pub doubts_source: bool,
    /// Which keys those may be. With `None`, any.
    pub doubt: Option<Doubt>,
    /// After a change of direction: the target's own writes up to here had reached the source, and so may be replaced.
    pub shared: Option<BoundPoint>,
    /// Format 6.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unsent_deletes: Option<UnsentDeletes>,
    pub conflicts: u64,
    pub passes: u64,
    /// So many of the last have keys that are neither copied nor conflicts yet. The points and the lag are from before those.
    #[serde(default)]
    pub unsettled_passes: u64,
    /// Format 6. In the last, the target had no room for some value.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_room: bool,
    /// It has been compared in format 6. Release 0.5.0 took a key that only the target had expired for copied.
    #[serde(default)]
    pub is_rechecked: bool,
    /// By the target's cluster time. It has all that the source had acknowledged by then.
    pub current_unix_ms: Option<u64>,
    /// The other half of its last split, in case that one's own note was never written.
    pub upper: Option<Box<Part>>,
}

/// How the last comparison of the sites' kept versions ended.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Swept {
    /// From before it. The source then had every mirrored version, but for those that the next two fields cover.
    pub source_point: Option<String>,
    /// A digest of each that the source may have lost, or never kept.
    #[serde(default)]
    pub doubted: BTreeSet<u64>,
    /// For a digest of each prefix under a rule that was set at the target: whether that kept more than the source's.
    #[serde(default)]
    pub own_rules: BTreeMap<u64, bool>,
    /// After a change of direction: the source's tombstones of destroyed versions have been dealt with up to these points.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub destroyed_up_to: Vec<BoundPoint>,
    pub conflicts: u64,
    pub took_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Content {
    Plan(Plan),
    Part(Box<Part>),
    /// A process's id. It writes this again and again.
    Worker(String),
    /// A digest of each bucket and rule that has been copied.
    Records(BTreeMap<String, u64>),
    /// From format 6.
    Swept(Swept),
}

impl Content {
    /// A prefix has one note of each name.
    pub fn name(&self) -> String {
        match self {
            Self::Plan(_) => "plan".into(),
            Self::Part(part) => format!("part/{:016x}/{}", part.generation, part.span.start),
            Self::Worker(id) => format!("worker/{id}"),
            Self::Records(_) => "records".into(),
            Self::Swept(_) => "swept".into(),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Noted {
    pub version: String,
    pub unix_ms: u64,
}

/// The body of `PUT /v1/mirror`, which answers with [`Noted`], or 412.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WriteNote {
    pub content: Content,
    /// The note's version, if it exists.
    pub replaces: Option<String>,
    /// The version that the plan must have.
    pub plan: Option<String>,
    pub deletes: bool,
}

/// The answer to `GET /v1/mirror`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Notes {
    pub cluster: String,
    pub now_unix_ms: u64,
    /// In the order of their names.
    pub notes: Vec<(Content, Noted)>,
    /// The sources of the mirrors that copy a longer or a shorter prefix here.
    pub overlapping: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Progress {
    /// The target has every write that the source had acknowledged this long ago. Until it first has, this is infinite.
    pub lag_seconds: f64,
    pub parts: u64,
    pub parts_comparing: u64,
    pub conflicts: u64,
}

impl Notes {
    pub fn plan(&self) -> Option<(&Plan, &Noted)> {
        self.notes
            .iter()
            .find_map(|(content, noted)| if let Content::Plan(plan) = content { Some((plan, noted)) } else { None })
    }

    pub fn records(&self) -> Option<(&BTreeMap<String, u64>, &Noted)> {
        self.notes
            .iter()
            .find_map(|(content, noted)| if let Content::Records(all) = content { Some((all, noted)) } else { None })
    }

    pub fn swept(&self) -> Option<(&Swept, &Noted)> {
        self.notes
            .iter()
            .find_map(|(content, noted)| if let Content::Swept(it) = content { Some((it, noted)) } else { None })
    }

    /// Spans that make up the prefix, each with its note. A split leaves one without for a moment, and `recover` may for good.
    /// After that, a note may also have another span.
    pub fn spans(&self) -> Vec<(Span, Option<(&Part, &Noted)>)> {
        let generation = self.plan().map(|(plan, _)| plan.generation);
        let parts = Vec::from_iter(self.notes.iter().filter_map(|(content, noted)| match content {
            Content::Part(part) if Some(part.generation) == generation => Some((&**part, noted)),
            _ => None,
        }));
        let mut starts = BTreeMap::from([("", None)]);
        starts.extend(parts.iter().map(|(part, _)| (&*part.span.end, None)));
        starts.extend(parts.iter().map(|&note| (&*note.0.span.start, Some(note))));
        let ends = Vec::from_iter(starts.keys().skip(1).copied().chain([""]));
        starts
            .into_iter()
            .zip(ends)
            .map(|((start, note), end)| (Span { start: start.into(), end: end.into() }, note))
            .collect()
    }

    /// `None` if there is no plan.
    pub fn progress(&self) -> Option<Progress> {
        let (progress, of_records) = (self.progress_of(|_| true)?, self.records().and_then(|it| it.0.get(CONFLICTS)));
        let of_versions = self.swept().map_or(0, |(swept, _)| swept.conflicts);
        Some(Progress { conflicts: progress.conflicts + of_records.unwrap_or(&0) + of_versions, ..progress })
    }

    /// The same, for only the values of some parts.
    pub fn progress_of(&self, counts: impl Fn(&Span) -> bool) -> Option<Progress> {
        let mut progress = self.plan().map(|_| Progress::default())?;
        for (span, note) in self.spans().into_iter().filter(|(span, _)| counts(span)) {
            let part = note.map(|(part, _)| part).filter(|part| part.span == span);
            let lag_ms = part.and_then(|part| Some(self.now_unix_ms.saturating_sub(part.current_unix_ms?)));
            progress.lag_seconds = progress.lag_seconds.max(lag_ms.map_or(f64::INFINITY, |ms| ms as f64 / 1e3));
            progress.parts += 1;
            progress.parts_comparing += u64::from(part.is_none_or(|part| part.compares_from.is_some()));
            progress.conflicts += part.map_or(0, |part| part.conflicts);
        }
        Some(progress)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spans_cover_the_prefix_once_whatever_notes_are_lost_or_old() {
        let noted = Noted { version: String::new(), unix_ms: 0 };
        let part = |(start, end): (&str, &str)| {
            let span = Span { start: start.into(), end: end.into() };
            Content::Part(Part { span, current_unix_ms: Some(9000), ..Part::default() }.into())
        };
        let plan = Content::Plan(Plan {
            prefix: "".into(),
            source: "".into(),
            generation: 0,
            is_promoted: false,
            has_standing_resume: false,
            began_unix_ms: 0,
        });
        let contents = [("b", "m"), ("d", "f"), ("x", "")].map(part).into_iter().chain([plan]);
        let notes = contents.map(|content| (content, noted.clone())).collect();
        let notes = Notes { cluster: "".into(), now_unix_ms: 10_000, notes, overlapping: Vec::new() };
        let spans =
            notes.spans().into_iter().map(|(it, note)| format!("{}-{}{}", it.start, it.end, note.map_or("?", |_| "")));
        assert_eq!(Vec::from_iter(spans), ["-b?", "b-d", "d-f", "f-m?", "m-x?", "x-"]);
        assert_eq!(
            notes.progress(),
            Some(Progress { lag_seconds: f64::INFINITY, parts: 6, parts_comparing: 4, conflicts: 0 })
        );
    }
}
