//! `restore`. It replaces no value that a client wrote unless told to, and a damaged backup changes nothing.

use crate::{
    archive::{Saved, Value},
    chain::{Chain, Place},
    check::{check, check_storable},
    foreign::Naming,
    history::Restorer,
    ids,
    last_restore::{Note, OtherRestores, now_unix_ms},
    omissions::{Omission, Omissions},
    outlook::{Deferred, Outlooks},
    prune::{has_expired, prune},
    put::{Existing, Marking, Writer, delete},
    replay::UNDER_WAY,
    revoked::name_revoked,
    rules::{self, Policy},
    source::Settings,
    span::Span,
    threads::{for_each, retrying, run_blocking, wait},
};
use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use oncekv_access::Credentials;
use oncekv_api::{
    NULL_ID, Registries, RegistriesRestored, RestoreRegistries,
    mirror::{BUCKETS, RULES, Records},
};
use oncekv_client::{Client, Entry, Error, Method, Record, Scan};
use oncekv_command::{
    connect::Cluster,
    output::{counted, warn},
    transfer::{Meter, Totals, Uploads, is_zero},
};
use oncekv_types::{Format, Key, PIECES, PUT_AT, REPLICAS, S3_ETAG};
use serde_json::json;
use std::{collections::HashSet, num::NonZeroUsize, path::PathBuf, sync::Arc};

/// By default one archive is restored for each three nodes at a time, up to this many.
const MOST_JOBS: usize = 8;

#[derive(clap::Args)]
pub struct Options {
    /// A full backup and then its later ones, in order: files, folders, `s3://BUCKET/PATH`, or `-` for standard input.
    /// Those that were restored last time may be left out
    #[arg(value_name = "BACKUP", default_value = "-")]
    backups: Vec<PathBuf>,
    /// Only the keys that begin with this
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    /// Put this in place of --prefix, or in front of each key
    #[arg(long, value_name = "PREFIX")]
    into: Option<String>,
    /// Replace the value that a key has, or delete it if the backups do. Otherwise it stays, and the command fails at
    /// the end if it is another
    #[arg(long, conflicts_with = "keep_existing")]
    overwrite: bool,
    /// Skip a key that has a value, and don't fail for it
    #[arg(long)]
    keep_existing: bool,
    /// Don't fail for the kept versions, rules, buckets and access keys that have to be left out
    #[arg(long)]
    partial: bool,
    /// If a backup of changes lacks some deletes, delete every key of its prefix that it doesn't list
    #[arg(long)]
    delete_unlisted: bool,
    /// The first admin key of the cluster that was backed up, if this cluster has another. It opens the access keys
    #[arg(long, value_name = "FILE")]
    old_admin_key: Option<PathBuf>,
    /// Whether to restore the access keys [default: only if this cluster has never had any, so none that it revoked]
    #[arg(long, value_name = "CHOICE")]
    access_keys: Option<AccessKeys>,
    /// In another program's archive, take each name as it is, where `tar -x` would make `/srv/a` into `srv/a`
    #[arg(long)]
    exact_names: bool,
    /// Parts to restore at a time [default: one for each three nodes, up to 8]
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum AccessKeys {
    Add,
    Skip,
}

/// What all the archives of a restore share.
struct Job {
    chain: Chain,
    writer: Writer,
    others: Option<OtherRestores>,
    deferred: Deferred,
    /// The cluster's, from format 6.
    buckets: HashSet<String>,
    omissions: Arc<Omissions>,
    meter: Meter,
}

impl Job {
    /// For a value that has none. Most get none, as a range that has had one counts as keeping versions.
    fn needs_id(&self, key: &str, Saved { attributes, .. }: &Saved) -> bool {
        // S3 makes such an object's ETag from its first version.
        let is_object = key.split_once('/').is_some_and(|(bucket, _)| self.buckets.contains(bucket));
        // Or the value would pass for one that a client has put here.
        let needs_mark = attributes.contains_key(PUT_AT);
        needs_mark || (is_object && !attributes.contains_key(S3_ETAG))
    }

