//! Reports what `recover` has done with each moved value that had no name, and saves those for which none is free.

use super::recover::name;
use crate::output::warn;
use oncekv_placement::strays::Fate;
use oncekv_service::Stray;
use oncekv_types::{Attributes, PIECES, Version};
use serde::Serialize;
use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::PathBuf,
};

/// With neither `key` nor `file`, it was a large value, and is lost.
#[derive(Serialize)]
pub struct MovedValue {
    pub from: String,
    pub to: String,
    /// The one of those that has it now.
    pub key: Option<String>,
    file: Option<PathBuf>,
    /// Those of a value in a file.
    #[serde(skip_serializing_if = "Option::is_none")]
    attributes: Option<Attributes>,
}

impl MovedValue {
    /// Also says so at once, since a later step may fail.
    pub fn take(stray: &Stray, fate: Fate) -> Result<Self, String> {
        let (from, to) = (name(&stray.old_name), name(&stray.new_name));
        let mut moved = Self { from, to, key: None, file: None, attributes: None };
        let said = match fate {
            Fate::Named(key) => format!("is now under {}", moved.key.insert(name(&key))),
            Fate::Nameless(item, _) if item.attributes.contains_key(PIECES) => {
                "has no free name, and is lost: the pieces of a large value last only while a key has it".into()
            }
            Fate::Nameless(item, value) => {
                let path = save(item.version, value.bytes())
                    .map_err(|error| format!("can't save a value in the current directory: {error}"))?;
                moved.attributes = Some(item.attributes);
                format!(
                    "has no free name, and is in {}; `oncekv put` stores it again",
                    moved.file.insert(path).display()
                )
            }
        };
        let which = if stray.is_certain { "The value that was moved" } else { "A value from before the move" };
        warn(format_args!("{which} from {} to {} {said}", moved.from, moved.to));
        Ok(moved)
    }
}

/// It is durable, since the node then drops the value. A file of that name can only be from an earlier try.
fn save(version: Version, bytes: &[u8]) -> io::Result<PathBuf> {
    let directory = std::env::current_dir()?;
    let path = directory.join(format!("oncekv-recovered-{version}"));
    let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&path)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    File::open(directory)?.sync_all()?;
    Ok(path)
}
