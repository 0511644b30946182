//! Gives a cluster a backup's rules. A standby's follow the source's, and any other cluster gets only those that it lacks.

use super::{Origins, Policy, Setting, Table, Verdict, judge, spans_that_differ, swaps, tie_to_buckets};
use crate::{
    last_restore::{Note, now_unix_ms},
    omissions::{Omission, Omissions},
    prune::was_restored,
    threads::wait,
};
use anyhow::Result;
use oncekv_api::Registries;
use oncekv_client::{Client, Entry, Error, Method};
use oncekv_command::output::warn;
use oncekv_types::{PUT_AT, Rules, Span};
use std::collections::BTreeSet;

/// Allows for this machine's clock, and for the time until a new rule holds.
const SLACK_MS: u64 = 120_000;

#[derive(Clone, Copy)]
pub struct Standing {
    /// The chain has the backup that was restored last, or follows it.
    pub is_standby: bool,
    pub may_delete_restored: bool,
    /// A node of release 0.5.0 doesn't know [`PUT_AT`], so the source's rule would take such a value sooner here.
    pub ignores_put_at: bool,
}

/// Leaves in `saved` only the rules that are yet to be added. Returns how many of the backup's the cluster has beside those.
pub fn settle(
    client: &Client,
    saved: &mut Registries,
    note: &mut Note,
    Standing { is_standby, may_delete_restored, ignores_put_at }: Standing,
    omissions: &Omissions,
) -> Result<u64> {
    let (noted, intended) = (note.next.rules.clone().unwrap_or_default(), note.next.intended_rules.clone());
    if saved.rules.is_empty() && !is_standby && noted.is_empty() && intended.is_empty() {
        return Ok(0);
    }
    let Some(present) = read(client)? else { return Ok(0) };
    let (source, target) = (&std::mem::take(&mut saved.rules), &present.rules);
    let is_copied = |it: &Setting| it.digest(target).is_some_and(|it| noted.contains(&it) || intended.contains(&it));
    let origins = Origins {
        copied: Setting::all_in(target).filter(is_copied).collect(),
        adopts: is_standby && note.next.rules.is_none(),
    };
    let must_stay = |setting: &Setting| match setting.digest(target) {
        // It may have come from another cluster's backup, or from a later one.
        Some(_) => !is_standby,
        // It went with its bucket, and comes back with that.
        None if setting.is_of_bucket && !present.buckets.contains_key(setting.prefix.trim_end_matches('/')) => false,
        // An earlier restore has added it, and somebody has removed it since.
        None => is_standby && setting.digest(source).is_some_and(|digest| noted.contains(&digest)),
    };
    let mut others = note.other_restores();
    let has_own_data = async |prefix: &str| {
        if saved.has_unconfirmed_rules {
            return Ok(true);
        }
        let mut scanner = client.scan(prefix).versions().modified_given().attributes().read_ahead().await?;
        while let Some(Entry::Key(record, _)) = scanner.next().await? {
            let is_copy = may_delete_restored && was_restored(&record) && !others.have(&record.key).await?;
            let goes_sooner = ignores_put_at && record.attributes.is_some_and(|it| it.contains_key(PUT_AT));
            if goes_sooner || !(record.deleted || is_copy) {
                return Ok(true);
            }
        }
        Ok(false)
    };
    let Verdict { mut table, own, withheld, endangered, copied } =
        wait(judge(source, target, origins, must_stay, has_own_data))?;
    tie_to_buckets(&mut table, &present.buckets);

    let outdated = &own & &copied;
    let left = own.into_iter().filter(|setting| setting.digest(source).is_some()).chain(withheld);
    let left = BTreeSet::from_iter(left.map(|setting| setting.prefix));
    for prefix in &left {
        warn(format_args!("Left the rules for {prefix:?} as they are here, though the backup's differ"));
    }
    omissions
        .add(if saved.has_unconfirmed_rules { Omission::UnconfirmedRules } else { Omission::Rules }, left.len() as u64);
    // Elsewhere, a rule that was set in the cluster is meant for whatever comes there.
    let counts = |span: &&String| is_standby || outdated.iter().any(|setting| span.starts_with(&setting.prefix));
    if let Some(prefix) = endangered.iter().find(counts) {
        warn(format_args!("This cluster's rule for {prefix:?} may delete what the backup keeps"));
        omissions.add(Omission::Rules, u64::from(left.is_empty()));
    }

    // Once the rules have changed, nothing else would tell.
    let (first_loss, soon) = (first_loss_unix_ms(target, source, note.next.first_unix_ms), now_unix_ms() + SLACK_MS);
    note.next.may_lack_values |= is_standby && first_loss <= soon;
    let (copied, here) = (BTreeSet::from_iter(copied.iter().filter_map(|it| it.digest(&table))), digests(target));
    let there = digests(source);
    // Unless an interrupted restore has, somebody has changed it here too, so what it did is no longer known.
    let known = &here | &there;
    let was_harmless = |rule| intended.is_subset(&known) && note.next.outgoing_rules.get(rule) > Some(&soon);
    note.next.may_lack_values |= is_standby && !note.next.deleting_rules.difference(&known).all(was_harmless);
    note.next.deleting_rules = deleting(target);
    note.next.outgoing_rules =
        note.next.deleting_rules.difference(&digests(&table)).map(|&it| (it, first_loss)).collect();
    let removed = &(&noted & &there) - &copied;
    note.next.rules = Some(&removed | &(&here & &(&copied | &(&noted | &intended))));
    note.next.intended_rules = &copied - &here;
    note.save()?;
    let mut steps = swaps(target, &table);
    // One request adds any number.
    if steps.iter().all(|swap| !target.contains_key(&swap.name)) {
        saved.rules = steps.drain(..).map(|swap| (swap.name.clone(), table[&swap.name].clone())).collect();
    }
    for swap in &steps {
        match wait(client.call_json::<()>(Method::PUT, "/v1/mirror/records", Some(swap))) {
            Err(Error::Refused { status: 403, .. }) => {
                omissions.add(Omission::RulesWithoutRight, steps.len() as u64);
                return Ok(0);
            }
            swapped => swapped?,
        }
    }
    note.next.rules = Some(&removed | &(&copied & &here));
    Ok(source.keys().filter(|prefix| !left.contains(*prefix) && !saved.rules.contains_key(*prefix)).count() as u64)
}

