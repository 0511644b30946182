//! Restores a chain as one round of a copy: it locks the prefix, stages what differs, seals, and installs.
//!
//! Invariant: a row goes only if the chain continues the prefix's last restore, has that row in one of its backups, or an operator
//! has given it up. So whatever fails, the prefix is one backup or the other, and nothing that a client wrote is lost unasked.

use super::{
    Job, Report, buckets,
    losses::refuse_losses,
    note::{Note, Restored},
    rows::{self, Maker, persist},
    settings,
};
use crate::{
    archive::Listed,
    chain::Place,
    listing::{Line, Walk, kept_name},
    mirror::KEEPS_MORE_HISTORY,
    site::Http,
    threads::{for_each, retrying, retrying_as, wait},
};
use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use oncekv_api::{RegistriesRestored, copy::MAX_ROWS};
use oncekv_command::{output::warn, transfer::Totals};
use oncekv_copy::{Error, Feed, ListedRow, Site, StagedRow, Standing};
use oncekv_types::{Key, Row, Span};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Mutex};

/// What `status` calls the source of a standby, and of a prefix that is to be promoted once it is restored.
pub const BACKUPS: &str = "backups";
const UNFINISHED: &str = "an unfinished restore";

/// What a seal says of the prefix's state.
#[derive(Serialize, Deserialize)]
pub struct Mark {
    #[serde(flatten)]
    restored: Restored,
    /// A digest of the cluster's rules, if they were the backup's.
    pub rules: Option<u64>,
    /// The same for its buckets.
    pub buckets: Option<u64>,
    /// Those have their serials, and so has every row.
    pub has_serials: bool,
}

/// `None` if the keys must go among others. `copy_of` is the prefix's source, if it is locked.
pub fn restore(job: &Job, copy_of: Option<&str>, note: Option<&Note>) -> Result<Option<Report>> {
    let Some(site) = &job.site else { return Ok(None) };
    let before = persist(|| site.standing())?;
    if !may_begin(job, &before, copy_of).context("nothing was restored")? {
        return Ok(None);
    }
    let follows_rules = settings::follow(job, continued(job, &before).as_ref(), &persist(|| site.settings())?);
    let mut registries = settings::add(job, !follows_rules).context("no value was restored")?;
    let (name, spared) = if job.options.standby { (BACKUPS, None) } else { (UNFINISHED, Some(BACKUPS)) };
    let (mut feed, standing) = persist(|| Feed::begin(site, name, spared))?;
    let was_standby = matches!(before, Standing::Standby { .. }) && copy_of == Some(BACKUPS);
    // A client may have written just before the lock.
    let has_written =
        standing != before || standing == Standing::Other || standing == (Standing::Standby { mark: None });
    // What an unfinished restore has left is not known before the lock.
    let may_go_on =
        if has_written || !job.options.standby { may_follow(job, &standing, Some(&feed)) } else { Ok(true) };
    let filled = match may_go_on {
        Ok(true) => {
            fill(job, site, &mut feed, (continued(job, &standing), note), follows_rules, &mut registries).map(Some)
        }
        Ok(false) => Ok(None),
        Err(refusal) if !was_standby => return persist(|| feed.promote()).and(Err(refusal)),
        Err(refusal) => Err(refusal),
    };
    if job.options.standby {
        return filled;
    }
    let keeps_more_history = wait(site.settings()).is_ok_and(|it| it.weakened_prefix.is_some());
    let promoted = persist(|| feed.promote());
    if keeps_more_history && promoted.is_ok() {
        warn(KEEPS_MORE_HISTORY);
    }
    let promoted = promoted.map_err(|error| match error.downcast_ref() {
        Some(Error::Overtaken) => error,
        _ => error.context("the prefix takes no writes until this is run again, or `oncekv mirror --promote`"),
    });
    match (filled, promoted) {
        (Err(failure), Err(locked)) => Err(failure.context(locked.to_string())),
        (filled, promoted) => promoted.and(filled),
    }
}