    /// Whether the cluster has kept this current value as it expired. Another put would expire too, and leave a second marker.
    fn has_expired_here(&self, key: &str, Saved { attributes, lineage, modified_unix_ms, .. }: &Saved) -> Result<bool> {
        let expiry = || {
            Policy::of(&self.writer.rules, key)
                .expiry_unix_ms(*modified_unix_ms, attributes.clone().into_iter().collect())
        };
        if lineage.order.is_some()
            || lineage.id.is_none()
            || self.writer.format < Format::SIXTH
            || expiry().is_none_or(|it| it > now_unix_ms())
        {
            return Ok(false);
        }
        let found = wait(self.writer.client.versions(key))?;
        let mut ids = lineage.id.iter().flat_map(|id| ids::with_copies(id)).take(found.len());
        let Some((marker, value)) = found.into_iter().next_tuple() else { return Ok(false) };
        let is_its_own = ids.any(|id| Some(id) == value.id);
        let value = Record { attributes: Some(attributes.clone()), ..value };
        Ok(marker.deleted && is_its_own && has_expired(&marker, &value, &self.writer.rules))
    }

    fn expires_sooner_by_date(&self, key: &str, saved: &Saved) -> bool {
        let expiry = |without: &str| {
            let attributes = saved.attributes.clone().into_iter().filter(|(name, _)| name != without);
            Policy::of(&self.writer.rules, key).expiry_unix_ms(saved.modified_unix_ms, attributes.collect())
        };
        saved.lineage.order.is_none()
            && saved.attributes.contains_key(PUT_AT)
            && rules::if_sooner([PUT_AT, ""].map(expiry)).is_some()
    }
}

impl Options {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let cluster = cluster.clone();
        run_blocking(move || self.restore(&cluster)).await
    }