/// Once the buckets are there. A client that made one of them meanwhile has dropped its rules, which the next restore must add again.
pub fn confirm(client: &Client, note: &mut Note, omissions: &Omissions) -> Result<()> {
    let Some(Registries { rules, .. }) = read(client)? else { return Ok(()) };
    let (next, here) = (&mut note.next, digests(&rules));
    next.rules.iter_mut().for_each(|noted| noted.extend(&next.intended_rules & &here));
    next.intended_rules = &next.intended_rules - &here;
    if !omissions.has(Omission::RulesWithoutRight) {
        omissions.add(Omission::OvertakenRules, next.intended_rules.len() as u64);
    }
    next.deleting_rules = deleting(&rules);
    next.outgoing_rules.clear();
    note.save()
}

/// `None` if the access key may not. Nor may it add any then.
fn read(client: &Client) -> Result<Option<Registries>> {
    match wait(client.call_json(Method::GET, "/v1/registries", None::<&()>)) {
        Err(Error::Refused { status: 403, .. }) => Ok(None),
        present => Ok(Some(present?)),
    }
}

fn digests(table: &Table) -> BTreeSet<u64> {
    Setting::all_in(table).filter_map(|setting| setting.digest(table)).collect()
}

fn deleting(table: &Table) -> BTreeSet<u64> {
    let deletes = |setting: &Setting| {
        let alone = Rules::from(Table::from_iter(setting.of(table).map(|half| (setting.prefix.clone(), half))));
        alone.may_expire_in(&Span::all()) || alone.least_life_in(&Span::all()).is_some()
    };
    Setting::all_in(table).filter(deletes).filter_map(|setting| setting.digest(table)).collect()
}

/// When a standby's rules may first delete something that the source's keep. Its versions are no older than `first_unix_ms`.
fn first_loss_unix_ms(standby: &Table, source: &Table, first_unix_ms: u64) -> u64 {
    let first_loss = |span: String| Policy::of(standby, &span).deletes_early(&Policy::of(source, &span), first_unix_ms);
    spans_that_differ(standby, source).into_iter().filter_map(first_loss).min().unwrap_or(u64::MAX)
}
