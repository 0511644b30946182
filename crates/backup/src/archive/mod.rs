//! The backup format: a POSIX tar archive with one file a key.
//!
//! | Member | Holds |
//! |---|---|
//! | `.oncekv/backup.json` | The [`Header`] |
//! | A file for each saved key, in key order | The value. Extended attributes hold the rest of [`Saved`] |
//! | After a key, one in `.oncekv/versions/` for each saved kept version, the newest first | The same |
//! | `.oncekv/keys.jsonl.zst` | The listing |
//! | `.oncekv/summary.json` | The [`Summary`], with a checksum of all the checksums before it |
//!
//! Each member has a checksum among its extended attributes. That of a member too large to hold in memory is known
//! only afterwards, so it is in an empty member that follows, `.oncekv/checksum`.
//!
//! Format 1 has only the keys' files, with no versions, and the last one's `count` says how many there are. Format 3 is for a
//! backup of changes whose listings need not be [whole](Listed::All), which release 0.4.0 would take them for. Format 4 is for a backup in
//! parts. Release 0.5.0 would overlook its [closing archive](crate::manifest::Manifest::closing), and 0.4.0 would save parts without versions.

pub mod buckets;
mod paths;
mod read;
mod write;

pub use read::{Reader, begins_as_ours, ending_of_file, is_ours};
pub use write::Writer;

use anyhow::{Result, ensure};
use bytes::Bytes;
use itertools::Itertools;
use oncekv_api::{PART_SIZES, Registries, encode, encode_pairs};
use oncekv_client::Attributes;
use oncekv_command::transfer::{Totals, is_zero};
use oncekv_types::{MAX_VALUE_BYTES, checksum};
use serde::{Deserialize, Serialize};
use std::{fmt, io::Read};

pub const FORMAT: u32 = 2;
pub const FORMAT_SINCE_POINTS: u32 = 3;
pub const FORMAT_IN_PARTS: u32 = 4;
/// What `tar` writes for no files, all zeros.
pub const EMPTY_TAR_BYTES: u64 = 10_240;
/// What release 0.1 wrote for no keys, all zeros.
pub const EMPTY_BACKUP_BYTES: usize = 1024;
/// Begins the names of our extended attributes.
const FIELD: &str = "user.oncekv.";
const HEADER: &str = ".oncekv/backup.json";
/// It is large only if it has thousands of buckets with long CORS rules.
const MAX_HEADER_BYTES: usize = 64 << 20;
const LISTING: &str = ".oncekv/keys.jsonl.zst";
const SUMMARY: &str = ".oncekv/summary.json";
const LATE_CHECKSUM: &str = ".oncekv/checksum";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Header {
    pub format: u32,
    pub id: String,
    /// The id of the backup before, if this one holds only the changes since.
    pub since: Option<String>,
    /// From format 3, that of the backup before. One in parts keeps its id if it is made anew from its plan.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub since_checksum: Option<String>,
    pub prefix: String,
    /// Only in a backup of the whole cluster.
    pub registries: Option<Registries>,
}

impl Header {
    /// With an id of its own, so that one part's archive can't stand for the backup in a chain.
    pub fn of_part(&self) -> Self {
        let (id, since, prefix) = (format!("{}-part", self.id), self.since.clone(), self.prefix.clone());
        Self { format: self.format, id, since, since_checksum: self.since_checksum.clone(), prefix, registries: None }
    }

    pub fn check_format(&self) -> Result<()> {
        ensure!(
            matches!(self.format, FORMAT | FORMAT_SINCE_POINTS | FORMAT_IN_PARTS),
            "it has format {}, which needs a later release of oncekv",
            self.format
        );
        Ok(())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    #[serde(flatten)]
    pub totals: Totals,
    /// The points in time that it stands for lie between these two, by the clocks of the machines that saved it.
    pub from: String,
    pub to: String,
}

impl Summary {
    /// Of a backup that is made of both.
    pub fn and(self, other: Self) -> Self {
        Self { totals: self.totals + other.totals, from: self.from.min(other.from), to: self.to.max(other.to) }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}, as of between {} and {}", self.totals, self.from, self.to)
    }
}

/// How an archive ends.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ending {
    #[serde(flatten)]
    pub summary: Summary,
    pub checksum: String,
    /// That of its header. Releases before 0.5.0 leave it out, as they do the rest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    /// That of its scan, if the cluster was in format 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub point: Option<String>,
    #[serde(default)]
    pub listed: Listed,
    /// How many kept versions its listing has. Those are all of its span, even in a listing of changes.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub listed_versions: u64,
}

/// What an archive's listing has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Listed {
    /// Every key, and every delete since the backup before.
    #[default]
    All,
    /// Every key. The cluster had forgotten some of the deletes, so those show only as keys that it lacks.
    AllButDeletes,
    /// The keys whose values it holds, and every delete. All others are as in the backup before.
    Changes,
}

