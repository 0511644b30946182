//! The *notes* that a copy has of itself: its plan, its parts, and a heartbeat for each process. Format 7.
//!
//! Each is a value that no client can name, and is written only on the condition of its version.

use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode};
use oncekv_types::{Cursor, Key, Point, RangeStamps, Space, Span, Stamp, Version, format};
use serde::Serialize;
use std::collections::BTreeMap;

pub const PLAN: &str = "plan";
pub const MAX_NOTE_BYTES: usize = 1 << 20;
pub const MAX_NAME_BYTES: usize = 64;

#[derive(Clone, Debug, PartialEq, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Note {
    #[n(0)]
    Plan(#[n(0)] Box<Plan>),
    #[n(1)]
    Part(#[n(0)] Box<Part>),
    /// A process's id. It writes this again and again.
    #[n(2)]
    Heartbeat(#[n(0)] u64),
    /// It lies apart from the plan's notes, where release 0.7.0 never meets it.
    #[n(3)]
    Settings(#[n(0)] SettingsChunk),
}

/// Part of the JSON of [`CopySettings`](super::CopySettings) that a plan names by this `id`.
#[derive(Clone, Debug, PartialEq, Encode, Decode, CborLen)]
pub struct SettingsChunk {
    #[n(0)]
    pub id: u64,
    /// The plan's, when it was stored.
    #[n(1)]
    pub round: u64,
    #[n(2)]
    pub number: u32,
    #[cbor(n(3), with = "format::bytes")]
    pub bytes: Bytes,
}

/// The settings that belong to the last seal.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode, CborLen)]
pub struct DueSettings {
    #[n(0)]
    pub id: u64,
    /// They are written after the seal's rows are installed. Otherwise those wait for them.
    #[n(1)]
    pub follows_rows: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Origin {
    /// Its id.
    #[n(0)]
    Cluster(#[cbor(n(0), with = "minicbor::bytes")] [u8; 16]),
    #[n(1)]
    Backups,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode, CborLen)]
pub struct Plan {
    #[n(0)]
    pub source: Origin,
    /// Rises with each new beginning, and each new choice of parts. It is later than that of the source's own plan.
    #[n(1)]
    pub generation: u64,
    #[n(2)]
    pub state: State,
    /// Rises before each cut is taken, to the target's time in milliseconds or beyond. So a plan that is lost leaves no later one.
    #[n(3)]
    pub round: u64,
    /// `None` until this round's has been tried.
    #[cbor(n(4), decode_with = "format::strict")]
    pub cut: Option<RoundCut>,
    /// Where each part begins. There are none until the first cut.
    #[n(5)]
    pub starts: Vec<Key>,
    /// Of the last cut. The source must lose no write up to here.
    #[n(6)]
    pub source_seen: Option<Point>,
    /// Unless the target loses a write up to here, it has all that the parts say.
    #[n(7)]
    pub target_seen: Option<Point>,
    /// [`Notes::eras`], when that was taken.
    #[n(8)]
    pub eras: u64,
    #[cbor(n(9), decode_with = "format::strict")]
    pub seal: Option<Seal>,
    /// The time of the seal before that, which every part has installed.
    #[n(10)]
    pub installed_unix_ms: Option<u64>,
    /// Digests of the source's rules and buckets, and of the target's once it had been given those.
    #[n(11)]
    pub settings: Option<(u64, u64)>,
    #[cbor(n(12), decode_with = "format::strict")]
    pub base: Option<Base>,
    /// The prefix was a target of release 0.6.0's mirror, from this source, until this plan began.
    #[n(13)]
    pub follows_earlier_mirror: bool,
    /// For a copy of backups, which has no parts: the round of the last seal that is known to be installed.
    #[cbor(n(14), default, skip_if = "format::is_default")]
    pub installed: u64,
    /// Its large values have all their pieces, or are being checked, unless `recover` has been at those since.
    #[n(15)]
    pub pieces_seen: Option<Recoveries>,
    /// While the target may have other settings than its seal's.
    #[n(16)]
    pub due_settings: Option<DueSettings>,
    /// The id of those that suit both the installed and the staged rows, unless the present ones do.
    #[n(17)]
    pub staged_settings: Option<u64>,
    /// A digest of the source's settings that those allow for.
    #[n(18)]
    pub settings_seen: Option<u64>,
    /// The site from which the target last took over before this plan began, and the generation of that plan.
    #[cbor(n(19), decode_with = "format::strict")]
    pub took_over: Option<(Origin, u64)>,
    /// The target had no room to stage the source's settings. So only removals may be staged, which suit any.
    #[cbor(n(20), default, skip_if = "format::is_default")]
    pub only_removes: bool,
    /// The target has refused the settings of its seal. It has some that delete and publish nothing, or if the seal has only
    /// removed rows, the earlier ones.
    #[cbor(n(21), default, skip_if = "format::is_default")]
    pub has_refused_settings: bool,
    /// As in [the source's settings](super::CopySettings::lacks_unconfirmed), at its last seal or since.
    #[cbor(n(22), default, skip_if = "format::is_default")]
    pub lacks_unconfirmed: bool,
}

/// What shows whether `recover` has been at the ranges that have the pieces of large values. They lie apart from any prefix.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode, CborLen)]
pub struct Recoveries {
    /// See [`Point::eras`]. A merge of two eras changes it too.
    #[n(0)]
    pub eras: u64,
    /// Their greatest era, and their greatest fence. No merge among them changes that.
    #[n(1)]
    pub greatest: (u64, Stamp),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum State {
    /// The prefix is being locked, and made ready.
    #[n(0)]
    Joining {
        /// An operator has given up what only the target has.
        #[n(0)]
        overwrites: bool,
    },
    #[n(1)]
    Following,
    /// Nothing is staged or sealed.
    #[n(2)]
    Diverged(#[n(0)] Divergence),
    #[n(3)]
    Promoting,
    /// It may still be locked.
    #[n(4)]
    Promoted,
}

/// Why the target may have the last copy of something.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Encode, Decode, CborLen, thiserror::Error)]
#[cbor(index_only)]
#[serde(rename_all = "snake_case")]
pub enum Divergence {
    #[n(0)]
    #[error("it has keys, and no record that they came from this source")]
    Unrelated,
    #[n(1)]
    #[error("it has changed since the two sites were last equal")]
    TargetChanged,
    #[n(2)]
    #[error("the source has been through `recover`, or has gone back to older disks")]
    SourceLostWrites,
    #[n(3)]
    #[error("`recover` has taken its lock away, so clients may have written to it")]
    Unlocked,
    #[n(4)]
    #[error("the mirror of release 0.6.0 has filled it, and let it have writes and versions of its own")]
    EarlierMirror,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum RoundCut {
    #[n(0)]
    Open {
        #[n(0)]
        cursor: Cursor,
        /// A part that has read it for so long goes on with cuts of its own.
        #[n(1)]
        budget_ms: u64,
    },
    /// Some range of the source is down.
    #[n(1)]
    Missing,
}

/// The staged rows of this round and earlier ones are to be installed.
#[derive(Clone, Debug, PartialEq, Encode, Decode, CborLen)]
pub struct Seal {
    #[n(0)]
    pub round: u64,
    /// The source's state that they give. `None` if they give none that it has had.
    #[cbor(n(1), decode_with = "format::strict")]
    pub gives: Option<SourceState>,
    /// By the target's clock. They give every write that the source had acknowledged by then.
    #[n(2)]
    pub unix_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum SourceState {
    #[n(0)]
    Cut(#[n(0)] Point),
    /// Whatever a restore calls it.
    #[n(1)]
    Backup(#[n(0)] String),
}

/// When the target was last equal to its source, before either took writes again.
#[derive(Clone, Debug, PartialEq, Encode, Decode, CborLen)]
pub struct Base {
    #[n(0)]
    pub source: SourceState,
    #[n(1)]
    pub target: Point,
}

/// A span that one process at a time copies.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode, CborLen)]
pub struct Part {
    #[n(0)]
    pub generation: u64,
    /// Among the plan's.
    #[n(1)]
    pub number: u32,
    #[n(2)]
    pub process: Option<u64>,
    /// The last in which it has made a pass.
    #[n(3)]
    pub round: u64,
    /// It has staged all of that round's cut.
    #[n(4)]
    pub is_whole: bool,
    /// It may have staged rows that are newer than the cuts of earlier rounds.
    #[n(5)]
    pub first_round: u64,
    /// The last round in which it may have staged any row.
    #[n(6)]
    pub staged: u64,
    /// That of the last seal that it has installed.
    #[n(7)]
    pub installed: u64,
    /// It has staged every change up to here.
    #[n(8)]
    pub since: Option<Point>,
    /// Of the last cut that it has read.
    #[n(9)]
    pub seen: Option<Point>,
    #[n(10)]
    pub backlog: Option<Backlog>,
    /// Those of `since`, if that had to be fitted.
    #[n(11)]
    pub stamps: Option<Vec<RangeStamp>>,
    /// No row that it has staged has a greater [serial](oncekv_types::Row::rules), unless a seal has allowed for that.
    #[n(12)]
    pub serial: Option<u64>,
}

/// A digest of a range's first key, and its stamp in a point. A list of them is in key order.
pub type RangeStamp = (u64, Stamp);

/// What is left of a pass that was too long for one cut.
#[derive(Clone, Debug, PartialEq, Encode, Decode, CborLen)]
pub struct Backlog {
    #[n(0)]
    pub from: Key,
    /// Of its first cut.
    #[n(1)]
    pub began: Point,
    /// As in [`Part::stamps`].
    #[n(2)]
    pub stamps: Option<Vec<RangeStamp>>,
}

impl Note {
    pub fn name(&self) -> String {
        match self {
            Self::Plan(_) => PLAN.into(),
            Self::Part(part) => format!("part/{:x}/{:x}", part.generation, part.number),
            Self::Heartbeat(process) => format!("process/{process:x}"),
            Self::Settings(chunk) => format!("settings/{:x}/{:x}", chunk.id, chunk.number),
        }
    }
}

/// A note as the target keeps it.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub struct StoredNote {
    #[cbor(n(0), with = "format::bytes")]
    pub bytes: Bytes,
    #[n(1)]
    pub version: Version,
    #[n(2)]
    pub unix_ms: u64,
}

/// The record that `GET /v1/copy/notes` answers with. They are all of one moment.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub struct StoredNotes {
    #[n(0)]
    pub cluster: Origin,
    /// From before they were read, by the cluster's time.
    #[n(1)]
    pub now_unix_ms: u64,
    #[n(2)]
    pub eras: u64,
    #[n(3)]
    pub notes: Vec<StoredNote>,
    /// If the prefix has no plan: the source of release 0.6.0's mirror, unless that has been promoted.
    #[cbor(n(4), decode_with = "format::strict")]
    pub earlier_source: Option<Origin>,
    /// A longer or a shorter prefix is a copy. It may miss one of the last second.
    #[n(5)]
    pub overlaps_copy: bool,
}

#[derive(Clone, Debug)]
pub struct Noted<T> {
    pub note: T,
    pub version: Version,
    pub unix_ms: u64,
}

#[derive(Clone, Debug)]
pub struct Notes {
    pub cluster: Origin,
    pub now_unix_ms: u64,
    /// It changes when `recover` may have taken some of them back.
    pub eras: u64,
    pub earlier_source: Option<Origin>,
    pub overlaps_copy: bool,
    pub plan: Option<Noted<Plan>>,
    /// By their generations and numbers.
    pub parts: BTreeMap<(u64, u32), Noted<Part>>,
    pub heartbeats: Vec<Noted<u64>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Progress {
    /// The target shows every write that the source had acknowledged this long ago. Until it first does, this is infinite.
    pub lag_seconds: f64,
    pub parts: u64,
    /// They are being copied or compared in full, or are far behind.
    pub parts_comparing: u64,
    pub diverged: Option<Divergence>,
}

impl Progress {
    pub const UNKNOWN: Self = Self { lag_seconds: f64::INFINITY, parts: 0, parts_comparing: 0, diverged: None };
}

impl Recoveries {
    pub fn of(ranges: &[RangeStamps]) -> Self {
        let (era, fence) = (ranges.iter().map(|it| it.era).max(), ranges.iter().filter_map(|it| it.fence).max());
        Self { eras: Point::exact(ranges).eras(), greatest: (era.unwrap_or(0), fence.unwrap_or_default()) }
    }
}

impl State {
    pub fn has_ended(self) -> bool {
        matches!(self, Self::Promoting | Self::Promoted)
    }
}

impl Plan {
    pub fn new(source: Origin, generation: u64, round: u64, eras: u64) -> Self {
        let (cut, starts, source_seen, target_seen, seal, installed_unix_ms, settings, base) = Default::default();
        let state = State::Joining { overwrites: false };
        Self {
            source,
            generation,
            state,
            round,
            cut,
            starts,
            source_seen,
            target_seen,
            eras,
            seal,
            installed_unix_ms,
            settings,
            base,
            follows_earlier_mirror: false,
            installed: 0,
            pieces_seen: None,
            due_settings: None,
            staged_settings: None,
            settings_seen: None,
            took_over: None,
            only_removes: false,
            has_refused_settings: false,
            lacks_unconfirmed: false,
        }
    }

    /// Whether the prefix was a copy already when this plan began.
    pub fn is_joining_again(&self) -> bool {
        matches!(self.state, State::Joining { .. }) && self.target_seen.is_some()
    }

    /// Whether the target, which now has these notes and ranges, has lost no write since it was last seen.
    pub fn is_intact(&self, notes: &Notes, ranges: &[RangeStamps]) -> bool {
        self.eras == notes.eras && self.target_seen.as_ref().is_some_and(|seen| seen.precedes(ranges))
    }

    /// Whether `recover` may have taken pieces from its large values, whose rows then look as sound as ever.
    pub fn may_lack_pieces(&self, now: Recoveries) -> bool {
        now.greatest.0 > 0 && self.pieces_seen.is_none_or(|seen| seen.eras != now.eras && seen.greatest != now.greatest)
    }

    pub fn sealed(&self) -> u64 {
        self.seal.as_ref().map_or(0, |seal| seal.round)
    }

    /// That of the last seal's cut, if the target has all of it.
    pub fn sealed_point(&self) -> Option<&Point> {
        if let SourceState::Cut(point) = self.seal.as_ref()?.gives.as_ref()? { Some(point) } else { None }
    }

    pub fn part_span(&self, number: u32, prefix: &str) -> Span {
        let end = self.starts.get(number as usize + 1).cloned();
        let start = self.starts[number as usize].clone();
        Span { start, end: end.unwrap_or_else(|| Key::new(Space::User, prefix).prefix_end()) }
    }
}

impl Part {
    /// Whether it has no row that this seal would install.
    pub fn has_installed(&self, sealed: u64) -> bool {
        self.installed >= sealed.min(self.staged)
    }
}

impl Notes {
    pub fn decode(stored: StoredNotes) -> Result<Self, format::Malformed> {
        let StoredNotes { cluster, now_unix_ms, eras, earlier_source, overlaps_copy, .. } = stored;
        let (plan, parts, heartbeats) = Default::default();
        let mut notes = Self { cluster, now_unix_ms, eras, earlier_source, overlaps_copy, plan, parts, heartbeats };
        for StoredNote { bytes, version, unix_ms } in stored.notes {
            match format::decode(&bytes)? {
                Note::Plan(plan) => notes.plan = Some(Noted { note: *plan, version, unix_ms }),
                Note::Part(part) => {
                    notes.parts.insert((part.generation, part.number), Noted { note: *part, version, unix_ms });
                }
                Note::Heartbeat(process) => notes.heartbeats.push(Noted { note: process, version, unix_ms }),
                Note::Settings(_) => {}
            }
        }
        Ok(notes)
    }

    pub fn plan(&self) -> Option<&Plan> {
        self.plan.as_ref().map(|noted| &noted.note)
    }

    /// Each of the plan's parts, unless no process has taken it yet.
    pub fn planned_parts(&self) -> impl Iterator<Item = Option<&Noted<Part>>> {
        let names =
            self.plan().into_iter().flat_map(|plan| (0..plan.starts.len() as u32).map(|it| (plan.generation, it)));
        names.map(|name| self.parts.get(&name))
    }

    /// Whether readers see all of the last seal.
    pub fn is_installed(&self) -> bool {
        self.are_rows_installed() && self.plan().is_none_or(|plan| plan.due_settings.is_none())
    }

    pub fn are_rows_installed(&self) -> bool {
        let sealed = self.plan().map_or(0, Plan::sealed);
        self.planned_parts().all(|part| part.is_some_and(|part| part.note.has_installed(sealed)))
    }

    /// `None` while readers may see only some of a seal. Otherwise it changes before they next may.
    pub fn installed_seal(&self) -> Option<u64> {
        let Some(plan) = self.plan() else { return Some(0) };
        let is_installed = match plan.state {
            State::Promoting => false,
            State::Promoted => true,
            _ if plan.due_settings.is_some() => false,
            _ if plan.source == Origin::Backups => plan.installed >= plan.sealed(),
            State::Joining { .. } => plan.seal.is_none(),
            State::Following | State::Diverged(_) => self.is_installed(),
        };
        is_installed.then(|| plan.sealed())
    }

    /// `None` unless the prefix has been a mirror's target.
    pub fn progress(&self) -> Option<Progress> {
        let plan = self.plan().filter(|plan| plan.source != Origin::Backups)?;
        let unix_ms = if self.are_rows_installed() {
            plan.seal.as_ref().and_then(|it| it.unix_ms)
        } else {
            plan.installed_unix_ms
        };
        let is_comparing = |part: Option<&Part>| {
            let has_point = part.is_some_and(|part| part.since.is_some()) || plan.sealed_point().is_some();
            !has_point || part.is_some_and(|part| part.backlog.is_some())
        };
        Some(Progress {
            lag_seconds: unix_ms.map_or(f64::INFINITY, |then| self.now_unix_ms.saturating_sub(then) as f64 / 1e3),
            parts: plan.starts.len() as u64,
            parts_comparing: self.planned_parts().filter(|part| is_comparing(part.map(|it| &it.note))).count() as u64,
            diverged: if let State::Diverged(why) = plan.state { Some(why) } else { None },
        })
    }
}
