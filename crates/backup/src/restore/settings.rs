//! Gives a cluster a backup's rules, buckets and access keys.
//!
//! A standby's rules and buckets are the backup's. So are those of a copy that has none of its own. Any other cluster only gets
//! those that it lacks, and that take nothing from it.

use super::{
    AccessKeys, Job,
    copy::Mark,
    judge::{Setting, Table, judge},
    omissions::Omission,
};
use crate::{
    archive::buckets::{Buckets, settings_of},
    threads::wait,
};
use anyhow::{Context, Result};
use oncekv_access::Credentials;
use oncekv_api::{Registries, RegistriesRestored, RestoreRegistries, copy::CopySettings};
use oncekv_client::{Client, Entry, Error, Method};
use oncekv_command::output::warn;
use oncekv_types::{PrefixRules, Rules};
use std::{collections::BTreeSet, num::NonZeroU64};

fn changed(table: &Table, change: fn(PrefixRules) -> PrefixRules) -> Table {
    let records = table.iter().map(|(prefix, rules)| (prefix.clone(), change(rules.clone())));
    records.filter(|(_, rules)| *rules != PrefixRules::default()).collect()
}

/// It ignores what each site has of its own.
pub fn digest(table: &Table) -> u64 {
    let halves = Vec::from_iter(Setting::all_in(table).map(|it| (it.of(table).map(PrefixRules::portable), it.prefix)));
    xxhash_rust::xxh3::xxh3_64(&serde_json::to_vec(&halves).expect("they are plain data"))
}

/// The same. A bucket's date is left out, as one that was here before keeps its own.
pub fn digest_of_buckets(buckets: &Buckets) -> u64 {
    let all = Vec::from_iter(buckets.iter().map(|(name, bucket)| (name, settings_of(bucket))));
    xxhash_rust::xxh3::xxh3_64(&serde_json::to_vec(&all).expect("they are plain data"))
}

/// Whether a copy gets the backup's rules in place of the `present` ones. `earlier` is the mark that the chain continues.
pub fn follow(job: &Job, earlier: Option<&Mark>, present: &CopySettings) -> bool {
    let (own, copied) = (digest(&present.rules), earlier.map_or(Some(digest(&Table::new())), |mark| mark.rules));
    job.registries().is_some_and(|saved| job.options.standby || Some(own) == copied || own == digest(&saved.rules))
}

/// Makes the settings of a copy of the whole cluster into the backup's.
pub fn replace(job: &Job, settings: &mut CopySettings, saved: &Registries, has_serials: bool, is_first: bool) {
    let mut rules = changed(&saved.rules, if has_serials { PrefixRules::exported } else { PrefixRules::portable });
    if saved.has_unconfirmed_rules {
        let harmless = changed(&rules, PrefixRules::harmless);
        let deleting = rules.iter().filter(|(prefix, rules)| harmless.get(*prefix) != Some(rules));
        job.omissions.add(Omission::UnconfirmedRules, deleting.count() as u64);
        rules = harmless;
    }
    if !has_serials {
        let serial = NonZeroU64::new(settings.serial_floor);
        for (prefix, rules) in &mut rules {
            // The rows of an earlier restore may have a serial that it gave.
            let earlier = settings.rules.get(prefix).and_then(|own| own.rule?.expire);
            let since = rules.rule.and_then(|rule| rule.expire).map(|it| it.since_unix_ms);
            let kept = earlier.filter(|it| Some(it.since_unix_ms) == since).and_then(|it| it.restored_serial);
            *rules = rules.clone().restored_with(kept.or(serial));
        }
    }
    let [own, new] = [&settings.rules, &rules].map(|table| changed(table, PrefixRules::portable));
    for prefix in own.keys().filter(|prefix| is_first && own.get(*prefix) != new.get(*prefix)) {
        warn(format_args!("This cluster's rules for {prefix:?} give way to the backup's"));
    }
    for (name, bucket) in &saved.buckets {
        let own = settings.buckets.entry(name.clone()).or_insert_with(|| bucket.clone());
        own.as_object_mut()
            .filter(|_| bucket["has_rules"] == true)
            .map(|it| it.insert("has_rules".into(), true.into()));
    }
    tie_to_buckets(&mut rules, &settings.buckets);
    (settings.rules, settings.serial_floor) = (rules, saved.serial_floor.filter(|_| has_serials).unwrap_or(0));
}

/// Those by which the prefix's keys go.
pub fn in_force(prefix: &str, settings: &CopySettings) -> Rules {
    let mut table = settings.rules.clone();
    let own = table.entry(prefix.into()).or_default();
    own.rule = own.rule.or(settings.inherited.rule);
    table.into()
}

