//! Another program's tar archive. Its keys are the files that `tar -x` would leave in an empty folder.
//!
//! A later member may replace an earlier one, or be a hard link to it. So the archive is read twice: first for the
//! names that each member ends up with, and then for the contents.

use crate::{
    archive::{self, Saved, Value},
    members::{Kind, Members},
    spool::Spool,
};
use anyhow::{Context, Result, ensure};
use std::collections::{BTreeMap, HashMap};

/// The keys of each member that has any, by its place in the archive.
pub struct Names(BTreeMap<u64, Vec<String>>);

fn key(path: &str) -> Result<String> {
    let parts: Vec<_> = path.split('/').filter(|part| !matches!(*part, "" | ".")).collect();
    ensure!(!parts.contains(&".."), "{path:?} in the archive has `..` in its name");
    Ok(parts.join("/"))
}

impl Names {
    pub fn read(mut members: Members) -> Result<Self> {
        let mut places = HashMap::new();
        for place in 0.. {
            let Some(member) = members.next()? else { break };
            let path = &member.path;
            ensure!(!archive::is_ours(&member), "{path:?} is from a backup, but the archive does not begin as one");
            match &member.kind {
                Kind::File => places.insert(key(path)?, place),
                Kind::Folder => places.remove(&key(path).unwrap_or_default()),
                Kind::HardLink(target) => {
                    let lacking = || format!("{path:?} is a hard link to {target:?}, which is not in the archive");
                    places.insert(key(path)?, *places.get(&key(target)?).with_context(lacking)?)
                }
            };
        }
        let mut names = BTreeMap::<_, Vec<_>>::new();
        places.into_iter().for_each(|(key, place)| names.entry(place).or_default().push(key));
        Ok(Self(names))
    }

    pub fn each_value(&self, mut members: Members, mut each: impl FnMut(Saved, Value) -> Result<()>) -> Result<()> {
        for place in 0.. {
            let Some(member) = members.next()? else { break };
            let Some(keys) = self.0.get(&place) else { continue };
            let modified_unix_ms = member.modified_unix_s.saturating_mul(1000);
            let saved = |key: &String| Saved { key: key.clone(), modified_unix_ms, ..Saved::default() };
            match (Value::read(&mut members, member.size)?, &keys[..]) {
                (value, [key]) => each(saved(key), value)?,
                (Value::Whole(bytes), _) => {
                    keys.iter().try_for_each(|key| each(saved(key), Value::Whole(bytes.clone())))?
                }
                (Value::Streamed { size, source }, _) => {
                    let spool = Spool::fill(source)?;
                    let copy = |key| each(saved(key), Value::Streamed { size, source: &mut spool.open()? });
                    keys.iter().try_for_each(copy)?;
                }
            }
        }
        Ok(())
    }
}
