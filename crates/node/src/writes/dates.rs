//! Dates a leader's puts, each after the last of its key, though that one may not have applied yet or may be deleted already.

use crate::{env::Env, replicas::Replicas};
use oncekv_storage::Result;
use oncekv_types::{Key, Moment, Replaced, checksum};
use rustc_hash::FxHashMap;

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
    since: Moment,
}

/// A put that has its date. Hand it back once it is decided.
pub struct Dated {
    name: u64,
    last_unix_ms: u64,
    pub unix_ms: u64,
    /// Its place in line, which is not before that of a put that was dated earlier.
    pub since: Moment,
}

impl Dates {
    pub fn begin(&mut self, replicas: &Replicas, env: &mut Env, key: &Key, since: Moment) -> Result<Dated> {
        let (today, name) = (env.today(), checksum(key.raw()));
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
        let inherited = replicas.owner(key).into_iter().flat_map(|replica| replica.inherited_dates(key));
        let inherited = inherited.map(|unix_ms| Replaced::Dated { unix_ms });
        let recent = self.recent.entry(name).or_default();
        let last = if recent.unix_ms > 0 { Replaced::Dated { unix_ms: recent.unix_ms } } else { Replaced::Nothing };
        let since = if recent.under_way > 0 { since.max(recent.since) } else { since };
        let unix_ms = inherited.fold(stored.max(deleted).max(last), Replaced::max).next_unix_ms(earliest_unix_ms);
        let before = std::mem::replace(recent, Recent { under_way: recent.under_way + 1, unix_ms, since });
        Ok(Dated { name, last_unix_ms: before.unix_ms, unix_ms, since })
    }

    /// A put that changed nothing gives its date back.
    pub fn end(&mut self, dated: Dated, may_be_stored: bool) {
        let recent = self.recent.get_mut(&dated.name).expect("it is under way");
        recent.under_way -= 1;
        if !may_be_stored && recent.under_way == 0 && recent.unix_ms == dated.unix_ms {
            recent.unix_ms = dated.last_unix_ms;
        }
    }
}