    fn restore(&self, cluster: &Cluster) -> Result<()> {
        let client = &cluster.client;
        // So that a wrong endpoint or token shows before the backups have been read through.
        wait(client.load_routes(self.into.as_ref().unwrap_or(&self.prefix)))?;
        let status = wait(client.status())?;
        let format = status.formats().active;
        ensure!(format != Format::default(), "the cluster's format is unknown; try again once it is healthy");
        let jobs = self.jobs.map_or((status.nodes.len() / REPLICAS).clamp(1, MOST_JOBS), NonZeroUsize::get);
        let deferred = Deferred::default();
        let (chain, mut note, is_standby) =
            self.open_checked(cluster, format, &deferred).context("nothing was restored")?;
        let has_node_of = |format| status.nodes.iter().any(|node| node.metrics.release.newest_format == format);
        let saved = chain.last().header.as_ref().and_then(|header| header.registries.as_ref());
        let saved = saved.filter(|_| self.prefix.is_empty() && self.into.is_none()).cloned();
        // It would drop what it doesn't know of an access key, such as its expiry.
        ensure!(
            !has_node_of(Format(4))
                || saved.as_ref().is_none_or(|it| it.access_keys.is_none())
                || self.access_keys == Some(AccessKeys::Skip),
            "nothing was restored, as a node runs release 0.4.0; upgrade that, or give `--access-keys skip`"
        );
        let is_resumed = note.as_ref().is_some_and(|note| note.is_resumed_by(&chain));
        let began_unix_ms = now_unix_ms();
        note.iter_mut().try_for_each(|note| note.begin(chain.last(), format)).context("nothing was restored")?;
        let existing = match (self.overwrite, self.keep_existing) {
            (true, _) => Existing::Overwrite,
            _ if !chain.begins_with_full_backup() => Existing::Update,
            (_, true) => Existing::Keep,
            _ => Existing::Compare,
        };
        let is_new = note.as_ref().zip(chain.last().header.as_ref()).is_some_and(|(note, last)| {
            note.next.backup != last.id || (note.next.lacks_versions && chain.begins_with_full_backup())
        });
        let mut writer = Writer::new(client, format, existing, [is_standby, is_standby && is_new]);
        writer.is_resumed = is_resumed;
        if let Some(note) = &note {
            writer.has_kept = note.may_have_kept().context("nothing was restored")?;
            writer.may_have_unmarked = note.next.may_have_unmarked;
        }
        let ignores_put_at = has_node_of(Format::FIFTH) && format == Format::FIFTH;
        let mut job = Job {
            buckets: HashSet::new(),
            chain,
            writer,
            others: note.as_ref().map(Note::other_restores),
            deferred,
            omissions: Arc::default(),
            meter: Meter::new(),
        };
        let chain = &job.chain;
        let (has_access_keys, mut registries) = (saved.as_ref().map(|it| it.access_keys.is_some()), saved);
        let is_continued = note.as_ref().is_some_and(|note| note.is_continued_by(chain));
        let standing =
            rules::restore::Standing { is_standby: is_continued, may_delete_restored: is_standby, ignores_put_at };
        let settle = |(registries, note)| rules::restore::settle(client, registries, note, standing, &job.omissions);
        let rules = registries.as_mut().zip(note.as_mut()).map_or(Ok(0), settle).context("no value was restored")?;
        let mut registries =
            self.restore_registries(&job, registries.unwrap_or_default()).context("no value was restored")?;
        if let Some(note) = note.as_mut().filter(|_| has_access_keys.is_some()) {
            rules::restore::confirm(client, note, &job.omissions).context("no value was restored")?;
        }
        registries.rules += rules;
        job.omissions.add(Omission::AccessKeysBesideOthers, registries.access_keys_left_out);
        let ids = registries.access_key_ids.take().or((has_access_keys == Some(false)).then(Vec::new));
        if let Some((ids, note)) = ids.zip(note.as_mut()) {
            job.omissions.add(Omission::Revocations, name_revoked(client, &ids, note, chain)?);
        }
        if format >= Format::SIXTH || ignores_put_at {
            let mut records: Records = wait(client.call_json(Method::GET, "/v1/mirror/records", None::<&()>))?;
            job.buckets = records.remove(BUCKETS).unwrap_or_default().into_keys().collect();
            job.writer.rules = Arc::new(serde_json::from_value(json!(records.remove(RULES).unwrap_or_default()))?);
        }

        // A key may have no room for its new versions beside those that are to go.
        let mut destroyed = if chain.last().lists_versions() { self.prune(&job, jobs, None)? } else { 0 };
        note.iter_mut().filter(|_| chain.last().lists_versions()).try_for_each(|note| note.begin_replays(chain))?;
        let totals = self.restore_values(&job, jobs)?;
        destroyed += self.prune(&job, jobs, Some(&job.omissions))?;
        let is_whole = job.omissions.report(|omission| match omission {
            Omission::VersionsBehindValues | Omission::Rules => self.keep_existing || self.partial,
            Omission::Doubts => true,
            _ => self.partial,
        });
        report(cluster, totals, destroyed, registries)?;
        let misnamed = chain.last().foreign_names().map_or(0, |names| names.misnamed);
        let is_done = misnamed == 0 && (totals.skipped == 0 || self.keep_existing) && is_whole.is_ok();
        note.iter_mut().filter(|_| !is_done).try_for_each(Note::end_replays)?;
        ensure!(misnamed == 0, "left out {}, since a key must be UTF-8", counted(misnamed, "file"));
        ensure!(
            totals.skipped == 0 || self.keep_existing,
            "{} had a value other than the backup's, and kept it; choose --overwrite or --keep-existing",
            counted(totals.skipped, "key")
        );
        is_whole?;
        let Some(mut note) = note else { return Ok(()) };
        if job.writer.is_behind {
            note.next.lacks_versions &= !chain.begins_with_full_backup();
            note.next.lacks_versions |= job.omissions.has(Omission::VersionsBeneathOthers);
        }
        note.finish(chain, began_unix_ms)
            .context("all is restored, but the cluster could not note that; run it again")?;
        ensure!(
            !note.next.may_lack_values || self.partial,
            "the changes are restored, but a rule or `recover` may have taken earlier values from this cluster; restore the whole chain"
        );
        Ok(())
    }

