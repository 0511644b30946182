//! What a restore has left undone. Once it has done the rest, it names each kind, and fails for any that no option accepts.

use anyhow::{Result, ensure};
use oncekv_command::output::{counted, warn};
use std::{collections::BTreeMap, sync::Mutex};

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
    BucketSettings,
    VersionsWithoutRight,
    VersionsOfOtherKeys,
    UnreadableVersions,
    Revocations,
}

#[derive(Default)]
pub struct Omissions {
    counts: Mutex<BTreeMap<Omission, u64>>,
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
            Self::BucketSettings => ("bucket", "this cluster has one of its own with that name, and other settings"),
            Self::VersionsWithoutRight => ("kept version", "that needs an owner's key, and `finish-upgrade`"),
            Self::VersionsOfOtherKeys => ("kept version", "their keys are in use here; --into brings them back"),
            Self::UnreadableVersions => ("kept version", "they are here and can't be read; --into brings them back"),
            Self::Revocations => ("revocation", "a restore makes none; see `oncekv key revoke`"),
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

    pub fn are_all(&self, is_such: impl Fn(Omission) -> bool) -> bool {
        self.counts.lock().expect("nothing panics under this lock").keys().copied().all(is_such)
    }

    pub fn report(&self, is_accepted: impl Fn(Omission) -> bool) -> Result<()> {
        let all = self.counts.lock().expect("nothing panics under this lock");
        all.iter().for_each(|(omission, &count)| warn(omission.describe(count)));
        ensure!(all.keys().copied().all(is_accepted), "not all was restored; fix that, or accept it with --partial");
        Ok(())
    }
}
