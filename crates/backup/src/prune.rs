//! Destroys the kept versions of a standby that its source no longer has.
//!
//! A backup doesn't say what was destroyed, and a standby's own rules may keep more than the source's. So this goes by the last
//! backup's listing. It spares whatever a client wrote, and the keys that only a restore into a longer prefix has brought.

use crate::{
    archive::unix_ms,
    chain::{Chain, Place, listing},
    history::is_among_versions,
    last_restore::OtherRestores,
    listing::{Line, Lookup},
    omissions::{Omission, Omissions},
    pairing::{Pairing, has_no_id, is_copy},
    put::Writer,
    replay::UNDER_WAY,
    rules::{Policy, Table},
    threads::wait,
};
use anyhow::Result;
use oncekv_api::{NO_ID, NULL_ID, SINCE_NOW};
use oncekv_client::{Client, Entry, Error, Method, Record, Scan};
use oncekv_command::transfer::Uploads;
use oncekv_types::PUT_AT;
use std::collections::HashSet;

/// For an archive of the last backup. `source_key` gives a scanned key's name there. Returns how many versions it destroyed.
pub fn prune(
    (writer, omissions, is_before_replays): (&Writer, &Omissions, bool),
    (chain, place): (&Chain, Place),
    (scan, mut others): (Scan, OtherRestores),
    source_key: impl Fn(&str) -> String,
    mut erasures: Uploads,
) -> Result<u64> {
    if !wait(has_kept_any(scan.clone()))? {
        return Ok(0);
    }
    let mut keys = Lookup::new(listing(chain.backups(), chain.span(place)));
    let mut versions = chain.last().walk_versions(chain.span(place))?;
    let lacks_unchanged = chain.lists_only_changes(place) && !chain.begins_with_full_backup();
    let mut scanner = wait(scan.versions().modified_given().attributes().read_ahead())?;
    let (mut key, mut pairing, mut is_listed) = (None, Pairing::default(), false);
    // The line of that key's value in the backup, unless that is its value here too. A client or another restore may have replaced it.
    let (mut buried, mut spares_newest) = (None::<Line>, false);
    let mut has_copy_on_top = false;
    // The last record's key, and that record if it is a marker from here, with whether it is its key's newest version.
    let (mut previous, mut own_marker) = (None, None::<(Record, bool)>);
    let rules = &wait(writer.client.call_json::<Present>(Method::GET, "/v1/mirror/records", None::<&()>))?.rules;
    // Whether the last record was written here, and the versions that such a write has replaced, which may be a client's too.
    let (mut was_own, mut doubted) = (false, HashSet::new());
    // The current values that were restored, and whose keys' kept versions may still come.
    let mut values = Vec::<Record>::new();
    while let Some(Entry::Key(record, _)) = wait(scanner.next())? {
        // The source's own marker takes its place, if that has expired the value too.
        let expiry =
            own_marker.take().filter(|(marker, _)| was_restored(&record) && has_expired(marker, &record, rules));
        let is_newest = previous.replace(record.key.clone()).as_ref() != Some(&record.key);
        let is_beneath_own = std::mem::replace(&mut was_own, !was_restored(&record)) && !is_newest && expiry.is_none();
        doubted.retain(|(key, _): &(String, _)| is_among_versions(&record.key, key));
        if writer.may_have_unmarked && is_beneath_own && is_unmarked(&record) {
            doubted.insert((record.key.clone(), record.version.clone()));
        }
        if record.deleted && !was_restored(&record) {
            own_marker = Some((record, is_newest));
            continue;
        }
        // A lesser access key has given them no ids, and only counts them.
        let may_be_restored =
            was_restored(&record) || (record.modified_given && !writer.may_write_versions(&record.key)?);
        if (!may_be_restored && record.order.is_none()) || record.id.as_deref() == Some(UNDER_WAY) {
            continue;
        }
        values.retain(|value| is_among_versions(&record.key, &value.key));
        if record.order.is_none() {
            values.push(record);
            continue;
        }
        if key.as_ref() != Some(&record.key) {
            let name = source_key(key.insert(record.key.clone()));
            let (lines, line) = (versions.kept_of(&name)?, keys.line_of(&name)?);
            let value = values.iter().find(|value| value.key == record.key);
            is_listed = line.is_some() || !lines.is_empty();
            pairing = Pairing::new(lines);
            buried = line.filter(|line| value.is_none_or(|value| !is_copy(value, line))).cloned();
            // A replay needs to see it, and writes the original again in its place.
            has_copy_on_top = is_before_replays && value.is_none() && pairing.has_original_of(&record);
            // Release 0.5.0 lists no id or date for a value, and a listing of changes has no line for an unchanged one.
            spares_newest =
                value.is_none() && line.map_or(lacks_unchanged, |line| line.version.is_some() && line.date().is_none());
        }
        // A client's or a mirror's version stays, but takes its own line from any that has only its date.
        let is_skipped = if may_be_restored {
            std::mem::take(&mut spares_newest)
        } else {
            pairing.line_with_id_of(&record).is_none()
        };
        if std::mem::take(&mut has_copy_on_top) || is_skipped {
            continue;
        }
        if buried.take_if(|line| line.lasting_id() == Line::from(&record).lasting_id()).is_some() {
            continue;
        }
        let mut gone = pairing.unpaired(record.clone());
        gone.take_if(|gone| buried.as_ref().is_some_and(|line| is_copy(gone, line)));
        if gone.is_some() && !is_listed && wait(others.have(&record.key))? {
            gone = None;
        }
        if let Some(Record { key, version, .. }) =
            gone.take_if(|it| doubted.remove(&(it.key.clone(), it.version.clone())))
        {
            omissions.doubt(format!("{version} of {key:?}"));
        }
        let is_gone = gone.as_ref().is_some_and(|it| it.version == record.version);
        let marker = expiry.filter(|&(_, is_newest)| is_gone || !is_newest).map(|(marker, _)| marker);
        for record in marker.into_iter().chain(gone) {
            match writer.may_write_versions(&record.key)? {
                true => wait(erasures.start(record.key.clone(), 0, destroy(writer.client.clone(), record)))?,
                false => omissions.add(Omission::Destructions, 1),
            }
        }
    }
    Ok(wait(erasures.finish())?.keys)
}