    /// That of the keys which are restored, as the backups have them. `None` if there can be none.
    fn source_prefix<'a>(&'a self, chain: &'a Chain) -> Option<&'a str> {
        let saved = chain.last().header.as_ref()?.prefix.as_str();
        [(saved, self.prefix.as_str()), (&self.prefix, saved)]
            .into_iter()
            .find(|(long, short)| long.starts_with(short))
            .map(|it| it.0)
    }

    fn note(&self, client: &Client, format: Format, chain: &Chain) -> Result<Option<Note>> {
        // Format 4 can't tell a restored value from a client's.
        let from = self.source_prefix(chain).filter(|_| format >= Format::FIFTH);
        from.and_then(|from| Some(Note::read(client, from, self.target(from)?))).transpose()
    }

    /// Reads the backups through once first, so that a damaged one changes nothing. A pipe can't be read twice.
    /// Also says whether the cluster is [updated as a standby](Writer::is_standby).
    fn open_checked(
        &self,
        cluster: &Cluster,
        format: Format,
        deferred: &Deferred,
    ) -> Result<(Chain, Option<Note>, bool)> {
        let naming = if self.exact_names { Naming::Exact } else { Naming::Unpacked };
        let chain =
            Chain::open(&self.backups, Settings { ca: cluster.ca.as_deref(), naming, takes_empty_archive: true })?;
        if let Some((path, key)) = chain.last().foreign_names().and_then(|names| names.changed.as_ref()) {
            warn(format_args!("Names are taken as `tar -x` takes them, so {path:?} is {key:?}; see --exact-names"));
        }
        let note = self.note(&cluster.client, format, &chain)?;
        let is_standby = note.as_ref().is_some_and(|note| note.is_continued_by(&chain));
        ensure!(
            chain.begins_with_full_backup() || is_standby || self.source_prefix(&chain).is_none(),
            "{} holds only changes, and this cluster's last restore was not of the backup before it; name the backups before it first",
            chain.backups()[0].name
        );
        ensure!(
            chain.begins_with_full_backup() || note.as_ref().is_none_or(|note| note.is_finished_by(&chain)),
            "this cluster's restore of another backup was begun, and never finished; run that again, and go on from there"
        );
        if let Some(place) = chain.places(&self.prefix).into_iter().find(|&place| chain.lacks_deletes(place)) {
            ensure!(
                self.delete_unlisted,
                "{} lacks some deletes, as its cluster had forgotten them; name the backups before it too, or give --delete-unlisted",
                chain.backups()[place.backup].name
            );
        }
        if !chain.last().is_pipe() {
            check(&chain, &self.prefix, |place| {
                let mut survey = deferred.survey(&chain, place)?;
                Ok(move |saved: Saved, size| {
                    let Some(key) = self.target_of_value(&saved.key, size) else { return Ok(()) };
                    survey(&saved, size)?;
                    check_storable(&key, saved, size)
                })
            })?;
        }
        let is_standby = is_standby && (self.overwrite || !chain.begins_with_full_backup());
        Ok((chain, note, is_standby))
    }

    fn restore_registries(&self, job: &Job, mut registries: Registries) -> Result<RegistriesRestored> {
        (registries.has_unconfirmed_rules, registries.cluster) = (false, None);
        registries.access_keys.take_if(|_| self.access_keys == Some(AccessKeys::Skip));
        let old_admin_key =
            self.old_admin_key.as_deref().map(Credentials::read).transpose()?.map(|key| key.expose_token());
        let mut request =
            RestoreRegistries { registries, old_admin_key, add_access_keys: self.access_keys == Some(AccessKeys::Add) };
        let was_asked_for = request.add_access_keys || request.old_admin_key.is_some();
        while request.registries != Registries::default() {
            match wait(job.writer.client.call_json(Method::PUT, "/v1/registries", Some(&request))) {
                // A key that may write the values can restore them, whatever else the backup holds.
                Err(Error::Refused { status: 403, .. }) if !was_asked_for => {
                    leave_out_next(&mut request.registries, &job.omissions)
                }
                answer => {
                    return answer.context(
                        "can't restore the buckets and access keys (see --old-admin-key, and `--access-keys skip`)",
                    );
                }
            }
        }
        Ok(RegistriesRestored::default())
    }

