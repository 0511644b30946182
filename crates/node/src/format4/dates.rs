//! In format 4 a leader dates a put before it queues, and so must allow for a last one of its key that has yet to apply, or
//! is deleted already. The date's [milliseconds](SHARED_MS) say what it replaced.

use super::past_dates::Today;
use crate::{
    cx::Cx,
    env::Env,
    replicas::{Replica, Replicas},
    task::{Fail, Served, Shared},
};
use oncekv_replication::Command;
use oncekv_storage::Result;
use oncekv_types::{Error, Format, Item, Key, MOST_AHEAD_S, Outcome, SHARED_MS, Version, checksum};
use oncekv_wire::Refusal;
use rustc_hash::FxHashMap;

/// What a leader knows of the value that a write replaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Replaced {
    Nothing,
    /// If there is one, it was not written lately.
    Unknown,
    Dated {
        unix_ms: u64,
    },
}

impl Replaced {
    fn of(item: Option<&Item>) -> Self {
        item.map_or(Self::Nothing, |item| Self::Dated { unix_ms: item.modified_unix_ms })
    }

    /// The time for a write that is made now. It is in the present second, unless the replaced one is ahead of that.
    fn next_unix_ms(self, now_unix_ms: u64) -> u64 {
        let second = now_unix_ms / 1000;
        match self {
            Self::Nothing => now_unix_ms & !1,
            Self::Dated { unix_ms } if (second..second + MOST_AHEAD_S).contains(&(unix_ms / 1000)) => {
                unix_ms / 1000 * 1000 + SHARED_MS
            }
            Self::Unknown | Self::Dated { .. } => second * 1000 + ((now_unix_ms % 1000) | 1).min(SHARED_MS - 2),
        }
    }
}

/// `None` from format 5 on.
pub fn date_edit(env: &Env, item: &Item) -> Option<u64> {
    (env.formats.active() < Format::FIFTH).then(|| Replaced::of(Some(item)).next_unix_ms(env.today_unix_ms()))
}

/// The same for a put.
pub async fn date_put(cx: &Cx, dates: &Shared<Dates>, key: &Key) -> Served<Option<Dated>> {
    if cx.env(|env| env.formats.active() >= Format::FIFTH) {
        return Ok(None);
    }
    if cx.env(|env| env.past_dates.may_be_ahead_on_disk(Today::of(env))) {
        Box::pin(cx.unless_stalled(cx.warm([key]))).await.map_err(|_| cx.elsewhere(key))??;
    }
    Ok(Some(cx.with(|replicas, env| dates.with(|dates| dates.begin(replicas, env, key)))?))
}

/// The key and the date of the value that it would store.
pub(super) fn date_in(command: &Command) -> Option<(&Key, u64)> {
    let Command::Write(write) = command else { return None };
    Some((&write.key, write.extension().map(|it| it.unix_ms).or_else(|| Some(write.put()?.date?.unix_ms))?))
}

/// The dates that earlier leaders gave the key in entries that it has yet to apply. Those may have been acknowledged.
fn inherited_dates(replica: &Replica, key: &Key) -> impl Iterator<Item = u64> {
    let group = replica.group();
    let unapplied = group.entries_after(group.applied().index);
    unapplied.take_while(|(position, _)| position.term < group.term()).filter_map(move |(position, command)| {
        let proposal = replica.decoded().get(position, command)?;
        date_in(&proposal.command).filter(|(written, _)| *written == key).map(|(_, unix_ms)| unix_ms)
    })
}

#[derive(Default)]
pub struct Dates {
    /// By a hash of the key. It has the puts that are under way, and those whose second has not passed.
    recent: FxHashMap<u64, Recent>,
    tidied_at_unix_s: u64,
}

#[derive(Default)]
struct Recent {
    under_way: u32,
    unix_ms: u64,
}

/// A put that has its date. Hand it back once it is decided.
pub struct Dated {
    name: u64,
    last_unix_ms: u64,
    pub unix_ms: u64,
}

impl Dates {
    fn begin(&mut self, replicas: &Replicas, env: &mut Env, key: &Key) -> Result<Dated> {
        let (today, name) = (Today::of(env), checksum(key.raw()));
        let second = today.unix_ms / 1000;
        if std::mem::replace(&mut self.tidied_at_unix_s, second) != second {
            self.recent.retain(|_, it| it.under_way > 0 || (second..=second + 1).contains(&(it.unix_ms / 1000)));
        }
        // It doesn't wait for the disk, and applying the put then needs no second look.
        let record = env.store.record_to_replace(key).transpose()?;
        let stored = record.map_or(Replaced::Unknown, |record| Replaced::of(record.as_deref().map(|it| &it.item)));
        let (deleted, earliest_unix_ms) = match stored {
            Replaced::Dated { .. } => (Replaced::Nothing, today.unix_ms),
            _ => env.past_dates.before(key, today),
        };
        let inherited = replicas.owner(key).into_iter().flat_map(|replica| inherited_dates(replica, key));
        let inherited = inherited.map(|unix_ms| Replaced::Dated { unix_ms });
        let recent = self.recent.entry(name).or_default();
        let last = if recent.unix_ms > 0 { Replaced::Dated { unix_ms: recent.unix_ms } } else { Replaced::Nothing };
        let unix_ms = inherited.fold(stored.max(deleted).max(last), Replaced::max).next_unix_ms(earliest_unix_ms);
        let before = std::mem::replace(recent, Recent { under_way: recent.under_way + 1, unix_ms });
        Ok(Dated { name, last_unix_ms: before.unix_ms, unix_ms })
    }

    /// A put that changed nothing gives its date back.
    pub fn end(&mut self, dated: Dated, version: Version, outcome: &Served<Outcome>) {
        let may_be_stored = match outcome {
            Ok(outcome) => matches!(outcome, Outcome::Stored { version: stored, .. } if *stored == version),
            Err(fail) => matches!(fail, Fail::Refused(Refusal::Failed(Error::OutcomeUnknown))),
        };
        let recent = self.recent.get_mut(&dated.name).expect("it is under way");
        recent.under_way -= 1;
        if !may_be_stored && recent.under_way == 0 && recent.unix_ms == dated.unix_ms {
            recent.unix_ms = dated.last_unix_ms;
        }
    }
}
