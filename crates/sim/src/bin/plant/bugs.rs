//! The bugs. Each is a substitution in the product's source.

pub struct Bug {
    pub name: &'static str,
    /// A file, text that it has exactly once, and what replaces that.
    pub edit: (&'static str, &'static str, &'static str),
}

pub const BUGS: [Bug; 92] = [
    Bug {
        name: "broken-call-counts-as-unsent",
        edit: (
            "crates/calls/src/client/table.rs",
            "(Stage::Sent(_), None) => Some(Failure::Broken(",
            "(Stage::Sent(_), None) => Some(Failure::NotTaken(",
        ),
    },
    Bug {
        name: "batch-leaves-out-the-rest-of-a-blob",
        edit: ("crates/storage/src/log/layout.rs", "runs.extend(rest);", "drop(rest);"),
    },
    Bug {
        name: "unsynced-leader-counts-itself",
        edit: (
            "crates/replication/src/followers.rs",
            "node != raft.node() && self.has_acknowledged(",
            "node == raft.node() || self.has_acknowledged(",
        ),
    },
    Bug {
        name: "away-drive-counts-as-whole",
        edit: (
            "crates/node/src/env/store.rs",
            "self.unlisted_bytes() > 0 ||",
            "self.unlisted_bytes() > self.away_bytes() ||",
        ),
    },
    Bug {
        name: "away-drive-counts-as-damage",
        edit: (
            "crates/storage/src/read/assembly.rs",
            "Err(DiskError::Away(_)) =>",
            "Err(DiskError::Away(cause)) if cause == \"never\" =>",
        ),
    },
    Bug {
        name: "failed-cold-write-moves-pointers",
        edit: (
            "crates/storage/src/cold/write.rs",
            "if let Err(error) = result {",
            "if let Err(error @ crate::disk::DiskError::Full) = result {",
        ),
    },
    Bug {
        name: "lost-drive-counts-as-whole",
        edit: (
            "crates/storage/src/cold/drives.rs",
            "(DriveState::Away | DriveState::Lost, totals) => totals.live,",
            "(DriveState::Away, totals) => totals.live, (DriveState::Lost, _) => 0,",
        ),
    },
    Bug {
        name: "lost-drive-is-not-repaired",
        edit: ("crates/storage/src/cold/losses.rs", "lost.contains(&drive) ||", "lost.contains(&drive) &&"),
    },
    Bug {
        name: "replaced-drive-is-forgotten-before-its-repair",
        edit: ("crates/storage/src/cold/drives.rs", "totals.live + totals.busy == 0 &&", "totals.busy == 0 &&"),
    },
    Bug {
        name: "failing-drive-is-never-given-up",
        edit: ("crates/storage/src/cold/lapses.rs", "self.count += 1;", "self.count = 1;"),
    },
    Bug {
        name: "salvage-removes-cold-files",
        edit: (
            "crates/storage/src/store/drives.rs",
            "self.is_mending() || self.keeps_unlisted() ||",
            "self.is_mending() ||",
        ),
    },
    Bug {
        name: "moved-value-goes-before-its-new-name-has-come",
        edit: ("crates/node/src/upkeep/retained.rs", "if held < stamp &&", "if false && held < stamp &&"),
    },
    Bug {
        name: "copy-retains-no-moved-value",
        edit: (
            "crates/node/src/recovery/moved_away.rs",
            "!waiting.contains(key));",
            "!waiting.contains(key) && false);",
        ),
    },
    Bug {
        name: "purge-follows-only-the-last-move",
        edit: ("crates/placement/src/purge.rs", "while !wanted.is_empty() {", "while moves.rounds.is_empty() {"),
    },
    Bug {
        name: "excused-voter-confirms-an-old-witness",
        edit: ("crates/node/src/recovery/successors.rs", ".filter(|_| has_stayed)", ".filter(|_| has_stayed || true)"),
    },
    Bug {
        name: "copied-order-is-forgotten",
        edit: (
            "crates/types/src/stamps.rs",
            "if order > self.order() {",
            "if order > self.order() && order < self.last {",
        ),
    },
    Bug {
        name: "install-passes-over-staged-rows",
        edit: (
            "crates/node/src/writes/install.rs",
            "view.changed_after(&part, after)",
            "view.changed_after(&part, Stamp(after.0 + (2000 << 16)))",
        ),
    },
    Bug {
        name: "repair-fills-the-index",
        edit: ("crates/storage/src/store/index_room.rs", "Span::system().contains(key)", "Span::all().contains(key)"),
    },
    Bug {
        name: "walks-pass-removed-rows-again",
        edit: ("crates/storage/src/index/gaps.rs", "MOST_NOTED_GAPS: usize = 4096;", "MOST_NOTED_GAPS: usize = 0;"),
    },
    Bug {
        name: "prefix-purge-spares-every-other-scan",
        edit: ("crates/storage/src/garbage/pins.rs", "|| holds_suspect(*id))", "&& holds_suspect(*id))"),
    },
    Bug {
        name: "copy-seals-a-round-with-a-part-behind",
        edit: ("crates/copy/src/rounds.rs", "if !is_intact || !is_whole {", "if !is_intact {"),
    },
    Bug {
        name: "copy-takes-batches",
        edit: (
            "crates/node/src/writes/copies.rs",
            "is_such(&clause.key)",
            "is_such(&clause.key) && is_such(&command.key)",
        ),
    },
    Bug {
        name: "write-under-old-rules",
        edit: (
            "crates/node/src/replicas/replica.rs",
            "env.rules.suffice_for(self.stamps().rules) &&",
            "env.rules.serial() < u64::MAX ||",
        ),
    },
    Bug {
        name: "shared-blob-dies-with-any-owner",
        edit: ("crates/storage/src/items.rs", "Some(_) => self.garbage.add_owner(extent),", "Some(_) => {}"),
    },
    Bug {
        name: "point-outlives-horizon",
        edit: ("crates/types/src/points.rs", "horizon <= stamp)", "horizon <= stamp.max(range.last))"),
    },
    Bug {
        name: "point-outlives-recovery",
        edit: ("crates/types/src/points.rs", "*self == Self::NOW", "ranges.iter().any(|range| range.era > 0)"),
    },
    Bug {
        name: "point-has-first-stamp-for-merged-range",
        edit: (
            "crates/types/src/points.rs",
            "parts.push((span.from(key), *stamp));",
            "parts.push((span.from(key), parts[0].1.max(*stamp)));",
        ),
    },
    Bug {
        name: "changes-miss-frozen-tombstones",
        edit: ("crates/storage/src/index/changed.rs", "[&self.fresh, &self.frozen]", "[&self.fresh]"),
    },
    Bug {
        name: "replace-manifest-without-flag",
        edit: (
            "crates/node/src/replicas/dirty.rs",
            "None => BundleName::of_item(old?),",
            "None => BundleName::of_item(old?).filter(|_| new.is_none()),",
        ),
    },
    Bug {
        name: "put-passes-over-tombstone",
        edit: (
            "crates/node/src/replicas/write.rs",
            "None => self.take_tombstone(key)?,",
            "None => self.take_tombstone(key)?.filter(|_| false),",
        ),
    },
    Bug {
        name: "kept-version-frees-its-base",
        edit: ("crates/storage/src/items.rs", "if lent.is_shared {", "if false {"),
    },
    Bug {
        name: "copy-misses-kept-versions",
        edit: (
            "crates/node/src/replicas/changes.rs",
            "self.kept_from.min(Stamp::at(time.cluster))",
            "Stamp::at(time.cluster)",
        ),
    },
    Bug {
        name: "move-keeps-no-version",
        edit: (
            "crates/node/src/replicas/batches.rs",
            "clause.keep.filter(|_| intent.aim.changes())",
            "clause.keep.filter(|_| intent.aim.changes() && intent.aim != Aim::Give)",
        ),
    },
    Bug {
        name: "prefix-delete-keeps-no-version",
        edit: ("crates/node/src/writes/spans.rs", "keep: env.keep(&step.start)", "keep: None"),
    },
    Bug {
        name: "erasure-brings-nothing-back",
        edit: ("crates/node/src/replicas/versions.rs", "found == *key || (was_marker", "found == *key || (!was_marker"),
    },
    Bug {
        name: "merge-forgets-horizon",
        edit: ("crates/types/src/stamps.rs", "horizon: self.horizon.max(other.horizon),", "horizon: self.horizon,"),
    },
    Bug {
        name: "copy-keeps-outdated-tombstone",
        edit: ("crates/node/src/replicas/copies.rs", "take(store, key, |_| true)", "take(store, key, |_| false)"),
    },
    Bug {
        name: "acknowledge-before-sync",
        edit: (
            "crates/replication/src/outbox.rs",
            "self.last_lsn } else { self.ballot_lsn }",
            "self.ballot_lsn } else { self.ballot_lsn }",
        ),
    },
    Bug {
        name: "read-without-quorum",
        edit: ("crates/replication/src/read.rs", "range.has_quorum(agrees)", "true || range.has_quorum(agrees)"),
    },
    Bug {
        name: "move-pointer-blindly",
        edit: (
            "crates/storage/src/items.rs",
            "let Some(old) = self.unchanged(from)? else {",
            "let newer = self.index.view().item(&from.key)?;
            let from = &newer.as_ref().map_or(from.clone(), |newer| newer.locate(&from.key));
            let Some(old) = newer else {",
        ),
    },
    Bug {
        name: "free-a-shared-block",
        edit: (
            "crates/storage/src/space/holes.rs",
            "next.max(padded(offset + len))",
            "next.max((offset + len) / BLOCK * BLOCK)",
        ),
    },
    Bug {
        name: "free-before-checkpoint",
        edit: (
            "crates/storage/src/garbage/mod.rs",
            "space: &mut Space) {",
            "space: &mut Space) {
                self.buried_bytes = 0;
                self.unread.push_back((JobId(0), std::mem::take(&mut self.buried)));",
        ),
    },
    Bug {
        name: "checkpoint-forgets-annex",
        edit: (
            "crates/storage/src/log/mod.rs",
            "Some(header.end_bytes()) }).collect()",
            "Some(header.end_bytes()) }).take(0).collect()",
        ),
    },
    Bug {
        name: "header-in-an-unnamed-annex",
        edit: ("crates/storage/src/log/annexes.rs", "== Some(&Stage::NamedTwice)", "!= Some(&Stage::NamedOnce)"),
    },
    Bug {
        name: "trust-a-torn-batch",
        edit: (
            "crates/storage/src/log/replay.rs",
            "batch.number > synced && !sync_values(disk, &batch, last.salt)?",
            "batch.number > synced && still_needed.is_empty() && !sync_values(disk, &batch, last.salt)?",
        ),
    },
    Bug {
        name: "replay-with-the-wrong-seed",
        edit: ("crates/storage/src/log/replay.rs", "BlobHash::of(seed, ", "BlobHash::of(seed | 2, "),
    },
    Bug {
        name: "vote-from-old-disk",
        edit: (
            "crates/replication/src/trust.rs",
            "match ballot.cleared == epoch",
            "match ballot.cleared == epoch || ballot.term.0 > 1",
        ),
    },
    Bug {
        name: "no-fence",
        edit: (
            "crates/replication/src/group/mod.rs",
            "epoch);\n        if trust.is_in_doubt() {",
            "Epoch(1));\n        if ballot.parked.is_some() {",
        ),
    },
    Bug {
        name: "empty-without-gap",
        edit: ("crates/replication/src/ballot.rs", "self.emptied = Some(true);", "self.emptied = None;"),
    },
    Bug {
        name: "trust-a-sole-voter",
        edit: (
            "crates/replication/src/inquiry.rs",
            "self.is_alone() && !self.is_unopposed",
            "false && self.is_unopposed",
        ),
    },
    Bug { name: "revive-given-up-range", edit: ("crates/node/src/core.rs", "replicas.unconfirm_all();", "") },
    Bug {
        name: "take-silence-for-permission",
        edit: ("crates/node/src/recovery/rejoin.rs", "was_away_briefly || still_exists", "true || still_exists"),
    },
    Bug {
        name: "read-past-the-fence",
        edit: ("crates/replication/src/read.rs", "!is_fenced(state)", "true || !is_fenced(state)"),
    },
    Bug {
        name: "scan-at-different-moments",
        edit: ("crates/node/src/scans/cutter.rs", "if confirmed.is_none() {", "if cover.gap().is_some() {"),
    },
    Bug {
        name: "scan-under-deposed-leader",
        edit: ("crates/node/src/scans/claims.rs", "while !open.is_empty() {", "while false {"),
    },
    Bug {
        name: "free-the-base",
        edit: (
            "crates/storage/src/items.rs",
            ".map(|base| kept(base).unwrap_or_default())",
            ".map(|_| Slot::default())",
        ),
    },
    Bug {
        name: "apply-delta-without-base",
        edit: (
            "crates/node/src/replicas/decide.rs",
            "old_item.map(Item::base_version) != Some(base.blob.version)",
            "false && base.expanded_bytes.is_some()",
        ),
    },
    Bug {
        name: "apply-edit-to-any-version",
        edit: ("crates/node/src/replicas/decide.rs", "edit.from != current", "false && edit.from != current"),
    },
    Bug {
        name: "patch-a-put-onto-any-base",
        edit: ("crates/node/src/writes/editor.rs", "!item.is_base_of(put, edits.bytes())", "put.digest == 0"),
    },
    Bug {
        name: "patched-put-keeps-attributes",
        edit: (
            "crates/node/src/writes/editor.rs",
            "stored.attributes = put.attributes.clone()",
            "_ = (&mut stored, put)",
        ),
    },
    Bug {
        name: "round-forgets-an-edit",
        edit: (
            "crates/node/src/writes/editor.rs",
            "let item = item.extended(asked.write.version, &extension);",
            "let item = Item { version: asked.write.version, ..item.clone() };",
        ),
    },
    Bug {
        name: "ship-no-base",
        edit: (
            "crates/node/src/replicas/intents.rs",
            "record.locate_version(key, version)",
            "Some(record.locate(key)).filter(|own| own.version == version)",
        ),
    },
    Bug {
        name: "delta-before-its-base-has-spread",
        edit: ("crates/node/src/writes/spread.rs", "own.has_spread(base", "true || own.has_spread(base"),
    },
    Bug {
        name: "merge-by-the-clock",
        edit: ("crates/node/src/replicas/remains.rs", "own.as_of.zip(as_of)", "own.as_of.zip(as_of).filter(|_| false)"),
    },
    Bug {
        name: "recover-drops-a-key",
        edit: (
            "crates/node/src/replicas/force.rs",
            "for key in store.needing_repair(span, usize::MAX)? {",
            "let first = store.view().items(span).flatten().next();
            first.into_iter().try_for_each(|(key, record)| store.delete(&key, &record))?;
            for key in store.needing_repair(span, usize::MAX)? {",
        ),
    },
    Bug {
        name: "fill-gives-up-on-absent-values",
        edit: (
            "crates/node/src/recovery/fill.rs",
            "has_heard_all && proves_loss(&range, &asked)",
            "unfound > 0 || proves_loss(&range, &asked)",
        ),
    },
    Bug {
        name: "verify-only-values",
        edit: ("crates/node/src/checks.rs", "env.store.request_checkup()", "env.store.checked_up()"),
    },
    Bug {
        name: "verify-without-checkpoint",
        edit: (
            "crates/storage/src/checkup.rs",
            "AwaitCheckpoint(checkpoints.request())",
            "AwaitCheckpoint(checkpoints.last().number)",
        ),
    },
    Bug {
        name: "trust-open-handles",
        edit: ("crates/storage/src/checkup.rs", "=> Job::Relink,", "=> Job::Warm(Vec::new()),"),
    },
    Bug {
        name: "verify-cached-index",
        edit: ("crates/storage/src/checkup.rs", "=> Job::Scrub { below },", "=> Job::Relink,"),
    },
    Bug {
        name: "trust-salvaged-keys",
        edit: ("crates/node/src/replicas/salvage.rs", "replicas.await_copy(env, range);", ""),
    },
    Bug {
        name: "overlook-a-changed-key",
        edit: ("crates/node/src/replicas/changes.rs", "index > since.index &&", "index > since.index + 1 &&"),
    },
    Bug {
        name: "take-a-change-from-before-a-pause",
        edit: ("crates/node/src/env/clock.rs", "self.back_at = self.moment.max(", "_ = self.moment.max("),
    },
    Bug {
        name: "propose-an-expired-change",
        edit: ("crates/node/src/writes/preconditions.rs", "expiry < env.clock.time()", "expiry.0 == 0"),
    },
    Bug {
        name: "overlook-small-leaps",
        edit: ("crates/node/src/env/clock.rs", "if self.leaps > LONGEST_PAUSE {", "if leap > LONGEST_PAUSE {"),
    },
    Bug {
        name: "call-a-late-deletion-unapplied",
        edit: ("crates/service/src/request.rs", "if self.may_change() {", "if matches!(self, Self::Write(_)) {"),
    },
    Bug {
        name: "flush-past-a-guard",
        edit: (
            "crates/node/src/writes/admission.rs",
            "before != unflushed",
            "before.generation != unflushed.generation",
        ),
    },
    Bug {
        name: "collect-under-a-reader",
        edit: ("crates/large/src/keep_alive.rs", "let mut wait = FIRST_AFTER;", "let mut wait = FIRST_AFTER * 100;"),
    },
    Bug { name: "revoke-without-waiting", edit: ("crates/access/src/access.rs", "self.keys.settle().await?;", "") },
    Bug {
        name: "token-outlives-its-key",
        edit: ("crates/access/src/tokens.rs", "Some(self.into()), ..key }", "Some(self.into()), holder: None, ..key }"),
    },
    Bug {
        name: "delete-a-bucket-without-waiting",
        edit: ("crates/s3/src/catalog/mod.rs", "self.settle().await?;", ""),
    },
    Bug {
        name: "forget-a-refusal",
        edit: ("crates/s3/src/once/refusals.rs", "if is_open && is_kept", "if false && is_open && is_kept"),
    },
    Bug {
        name: "get-ignores-intent",
        edit: (
            "crates/node/src/reads.rs",
            "if let Some(holder) = locks::changer(cx, &key)? {",
            "if let Some(holder) = locks::changer(cx, &key)?.filter(|_| false) {",
        ),
    },
    Bug {
        name: "scan-ignores-decision",
        edit: ("crates/node/src/scans/batches.rs", "committed.contains(", "false && committed.contains("),
    },
    Bug {
        name: "overlook-a-lone-intent",
        edit: (
            "crates/node/src/replicas/intents.rs",
            "if replica.stamps.intents == 0 {",
            "if replica.stamps.intents <= 1 {",
        ),
    },
    Bug {
        name: "batch-ignores-lock",
        edit: (
            "crates/node/src/replicas/batches.rs",
            "intent.holder.batch != batch",
            "false && intent.holder.batch != batch",
        ),
    },
    Bug {
        name: "batch-ignores-changed-source",
        edit: ("crates/node/src/replicas/batches.rs", "old.version != read", "false && old.version != read"),
    },
    Bug {
        name: "rule-out-running-batch",
        edit: (
            "crates/node/src/writes/batches/rulings.rs",
            "running.contains(&holder.batch)",
            "false && running.contains(&holder.batch)",
        ),
    },
    Bug {
        name: "prefix-delete-ignores-lock",
        edit: ("crates/node/src/replicas/intents.rs", "Ok(replica.stamps.intents > 0 &&", "Ok(false &&"),
    },
    Bug {
        name: "erase-decision-early",
        edit: (
            "crates/node/src/writes/batches/resolve.rs",
            "everywhere(cx, router, &holder, true, spans).await?;",
            "drop(spans);",
        ),
    },
    Bug {
        name: "split-forgets-intents",
        edit: ("crates/node/src/replicas/split.rs", "intents: upper_intents,", "intents: 0,"),
    },
    Bug {
        name: "move-frees-blocks",
        edit: ("crates/storage/src/items.rs", "|&extent| self.garbage.add_owner(extent)", "|_| {}"),
    },
];
