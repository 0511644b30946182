# Open finds

The round's third checks showed each of these on real processes, with a control that passed. None has a fix or a test yet.

## A running mirror never follows a lifted expiry, and its target goes on deleting every key (b6dc3840)

**How bad:** the second site loses all current values of the prefix. Plain use: no fault, and nobody touches the target. It is not silent (conflicts are counted), but it never heals.
The values stay there as kept versions, for the old `for`. After an unplanned switch they get 404, and the old rule goes on.

**Promise:** MI2, MI6 (copies rules), VE1. docs/mirror.md: an expired key is a conflict "until the target's rules change".

**What:** `trash/` has `--expire 10s --for 30d`, with steady puts. The operator runs `rule remove trash/`, or sets `--expire 1d --for 7d`: any change that lengthens
the values' life and keeps fewer versions. 95 s later the target still has the old rule, and lacks 552 of 552 keys. The 10 s only saves time: any prefix whose keys fall due all the time will do.

**Cause:** a circular wait in `backup/src/mirror/records.rs`, `has_own_data`. The change is `is_harsher` (for versions), so it waits until `lag_seconds < waited`.
Meanwhile the old rule expires a key at the target. `Memory::note_expired` then leaves its pass unsettled, so the lag grows as fast as `waited`. After 60 s those keys are
conflicts, and `conflicts > 0` withholds the rule for good. They end only when the target's rules change.
A fix might copy the milder half of a rule at once, or not count such keys in `has_own_data`.
Seen once in the fuzzer: the first `--once --overwrite` also failed with those conflicts.

The wait is new: 0.5.0 copies the rule, and lacks 64 of 518 keys by its known bug.

## Under suspension, a mirrored delete erases a null version that the source keeps (b877b810, b6dc3840 and 0.5.0)

**How bad:** lost version at the target, low to medium. No conflict is counted. The first way is plain use with a running mirror, and nobody touches the target.

**Promise:** MI2. docs/mirror.md: the mirror destroys the versions "that the source no longer has".

1. Both sites have [mistake, marker, first(null)]. The source suspends the bucket, and then destroys `mistake`: [marker, first]. The target loses `first`.
2. Both have [named, first(null)], and only the target is suspended. The source deletes the key: [marker, named, first]. The target gets [marker, named], and `--once` exits 0. (Not run on 0.5.0.)

**Cause:** `node/src/writes/mirror.rs`: a mirrored delete doesn't say whether the source made a null marker, or any. So it goes by the target's rule, and takes the null id.
357dcbc6's `keeps_own_null_version` spares no mirrored version. If a mirrored delete always spared a kept null version, the comparison would still destroy those that the source lacks.

## After an orderly switch, a null version that a client replaced stays at the first site (b877b810; new in 357dcbc6)

**How bad:** an erased value stays readable, low to medium. Plain use, no fault. `--once` and `--once --overwrite` exit 0 with no conflict.

**Promise:** MI2, the sites are equal. docs/purge.md's and mirror.md's way to erase a value at both sites ("run it at both, once `--once` has succeeded") can't take it, as it is a kept version.

**What:** east puts `secret` before versioning, enables that, puts `named`, and suspends it. Both sites have [named, secret]. They switch. A put at west replaces the null version,
as in S3: [new, named]. East ends with [new, named, secret]. So it goes for each key with a kept null version from before the switch, and by the code for deletes too.

**Cause:** `node/src/writes/mirror.rs`, `keeps_own_null_version`, takes any version with no `mirrored` mark for the target's own, even one that had reached the other site.
The later comparison destroys such a version only if the source has a tombstone. `replicas/versions.rs` leaves one in `erase`, but not for `keeping.erases` in `extend_history`.
A tombstone there would mend it, and keep the fix.
