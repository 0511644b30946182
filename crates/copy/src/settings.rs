//! Gives a copy the rules and buckets that belong to its rows.
//!
//! Invariant: the target has the settings of its last seal, or its plan names those as *due*. Whoever finishes a seal writes them.
//!
//! 1. The present settings are stored, and become due.
//! 2. The new ones are written, so that a refusal comes before the seal. No rule acts in a copy, but a policy does. So one that
//!    changes is left out: neither the old nor the new may serve the other's rows.
//! 3. The seal is written. If a policy was left out, the new settings are due once the rows are installed.

use crate::{Error, Result, Site, Transport, join::has_changed, site::json};
use oncekv_api::copy::{CopySettings, DueSettings, MAX_NOTE_BYTES, Note, Noted, Plan, SettingsChunk, State};
use oncekv_types::{Expire, History, Key, PrefixRules, Rule, Rules, Space, Version, format, hash_bytes};
use std::collections::BTreeSet;

const CHUNK_BYTES: usize = MAX_NOTE_BYTES / 2;
/// The field of a bucket's record.
const POLICY: &str = "policy";

/// Of the rules and buckets alone.
pub(crate) fn content_digest(settings: &CopySettings) -> u64 {
    hash_bytes(0, &json(&(&settings.rules, &settings.inherited, &settings.buckets)))
}

impl<T: Transport> Site<T> {
    /// Steps 1 and 2. Gives what is due once the seal is written.
    pub(crate) async fn write_ahead(
        &self,
        plan: &mut Noted<Plan>,
        own: &CopySettings,
        wanted: &CopySettings,
    ) -> Result<Option<DueSettings>> {
        let (mut due, early) =
            (plan.note.due_settings.map(|due| due.id), without_changed_policies(wanted.clone(), own));
        let is_new = due.is_none() && content_digest(own) != content_digest(wanted);
        if is_new {
            let own = CopySettings { inherits_here: wanted.inherits_here, ..own.clone() };
            due = Some(self.store(&plan.note, &own).await?);
        }
        let due = due.map(|id| DueSettings { id, follows_rows: true });
        // So the next round writes them too, if this write is late.
        self.revise(plan, |plan| (plan.due_settings, plan.settings) = (due, None)).await?;
        if let Err(error) = self.set_settings(&early, plan.version).await.map_err(|it| self.outlast_limit(it)) {
            if is_new && matches!(error, Error::Refused { .. }) {
                let _or_the_next_command_will = self.write_due(plan, true).await;
            }
            return Err(error);
        }
        if early == *wanted {
            return Ok(None);
        }
        Ok(Some(DueSettings { id: self.store(&plan.note, wanted).await?, follows_rows: true }))
    }

    /// Writes the settings that are due, unless they wait for rows.
    pub(crate) async fn write_due(&self, plan: &mut Noted<Plan>, are_rows_installed: bool) -> Result<()> {
        let Some(due) = plan.note.due_settings.filter(|due| are_rows_installed || !due.follows_rows) else {
            return Ok(());
        };
        if due.follows_rows {
            // Otherwise a process that has written ahead could still seal, after this had taken its settings back.
            self.revise(plan, |plan| plan.due_settings = Some(DueSettings { follows_rows: false, ..due })).await?;
        }
        // `recover` may have taken them, or the lock.
        let mut is_refused = false;
        let is_lost = match self.load(due.id).await? {
            Some(settings) => match self.set_settings(&settings, plan.version).await {
                Err(Error::Refused { code, .. }) if code == "not_a_copy" => true,
                // Either no check came before this seal, or it is too late to wait for the cause to go.
                Err(Error::Refused { .. })
                    if plan.note.state == State::Promoting
                        || plan.note.seal.as_ref().is_some_and(|seal| seal.gives.is_none()) =>
                {
                    self.write_harmless(settings, plan.version).await?;
                    is_refused = true;
                    true
                }
                result => result.map(|()| false).map_err(|it| self.outlast_limit(it))?,
            },
            None => true,
        };
        let written = |plan: &mut Plan| {
            (plan.due_settings, plan.settings) = (None, None);
            plan.has_refused_settings |= is_refused;
            plan.seal.iter_mut().filter(|_| is_lost).for_each(|seal| seal.gives = None);
        };
        self.revise(plan, written).await?;
        self.drop_stored(&plan.note).await;
        Ok(())
    }

    /// A mirror keeps running while its source's settings are past a limit of the target.
    fn outlast_limit(&self, error: Error) -> Error {
        match error {
            Error::Refused { code, message, .. } if code == "bad_body" => self.passing(message),
            other => other,
        }
    }