#[derive(serde::Deserialize)]
struct Present {
    rules: Table,
}

/// Whether the marker came once the value before it was due.
pub fn has_expired(marker: &Record, value: &Record, rules: &Table) -> bool {
    let attributes = value.attributes.clone().into_iter().flatten().collect();
    let expiry = unix_ms(value).ok().and_then(|date| Policy::of(rules, &value.key).expiry_unix_ms(date, attributes));
    marker.key == value.key && !value.deleted && expiry.is_some() && expiry <= unix_ms(marker).ok()
}

/// Whether any of the scan's ranges has ever kept a version. Those refuse a scan of changes with versions.
pub async fn has_kept_any(scan: Scan) -> Result<bool, Error> {
    match scan.versions().since(SINCE_NOW).await {
        Err(error) if error.is_point_gone() => Ok(true),
        opened => opened?.next().await.map(|_| false),
    }
}

/// For a record with its attributes. A client may give a date too, but no id. A restore gives one to all but a null version, and to that
/// too if it [looks like a client's](PUT_AT).
pub fn was_restored(record: &Record) -> bool {
    let is_new = record.attributes.as_ref().is_some_and(|attributes| attributes.contains_key(PUT_AT));
    match &record.id {
        Some(id) if !id.ends_with(&record.version) => record.modified_given || record.deleted,
        id => record.modified_given && !is_new && id.as_ref().is_none_or(|id| id.starts_with(NULL_ID)),
    }
}

/// Whether it passes for restored only by its date. Format 5 stored just the same for a client that gave one.
pub fn is_unmarked(record: &Record) -> bool {
    !record.deleted && was_restored(record) && has_no_id(record)
}

/// No older value comes back.
pub async fn destroy(client: Client, Record { key, version, .. }: Record) -> Result<bool, Error> {
    match client.delete_version(&key, &version).if_version(&version).restoring_id(NO_ID).await {
        Err(Error::Refused { status: 404, .. } | Error::ConditionFailed { .. }) => Ok(false),
        destroyed => destroyed.map(|()| true),
    }
}
