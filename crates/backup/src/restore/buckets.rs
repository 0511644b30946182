//! Has each bucket that is as the chain's last restore left it follow the chain's policy and CORS rules.
//!
//! Invariant: a policy is put in place only where the cluster holds just the chain's keys, and the note shows that the bucket is
//! unchanged. No old one serves a new value.

use super::{
    Job,
    note::Note,
    omissions::Omission,
    settings::{has_values, read},
};
use crate::{
    archive::buckets::{Buckets, POLICY, settings_of},
    threads::wait,
};
use anyhow::{Context, Result, ensure};
use oncekv_api::{Registries, RegistriesRestored, RestoreRegistries};
use oncekv_client::Method;
use oncekv_command::output::warn;
use oncekv_types::Format;
use serde_json::{Value, json};

/// Those of a record that say who may read its objects.
const FIELDS: [&str; 4] = [POLICY, IS_POLICY_HELD, "cors", "is_cors_held"];
const IS_POLICY_HELD: &str = "is_policy_held";

/// A bucket's date is left out, as one that was here before keeps its own.
pub fn digest((name, bucket): (&String, &Value)) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&serde_json::to_vec(&(name, settings_of(bucket))).expect("they are plain data"))
}

/// Whether the `saved` record may let anyone read an object that the `own` one doesn't.
fn may_publish(own: &Value, saved: &Value) -> bool {
    let ends_hold = own[IS_POLICY_HELD] == true && saved[IS_POLICY_HELD] != true;
    saved.get(POLICY).is_some_and(|policy| own[POLICY] != *policy || ends_hold)
}

/// The backup's records of those that are to follow it. Release 0.7.0 has noted nothing, and never changed a bucket. If it `may_guess`,
/// one then follows unless that may publish something.
pub fn following(job: &Job, note: Option<&Note>, own: &Buckets, may_guess: bool) -> Buckets {
    let Some((saved, note)) = job.registries().zip(note.filter(|it| it.is_continued_by(&job.chain))) else {
        return Buckets::new();
    };
    let follows = |(name, saved): &(&String, &Value)| {
        let Some(own) = own.get(*name).filter(|own| settings_of(own) != settings_of(saved)) else { return false };
        let Some(restored) = &note.next.buckets else {
            let follows = may_guess && !may_publish(own, saved);
            if follows {
                let present = json!(settings_of(own));
                warn(format_args!(
                    "The backup has another policy or other CORS rules for the bucket {name:?} than {present}"
                ));
            }
            return follows;
        };
        restored.contains(&digest((name, own)))
    };
    saved.buckets.iter().filter(follows).map(|(name, saved)| (name.clone(), saved.clone())).collect()
}

/// Gives the `own` ones the settings of the others.
pub fn adopt(own: &mut Buckets, following: &Buckets) {
    for (name, saved) in following {
        let fields = own.get_mut(name).and_then(Value::as_object_mut).expect("it has settings of its own");
        fields.retain(|field, _| !FIELDS.contains(&&**field));
        fields.extend(FIELDS.iter().filter_map(|&field| Some((field.into(), saved.get(field)?.clone()))));
    }
}

/// Names each bucket that stays as it is here, though the backup's differs.
///
/// It fails if one has a policy of its own, since that may open objects to anyone that the source kept private.
pub fn compare(job: &Job, own: &Buckets) -> Result<()> {
    let Some(saved) = job.registries() else { return Ok(()) };
    for (name, own, saved) in own.iter().filter_map(|(name, own)| Some((name, own, saved.buckets.get(name)?))) {
        ensure!(
            own.get(POLICY).is_none() || own[POLICY] == saved[POLICY] || job.options.partial,
            "the bucket {name:?} has a policy here that the backup's lacks, so private objects could turn public; delete the policy, \
             or accept that with --partial"
        );
        if settings_of(own) != settings_of(saved) {
            warn(format_args!(
                "Left the policy and CORS rules of the bucket {name:?} as they are here, though the backup's differ"
            ));
            job.omissions.add(Omission::BucketSettings, 1);
        }
    }
    Ok(())
}

/// A new bucket takes in the keys that are under its name already, and its policy would open those too.
fn check_new(job: &Job, own: &Buckets) -> Result<()> {
    let saved = job.registries().filter(|_| !job.options.partial).into_iter().flat_map(|saved| &saved.buckets);
    for (name, _) in saved.filter(|(name, saved)| saved.get(POLICY).is_some() && !own.contains_key(*name)) {
        ensure!(
            !has_values(job, &format!("{name}/"))?,
            "the backup's bucket {name:?} has a policy, which could make public the keys that are under that name here; move them, \
             or accept that with --partial"
        );
    }
    Ok(())
}

/// For a restore among other keys. Each has a name, and its record before and after.
///
/// None gets a new policy: clients and other restores may have put objects there, and an increment doesn't list the chain's own.
pub struct Changes(Vec<(String, [Value; 2])>);

impl Changes {
    /// It changes only the note, which must be saved before they are [applied](Self::apply).
    pub fn plan(job: &Job, note: Option<&mut Note>) -> Result<Self> {
        if job.registries().is_none_or(|saved| saved.buckets.is_empty()) {
            return Ok(Self(Vec::new()));
        }
        let own = read(job.client)?.map(|own| own.buckets);
        own.iter().try_for_each(|own| check_new(job, own))?;
        let (mut own, mut changes) = (own.unwrap_or_default(), Vec::new());
        let may_change = job.options.overwrite && job.site.is_some() && job.probe.format >= Format::EIGHTH;
        for (name, saved) in following(job, note.as_deref().filter(|_| may_change), &own, true) {
            if !may_publish(&own[&name], &saved) {
                let before = own.insert(name.clone(), saved.clone()).expect("it has settings of its own");
                changes.push((name, [before, saved]));
            }
        }
        compare(job, &own)?;
        // For a run that is interrupted.
        if let Some(note) = note.filter(|_| !changes.is_empty()) {
            let digests = changes.iter().flat_map(|(name, all)| all.iter().map(move |record| digest((name, record))));
            note.next.buckets.get_or_insert_default().extend(digests);
        }
        Ok(Self(changes))
    }

    /// Before any value is restored.
    pub fn apply(&self, job: &Job) -> Result<()> {
        self.0.iter().try_for_each(|(name, [before, after])| replace(job, name, before, after))
    }
}

fn replace(job: &Job, name: &str, old: &Value, new: &Value) -> Result<()> {
    let registries = Registries { buckets: [(name.into(), new.clone())].into(), ..Registries::default() };
    let replaces = Some((name.into(), old.clone()));
    let request = RestoreRegistries { registries, old_admin_key: None, add_access_keys: false, replaces };
    let answer =
        wait(job.client.call_json_repeatable::<RegistriesRestored>(Method::PUT, "/v1/registries", Some(&request)));
    answer.map(drop).with_context(|| format!("can't change the bucket {name:?}; run this again"))
}
