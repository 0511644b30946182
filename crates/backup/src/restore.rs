//! `restore`. It replaces no value that a client wrote unless told to, and a damaged backup changes nothing.

use crate::{
    archive::Saved,
    chain::{Chain, Place},
    check::{check, check_storable},
    foreign::Naming,
    history::Histories,
    last_restore::Note,
    listing::Listings,
    prune::prune,
    put::{Existing, Marking, delete},
    rules::{self, Differing},
    source::Settings,
    span::Span,
    threads::{for_each, retrying, run_blocking, wait},
};
use anyhow::{Context, Result, ensure};
use oncekv_access::Credentials;
use oncekv_api::{Registries, RegistriesRestored, RestoreRegistries};
use oncekv_client::{Client, Entry, Error, Method, Scan};
use oncekv_command::{
    connect::Cluster,
    output::{counted, warn},
    transfer::{Meter, Totals, Uploads, is_zero},
};
use oncekv_types::{Key, PIECES, REPLICAS};
use std::{num::NonZeroUsize, path::PathBuf};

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

impl Options {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let cluster = cluster.clone();
        run_blocking(move || self.restore(&cluster)).await
    }

    fn restore(&self, cluster: &Cluster) -> Result<()> {
        let client = &cluster.client;
        // So that a wrong endpoint or token shows before the backups have been read through.
        wait(client.load_routes(self.into.as_ref().unwrap_or(&self.prefix)))?;
        let (chain, is_standby) = self.open_checked(cluster).context("nothing was restored")?;
        let by_default = || wait(client.status()).map(|status| (status.nodes.len() / REPLICAS).clamp(1, MOST_JOBS));
        let jobs = self.jobs.map_or_else(by_default, |jobs| Ok(jobs.get()))?;
        let registries = chain.last().header.as_ref().and_then(|header| header.registries.clone());
        let mut registries = registries.filter(|_| self.prefix.is_empty() && self.into.is_none());
        if let Some(registries) = &mut registries {
            let differing = match is_standby {
                true if self.keep_existing => Differing::ReplaceOrKeep,
                true => Differing::Replace,
                false => Differing::Keep,
            };
            rules::settle(client, registries, differing).context("no value was restored")?;
        }
        let registries =
            self.restore_registries(client, registries.unwrap_or_default()).context("no value was restored")?;

        let has_versions = chain.last().lists_versions();
        let (meter, mut places) = (Meter::new(), chain.places(&self.prefix));
        // Neighbours would all write to the same few ranges.
        rand::seq::SliceRandom::shuffle(&mut places[..], &mut rand::rng());
        // A key's versions are written in order.
        let turn = |place: &Place| if has_versions { place.backup } else { 0 };
        places.sort_by_key(turn);
        let (histories, mut restored) = (Histories::default(), Vec::new());
        for places in places.chunk_by(|one, next| turn(one) == turn(next)) {
            restored.extend(for_each(jobs, places, |&place| {
                let restore = || self.restore_archive(client, (&chain, place), is_standby, &meter, &histories);
                if chain.backups()[place.backup].is_in_parts() { retrying(restore) } else { restore() }
            })?);
        }
        places.retain(|&place| is_standby && chain.lists_last_histories(place));
        let prune = |&place: &Place| retrying(|| self.prune(client, (&chain, place), &meter, &histories));
        let destroyed = for_each(jobs, &places, prune)?.into_iter().sum();
        histories.warn_of_those_left_out();
        let totals = restored.into_iter().fold(meter.finish(), |sum, totals| sum + totals);
        report(cluster, totals, destroyed, registries)?;
        let misnamed = chain.last().foreign_names().map_or(0, |names| names.misnamed);
        ensure!(misnamed == 0, "left out {}, since a key must be UTF-8", counted(misnamed, "file"));
        ensure!(
            totals.skipped == 0 || self.keep_existing,
            "{} had a value other than the backup's, and kept it; choose --overwrite or --keep-existing",
            counted(totals.skipped, "key")
        );
        self.note(client, &chain)
            .map_or(Ok(()), |note| note.set(chain.last()))
            .context("all is restored, but the cluster could not note that; run it again")
    }

    /// That of the keys which are restored, as the backups have them. `None` if there can be none.
    fn source_prefix<'a>(&'a self, chain: &'a Chain) -> Option<&'a str> {
        let saved = chain.last().header.as_ref()?.prefix.as_str();
        [(saved, self.prefix.as_str()), (&self.prefix, saved)]
            .into_iter()
            .find(|(long, short)| long.starts_with(short))
            .map(|it| it.0)
    }

    fn note<'a>(&self, client: &'a Client, chain: &Chain) -> Option<Note<'a>> {
        let from = self.source_prefix(chain)?;
        Some(Note::new(client, from, &self.target(from)?))
    }

    /// Reads the backups through once first, so that a damaged one changes nothing. A pipe can't be read twice.
    /// Also says whether the cluster is a standby for them.
    fn open_checked(&self, cluster: &Cluster) -> Result<(Chain, bool)> {
        let naming = if self.exact_names { Naming::Exact } else { Naming::Unpacked };
        let chain =
            Chain::open(&self.backups, Settings { ca: cluster.ca.as_deref(), naming, takes_empty_archive: true })?;
        if let Some((path, key)) = chain.last().foreign_names().and_then(|names| names.changed.as_ref()) {
            warn(format_args!("Names are taken as `tar -x` takes them, so {path:?} is {key:?}; see --exact-names"));
        }
        let is_standby = self.note(&cluster.client, &chain).map(|note| note.is_continued_by(&chain)).transpose()?;
        ensure!(
            chain.begins_with_full_backup() || is_standby != Some(false),
            "{} holds only changes, and this cluster's last restore was not of the backup before it; name the backups before it first",
            chain.backups()[0].name
        );
        if let Some(place) = chain.places(&self.prefix).into_iter().find(|&place| chain.lacks_deletes(place)) {
            ensure!(
                self.delete_unlisted,
                "{} lacks some deletes, as its cluster had forgotten them; name the backups before it too, or give --delete-unlisted",
                chain.backups()[place.backup].name
            );
        }
        if !chain.last().is_pipe() {
            check(&chain, &self.prefix, |saved, size| {
                self.target_of_value(&saved.key, size).map_or(Ok(()), |key| check_storable(&key, saved, size))
            })?;
        }
        let is_standby = is_standby == Some(true) && (self.overwrite || !chain.begins_with_full_backup());
        Ok((chain, is_standby))
    }

    fn restore_registries(&self, client: &Client, mut registries: Registries) -> Result<RegistriesRestored> {
        registries.access_keys.take_if(|_| self.access_keys == Some(AccessKeys::Skip));
        let read = |path: &PathBuf| Credentials::read(path).context(path.display().to_string());
        let old_admin_key = self.old_admin_key.as_ref().map(read).transpose()?.map(|key| key.expose_token());
        let mut request =
            RestoreRegistries { registries, old_admin_key, add_access_keys: self.access_keys == Some(AccessKeys::Add) };
        let was_asked_for = request.add_access_keys || request.old_admin_key.is_some();
        while request.registries != Registries::default() {
            match wait(client.call_json(Method::PUT, "/v1/registries", Some(&request))) {
                // A key that may write the values can restore them, whatever else the backup holds.
                Err(Error::Refused { status: 403, .. }) if !was_asked_for => leave_out_next(&mut request.registries),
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

    fn restore_archive(
        &self,
        client: &Client,
        (chain, place): (&Chain, Place),
        is_standby: bool,
        meter: &Meter,
        histories: &Histories,
    ) -> Result<Totals> {
        let existing = match (self.overwrite, self.keep_existing) {
            (true, _) => Existing::Overwrite,
            _ if !chain.begins_with_full_backup() => Existing::Update,
            (_, true) => Existing::Keep,
            _ => Existing::Compare,
        };
        let (mut puts, mut lists_last_value) =
            (histories.restorer(client, existing, meter), chain.lists_last_value(place)?);
        let read = chain.each_value(place, |mut saved, value| {
            let Some(key) = self.target_of_value(&saved.key, value.size()) else { return Ok(()) };
            // Release 0.1 let clients set it.
            if saved.attributes.remove(PIECES).is_some() {
                warn(format_args!("Left out the attribute {PIECES:?} of {key:?}, which is now the store's own"));
            }
            let is_listed = lists_last_value.as_mut().map_or(Ok(false), |lists| lists(&saved.key))?;
            puts.add(Saved { key, ..saved }, value, is_listed)
        });
        let (puts, has_markers) = (puts.finish(read)?, chain.last().lists_versions());
        let mut deletes = Uploads::new(meter.sibling());
        let delete = |key: String| {
            let Some(key) = self.target(&key).filter(|key| Key::user(key).is_ok()) else { return Ok(()) };
            let marking = match is_standby && histories.is_allowed(client, &key)? {
                true => Marking::Never,
                false if has_markers => Marking::IfItHasValue,
                false => Marking::Always,
            };
            wait(deletes.start(key.clone(), 0, delete(client.clone(), key, existing, marking)))
        };
        match chain.lacks_deletes(place) {
            true => self.each_unlisted(client, chain, place, delete)?,
            false => chain.each_deleted(place, delete)?,
        }
        let deletes = wait(deletes.finish())?;
        Ok(Totals { deleted: deletes.keys, skipped: puts.skipped + deletes.skipped, ..puts })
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

    fn prune(
        &self,
        client: &Client,
        (chain, place): (&Chain, Place),
        meter: &Meter,
        histories: &Histories,
    ) -> Result<u64> {
        let Some((scan, source_key)) = self.scan_target(client, chain, chain.span(place)) else { return Ok(0) };
        let listed =
            Listings { keys: chain.walk_from(place)?, versions: chain.last().walk_versions(chain.span(place))? };
        prune((client, histories), scan, source_key, listed, Uploads::new(meter.sibling()))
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
fn leave_out_next(registries: &mut Registries) {
    let (count, noun, needs) = match registries.access_keys.take() {
        Some(keys) => (keys.count, "access key", "an admin key"),
        None if !registries.rules.is_empty() => {
            (std::mem::take(&mut registries.rules).len() as u64, "rule", "an admin key")
        }
        None => (std::mem::take(&mut registries.buckets).len() as u64, "bucket", "a read-write key with no prefix"),
    };
    warn(format_args!("Left out {}, as that needs {needs}", counted(count, noun)));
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
    if registries.access_keys_left_out > 0 {
        let keys = counted(registries.access_keys_left_out, "access key");
        warn(format_args!("Left out {keys}, as this cluster has had keys of its own or takes none; see --access-keys"));
    }
    let counts = [(registries.buckets, "bucket"), (registries.access_keys, "access key"), (registries.rules, "rule")];
    let mut more: String =
        counts.iter().filter(|it| it.0 > 0).map(|(count, noun)| format!("; {}", counted(*count, noun))).collect();
    if destroyed > 0 {
        more += &format!("; destroyed {}", counted(destroyed, "version"));
    }
    cluster.report(Report { totals, destroyed, registries }, format_args!("Restored {totals}{more}"))
}