/// All that is kept of a key, but its value.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Saved {
    pub key: String,
    /// Empty unless it comes from an archive of format 2.
    pub version: String,
    pub attributes: Attributes,
    pub modified_unix_ms: u64,
    pub is_modified_shared: bool,
    pub lineage: Lineage,
}

/// A value's place among its key's versions. All is empty for most.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    pub id: Option<String>,
    /// Only a kept version has it.
    pub order: Option<String>,
    pub is_marker: bool,
    /// Only releases 0.5.0 and 0.6.0 set it, and nothing reads it. The checksum covers it.
    is_followed: bool,
    /// From release 0.7.0, when a kept version was replaced.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaced_unix_ms: Option<u64>,
    /// From the same, its [rule serial](oncekv_api::Record::rule_serial).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub serial: Option<u64>,
    /// From the same, the [date of a rule](oncekv_api::Record::rule_since) that goes against its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rule_since_unix_ms: Option<u64>,
}

impl Lineage {
    fn text(&self) -> String {
        if *self == Self::default() { String::new() } else { serde_json::to_string(self).expect("it is plain data") }
    }
}

/// For a time in a scan's record.
pub fn unix_ms(time: &str) -> anyhow::Result<u64> {
    Ok(humantime::parse_rfc3339(time)?.duration_since(std::time::UNIX_EPOCH)?.as_millis() as u64)
}

impl Saved {
    /// From a scan with values and attributes.
    pub fn of(record: oncekv_api::Record) -> anyhow::Result<Self> {
        let mut saved = Self {
            modified_unix_ms: unix_ms(&record.modified)?,
            key: record.key,
            version: record.version,
            attributes: record.attributes.unwrap_or_default(),
            is_modified_shared: record.modified_shared,
            lineage: Lineage {
                id: record.id,
                order: record.order,
                is_marker: record.deleted,
                is_followed: false,
                replaced_unix_ms: record.replaced.as_deref().map(unix_ms).transpose()?,
                serial: record.rule_serial,
                rule_since_unix_ms: record.rule_since.as_deref().map(unix_ms).transpose()?,
            },
        };
        if let Some(sizes) = &record.parts {
            saved.add_parts(sizes);
        }
        Ok(saved)
    }

    /// Its name in a listing, if it is a kept version.
    pub fn kept_name(&self) -> Option<String> {
        Some(crate::listing::kept_name(&self.key, self.lineage.order.as_ref()?))
    }

    /// Takes the sizes of the parts out of the attributes, to begin a put's body with.
    pub fn take_list(&mut self, size: u64) -> Vec<u8> {
        // A put that was restored by hand may have left any list. The S3 API ignores one that does not fit, and so do we.
        let fits = |sizes: &Vec<u64>| sizes.iter().try_fold(0u64, |total, part| total.checked_add(*part)) == Some(size);
        self.take_parts().filter(fits).into_iter().flatten().flat_map(u64::to_be_bytes).collect()
    }

    /// They go where the S3 API lists fewer sizes, and so under the checksum.
    pub fn add_parts(&mut self, sizes: &[u64]) {
        self.attributes.insert(PART_SIZES.into(), sizes.iter().join(","));
    }

    /// Undoes [`Saved::add_parts`]. A list that the S3 API wrote has counts in it, as in `SIZE*COUNT`, and stays.
    pub fn take_parts(&mut self) -> Option<Vec<u64>> {
        let sizes = self.attributes.get(PART_SIZES)?.split(',').map(|size| size.parse().ok()).collect::<Option<_>>()?;
        self.attributes.remove(PART_SIZES);
        Some(sizes)
    }

    /// Whether a node takes that many.
    pub fn attributes_fit(&self) -> bool {
        oncekv_types::Attributes::from_iter(self.attributes.clone()).fit()
    }

    /// The date as release 0.4.0 reads it, and as the checksum covers it. A shared one's true time has a field of its own.
    pub fn plain_unix_ms(&self) -> u64 {
        match self.is_modified_shared {
            true => self.modified_unix_ms / 1000 * 1000 + oncekv_types::SHARED_MS,
            false => self.modified_unix_ms,
        }
    }

    fn checksum(&self, value_checksum: u64) -> String {
        let mut about = format!("{}?{}#{value_checksum:x}", encode(&self.key), encode_pairs(&self.attributes));
        if !self.version.is_empty() {
            about += &format!("#{}#{}", self.version, self.plain_unix_ms());
        }
        about += &self.lineage.text();
        format!("{:016x}", checksum(about.as_bytes()))
    }
}

/// No backup is of such a size, so that one which was wiped is refused.
pub fn is_size_of_nothing(bytes: u64) -> bool {
    bytes == EMPTY_TAR_BYTES || bytes == EMPTY_BACKUP_BYTES as u64
}

/// The checksum of some checksums, and one more.
pub fn chained(earlier: &str, next: &str) -> String {
    format!("{:016x}", checksum([earlier, next].concat().as_bytes()))
}

pub enum Value<'a> {
    Whole(Bytes),
    /// `source` fails, rather than give the last bytes of a value that is damaged or cut short.
    Streamed {
        size: u64,
        source: &'a mut dyn Read,
    },
}