    fn target(&self, key: &str) -> Option<String> {
        Some(format!("{}{}", self.into.as_ref().unwrap_or(&self.prefix), key.strip_prefix(&self.prefix)?))
    }

    /// The empty marker of the folder `--prefix` has no place if that folder becomes the top.
    fn target_of_value(&self, key: &str, size: u64) -> Option<String> {
        self.target(key).filter(|target| !(target.is_empty() && key.ends_with('/') && size == 0))
    }

    fn restore_values(&self, job: &Job, jobs: usize) -> Result<Totals> {
        let (chain, mut places) = (&job.chain, job.chain.places(&self.prefix));
        // Neighbours would all write to the same few ranges.
        rand::seq::SliceRandom::shuffle(&mut places[..], &mut rand::rng());
        // A key's versions are written in order.
        let has_versions = chain.last().lists_versions();
        let turn = |place: &Place| if has_versions { place.backup } else { 0 };
        places.sort_by_key(turn);
        let mut restored = Vec::new();
        let mut restore_each = |places: &[Place], restore: &(dyn Fn(Place) -> Result<Totals> + Sync)| {
            let restore = |&place: &Place| match chain.backups()[place.backup].is_in_parts() {
                true => retrying(|| restore(place)),
                false => restore(place),
            };
            for_each(jobs, places, restore).map(|totals| restored.extend(totals))
        };
        for places in places.chunk_by(|one, next| turn(one) == turn(next)) {
            restore_each(places, &|place| Ok(self.put_all(job, place, false)? + self.delete_all(job, place)?))?;
        }
        restore_each(&job.deferred.places(), &|place| self.put_all(job, place, true))?;
        Ok(restored.into_iter().fold(Totals::default(), |sum, totals| sum + totals))
    }

    /// The archive's values that are deferred, or all others.
    fn put_all(&self, job: &Job, place: Place, are_deferred: bool) -> Result<Totals> {
        let outlooks = Outlooks::new(&job.chain, place, &job.deferred)?;
        let mut puts = Restorer::new(&job.writer, &job.omissions, outlooks, &job.meter);
        let read = job.chain.each_value(place, |mut saved: Saved, value: Value| {
            let Some(key) = self.target_of_value(&saved.key, value.size()) else { return Ok(()) };
            if job.deferred.takes(place, &saved) != are_deferred || saved.lineage.id.as_deref() == Some(UNDER_WAY) {
                return Ok(());
            }
            // Release 0.1 let clients set it.
            if saved.attributes.remove(PIECES).is_some() {
                warn(format_args!("Left out the attribute {PIECES:?} of {key:?}, which is now the store's own"));
            }
            // That is only a hint, and nothing has looked ahead in a pipe.
            saved.lineage.is_followed |= job.chain.last().is_pipe() && saved.lineage.id.is_some();
            if job.writer.format < Format::SIXTH {
                job.omissions.add(Omission::Lives, job.expires_sooner_by_date(&key, &saved).into());
            } else if saved.lineage.id.is_none() && job.needs_id(&key, &saved) {
                saved.lineage.id = Some(format!("{NULL_ID}{}", saved.version));
            }
            if job.has_expired_here(&key, &saved)? { Ok(()) } else { puts.add(key, saved, value) }
        });
        puts.finish(read)
    }

    fn delete_all(&self, job: &Job, place: Place) -> Result<Totals> {
        let Job { chain, writer: writer @ Writer { client, existing, .. }, .. } = job;
        let (mut deletes, has_markers) = (Uploads::new(job.meter.sibling()), chain.last().lists_versions());
        let delete = |key: String| {
            let Some(key) = self.target(&key).filter(|key| Key::user(key).is_ok()) else { return Ok(()) };
            let marking = match writer.is_standby && writer.may_write_versions(&key)? {
                true => Marking::Never,
                false if has_markers => Marking::IfItHasValue,
                false => Marking::Always,
            };
            wait(deletes.start(key.clone(), 0, delete(client.clone(), key, *existing, marking)))
        };
        match chain.lacks_deletes(place) {
            true => self.each_unlisted(client, chain, place, delete)?,
            false => chain.each_deleted(place, delete)?,
        }
        let deletes = wait(deletes.finish())?;
        Ok(Totals { deleted: deletes.keys, skipped: deletes.skipped, ..Totals::default() })
    }

