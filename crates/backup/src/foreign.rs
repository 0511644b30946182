//! Another program's tar archive. Its keys are the files that `tar -x` would leave in an empty folder.
//! What else it would leave there is named and skipped.
//!
//! A later member may replace an earlier one, or be a hard link to it. So the archive is read twice: first for the
//! names that each member ends up with, and then for the contents. Only the names of hard links are kept in between.

use crate::{
    archive::{self, Saved, Value},
    members::{Kind, Member, Members},
};
use anyhow::{Context, Result, ensure};
use oncekv_command::output::warn;
use std::collections::{HashMap, HashSet};

/// These two keep the memory to some hundred MB, however well the archive's headers compress.
const MAX_MEMBERS: u32 = 10_000_000;
const MAX_LINK_BYTES: usize = 128 << 20;
/// What a hard link costs besides its name.
const LINK_BYTES: usize = 64;

/// How a file's name becomes a key.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Naming {
    /// The path that `tar -x` would make: `/srv/a` gives `srv/a`, and `p//q` gives `p/q`.
    #[default]
    Unpacked,
    /// The name as it is, but for `./` at its start.
    Exact,
}

impl Naming {
    fn key(self, path: &str) -> Result<String> {
        if self == Self::Exact {
            return Ok(path.trim_start_matches("./").into());
        }
        let parts: Vec<_> = path.split('/').filter(|part| !matches!(*part, "" | ".")).collect();
        ensure!(!parts.contains(&".."), "{path:?} in the archive has `..` in its name");
        Ok(parts.join("/"))
    }
}

type KeyHash = [u8; 16];

fn hash(key: &str) -> KeyHash {
    xxhash_rust::xxh3::xxh3_128(key.as_bytes()).to_le_bytes()
}

/// A member's place is its number in the archive.
#[derive(Default)]
pub struct Names {
    naming: Naming,
    /// Of the member whose contents each key ends up with.
    places: HashMap<KeyHash, u32>,
    /// The further keys of the member at each place. Some may have been given to later members.
    links: HashMap<u32, Vec<String>>,
    link_bytes: usize,
    /// The places of members that are no files.
    special: HashSet<u32>,
    /// How many files were skipped, since their names can't be keys.
    pub misnamed: u64,
    /// The first name whose key is not the name itself, and that key.
    pub changed: Option<(String, String)>,
}

impl Names {
    pub fn read(mut members: Members, naming: Naming) -> Result<Self> {
        let mut names = Self { naming, ..Self::default() };
        for place in 0.. {
            let Some(member) = members.next()? else { break };
            ensure!(place < MAX_MEMBERS, "the archive has over ten million members; split it, or use `cp -r`");
            names.add(place, &member)?;
        }
        Ok(names)
    }

    fn add(&mut self, place: u32, member: &Member) -> Result<()> {
        let path = &member.path;
        ensure!(
            !archive::is_ours(member, place == 0),
            "{path:?} is from a backup, but the archive does not begin as one"
        );
        if member.kind == Kind::Folder {
            let key = self.naming.key(path).unwrap_or_default();
            self.places.remove(&hash(key.trim_end_matches('/')));
            return Ok(());
        }
        let key = self.naming.key(path)?;
        if self.changed.is_none() && key != Naming::Exact.key(path)? {
            self.changed = Some((path.clone(), key.clone()));
        }
        let place = match &member.kind {
            Kind::HardLink(target) => {
                let lacking = || format!("{path:?} is a hard link to {target:?}, which is not in the archive");
                *self.places.get(&hash(&self.naming.key(target)?)).with_context(lacking)?
            }
            _ => place,
        };
        // Even what is skipped replaces an earlier member, and can be linked to.
        self.places.insert(hash(&key), place);
        if let Kind::Special(what) = member.kind {
            self.special.insert(place);
            warn(format_args!("Skipped {path:?}, which is {what}"));
        } else if self.special.contains(&place) {
            warn(format_args!("Skipped {path:?}, which is a hard link to what is no file"));
        } else if !member.is_utf8 {
            self.misnamed += 1;
            warn(format_args!("Skipped the file \"{path}\", since a key must be UTF-8"));
        } else if member.kind != Kind::File {
            self.add_link(place, key)?;
        }
        Ok(())
    }

    fn add_link(&mut self, place: u32, key: String) -> Result<()> {
        self.link_bytes += key.len() + LINK_BYTES;
        ensure!(self.link_bytes <= MAX_LINK_BYTES, "the names of its hard links are over {} MiB", MAX_LINK_BYTES >> 20);
        self.links.entry(place).or_default().push(key);
        Ok(())
    }

    fn keys(&self, place: u32, member: &Member) -> Result<Vec<String>> {
        let mut keys = self.links.get(&place).cloned().unwrap_or_default();
        keys.extend(member.is_utf8.then(|| self.naming.key(&member.path)).transpose()?);
        keys.retain(|key| self.places.get(&hash(key)) == Some(&place));
        keys.sort();
        keys.dedup();
        Ok(keys)
    }

    /// A value too large for memory can be handed over only once each time that the archive is read. So if one has
    /// several keys, the archive is opened again for each.
    pub fn each_value(
        &self,
        open: impl Fn() -> Result<Members>,
        mut each: impl FnMut(Saved, Value) -> Result<()>,
    ) -> Result<()> {
        let mut last_place = u32::MAX;
        for round in 0.. {
            let mut members = open()?;
            let mut last_unfinished = None;
            for place in 0..=last_place {
                let Some(member) = members.next()? else { break };
                if member.kind != Kind::File {
                    continue;
                }
                let keys = self.keys(place, &member)?;
                if keys.len() <= round {
                    continue;
                }
                let modified_unix_ms = member.modified_unix_s.saturating_mul(1000);
                let saved = |key: &String| Saved { key: key.clone(), modified_unix_ms, ..Saved::default() };
                match Value::read(&mut members, member.size)? {
                    Value::Whole(_) if round > 0 => {}
                    Value::Whole(bytes) => {
                        keys.iter().try_for_each(|key| each(saved(key), Value::Whole(bytes.clone())))?
                    }
                    streamed => {
                        each(saved(&keys[round]), streamed)?;
                        if round + 1 < keys.len() {
                            last_unfinished = Some(place);
                        }
                    }
                }
            }
            let Some(place) = last_unfinished else { break };
            last_place = place;
        }
        Ok(())
    }
}
