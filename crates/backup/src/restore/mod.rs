//! `restore`. It replaces no value that a client wrote unless told to, and a damaged backup changes nothing.
//!
//! | The prefix | The restore | In |
//! |---|---|---|
//! | Is empty, a standby, or unchanged since it was given an earlier backup of the chain | Makes it a copy, for which the chain is one round. Unless it is to be a standby, that is then promoted | `copy.rs` |
//! | Has other keys | Gives a key with no rows all of its own, and any other only a value. No two histories are merged | `among.rs` |

mod among;
mod buckets;
mod copy;
mod judge;
mod losses;
mod names;
mod note;
mod omissions;
mod policy;
mod put;
mod revoked;
mod rows;
mod settings;

pub(crate) use copy::BACKUPS;
pub(crate) use rows::{check_staged, each_row, persist};
pub(crate) use settings::in_force;

use crate::{
    archive::{Saved, Value},
    chain::{Chain, Place},
    check::{check, check_storable},
    foreign::Naming,
    probe::Probe,
    site::{Http, site},
    source::Settings,
    threads::{for_each, retrying, run_blocking, wait},
};
use anyhow::{Context, Result, ensure};
use names::Names;
use note::Note;
use omissions::{Omission, Omissions};
use oncekv_api::RegistriesRestored;
use oncekv_client::Client;
use oncekv_command::{
    connect::Cluster,
    output::{counted, warn},
    transfer::{Meter, Totals, is_zero},
};
use oncekv_copy::Site;
use oncekv_types::{Format, PIECES, REPLICAS};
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
    /// Keep the prefix as an exact copy of the last backup, which takes no writes until `oncekv mirror --promote`
    #[arg(long, conflicts_with = "keep_existing")]
    standby: bool,
    /// Replace the value that a key has, or delete it if the backups do. Otherwise it stays, and the command fails at
    /// the end if it is another. With --standby, give up what only an earlier chain had
    #[arg(long, conflicts_with = "keep_existing")]
    overwrite: bool,
    /// With --standby and --overwrite, also give up what clients may have written here
    #[arg(long, requires_all = ["standby", "overwrite"])]
    yes: bool,
    /// Skip a key that has a value, and don't fail for it
    #[arg(long)]
    keep_existing: bool,
    /// Don't fail for the kept versions, rules, buckets and access keys that have to be left out
    #[arg(long)]
    partial: bool,
    /// If changes that go among other keys lack some deletes, delete every key of its prefix that it doesn't list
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
struct Job<'a> {
    options: &'a Options,
    client: &'a Client,
    chain: Chain,
    names: Names,
    /// The prefix that gets the keys. `None` if no rows can be staged there, and so only values are put.
    site: Option<Site<Http>>,
    probe: Probe,
    /// The chain gives kept versions. That isn't known of a pipe.
    has_versions: bool,
    jobs: usize,
    omissions: Omissions,
    meter: Meter,
}

#[derive(Default, serde::Serialize)]
struct Report {
    #[serde(flatten)]
    totals: Totals,
    /// Kept versions.
    #[serde(skip_serializing_if = "is_zero")]
    destroyed: u64,
    #[serde(flatten)]
    registries: RegistriesRestored,
}