impl<'a> Value<'a> {
    /// Reads it now, unless it is too large for that.
    pub fn read(source: &'a mut dyn Read, size: u64) -> Result<Self> {
        if size > MAX_VALUE_BYTES as u64 {
            return Ok(Self::Streamed { size, source });
        }
        let mut bytes = vec![0; size as usize];
        source.read_exact(&mut bytes)?;
        Ok(Self::Whole(bytes.into()))
    }

    pub fn size(&self) -> u64 {
        match self {
            Self::Whole(bytes) => bytes.len() as u64,
            Self::Streamed { size, .. } => *size,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{input::Input, members::Members};
    use std::{io::Cursor, time::SystemTime};

    type Contents = Vec<(Saved, Vec<u8>)>;

    fn write(contents: &Contents) -> Vec<u8> {
        let header = Header {
            format: FORMAT,
            id: "id".into(),
            since: None,
            since_checksum: None,
            prefix: "".into(),
            registries: None,
        };
        let mut archive = Vec::new();
        let mut writer = Writer::new(&mut archive, SystemTime::UNIX_EPOCH);
        writer.add_header(&header).unwrap();
        for (saved, value) in contents {
            writer.add(saved, Value::read(&mut &value[..], value.len() as u64).unwrap()).unwrap();
        }
        writer.finish(crate::listing::Writer::new().unwrap(), Summary::default(), None, Listed::All).unwrap();
        archive
    }

    /// What was handed over whole, and whether the archive passed.
    fn read(archive: &[u8]) -> (Contents, bool) {
        let mut contents = Vec::new();
        let keep = |saved, value: Value| {
            let mut bytes = vec![0; value.size() as usize];
            match value {
                Value::Whole(whole) => bytes = whole.into(),
                Value::Streamed { source, .. } => source.read_exact(&mut bytes)?,
            }
            contents.push((saved, bytes));
            Ok(())
        };
        let reader = Input::from_stream(Cursor::new(archive.to_vec())).and_then(|it| Reader::new(Members::new(it)));
        let passed = reader.and_then(|reader| reader.each_value(keep)).is_ok();
        (contents, passed)
    }

    fn sample() -> Contents {
        let saved = |key: &str| {
            let attributes = [("note".into(), format!("&=\n{key}"))].into();
            (
                Saved {
                    key: key.into(),
                    version: "v1.2".into(),
                    attributes,
                    modified_unix_ms: 7001,
                    is_modified_shared: false,
                    lineage: Lineage { order: (key == "a/").then(|| "0f".into()), ..Lineage::default() },
                },
                key.repeat(9).into(),
            )
        };
        ["../up", ".oncekv/summary.json", "a", "a/", "line\nbreak\0", &"é".repeat(64)].map(saved).into()
    }

    #[test]
    fn awkward_keys_come_back_and_two_archives_in_a_row_never_pass() {
        assert_eq!(read(&write(&sample())), (sample(), true));
        assert_eq!(read(&write(&vec![])), (vec![], true));
        assert!(!read(&write(&sample()).repeat(2)).1);
    }

    #[test]
    fn a_cut_or_a_flipped_bit_never_passes_as_other_data() {
        let (all, archive) = (sample(), write(&sample()));
        for at in 0..archive.len() {
            let mut flipped = archive.clone();
            flipped[at] ^= 1;
            let (contents, passed) = read(&flipped);
            assert!(if passed { contents == all } else { all.starts_with(&contents) }, "damage at {at} went unseen");
            assert!(!read(&archive[..at]).1, "a cut at {at} went unseen");
        }
    }

    #[test]
    fn no_backup_is_as_long_as_an_empty_tar_archive() {
        let of_blocks = |blocks: usize| vec![(sample()[2].0.clone(), vec![7; blocks * 512])];
        let sizes = Vec::from_iter((0..20).map(|blocks| write(&of_blocks(blocks)).len() as u64));
        assert!(sizes.contains(&(EMPTY_TAR_BYTES - 512)) && !sizes.contains(&EMPTY_TAR_BYTES), "{sizes:?}");
        assert!((0..20).all(|blocks| read(&write(&of_blocks(blocks))) == (of_blocks(blocks), true)));
    }

    #[test]
    fn a_missing_member_shows() {
        let (all, one_less) = (write(&sample()), write(&sample()[1..].to_vec()));
        let summary_bytes = 6 * 512;
        let spliced = [&one_less[..one_less.len() - summary_bytes], &all[all.len() - summary_bytes..]].concat();
        assert_eq!(read(&spliced), (sample()[1..].to_vec(), false));
    }

    #[test]
    fn a_damaged_large_value_is_never_handed_over_whole() {
        let large = vec![(sample()[0].0.clone(), vec![7; MAX_VALUE_BYTES + 1])];
        let mut archive = write(&large);
        assert!(read(&archive) == (large, true));
        archive[1 << 20] ^= 1;
        assert!(read(&archive) == (vec![], false));
    }
}