/// The prefix's mark, if the chain has that backup or follows it.
fn continued(job: &Job, standing: &Standing) -> Option<Mark> {
    let (Standing::Standby { mark: Some(text) } | Standing::Unchanged { mark: text }) = standing else { return None };
    let mark: Mark = serde_json::from_str(text).ok()?;
    mark.restored.is_continued_by(&job.chain, job.names.prefixes()?).then_some(mark)
}

fn may_begin(job: &Job, standing: &Standing, copy_of: Option<&str>) -> Result<bool> {
    match standing {
        Standing::Mirrored => bail!("this prefix is a mirror's target; end that with `oncekv mirror --promote` first"),
        _ if copy_of.is_some_and(|source| ![BACKUPS, UNFINISHED].contains(&source)) => {
            bail!("this prefix is a copy, which takes no writes; run `oncekv mirror --promote` first")
        }
        _ if job.options.standby => may_follow(job, standing, None),
        _ if copy_of == Some(BACKUPS) => {
            bail!("this prefix is a standby; give --standby, or have it take over with `oncekv mirror --promote`")
        }
        // It must at least be unlocked.
        _ if copy_of.is_some() => Ok(true),
        _ => may_follow(job, standing, None),
    }
}

/// Whether the prefix may lose all that the chain's last backup lacks. For a standby, it fails instead of saying no.
fn may_follow(job: &Job, standing: &Standing, feed: Option<&Feed<Http>>) -> Result<bool> {
    let (is_whole, first) = (job.chain.begins_with_full_backup(), &job.chain.backups()[0].name);
    let keeps_values = job.options.keep_existing && is_whole;
    if (continued(job, standing).is_some() && !keeps_values) || (is_whole && *standing == Standing::Empty) {
        return Ok(true);
    }
    if job.options.standby {
        ensure!(
            is_whole,
            "{first} holds only changes, and this prefix is no exact copy of the backup before it; name the whole chain"
        );
        let has_only_backups = matches!(
            standing,
            Standing::Standby { mark: Some(mark) } | Standing::Unchanged { mark } if !crate::import::is_mark(mark)
        );
        // Before the lock, they have been named already.
        let is_given_up = job.options.overwrite && (has_only_backups || job.options.yes);
        return if is_given_up && feed.is_some() { Ok(true) } else { refuse_losses(job, is_given_up).map(|()| true) };
    }
    // An earlier attempt may have locked it, and sealed nothing.
    let Some(feed) = feed.filter(|_| is_whole) else { return Ok(false) };
    let mut rest = Some(job.names.span(&Default::default()));
    while let Some(left) = rest {
        let (rows, next) = persist(|| feed.rows(&left))?;
        if !rows.is_empty() {
            return Ok(false);
        }
        rest = next.map(|next| left.from(&next));
    }
    Ok(true)
}

