//! Destroys the kept versions of a standby that its source no longer has.
//!
//! A restore keeps each value that it replaces, and a backup doesn't say what was destroyed. So this goes by the last backup's listing,
//! once all else has been written. It spares whatever a client wrote.

use crate::{
    history::{Histories, is_among_versions},
    listing::{Line, Listings, Walk, kept_name},
    threads::wait,
};
use anyhow::Result;
use oncekv_api::NO_ID;
use oncekv_client::{Client, Entry, Error, Record, Scan};
use oncekv_command::transfer::Uploads;
use std::collections::HashMap;

/// `source_key` gives a scanned key's name in `listed`. Returns how many versions it destroyed.
pub fn prune(
    (client, histories): (&Client, &Histories),
    scan: Scan,
    source_key: impl Fn(&str) -> String,
    mut listed: Listings,
    mut erasures: Uploads,
) -> Result<u64> {
    let mut scanner = match wait(scan.versions().modified_given().read_ahead()) {
        // Before format 5 there are none.
        Err(Error::Refused { status: 400 | 409, .. }) => return Ok(0),
        scanner => scanner?,
    };
    let (mut key, mut unmatched) = (None, HashMap::new());
    // The keys whose current values were restored, and whose kept versions may still come.
    let (mut with_value, mut walked_to) = (Vec::<String>::new(), String::new());
    while let Some(Entry::Key(record, _)) = wait(scanner.next())? {
        if !was_restored(&record) {
            continue;
        }
        with_value.retain(|key| is_among_versions(&record.key, key));
        if record.order.is_none() {
            with_value.push(record.key);
            continue;
        }
        if key.as_ref() != Some(&record.key) {
            let name = source_key(key.insert(record.key.clone()));
            unmatched = count_ids(&mut listed.versions, &name)?;
            // It may be the backup's current value, which a client has replaced here. A zero byte can have taken the walk past that.
            if !with_value.contains(&record.key) {
                walked_to = walked_to.max(name.clone());
                if name < walked_to || listed.keys.version_of(&name)?.is_some() {
                    continue;
                }
            }
        }
        match unmatched.get_mut(Line::from(&record).lasting_id()) {
            Some(count @ 1..) => *count -= 1,
            _ if histories.may_destroy(client, &record.key)? => {
                wait(erasures.start(record.key.clone(), 0, destroy(client.clone(), record)))?
            }
            _ => {}
        }
    }
    Ok(wait(erasures.finish())?.keys)
}

/// A marker has no date to give, but only a restore gives it an id that is not its version.
pub fn was_restored(record: &Record) -> bool {
    record.modified_given || (record.deleted && record.id.as_ref().is_some_and(|id| !id.ends_with(&record.version)))
}

fn count_ids(listed: &mut Walk, key: &str) -> Result<HashMap<String, usize>> {
    let [start, end] = ["", &char::MAX.to_string()].map(|order| kept_name(key, order));
    let mut counts = HashMap::new();
    while let Some(line) = listed.next_before(Some(&end))? {
        if line.key >= start {
            *counts.entry(line.lasting_id().to_owned()).or_default() += 1;
        }
    }
    Ok(counts)
}

/// No older value comes back.
pub async fn destroy(client: Client, Record { key, version, .. }: Record) -> Result<bool, Error> {
    match client.delete_version(&key, &version).if_version(&version).restoring_id(NO_ID).await {
        Err(Error::Refused { status: 404, .. } | Error::ConditionFailed { .. }) => Ok(false),
        destroyed => destroyed.map(|()| true),
    }
}