impl Options {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let cluster = cluster.clone();
        run_blocking(move || self.restore(&cluster)).await
    }

    fn restore(&self, cluster: &Cluster) -> Result<()> {
        let (job, copy_of) = self.open(cluster).context("nothing was restored")?;
        let mut note = job.names.prefixes().map(|it| Note::read(job.client, it)).transpose()?;
        let mut report = match copy::restore(&job, copy_of.as_deref(), note.as_ref())? {
            Some(report) => report,
            None => among::restore(&job, note.as_mut())?,
        };
        let has_no_keys = job.registries().is_some_and(|saved| saved.access_keys.is_none());
        let ids = report.registries.access_key_ids.take().or(has_no_keys.then(Vec::new));
        if let Some((ids, note)) = ids.zip(note.as_mut()) {
            job.omissions.add(Omission::Revocations, revoked::name_revoked(job.client, &ids, note, &job.chain)?);
        }
        let is_accepted = |omission| match omission {
            Omission::VersionsOfOtherKeys
            | Omission::UnreadableVersions
            | Omission::Rules
            | Omission::BucketSettings => self.keep_existing || self.partial,
            _ => self.partial,
        };
        let is_whole = job.omissions.report(is_accepted);
        if job.registries().is_some()
            && let Some(count) = wait(job.client.status()).ok().and_then(|status| status.held_grants)
        {
            warn(format_args!(
                "{count} of the cluster's access keys and buckets grant nothing, as they are held since `recover`. Check \
                 `oncekv key list` and the buckets' policies, and run `oncekv rule confirm`"
            ));
        }
        cluster.report(&report, format_args!("Restored {report}"))?;
        let misnamed = job.chain.last().foreign_names().map_or(0, |names| names.misnamed);
        ensure!(misnamed == 0, "left out {}, since a key must be UTF-8", counted(misnamed, "file"));
        ensure!(
            report.totals.skipped == 0 || self.keep_existing,
            "{} had a value other than the backup's, and kept it; choose --overwrite or --keep-existing",
            counted(report.totals.skipped, "key")
        );
        // Each increment has all the buckets, so the next one may follow.
        let note = note.filter(|_| job.omissions.are_all(|it| is_accepted(it) || it == Omission::BucketSettings));
        let noted = note.map_or(Ok(()), |mut note| note.finish(&job.chain, job.registries()));
        is_whole.and(noted.context("all is restored, but the cluster could not note that; run it again"))
    }

    /// Reads the backups through once first, so that a damaged one changes nothing. A pipe can't be read twice.
    /// Also gives the source of the prefix, if that is a copy.
    fn open<'a>(&'a self, cluster: &'a Cluster) -> Result<(Job<'a>, Option<String>)> {
        let client = &cluster.client;
        // So that a wrong endpoint or token shows before the backups have been read through.
        wait(client.load_routes(self.into.as_ref().unwrap_or(&self.prefix)))?;
        let mut status = wait(client.status())?;
        let format = status.formats().active;
        ensure!(format != Format::default(), "the cluster's format is unknown; try again once it is healthy");
        let naming = if self.exact_names { Naming::Exact } else { Naming::Unpacked };
        let settings = Settings { ca: cluster.ca.as_deref(), naming, takes_empty_archive: true };
        let chain = Chain::open(&self.backups, settings, self.standby)?;
        if let Some((path, key)) = chain.last().foreign_names().and_then(|names| names.changed.as_ref()) {
            warn(format_args!("Names are taken as `tar -x` takes them, so {path:?} is {key:?}; see --exact-names"));
        }
        let names = Names::new(&self.prefix, self.into.as_deref(), chain.last().header.as_ref());
        let probe = Probe { site: site(cluster, names.prefixes().map_or("", |it| it.into), "the cluster")?, format };
        let (mut site, mut copy_of) = (None, None);
        if let Some(into) = names.prefixes().map(|it| it.into) {
            copy_of = status.copies.remove(into);
            let mut others = status.copies.keys().filter(|other| other.starts_with(into) || into.starts_with(*other));
            others.try_for_each(|other| {
                Err(anyhow::anyhow!("{other:?} is a copy, which takes no writes; promote it first"))
            })?;
            site = rows::persist(|| probe.site.is_owned())?.then(|| probe.site.clone());
        }
        let mut has_versions = false;
        if !chain.last().is_pipe() {
            let judge = |saved: Saved, size| match names.of_value(&saved.key, size) {
                Some(key) => check_storable(&key, saved, size).map(|()| true),
                None => Ok(false),
            };
            has_versions = check(&chain, &self.prefix, judge)?.iter().any(|archive| archive.totals.versions > 0);
        }
        const NEEDS: &str = "an owner's access key for all its keys, and a cluster that has run `finish-upgrade`";
        ensure!(
            !self.standby || names.prefixes().is_some(),
            "a standby needs a backup of its prefix, by release 0.2.0 or later"
        );
        ensure!(site.is_some() || !self.standby, "a standby needs {NEEDS}");
        // Once their keys have values, no later restore could add them.
        ensure!(
            site.is_some() || !has_versions || self.partial,
            "its kept versions need {NEEDS}; --partial leaves them out"
        );
        let jobs = self.jobs.map_or((status.nodes.len() / REPLICAS).clamp(1, MOST_JOBS), NonZeroUsize::get);
        let (omissions, meter) = Default::default();
        let job = Job { options: self, client, chain, names, site, probe, has_versions, jobs, omissions, meter };
        Ok((job, copy_of))
    }
}

impl Job<'_> {
    /// Those that are to be restored.
    fn registries(&self) -> Option<&oncekv_api::Registries> {
        let saved = self.chain.last().header.as_ref()?.registries.as_ref();
        saved.filter(|_| self.options.prefix.is_empty() && self.options.into.is_none())
    }

    /// Has `restore` work on each archive. A key's older versions are in earlier backups, and so come first.
    fn each_place(&self, restore: impl Fn(Place) -> Result<Totals> + Sync) -> Result<Totals> {
        let mut places = self.chain.places(&self.options.prefix);
        // Neighbours would all write to the same few ranges.
        rand::seq::SliceRandom::shuffle(&mut places[..], &mut rand::rng());
        places.sort_by_key(|place| place.backup);
        let restore = |&place: &Place| match self.chain.backups()[place.backup].is_pipe() {
            true => restore(place),
            false => retrying(|| restore(place)),
        };
        let mut all = Totals::default();
        for places in places.chunk_by(|one, next| one.backup == next.backup) {
            all = for_each(self.jobs, places, restore)?.into_iter().fold(all, |sum, totals| sum + totals);
        }
        Ok(all)
    }

    /// The archive's values that count, under the keys that they get.
    fn each_value(&self, place: Place, mut each: impl FnMut(Saved, Value) -> Result<()>) -> Result<()> {
        let rename = |mut saved: Saved, value: Value| {
            let Some(key) = self.names.of_value(&saved.key, value.size()) else { return Ok(()) };
            // Release 0.1 let clients set it.
            if saved.attributes.remove(PIECES).is_some() {
                warn(format_args!("Left out the attribute {PIECES:?} of {key:?}, which is now the store's own"));
            }
            each(Saved { key, ..saved }, value)
        };
        self.chain.each_value(place, rename).map(drop)
    }
}

impl std::fmt::Display for Report {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let RegistriesRestored { buckets, access_keys, rules, .. } = self.registries;
        write!(f, "{}", self.totals)?;
        for (count, noun) in [(buckets, "bucket"), (access_keys, "access key"), (rules, "rule")] {
            if count > 0 {
                write!(f, "; {}", counted(count, noun))?;
            }
        }
        if self.destroyed > 0 { write!(f, "; destroyed {}", counted(self.destroyed, "version")) } else { Ok(()) }
    }
}
