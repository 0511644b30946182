//! What a restore has left undone. Once it has done the rest, it names each kind, and fails for any that no option accepts.

use anyhow::{Result, ensure};
use oncekv_command::output::{counted, warn};
use std::{collections::BTreeMap, sync::Mutex};

const MOST_NAMED: usize = 1000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Omission {
    AccessKeys,
    AccessKeysBesideOthers,
    RulesWithoutRight,
    /// It counts prefixes.
    Rules,
    UnconfirmedRules,
    OvertakenRules,
    Buckets,
    VersionsWithoutRight,
    VersionsBehindValues,
    /// The cluster has later ones of the same backup, so it has had these too, and has destroyed them.
    VersionsBeneathOthers,
    Destructions,
    /// It counts versions that the backup lacks, and that may be clients'.
    Doubts,
    Revocations,
    /// It counts values whose lives a node of release 0.5.0 counts from their given dates, and not from their puts.
    Lives,
}

#[derive(Default)]
pub struct Omissions {
    counts: Mutex<BTreeMap<Omission, u64>>,
    doubted: Mutex<Vec<String>>,
}

impl Omission {
    fn describe(self, count: u64) -> String {
        let (noun, reason) = match self {
            Self::AccessKeys => ("access key", "that needs an admin key"),
            Self::AccessKeysBesideOthers => {
                ("access key", "this cluster has had stored keys, or takes none; see --access-keys")
            }
            Self::RulesWithoutRight => ("rule", "that needs an admin key"),
            Self::Rules => ("rule", "this cluster has rules or values of its own there"),
            Self::UnconfirmedRules => ("rule", "the backup was made between `recover` and `rule confirm`"),
            Self::OvertakenRules => ("rule", "somebody has changed a rule or made a bucket meanwhile; run it again"),
            Self::Buckets => ("bucket", "that needs a read-write key with no prefix"),
            Self::VersionsWithoutRight => ("kept version", "that needs an owner's key, and format 5"),
            Self::VersionsBehindValues => ("kept version", "their keys have values that must stay"),
            Self::VersionsBeneathOthers => ("kept version", "the cluster has later ones; --into brings them back"),
            Self::Revocations => ("revocation", "a restore makes none; see `oncekv key revoke`"),
            Self::Lives => {
                let values = counted(count, "value");
                return format!("A node of release 0.5.0 would expire {values} early; upgrade it, and run this again");
            }
            Self::Doubts => {
                let versions = counted(count, "version");
                return format!("Kept {versions} that the backup lacks, as a client may have put such in format 5");
            }
            Self::Destructions => {
                let versions = counted(count, "version");
                return format!("Kept {versions} that the backup no longer has, as destroying needs an owner's key");
            }
        };
        format!("Left out {}, as {reason}", counted(count, noun))
    }
}

impl Omissions {
    pub fn add(&self, omission: Omission, count: u64) {
        if count > 0 {
            *self.counts.lock().expect("nothing panics under this lock").entry(omission).or_default() += count;
        }
    }

    /// For a version, by its name.
    pub fn doubt(&self, name: String) {
        self.add(Omission::Doubts, 1);
        let mut doubted = self.doubted.lock().expect("nothing panics under this lock");
        if doubted.len() < MOST_NAMED {
            doubted.push(name);
        }
    }

    pub fn has(&self, omission: Omission) -> bool {
        self.counts.lock().expect("nothing panics under this lock").contains_key(&omission)
    }

    pub fn report(&self, is_accepted: impl Fn(Omission) -> bool) -> Result<()> {
        for name in self.doubted.lock().expect("nothing panics under this lock").iter() {
            warn(format_args!("{name} stays; destroy it if it came from the source"));
        }
        let all = self.counts.lock().expect("nothing panics under this lock");
        all.iter().for_each(|(omission, &count)| warn(omission.describe(count)));
        ensure!(all.keys().copied().all(is_accepted), "not all was restored; mend that, or accept it with --partial");
        Ok(())
    }
}