fn fill(
    job: &Job,
    site: &Site<Http>,
    feed: &mut Feed<Http>,
    (earlier, note): (Option<Mark>, Option<&Note>),
    follows_rules: bool,
    registries: &mut RegistriesRestored,
) -> Result<Report> {
    let (mut present, saved) = (persist(|| site.settings())?, job.registries().filter(|_| follows_rules));
    let are_all_seen = job.chain.begins_with_full_backup() || earlier.as_ref().is_some_and(|it| it.has_serials);
    let has_serials = are_all_seen && saved.is_some_and(|saved| saved.serial_floor.is_some());
    let own_buckets = Some(settings::digest_of_buckets(&present.buckets));
    let are_restored = earlier.as_ref().is_some_and(|mark| mark.buckets == own_buckets);
    if saved.is_some() && (job.options.standby || are_restored) {
        present.buckets.clear();
    }
    let may_guess = earlier.as_ref().is_some_and(|mark| mark.buckets.is_none());
    // Its own rules would be written back without their times.
    let note = note.filter(|_| saved.is_some() || !present.lacks_unconfirmed);
    let following = buckets::following(job, note, &present.buckets, may_guess);
    buckets::adopt(&mut present.buckets, &following);
    buckets::compare(job, &present.buckets).context("no value was restored")?;
    if let Some(saved) = saved {
        settings::replace(job, &mut present, saved, has_serials, earlier.is_none());
        (registries.rules, registries.buckets) = (present.rules.len() as u64, saved.buckets.len() as u64);
        if job.options.standby {
            retrying_as("trying again", || Ok(wait(feed.stage_settings(&present))?))?;
        }
    }
    let maker = Maker::new(site, settings::in_force(site.prefix(), &present), has_serials)?;
    let restored = Restored::of(&job.chain, job.names.prefixes().expect("it has a site"));
    let buckets = saved.map(|saved| settings::digest_of_buckets(&saved.buckets));
    let mark = Mark { restored, rules: saved.map(|_| settings::digest(&present.rules)), buckets, has_serials };
    let unread = Mutex::new(site.span());
    let staged = job.each_place(|place| stage_values(job, feed, &maker, place, &unread));
    let report = staged.and_then(|totals| {
        let (deleted, destroyed) = remove_others(job, feed)?;
        // Otherwise its losses have been named, and most rows have only made way for their equals.
        let destroyed = if earlier.is_some() { destroyed } else { 0 };
        Ok(Report { totals: Totals { deleted, ..totals }, destroyed, registries: registries.clone() })
    });
    let mark = match &report {
        Ok(_) => serde_json::to_string(&mark)?,
        // Nothing else can save the start of a damaged archive. No chain continues this mark.
        Err(_) if job.chain.last().is_pipe() && earlier.is_none() => {
            let unread = unread.into_inner().expect("nothing panics under this lock");
            retrying_as("trying again", || Ok(wait(feed.drop_staged(&unread))?))?;
            String::new()
        }
        Err(_) => return report.context("the prefix is as it was"),
    };
    let settings = (saved.is_some() || !following.is_empty()).then_some(&present);
    let sealed = retrying_as("trying again", || Ok(wait(feed.seal(mark.clone(), settings))?));
    report.and_then(|report| sealed.map(|()| report))
}

/// Those of the archive's values that the prefix lacks, or can't read. Of a lone archive, the keys before `unread` have all their rows.
fn stage_values(job: &Job, feed: &Feed<Http>, maker: &Maker, place: Place, unread: &Mutex<Span>) -> Result<Totals> {
    let mut meter = job.meter.sibling();
    rows::each_batch(job, place, |batch| {
        let (mut present, mut all, open) = (BTreeMap::new(), Vec::new(), rows::first_open(&batch));
        // A few changes would have all the keys between them listed.
        if !job.chain.lists_only_changes(place) {
            let [least, greatest] = rows::bounds_of(&batch).map(|key| Key::user(&key));
            let (span, keys) =
                (Span { start: least?, end: greatest?.successor() }, batch.iter().map(|it| &*it.0.key).counts());
            rows::each_row(feed, &span, |own| {
                if keys.contains_key(&*own.key.name()) && persist(|| feed.is_whole(&own))? {
                    present.insert((own.key, own.order), own.row);
                }
                Ok(())
            })?;
        }
        let mut equal = Vec::new();
        for (saved, value) in batch {
            rows::count(&mut meter, &saved, value.size());
            let has_own_time = rows::replaced_at_source(job, &saved.lineage).is_some();
            let made = maker.make(job, saved, value.size())?;
            let StagedRow { key, order, row: Some(wanted), .. } = &made.staged else {
                unreachable!("it is no removal")
            };
            // Otherwise it has the time of an earlier restore.
            let is_same = |row: Row| match has_own_time {
                true => row.is_same_as(wanted),
                false => Row { replaced_unix_ms: wanted.replaced_unix_ms, ..row }.is_same_as(wanted),
            };
            let row = (key.clone(), *order);
            let is_equal = present.remove(&row).is_some_and(is_same);
            all.push((is_equal.then_some(equal.len()), (made, value)));
            equal.extend(is_equal.then_some(row));
        }
        let unreadable = job.probe.unreadable(&equal)?;
        all.retain(|(at, _)| at.is_none_or(|at| unreadable.binary_search(&at).is_ok()));
        rows::stage(feed, all.into_iter().map(|(_, row)| row).collect())?;
        let mut unread = unread.lock().expect("nothing panics under this lock");
        *unread = unread.from(&open);
        Ok(())
    })?;
    Ok(meter.finish())
}