/// Adds the access keys that the cluster lacks, and perhaps the rules and the buckets.
pub fn add(job: &Job, with_rules: bool) -> Result<RegistriesRestored> {
    let (options, Some(saved)) = (job.options, job.registries()) else { return Ok(RegistriesRestored::default()) };
    let access_keys = saved.access_keys.clone().filter(|_| options.access_keys != Some(AccessKeys::Skip));
    let (mut registries, mut equal) = (Registries { access_keys, ..Registries::default() }, 0);
    if with_rules {
        (registries.buckets, (registries.rules, equal)) = (saved.buckets.clone(), missing_rules(job, saved)?);
    }
    let old_admin_key =
        options.old_admin_key.as_deref().map(Credentials::read).transpose()?.map(|key| key.expose_token());
    let add_access_keys = options.access_keys == Some(AccessKeys::Add);
    let was_asked_for = add_access_keys || old_admin_key.is_some();
    let (mut request, mut restored) =
        (RestoreRegistries { registries, old_admin_key, add_access_keys, replaces: None }, None);
    while restored.is_none() && request.registries != Registries::default() {
        match wait(job.client.call_json(Method::PUT, "/v1/registries", Some(&request))) {
            // A key that may write the values can restore them, whatever else the backup holds.
            Err(Error::Refused { status: 403, .. }) if !was_asked_for => leave_out_next(job, &mut request.registries),
            answer => {
                const FAILED: &str =
                    "can't restore the buckets and access keys (see --old-admin-key, and `--access-keys skip`)";
                restored = Some(answer.context(FAILED)?);
            }
        }
    }
    // A client that made one of the buckets meanwhile has dropped its rules.
    let added = &request.registries.rules;
    if !added.is_empty()
        && let Some(Registries { rules: now, .. }) = read(job.client)?
    {
        job.omissions
            .add(Omission::OvertakenRules, Setting::all_in(added).filter(|it| it.of(&now).is_none()).count() as u64);
    }
    let restored: RegistriesRestored = restored.unwrap_or_default();
    job.omissions.add(Omission::AccessKeysBesideOthers, restored.access_keys_left_out);
    Ok(RegistriesRestored { rules: restored.rules + equal, ..restored })
}

/// In the cluster, past versions included.
pub fn has_values(job: &Job, prefix: &str) -> Result<bool> {
    let mut scanner = wait(job.client.scan(prefix).versions().read_ahead())?;
    while let Some(Entry::Key(record, _)) = wait(scanner.next())? {
        if !record.deleted {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Those that are to be added, and how many of the backup's the cluster has beside them.
fn missing_rules(job: &Job, saved: &Registries) -> Result<(Table, u64)> {
    let Some(present) = (!saved.rules.is_empty()).then(|| read(job.client)).transpose()?.flatten() else {
        job.omissions.add(Omission::RulesWithoutRight, saved.rules.len() as u64);
        return Ok(Default::default());
    };
    let [source, target] = [&saved.rules, &present.rules].map(|table| changed(table, PrefixRules::portable));
    let has_own_data = |prefix: &str| has_values(job, prefix);
    let (mut table, left) = judge(&source, &target, |prefix| Ok(saved.has_unconfirmed_rules || has_own_data(prefix)?))?;
    let left = BTreeSet::from_iter(left.into_iter().map(|setting| setting.prefix));
    left.iter().for_each(|prefix| {
        warn(format_args!("Left the rules for {prefix:?} as they are here, though the backup's differ"))
    });
    let omission = if saved.has_unconfirmed_rules { Omission::UnconfirmedRules } else { Omission::Rules };
    job.omissions.add(omission, left.len() as u64);
    table.retain(|prefix, rules| target.get(prefix) != Some(rules));
    tie_to_buckets(&mut table, &present.buckets);
    let equal = source.keys().filter(|prefix| !left.contains(*prefix) && !table.contains_key(*prefix)).count();
    Ok((table, equal as u64))
}

/// Gives each bucket's rules the date of that bucket, if it is among these. Otherwise they would outlive it.
fn tie_to_buckets(table: &mut Table, buckets: &Buckets) {
    for (prefix, record) in table {
        let date = buckets.get(prefix.trim_end_matches('/')).and_then(|bucket| bucket["created_unix_ms"].as_u64());
        record.bucket.iter_mut().zip(date).for_each(|(rules, date)| rules.created_unix_ms = date);
    }
}

/// `None` if the access key may not. Nor may it add any then.
pub fn read(client: &Client) -> Result<Option<Registries>> {
    match wait(client.call_json(Method::GET, "/v1/registries", None::<&()>)) {
        Err(Error::Refused { status: 403, .. }) => Ok(None),
        present => Ok(Some(present?)),
    }
}

/// The access keys and the rules, which take the most rights, and then the buckets.
fn leave_out_next(Job { omissions, .. }: &Job, registries: &mut Registries) {
    match registries.access_keys.take() {
        Some(keys) => omissions.add(Omission::AccessKeys, keys.count),
        None if !registries.rules.is_empty() => {
            omissions.add(Omission::RulesWithoutRight, std::mem::take(&mut registries.rules).len() as u64)
        }
        None => omissions.add(Omission::Buckets, std::mem::take(&mut registries.buckets).len() as u64),
    }
}
