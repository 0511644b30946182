//! Has each bucket that is as the chain's last restore left it follow the chain's policy and CORS rules.
//!
//! Invariant: no new policy serves a value that the chain has deleted, or that a client has written here. No old one serves a new value.

use super::{Job, note::Note, omissions::Omission, settings::read};
use crate::{
    archive::buckets::{Buckets, POLICY, settings_of},
    threads::wait,
};
use anyhow::{Context, Result, ensure};
use oncekv_api::{Registries, RegistriesRestored, RestoreRegistries};
use oncekv_client::{Entry, Method};
use oncekv_command::output::warn;
use oncekv_types::{Format, PUT_AT};
use serde_json::{Value, json};

/// Those of a record that say who may read its objects.
const FIELDS: [&str; 4] = [POLICY, "is_policy_held", "cors", "is_cors_held"];

/// A bucket's date is left out, as one that was here before keeps its own.
pub fn digest((name, bucket): (&String, &Value)) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&serde_json::to_vec(&(name, settings_of(bucket))).expect("they are plain data"))
}

/// The backup's records of those that are to follow it. Release 0.7.0 has noted nothing, and never changed a bucket. If it `may_guess`,
/// one then follows unless it would turn public.
pub fn following(job: &Job, note: Option<&Note>, own: &Buckets, may_guess: bool) -> Buckets {
    let Some((saved, note)) = job.registries().zip(note.filter(|it| it.is_continued_by(&job.chain))) else {
        return Buckets::new();
    };
    let follows = |(name, saved): &(&String, &Value)| {
        let Some(own) = own.get(*name).filter(|own| settings_of(own) != settings_of(saved)) else { return false };
        let Some(restored) = &note.next.buckets else {
            let follows = may_guess && (own.get(POLICY).is_some() || saved.get(POLICY).is_none());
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

/// For a restore among other keys, which locks nothing. Each has a name, and its record before, during and after the restore.
pub struct Changes(Vec<(String, [Value; 3])>);

impl Changes {
    /// It changes only the note, which must be saved before they [begin](Self::begin).
    pub fn plan(job: &Job, note: Option<&mut Note>) -> Result<Self> {
        if job.registries().is_none_or(|saved| saved.buckets.is_empty()) {
            return Ok(Self(Vec::new()));
        }
        let (mut own, mut changes) = (read(job.client)?.unwrap_or_default().buckets, Vec::new());
        let may_change = job.options.overwrite && job.site.is_some() && job.probe.format >= Format::EIGHTH;
        for (name, saved) in following(job, note.as_deref().filter(|_| may_change), &own, true) {
            let (before, mut during) = (own[&name].clone(), own[&name].clone());
            if before[POLICY] != saved[POLICY] {
                if saved.get(POLICY).is_some() && has_own_objects(job, &name)? {
                    continue;
                }
                during.as_object_mut().into_iter().for_each(|fields| _ = fields.remove(POLICY));
            }
            own.insert(name.clone(), saved.clone());
            changes.push((name, [before, during, saved]));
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
    pub fn begin(&self, job: &Job) -> Result<()> {
        self.0.iter().try_for_each(|(name, [before, during, _])| replace(job, name, before, during))
    }

    /// Once all are, and the chain's deletes are done.
    pub fn finish(&self, job: &Job) -> Result<()> {
        self.0.iter().try_for_each(|(name, [_, during, after])| replace(job, name, during, after))
    }
}

/// In doubt, it says yes.
fn has_own_objects(job: &Job, bucket: &str) -> Result<bool> {
    let mut scanner = wait(job.client.scan(&format!("{bucket}/")).attributes().modified_given().read_ahead())?;
    while let Some(Entry::Key(record, _)) = wait(scanner.next())? {
        if !record.modified_given || record.attributes.is_some_and(|it| it.contains_key(PUT_AT)) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn replace(job: &Job, name: &str, old: &Value, new: &Value) -> Result<()> {
    if old == new {
        return Ok(());
    }
    let registries = Registries { buckets: [(name.into(), new.clone())].into(), ..Registries::default() };
    let replaces = Some((name.into(), old.clone()));
    let request = RestoreRegistries { registries, old_admin_key: None, add_access_keys: false, replaces };
    let answer =
        wait(job.client.call_json_repeatable::<RegistriesRestored>(Method::PUT, "/v1/registries", Some(&request)));
    answer.map(drop).with_context(|| format!("can't change the bucket {name:?}; run this again"))
}