    /// In place of settings that were refused: their harmless part, or else that of the present ones.
    async fn write_harmless(&self, refused: CopySettings, plan: Version) -> Result<()> {
        let inherits_here = refused.inherits_here;
        let has_versions = |it: &PrefixRules| {
            it.rule.is_some_and(|rule| rule.history.is_some()) || it.bucket.iter().any(|it| it.versioning.is_some())
        };
        let keeps = refused.rules.values().chain([&refused.inherited]).any(has_versions);
        match self.set_settings(&harmless(refused), plan).await {
            Err(Error::Refused { .. }) => {}
            result => return result,
        }
        let mut own = CopySettings { inherits_here, ..self.settings().await? };
        if keeps {
            own.rules.entry(self.prefix.clone()).or_default().rule.get_or_insert_default();
            for rule in own.rules.values_mut().filter_map(|it| it.rule.as_mut()) {
                rule.history = Some(History::default());
            }
        }
        self.set_settings(&harmless(own), plan).await
    }

    /// Before any row of a state with these settings is staged. The caller must write the plan.
    pub(crate) async fn stage_settings(&self, plan: &mut Plan, wanted: &CopySettings) -> Result<()> {
        let staged = match plan.staged_settings {
            Some(id) => self.load(id).await?,
            None => None,
        };
        let settings = match staged {
            Some(staged) => lenient(&staged, wanted.clone()),
            None if plan.seal.is_some() || has_changed(self, None).await? => {
                lenient(&self.settings().await?, wanted.clone())
            }
            None => wanted.clone(),
        };
        match self.store(plan, &settings).await {
            Ok(id) => (plan.staged_settings, plan.only_removes) = (Some(id), false),
            // Removals may be the only way to make room.
            Err(Error::Full) => plan.only_removes = true,
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Deletes the settings of earlier rounds that the plan doesn't name. No later plan can name them.
    pub(crate) async fn drop_stored(&self, plan: &Plan) {
        let named = [plan.staged_settings, plan.due_settings.map(|due| due.id)];
        let end = plan.round + u64::from(plan.state.has_ended());
        for (chunk, version) in self.chunks().await.unwrap_or_default() {
            if chunk.round < end && !named.contains(&Some(chunk.id)) {
                let _or_a_later_call_will = self.apart().delete_note(&Note::Settings(chunk), version).await;
            }
        }
    }

    /// Every process lists the prefix's notes many times a second, so settings lie among those of the next prefix within it.
    /// That can be no copy while this is one.
    fn apart(&self) -> Self {
        Self::new(self.transport.clone(), &format!("{}\0", self.prefix), self.name)
    }

    async fn store(&self, plan: &Plan, settings: &CopySettings) -> Result<u64> {
        let (id, text) = (self.transport.random(), json(settings));
        for (number, bytes) in text.chunks(CHUNK_BYTES).enumerate() {
            let chunk = SettingsChunk { id, round: plan.round, number: number as u32, bytes: text.slice_ref(bytes) };
            match self.apart().write_note(&Note::Settings(chunk), None).await {
                // An earlier attempt at this write was applied.
                Ok(_) | Err(Error::Overtaken) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(id)
    }

    /// `None` if any chunk has gone.
    async fn load(&self, id: u64) -> Result<Option<CopySettings>> {
        let mut chunks = Vec::from_iter(self.chunks().await?.into_iter().map(|it| it.0).filter(|it| it.id == id));
        chunks.sort_by_key(|chunk| chunk.number);
        let has_no_gap = chunks.iter().zip(0..).all(|(chunk, number)| chunk.number == number);
        let text = Vec::from_iter(chunks.into_iter().map(|chunk| chunk.bytes)).concat();
        Ok(serde_json::from_slice(&text).ok().filter(|_| has_no_gap))
    }

    async fn chunks(&self) -> Result<Vec<(SettingsChunk, Version)>> {
        let notes = self.apart().stored_notes().await?.notes.into_iter();
        let chunks = notes.filter_map(|stored| match format::decode(&stored.bytes) {
            Ok(Note::Settings(chunk)) => Some((chunk, stored.version)),
            _ => None,
        });
        Ok(chunks.collect())
    }
}

/// Whether they differ at most by new buckets that delete and publish nothing. The later ones then suit any rows in between.
pub(crate) fn only_adds_buckets(earlier: &CopySettings, later: &CopySettings) -> bool {
    let mut rest = later.clone();
    for (name, bucket) in &later.buckets {
        let prefix = format!("{name}/");
        let is_idle = |it: &PrefixRules| it.rule.is_none() && it.clone().harmless() == *it;
        if !earlier.buckets.contains_key(name) && bucket.get(POLICY).is_none_or(|it| it.is_null()) {
            rest.buckets.remove(name);
            rest.serial_floor = earlier.serial_floor;
        }
        // The two tables are not written together.
        if !earlier.rules.contains_key(&prefix) && later.rules.get(&prefix).is_some_and(is_idle) {
            rest.rules.remove(&prefix);
            rest.serial_floor = earlier.serial_floor;
        }
    }
    rest == *earlier
}

/// They delete and publish nothing.
fn harmless(mut settings: CopySettings) -> CopySettings {
    for rules in settings.rules.values_mut().chain([&mut settings.inherited]) {
        *rules = rules.clone().harmless();
    }
    without_changed_policies(settings, &CopySettings::default())
}

fn without_changed_policies(mut settings: CopySettings, other: &CopySettings) -> CopySettings {
    for (name, bucket) in &mut settings.buckets {
        if bucket.get(POLICY) != other.buckets.get(name).and_then(|other| other.get(POLICY)) {
            bucket.as_object_mut().into_iter().for_each(|fields| _ = fields.remove(POLICY));
        }
    }
    settings
}

/// For rows of which some belong to the `earlier` settings. The result deletes and publishes nothing that either would not.
fn lenient(earlier: &CopySettings, later: CopySettings) -> CopySettings {
    let mut both = without_changed_policies(later.clone(), earlier);
    let buckets = without_changed_policies(earlier.clone(), &later).buckets;
    buckets.into_iter().for_each(|(name, bucket)| _ = both.buckets.entry(name).or_insert(bucket));
    let tables = [earlier, &later].map(|it| (Rules::from(it.rules.clone()), it.inherited.rule));
    for prefix in BTreeSet::from_iter(earlier.rules.keys().chain(later.rules.keys())) {
        let [old, new] = [earlier, &later].map(|it| it.rules.get(prefix).cloned().unwrap_or_default());
        let keeps = |(rules, wider): &(Rules, Option<Rule>)| {
            rules.rule(&Key::new(Space::User, prefix)).or(*wider).is_some_and(|rule| rule.history.is_some())
        };
        let rule = lenient_rule(old.rule, new.rule, tables.iter().any(keeps));
        let mut bucket = new.bucket.clone().or(old.bucket.clone());
        for bucket in bucket.iter_mut() {
            let has = |rules: &PrefixRules, it: &_| rules.bucket.iter().any(|own| own.lifecycle.contains(it));
            bucket.lifecycle.retain(|it| has(&old, it) && has(&new, it));
        }
        both.rules.insert(prefix.clone(), PrefixRules { rule, bucket, ..new });
    }
    both.inherited.rule = lenient_rule(earlier.inherited.rule, later.inherited.rule, false);
    both
}

/// With `keeps`, it has a history even if neither has.
fn lenient_rule(earlier: Option<Rule>, later: Option<Rule>, keeps: bool) -> Option<Rule> {
    if earlier == later {
        return later;
    }
    let [old, new] = [earlier, later].map(Option::unwrap_or_default);
    let history = match (old.history, new.history) {
        (Some(old), Some(new)) => Some(History {
            every_s: old.every_s.min(new.every_s),
            for_s: old.for_s.zip(new.for_s).map(|(old, new)| old.max(new)),
        }),
        (old, new) => (keeps || old.or(new).is_some()).then(History::default),
    };
    let expire = old.expire.zip(new.expire).map(|(old, new)| Expire { after_s: old.after_s.max(new.after_s), ..new });
    Some(Rule { history, expire })
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::{Value, json};

    fn settings(rules: Value, buckets: Value) -> CopySettings {
        serde_json::from_value(json!({ "rules": rules, "inherited": {}, "serial_floor": 0, "buckets": buckets }))
            .unwrap()
    }

    #[test]
    fn a_cut_may_fall_beside_a_new_bucket_but_not_beside_a_new_policy_or_rule() {
        let earlier = settings(json!({}), json!({ "old": {} }));
        let suits = |rules, buckets| only_adds_buckets(&earlier, &settings(rules, buckets));
        let (both, public) = (json!({ "old": {}, "new": {} }), json!({ "policy": "all" }));
        assert!(suits(json!({}), both.clone()));
        assert!(!suits(json!({ "new/": { "rule": { "expire": { "after_s": 1, "since_unix_ms": 1 } } } }), both));
        for buckets in [json!({ "old": {}, "new": public }), json!({ "old": public, "new": {} }), json!({ "new": {} })]
        {
            assert!(!suits(json!({}), buckets));
        }
    }

    #[test]
    fn rows_of_two_states_get_the_longer_lives_and_only_the_policies_that_both_have() {
        let expiry = |after_s| json!({ "rule": { "expire": { "after_s": after_s, "since_unix_ms": 1 } } });
        let (public, private) = (json!({ "policy": "all" }), json!({}));
        let earlier = settings(
            json!({ "longer/": expiry(1), "shorter/": expiry(9), "removed/": expiry(1), "same/": expiry(1) }),
            json!({ "closed": public, "opened": private, "deleted": public, "same": public }),
        );
        let later = settings(
            json!({ "longer/": expiry(9), "shorter/": expiry(1), "added/": expiry(1), "same/": expiry(1) }),
            json!({ "closed": private, "opened": public, "added": public, "same": public }),
        );
        let none = json!({ "rule": {} });
        let both = settings(
            json!({ "longer/": expiry(9), "shorter/": expiry(9), "removed/": none, "added/": none, "same/": expiry(1) }),
            json!({ "closed": private, "opened": private, "deleted": private, "added": private, "same": public }),
        );
        assert_eq!(lenient(&earlier, later), both);
    }
}