/// Stages the removal of each row that the last backup lacks. Gives the numbers of current values and of kept versions.
fn remove_others(job: &Job, feed: &Feed<Http>) -> Result<(u64, u64)> {
    let (backups, mut places) = (job.chain.backups(), job.chain.places(&job.options.prefix));
    // One that is read only for its values goes into an empty prefix, or one that has just that backup.
    places.retain(|_| job.chain.last().has_listing());
    if let Some(last_whole) = backups.iter().rposition(|backup| !backup.has_any(Listed::Changes)) {
        places.retain(|place| place.backup == last_whole);
    }
    let mut all = (0, 0);
    for places in places.chunk_by(|one, next| one.backup == next.backup) {
        let counts = for_each(job.jobs, places, |&place| retrying(|| remove_within(job, feed, place)))?;
        all = counts.into_iter().fold(all, |sum, counts| (sum.0 + counts.0, sum.1 + counts.1));
    }
    Ok(all)
}

fn remove_within(job: &Job, feed: &Feed<Http>, place: Place) -> Result<(u64, u64)> {
    let (mut pending, mut removed) = (Vec::new(), (0, 0));
    let mut stage = |key, order: Option<_>, row: Option<Row>| {
        *if order.is_none() { &mut removed.0 } else { &mut removed.1 } += u64::from(row.is_none());
        pending.push(StagedRow { key, order, row, content: None });
        if pending.len() < MAX_ROWS { Ok(()) } else { rows::stage_all(feed, &std::mem::take(&mut pending)) }
    };
    if job.chain.lists_only_changes(place) {
        job.chain.each_deleted(place, |key| job.names.key(&key).map_or(Ok(()), |key| stage(key, None, None)))?;
    } else {
        let span = job.chain.span(place);
        let mut walks = [Walk::new(job.chain.lines_from(place))?, job.chain.last().walk_versions(span)?];
        rows::each_row(feed, &job.names.span(span), |ListedRow { key, order, row, .. }| {
            let original = job.names.original(&key.name());
            let name = order.map_or_else(|| original.clone(), |order| kept_name(&original, &order.to_string()));
            let walk = &mut walks[usize::from(order.is_some())];
            check_none_before(job, walk, Some(&name))?;
            let Some(line) = walk.line_of(&name)? else { return stage(key, order, None) };
            ensure!(line.version == Some(row.version.to_string()), lacks(&line));
            // Its source names a null version once a newer one is destroyed, and doesn't save it again.
            match line.is_named().filter(|&is_named| is_named != row.is_named) {
                Some(is_named) => stage(key, order, Some(Row { is_named, ..row })),
                None => Ok(()),
            }
        })?;
        walks.iter_mut().try_for_each(|walk| check_none_before(job, walk, None))?;
    }
    rows::stage_all(feed, &pending).map(|()| removed)
}

/// The prefix must have every row that the last backup lists.
fn check_none_before(job: &Job, walk: &mut Walk, name: Option<&str>) -> Result<()> {
    while let Some(line) = walk.next_before(name)? {
        ensure!(job.names.key(&line.client_key()).is_none(), lacks(&line));
    }
    Ok(())
}

fn lacks(line: &Line) -> String {
    format!("neither the cluster nor these backups have a value of {:?}; name the whole chain", line.client_key())
}
