//! Proves that a chain has a value for each key of its last listing.
//!
//! A key that a backup lists must be in its archive, or be listed with the same version by the backups before. So, going
//! back from the last one, every key is found in some archive. Only what still counts at the chain's end has to be.

use crate::{
    archive::Listed,
    chain::{listing, still_needed},
    listing::Walk,
    source::Backup,
};
use anyhow::{Result, ensure};

/// Of one archive, for the keys with a prefix.
pub struct Audit<'a> {
    name: &'a str,
    prefix: &'a str,
    listed: Walk<'a>,
    before: Option<Walk<'a>>,
    /// `None` if this backup is the last.
    last: Option<Walk<'a>>,
}

impl<'a> Audit<'a> {
    /// `None` if there is nothing to go by: the chain begins with changes, or is one archive, which checks itself.
    pub fn new(chain: &'a [Backup], number: usize, archive: usize, prefix: &'a str) -> Result<Option<Self>> {
        let (backup, span) = (&chain[number], &chain[number].spans[archive]);
        let knows_keys_before =
            chain[0].is_full() || chain[..number].iter().any(|before| !before.has_any(Listed::Changes));
        if !backup.has_listing() || !knows_keys_before {
            return Ok(None);
        }
        // An archive of changes alone holds all that it lists.
        let before = (backup.listed(archive) != Listed::Changes)
            .then(|| Walk::new(listing(&chain[..number], span)))
            .transpose()?;
        let last = (number + 1 < chain.len()).then(|| still_needed(&chain[number..], span)).transpose()?;
        let listed = Walk::new(backup.lines(archive, span.clone())?)?;
        Ok(Some(Self { name: &backup.name, prefix, listed, before, last }))
    }

    /// The same for its kept versions, by their names.
    pub fn of_versions(chain: &'a [Backup], number: usize, archive: usize, prefix: &'a str) -> Result<Self> {
        let walk = |backup: &'a Backup| backup.walk_versions(&chain[number].spans[archive]);
        let before = Some(chain[..number].last().map_or_else(|| Walk::new(std::iter::empty()), walk)?);
        let last = chain[number + 1..].last().map(walk).transpose()?;
        Ok(Self { name: &chain[number].name, prefix, listed: walk(&chain[number])?, before, last })
    }

    /// For each of the archive's values that counts, in order.
    pub fn found(&mut self, key: &str, version: &str) -> Result<()> {
        self.pass_over(Some(key))?;
        if self.listed.is_next(key, version) {
            self.listed.version_of(key)?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<()> {
        self.pass_over(None)
    }

    fn pass_over(&mut self, end: Option<&str>) -> Result<()> {
        while let Some(line) = self.listed.next_before(end)? {
            let is_in = |walk: &mut Walk| anyhow::Ok(walk.version_of(&line.key)? == line.version);
            let key = line.client_key();
            let counts = key.starts_with(self.prefix) && self.last.as_mut().map_or(Ok(true), is_in)?;
            ensure!(
                !counts || self.before.as_mut().map_or(Ok(false), is_in)?,
                "no backup has the value of {:?} that {} lists; one of them has been made anew, or mixed with another",
                key,
                self.name
            );
        }
        Ok(())
    }
}