    /// A scan of the cluster's keys that belong into the span, and what gives their names there.
    fn scan_target(&self, client: &Client, chain: &Chain, span: &Span) -> Option<(Scan, impl Fn(&str) -> String)> {
        let from = self.source_prefix(chain)?.to_owned();
        let into = self.target(&from)?;
        // A bound without the prefix lies beyond all the keys that have it.
        let [start, end] = [&span.start, &span.end].map(|bound| self.target(bound).filter(|_| !bound.is_empty()));
        let span = Span { start: start.unwrap_or_default(), end: end.unwrap_or_default() };
        Some((crate::span::scan(&span, client, &into), move |key: &str| format!("{from}{}", &key[into.len()..])))
    }

    /// Returns how many versions it destroyed. Before the replays, it notes no `omissions`.
    fn prune(&self, job: &Job, jobs: usize, omissions: Option<&Omissions>) -> Result<u64> {
        let (chain, mut places) = (&job.chain, job.chain.places(&self.prefix));
        places.retain(|place| {
            job.writer.is_standby && chain.last().has_listing() && place.backup + 1 == chain.backups().len()
        });
        let prune = |place: Place| {
            let Some((scan, source_key)) = self.scan_target(&job.writer.client, chain, chain.span(place)) else {
                return Ok(0);
            };
            let others = job.others.clone().expect("a standby has a note");
            prune(
                (&job.writer, omissions.unwrap_or(&Omissions::default()), omissions.is_none()),
                (chain, place),
                (scan, others),
                source_key,
                Uploads::new(job.meter.sibling()),
            )
        };
        Ok(for_each(jobs, &places, |&place| retrying(|| prune(place)))?.into_iter().sum())
    }

    /// Hands over the cluster's keys that belong into the archive's span and that the chain doesn't have, by their names there.
    fn each_unlisted(
        &self,
        client: &Client,
        chain: &Chain,
        place: Place,
        mut each: impl FnMut(String) -> Result<()>,
    ) -> Result<()> {
        let Some((scan, source_key)) = self.scan_target(client, chain, chain.span(place)) else { return Ok(()) };
        let (mut scanner, mut listed) = (wait(scan.read_ahead())?, chain.walk_from(place)?);
        while let Some(Entry::Key(record, _)) = wait(scanner.next())? {
            let key = source_key(&record.key);
            assert!(chain.span(place).contains(&key), "{key:?} is not in {:?}", chain.span(place));
            if listed.version_of(&key)?.is_none() {
                each(key)?;
            }
        }
        Ok(())
    }
}

/// The access keys and the rules, which take the most rights, and then the buckets.
fn leave_out_next(registries: &mut Registries, omissions: &Omissions) {
    match registries.access_keys.take() {
        Some(keys) => omissions.add(Omission::AccessKeys, keys.count),
        None if !registries.rules.is_empty() => {
            omissions.add(Omission::RulesWithoutRight, std::mem::take(&mut registries.rules).len() as u64)
        }
        None => omissions.add(Omission::Buckets, std::mem::take(&mut registries.buckets).len() as u64),
    }
}

fn report(cluster: &Cluster, totals: Totals, destroyed: u64, registries: RegistriesRestored) -> Result<()> {
    #[derive(serde::Serialize)]
    struct Report {
        #[serde(flatten)]
        totals: Totals,
        #[serde(skip_serializing_if = "is_zero")]
        destroyed: u64,
        #[serde(flatten)]
        registries: RegistriesRestored,
    }
    let counts = [(registries.buckets, "bucket"), (registries.access_keys, "access key"), (registries.rules, "rule")];
    let mut more: String =
        counts.iter().filter(|it| it.0 > 0).map(|(count, noun)| format!("; {}", counted(*count, noun))).collect();
    if destroyed > 0 {
        more += &format!("; destroyed {}", counted(destroyed, "version"));
    }
    cluster.report(Report { totals, destroyed, registries }, format_args!("Restored {totals}{more}"))
}
