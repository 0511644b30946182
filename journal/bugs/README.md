# Bugs, by area

`cargo xtask bugs` writes this page. It goes by the words in each entry's name, so look in the related areas too.

## The project's own checks

- [`bench` reported no wrong answer with appends missing](bench-misses-lost-appends.md)
- [Four of 100,000 seeds failed](last-failing-seeds.md)
- [A test of the mirror waited for ever](mirror-test-hangs.md)
- [Simulated hosts never looked for a peer that had moved](simulated-hosts-missed-a-moved-peer.md)
- [The simulator took a version that a destruction had brought back for a loss](simulated-recovery-knew-no-destroyed-versions.md)
- [A simulated `recover` at the second site waited for hours](simulated-recovery-waits-for-front-ends.md)
- [The soak told only the first of its wrong answers, and excused too much](soak-hides-wrong-answers.md)
- [Strangers could test names of buckets](strangers-can-test-names-of-buckets.md)
- [A test of a slow retry stalled its own server](test-of-a-slow-retry-stalls-its-server.md)
- [Several checks excused more than the manual does, and some tests passed without running](test-tools-excused-too-much.md)

## Mirrors

- [An admin's `--once` didn't accept the rules of a running mirror](admin-s-run-beside-an-owner-s-mirror.md)
- [A waiting rule made a mirror destroy the target's own history](bridge-hides-the-targets-own-rule.md)
- [A busy move held up every key with the same bytes](busy-move-stalls-a-mirror.md)
- [A chain that went on at a second site restored no kept version](chain-across-switch-loses-versions.md)
- [A mirror sealed nothing while rules kept changing](changing-rules-stop-a-mirror.md)
- [After a switch of sites, running clients failed and advised a second promotion](clients-never-follow-a-switch.md)
- [A longer `for` made conflicts of versions that the target never had](false-conflicts-after-a-longer-for.md)
- [One fast clock at the target made the mirror's lag read 0](fast-clock-hides-the-mirrors-lag.md)
- [After a switch, a prefix's first rule never arrived](first-rule-after-a-switch-never-arrives.md)
- [A full target with many rules couldn't be promoted](full-target-cannot-be-promoted.md)
- [A full target never got the deletes that would make room](full-target-gets-no-deletes.md)
- [A mirror sends a large value to a full target again and again](full-target-is-sent-a-large-value-for-ever.md)
- [A full target gets no deletes once a rule has changed at the source](full-target-stalls-after-a-new-rule.md)
- [A lost site left moved documents with neither name](lost-site-leaves-moved-keys-nameless.md)
- [With many ranges, an idle mirror sent values again and again](many-ranges-make-an-idle-mirror-resend.md)
- [After `recover` of some ranges, each merge made a mirror diverge again](merge-after-recover-stops-a-mirror.md)
- [A mirror that began in an outage exited, or copied nothing](mirror-begins-in-an-outage.md)
- [A mirrored value had another id at the target](mirror-changes-ids.md)
- [A mirror doubled a null version where no rule was left](mirror-doubles-a-null-version-without-a-rule.md)
- [A switch or a drill doubled versions](mirror-doubles-versions.md)
- [A mirror lacked the keys that a longer rule had spared](mirror-drops-keys-of-longer-rule.md)
- [A mirror that was killed in its first copy kept deleted keys](mirror-first-copy-interrupted.md)
- [A mirror destroyed versions under a rule of its target's own that kept no more than the source's](mirror-frees-versions-under-the-targets-own-rule.md)
- [A mirror took its own rule for a conflict](mirror-keeps-an-old-rule.md)
- [A mirror's target kept the versions that its source had destroyed](mirror-keeps-destroyed-versions.md)
- [A healthy mirror had 20 of 100 kept versions](mirror-lacks-kept-versions.md)
- [A mirror's lag promised writes that the target lacked](mirror-lag-too-small.md)
- [After `recover` at a mirror's target or a standby, a large value stayed broken](mirror-leaves-a-large-value-broken.md)
- [A mirror never mends values that its target has lost](mirror-leaves-unreadable-values.md)
- [A mirror marked one date in a thousand as shared](mirror-marks-a-date-as-shared.md)
- [A mirror destroyed versions that the target's own rule kept](mirror-misses-the-targets-own-rule.md)
- [A standby kept a copy with no id once a mirror had replaced it](mirror-names-a-restored-copy.md)
- [A mirror named only one conflicting version](mirror-names-one-conflicting-version.md)
- [A mirror never followed a lifted expiry](mirror-never-follows-a-lifted-expiry.md)
- [A backup or a mirror of a mirror's target could have half of a batch](mirror-of-a-mirror-is-torn.md)
- [A mirror of edits took over twice its source's room](mirror-of-edits-takes-twice-the-room.md)
- [A mirror of a prefix overlooked a wider rule that deletes its copies](mirror-of-prefix-ignores-wider-expiry.md)
- [`mirror --once` succeeded without the rules](mirror-once-leaves-rules-behind.md)
- [A mirror's rules and buckets took no notice of the target's kept versions](mirror-overlooks-kept-versions.md)
- [`mirror --overwrite` took a last copy, and undid deletes, without listing them](mirror-overwrite-omits-losses.md)
- [A mirror's read showed text that edits had removed](mirror-read-shows-removed-text.md)
- [A mirror replaced its target's own null version](mirror-replaces-the-targets-own-null-version.md)
- [A mirror could skip a version that came back after a delete, and cut too many parts](mirror-skips-a-version-that-comes-back.md)
- [A failure in the middle of a part's split made false conflicts](mirror-split-half-noted.md)
- [A mirror stopped destroying versions](mirror-stops-destroying-versions.md)
- [A mirror stopped for good when the one node that it was told of died](mirror-stops-with-its-endpoint.md)
- [A mirror took over a rule that was set at its target](mirror-takes-over-the-targets-own-rule.md)
- [A mirror's write could stop a range, or every tenant's saves](mirror-write-past-a-values-limits.md)
- [A mirrored delete erased a null version that the source kept](mirrored-delete-erases-a-kept-null-version.md)
- [A mirrored lifecycle outlived its bucket](mirrored-lifecycle-outlives-its-bucket.md)
- [A mirrored rule deleted the target's own values](mirrored-rule-deletes-conflicts.md)
- [A mirror sealed nothing while buckets kept being created](new-buckets-keep-a-mirror-from-sealing.md)
- [While new history rules kept coming, a mirror finished no pass](new-rules-stall-a-mirror.md)
- [An old mirror destroyed a version after `--promote`](old-mirror-destroys-a-version-after-promote.md)
- [An old mirror set a rule after `--promote`](old-mirror-sets-rule-after-promote.md)
- [Two mirrors in opposite directions rewrite both sites' rules in every round](opposite-mirrors-rewrite-rules-for-ever.md)
- [`--promote` succeeded for an ended mirror, while another wrote the same keys](promote-of-an-ended-prefix.md)
- [A promoted target of a mirror had half of a batch, and documents with no name](promoted-mirror-is-no-state-of-its-source.md)
- [Switching back to a rebuilt site could erase the older history](rebuilt-site-takes-the-older-history.md)
- [`recover` lost a moved value unnamed, if the survivor applied the move only as its range was forced](recover-forces-a-move-s-target-before-its-source.md)
- [After `recover`, a mirror undid a restore](recover-has-the-mirror-undo-a-restore.md)
- [Settings that the target refused blocked its promotion for good](refused-settings-block-a-promotion.md)
- [An edited value that was renamed often stopped all overwrites at a mirror](renamed-edited-value-stalls-a-mirror.md)
- [A replaced null version stayed at the first site](replaced-null-version-stays-after-a-switch.md)
- [After a restore, the old mirror locks the site that has taken over](restore-lets-an-old-mirror-lock-the-site-in-use.md)
- [A waiting `mirror --resume` undid a later `--promote`](resume-undoes-a-later-promote.md)
- [A reverse mirror removed the first site's own rules](reverse-mirror-removes-own-rules.md)
- [After a rollback of its source, the mirror destroyed the last copies of versions](rollback-has-the-mirror-destroy-versions.md)
- [A second process of a new mirror said that the target had diverged](second-mirror-process-calls-a-new-target-unrelated.md)
- [Slow notes hid the mirror's lag](slow-notes-hide-the-mirrors-lag.md)
- [A switch that had stalled promoted a later copy, and locked the site in use](stalled-switch-promotes-a-later-mirror.md)
- [After a switch and back, a standby could not get its history again](standby-loses-history-over-a-switch.md)
- [A mirror that was stopped cleanly stopped its target's backups](stopped-mirror-stops-backups.md)
- [After a switch, an expiry in a suspended bucket left the sites different](suspended-expiry-after-a-switch.md)
- [A switch and a switch back destroy a versioned bucket's versions](switch-back-destroys-a-versioned-bucket-s-versions.md)
- [After a switch back to a rebuilt site, each key became a conflict at its next change](switch-back-to-a-rebuilt-site.md)
- [A switch of a prefix inside a bucket left both sites locked](switch-inside-a-bucket-locks-both-sites.md)
- [A switch loses an acknowledged change of a bucket](switch-loses-a-change-of-a-bucket.md)
- [A switch destroyed a version that only an undone drill had destroyed](switch-repeats-a-drills-destruction.md)
- [A target erased versions by a rule that its source had lengthened](target-erases-versions-by-an-old-rule.md)
- [A delete that never left the lost site was undone](unsent-delete-is-undone-after-a-switch.md)
- [After an upgrade, a switched mirror took deletes for conflicts](upgrade-after-a-switch-keeps-deleted-keys.md)
- [Values overtake rules at a mirror](values-overtake-rules-at-a-mirror.md)
- [A version that was destroyed after a switch stayed where it was written](version-destroyed-after-a-switch.md)

## Backups and standbys

- [A backup deleted others' files in its folder](backup-deletes-others-files.md)
- [A backup during an upgrade dropped the boundaries of parts](backup-during-upgrade-drops-parts.md)
- [A backup had a later policy than its keys](backup-has-a-later-policy.md)
- [A backup had the rules of another time than its keys](backup-has-rules-of-another-time.md)
- [A slow backup failed ten times for lack of space, and blamed something else](backup-hides-lack-of-space.md)
- [A backup failed at a broken large value, and didn't name it](backup-names-no-broken-value.md)
- [After a restore, each backup of changes listed all keys](backup-of-a-restored-cluster-lists-all-keys.md)
- [A backup of a standby could have half of a restore](backup-of-a-standby-may-be-torn.md)
- [A backup in parts took a deleted backup's parts for its own](backup-takes-stale-parts.md)
- [A backup to a pipe fails beside a purge](backup-to-a-pipe-beside-purge.md)
- [Backups and restores never finished on slow links](backups-on-slow-links.md)
- [A bucket that was made during a restore lost its versioning](bucket-made-during-a-restore.md)
- [A chain that had a value from both sites left out the versions beneath it](chain-across-sites-has-a-value-twice.md)
- [A chain lost the versions between a value and its restored copy](chain-loses-versions-beneath-a-twin.md)
- [A chain passed its check, and restored half its keys](chain-passes-with-keys-missing.md)
- [A chain's new policy published objects of another restore](chain-publishes-another-restore-s-objects.md)
- [A chain restored as `null` a version that its source had since named](chain-restores-a-named-version-as-null.md)
- [A backup that passed its check could not be restored](checked-backup-cannot-be-restored.md)
- [A put with a date ahead makes a backup unrestorable](dated-put-makes-a-backup-unrestorable.md)
- [A backup's last blocks passed `check-backup`](end-of-a-backup-passes-its-check.md)
- [An expiry in a suspended bucket made a standby differ from its source](expiry-at-a-suspended-standby.md)
- [Expiry cut a restored history short](expiry-during-restore.md)
- [A full standby whose rules had changed couldn't end a restore](full-standby-cannot-end-a-restore.md)
- [An increment replaced a narrower policy with the backup's](increment-widens-a-local-policy.md)
- [A chain that was interrupted and run again left a value in its history twice](interrupted-chain-doubles-a-value.md)
- [A standby asked for the whole chain after an interrupted restore](interrupted-restore-asks-for-the-whole-chain.md)
- [An interrupted restore keeps a deleted name through every purge](interrupted-restore-keeps-a-name-from-purge.md)
- [Ctrl-C of a restore could print a panic of Tokio's](interrupted-restore-panics.md)
- [After an interrupted restore of a chain, its last backup alone passed on a standby that lacked values](interrupted-rewrite-passes-for-whole.md)
- [Two machines that shared a backup undid each other's part for ever](joined-backups-undid-each-other.md)
- [`restore --keep-existing` undid an earlier restore](keep-existing-undoes-a-restore.md)
- [A killed backup's leftovers kept it from ever finishing](killed-backup-fills-its-folder.md)
- [One lifecycle's date stopped every restore and mirror](lifecycle-date-stops-restores.md)
- [With backups by 0.5.0's command, a standby destroyed a version that its source kept](old-backups-mix-up-null-versions.md)
- [A standby of release 0.5.0 lost imported values in silence](old-standby-expires-imported-values.md)
- [`restore --overwrite` deleted keys that its backup had no value for](overwrite-deletes-key-that-backup-lacks.md)
- [An owner's restore could leave the whole cluster locked](owner-s-restore-locks-the-cluster.md)
- [`--partial` accepted a value that the backup had deleted](partial-accepts-a-deleted-value.md)
- [After `--partial`, the whole chain no longer gave a standby its versions](partial-bars-the-whole-chain.md)
- [A backup in parts had a bucket's objects, and not the bucket](parts-backup-loses-its-buckets.md)
- [A backup of a prefix needed the system range](prefix-backup-needs-the-system-range.md)
- [A prefix purge at a copy leaves a moved value whose old name was used again](prefix-purge-of-a-standby-leaves-a-base.md)
- [Running a restore again left extra markers, or failed, for values that had expired](repeated-restore-of-expired-values.md)
- [A backup that began again kept its first attempt's buckets and access keys](restarted-backup-keeps-old-keys.md)
- [After a killed restore, an unrelated one replaced the prefix's values](restore-after-a-killed-one-replaces-values.md)
- [A restore called a live access key revoked](restore-calls-a-live-key-revoked.md)
- [A restore changed the S3 ETag of each object that was put through HTTP or edited](restore-changes-s3-etags.md)
- [A restore through a node of release 0.6.0 dropped buckets' policies, and said nothing](restore-drops-policies-at-an-old-node.md)
- [A restore into release 0.5.0 failed for values that would never expire there](restore-fears-an-expiry-that-never-comes.md)
- [A restore kept the values that it overwrote, though no rule said so](restore-keeps-overwritten-value-without-rule.md)
- [`restore --overwrite` leaves a large value that has lost pieces](restore-leaves-a-broken-large-value.md)
- [`restore --overwrite` reports success, and leaves unreadable values as they are](restore-leaves-unreadable-values.md)
- [A restore deleted the large value that it had just put](restore-loses-large-value.md)
- [After a restore, an old date gave 304 for a later value](restore-loses-shared-date.md)
- [A restore took a kept version out of its history](restore-moves-a-kept-version.md)
- [A restore never ended at an expired version](restore-of-expired-version-never-ends.md)
- [A restore put a destroyed version on top of later ones](restore-puts-old-version-on-top.md)
- [A restore stored access keys and expiries that the cluster's format lacked](restore-stores-a-later-format.md)
- [A restore took another value for a kept version](restore-takes-another-value-of-the-same-date.md)
- [`restore` took a value with more attributes for the saved one](restore-takes-other-metadata-for-equal.md)
- [A restored bucket published the keys that were under its name](restored-bucket-publishes-earlier-keys.md)
- [A restored history was not the backup's](restored-histories-differ.md)
- [A restored increment left a bucket public](restored-increment-keeps-bucket-public.md)
- [A restore of 10,000 tiny parts was answered after 30 s](restored-parts-answered-late.md)
- [A restore's rules deleted values](restored-rules-delete.md)
- [Two restores at once took each other's staged rows](restores-drop-each-other-s-rows.md)
- [Restores of other prefixes made a restore fail](restores-of-other-prefixes-fail-a-restore.md)
- [A deleted bucket came back without its versioning](second-restore-leaves-a-bucket-unversioned.md)
- [A second restore undid an admin's changes of the rules](second-restore-undoes-rule-changes.md)
- [A slow backup's scan was closed as idle](slow-backup-taken-for-idle.md)
- [A slow clock on the machine that runs `restore` destroys the restored versions](slow-clock-of-a-restore-destroys-versions.md)
- [A sound backup was called damaged](sound-backup-called-damaged.md)
- [A standby destroyed a null version that only one site had named](standby-destroys-a-version-that-was-named.md)
- [A standby destroyed its kept copy of the backup's current value](standby-destroys-the-backups-current-value.md)
- [A restore destroyed versions that no backup of its chain had ever had](standby-destroys-versions-it-never-restored.md)
- [`restore --standby` discarded tags and values that only its site had](standby-discards-own-tags-and-values.md)
- [A standby lacked the keys that a longer rule had spared](standby-expires-keys-of-longer-rule.md)
- [A standby from format 4 refused every change](standby-from-format-4-refuses-changes.md)
- [A standby gave a value from before any rule an id of its own](standby-gives-an-older-null-another-id.md)
- [A revoked access key went on reading new data at a standby](standby-keeps-a-revoked-key.md)
- [A standby kept a destroyed version that its own pruning had named](standby-keeps-a-version-that-it-has-named.md)
- [A standby's own rule kept what its source had deleted](standby-keeps-deleted-values.md)
- [A standby kept the keys of a restore that had failed](standby-keeps-keys-of-failed-restore.md)
- [A standby lacked keys in silence once its rule was lengthened by hand](standby-lacks-keys-after-rule-is-changed-at-both.md)
- [A standby took a destroyed version for another of the same date](standby-pairs-a-destroyed-version-by-date.md)
- [A standby skipped a key whose old value expired during the restore](standby-skips-key-that-expires-meanwhile.md)
- [A standby kept a destroyed version if the key listed only markers](standby-spares-a-version-for-a-marker.md)
- [A standby stopped at the limit of versions that its source was far from](standby-stops-at-version-limit.md)
- [A standby's own expiry left a marker for good](standbys-expiry-leaves-a-marker.md)
- [The sweep for stray lifecycles dropped a standby's versioning](sweep-drops-a-standbys-versioning.md)
- [One user's tags make a backup unrestorable, and stop a mirror](tags-make-a-backup-unrestorable.md)
- [A tar archive with a time before 1970 was refused, or dated 9999](tar-with-times-before-1970.md)
- [An unreadable value stops the restore that would replace it](unreadable-value-stops-its-own-restore.md)
- [Under history, an unreadable value stops all backups, and nothing names it](unreadable-version-stops-backups.md)
- [A whole chain left a removed rule at a standby, and forgot a revocation](whole-chain-is-no-standby.md)
- [A key with a zero byte stopped backups of changes](zero-byte-key-stops-backups-of-changes.md)

## Upgrades

- [A batch was prepared by a leader that had not heard of format 5](batch-before-its-leader-has-the-format.md)
- [A folder was converted beside silent nodes of 0.1.0](conversion-beside-silent-nodes.md)
- [`finish-upgrade` could break a node's links, and fail requests](finish-upgrade-broke-links.md)
- [A node took the format on its disk for the cluster's](format-of-an-old-disk.md)
- [A merge that had begun in format 4 ended a point](frozen-range-of-format-4-ends-a-point.md)
- [On a full store, a conditional delete's attempts were judged apart at the upgrade's end](full-store-delete-across-the-upgrade.md)
- [A node that was killed as format 6 began took its disk for an old copy](kill-as-format-6-begins-passes-for-an-old-disk.md)
- [The check of lasting faults asked too much of format 5](lasting-check-lacked-a-limit-of-format-5.md)
- [During an upgrade, a late first attempt undid a later put](late-first-attempt-across-upgrade.md)
- [A merge ended a point from just after an upgrade from format 4](merge-ends-a-point-after-format-4.md)
- [A value that was replaced during the upgrade kept its pieces for ten minutes](pieces-stay-after-an-upgrade.md)
- [A backup or a mirror could bring a bucket's policy before format 7](policy-copied-before-format-7.md)
- [Raising folders can keep a real node out](raise-splits-lineages.md)
- [An edit that got 413 applied when it was repeated after `finish-upgrade`](refused-edit-applies-after-upgrade.md)
- [During an upgrade, pyarrow's delete applied twice behind a proxy](resend-through-proxy-during-upgrade.md)
- [Attempts on both sides of `finish-upgrade` both applied](s3-attempts-straddle-finish-upgrade.md)
- [A scan had no point just as an upgrade ended](scan-without-point-as-upgrade-ends.md)
- [Commands took an unknown format for an old one](unknown-format-taken-for-old.md)
- [During an upgrade, a current ETag got 412](upgrade-fails-s3-if-match.md)
- [A predecessor with which the upgrade was finished keeps the name](upgrade-finished-with-a-predecessor.md)
- [During an upgrade, an S3 retry applied twice](upgrade-lets-s3-retry-apply-twice.md)
- [An upgrade gave a replaced folder its name back](upgraded-predecessor-ousts-successor.md)
- [Before an upgrade, `verify` said OK of what it hadn't checked](verify-passes-unchecked-before-an-upgrade.md)
- [During an upgrade, checks passed by the earlier release's rules](zone-upgrade-passes-too-soon.md)

## Purges

- [One damaged value stops every purge, and nothing names it](damaged-value-stops-every-purge.md)
- [An interrupted purge hides an old name from a later one](interrupted-purge-hides-an-old-name.md)
- [The purge of one account ended other accounts' points](prefix-purge-ends-other-points.md)
- [The purge of a prefix leaves the old name of a value that was moved into it](prefix-purge-leaves-an-old-name.md)
- [A prefix's purge left a moved value's old name in a receipt](prefix-purge-leaves-old-name-in-a-receipt.md)
- [The purge of a prefix left the draft of a value that was moved before format 6](prefix-purge-misses-an-older-move.md)
- [`purge --prefix` said OK, and left the old name of a value whose move had no record](prefix-purge-misses-unrecorded-moves.md)
- [A prefix purge at a mirror's target leaves a moved value, and a scan still serves it](prefix-purge-of-a-copy-leaves-a-moved-value.md)
- [A purge called an account gone whose versions could all be read](purge-calls-kept-versions-gone.md)
- [`purge` compressed keys that were excepted from compression](purge-compresses-excepted-keys.md)
- [A purge ended an upload whose completions had all been refused](purge-ends-refused-upload.md)
- [A purge failed on a drive whose file system was full](purge-fails-on-a-full-drive.md)
- [A purge on a full cluster filled the disk, and the node never opened again](purge-fills-the-disk.md)
- [A purge said OK, and missed what had passed from one key to another](purge-finds-dead-bytes-by-names.md)
- [A range's bound kept the beginning of a deleted key's name](purge-leaves-a-bound.md)
- [The purge of `ada/` left parts of the key `ada`](purge-leaves-a-folder-s-own-key.md)
- [`purge --prefix` left a value that had been moved into the prefix](purge-leaves-a-moved-value.md)
- [After `recover`, that day's range bounds outlived every purge](purge-leaves-bounds-of-recovered-ranges.md)
- [`purge` left a deleted key's name as the scrub's bookmark](purge-leaves-scrub-key.md)
- [A purge left deleted values in slow downloads' temporary files](purge-leaves-values-in-spool-files.md)
- [A purge turned 1 MB of versions into 244, and filled the cluster](purge-makes-every-version-whole.md)
- [A purge passed over a table that could not be removed](purge-misses-unremoved-table.md)
- [A purge could say OK after its time limit, if its machine had been suspended](purge-outlasts-a-suspension.md)
- [`purge` said OK while an old copy of a drive held overwritten values](purge-passes-over-an-old-drive.md)
- [A purge succeeded beside listed drives that still had the deleted values](purge-passes-over-listed-drive.md)
- [A purge's advice left versions](purge-s-advice-leaves-versions.md)
- [`purge` said OK while range bounds had deleted keys' names](purge-said-ok-beside-bounds.md)
- [A purge stored each version whole, once their base had been destroyed](purge-stores-each-version-whole.md)
- [A purge said OK, and left text that an edit had removed](purge-takes-one-edit-for-another.md)
- [After a purge, splits filled the index with copies of receipts](purge-then-saves-bloat-index.md)
- [A purge waited for room without end](purge-waits-for-room.md)
- [A split just after a purge wrote a deleted name to every disk](split-after-a-purge-brings-back-a-name.md)

## Forced recovery

- [After `recover`, a restore or an expiry at the source took the last copies at the target](changes-after-recover-take-last-copies.md)
- [After `recover`, cleanup destroyed a large value that had survived whole](cleanup-took-a-recovered-value.md)
- [After `recover`, a lost value's date passed for the one before it](date-passes-after-recover.md)
- [A forced range was reported before it was durable](forced-range-is-reported-too-soon.md)
- [A date that a client gave held for a later value, once that date had come](given-date-that-has-come.md)
- [After `recover` in a half-upgraded cluster, the given-up nodes served again](given-up-old-release-nodes-serve.md)
- [A pair that was wrongly given up erased its writes, if it had restarted](given-up-pair-restarts.md)
- [An interrupted `recover` loses a moved large value](interrupted-recover-loses-a-moved-large-value.md)
- [A plain power cut passed for a recovery](power-cut-passes-for-a-recovery.md)
- [The preview of `recover` miscounted a restarted survivor's keys](preview-counts-too-few.md)
- [`recover` refused its own code at an emptied node](previews-never-agree.md)
- [`recover` applied a put that had been refused, and didn't say so](recover-applies-a-refused-write.md)
- [During an upgrade, `recover` leaves a moved value with no name](recover-beside-an-old-node-names-no-stray.md)
- [`recover` brought back a revoked key, and made a bucket public again](recover-brings-back-access.md)
- [`recover` can't save a moved value that has been edited](recover-cannot-save-an-edited-value.md)
- [During an upgrade, `recover` says that access is held, and it isn't](recover-claims-a-hold-beside-an-old-node.md)
- [`recover` left a moved value with no name, though the survivor had retained it](recover-drops-a-retained-value-of-an-open-move.md)
- [`recover` dropped a copy from before a split](recover-drops-copy-from-before-split.md)
- [`recover` dropped moved values that a survivor had](recover-drops-moved-values.md)
- [`recover` ends before the survivor has heard of a move](recover-ends-before-a-survivor-has-caught-up.md)
- [`recover` forced a range that had begun to serve](recover-forces-a-range-that-serves.md)
- [`recover` gave a moved value its old name, and then made it a kept version](recover-gives-a-value-back-below-its-marker.md)
- [`recover` deleted keys whose values a survivor had](recover-gives-up-values-that-survive.md)
- [`recover` lost a moved value unnamed, as it compared two ranges' stamps](recover-goes-by-another-range-s-stamp.md)
- [`recover` gave up nodes that had answered it with an error](recover-guard-takes-errors-for-death.md)
- [`recover` brought a revoked access key back, and didn't say that it might](recover-is-silent-on-revoked-keys.md)
- [`recover` lost one of two values that had been moved to the same name](recover-leaves-two-values-for-one-name.md)
- [`recover` loses a moved large value that a survivor has](recover-loses-a-moved-large-value.md)
- [`recover` named, but lost, a value that had returned to an earlier name](recover-names-but-loses-a-value-that-returned-to-a-name.md)
- [`recover` dropped keys that a survivor had, and named none](recover-names-too-few-keys.md)
- [A rule that `recover` brought back deleted keys](recover-revives-a-rule.md)
- [`recover` brings back keys, though the survivor had every write](recover-revives-keys-of-a-complete-survivor.md)
- [`recover` saves a moved value as an empty file, and then drops it](recover-saves-an-empty-file.md)
- [`recover` tore a batch that had ended, and named none of its keys](recover-tears-an-ended-batch-unnamed.md)
- [`recover` undid a rule that keeps history, and later saves kept no version](recover-undoes-a-history-rule.md)
- [A recovered range took "unknown" for "none"](recovered-range-forgets-its-flags.md)
- [A recovered range didn't know of an undone rule, and kept no versions](recovered-range-lacks-the-note-of-an-undone-rule.md)
- [A recovered range served before the survivors had stored it](recovered-range-serves-before-it-is-announced.md)
- [After a recovery, ranges could skip the note of a change of rules](recovered-serial-is-not-noted.md)
- [One forced recovery turned the simulator's checks off for every key](recovery-excuses-every-key.md)
- [A later route hid a recovery](recovery-hidden-by-later-route.md)
- [After `recover` had merged damaged copies, a repeat could apply twice](repeats-after-recover.md)
- [The backup of a rescued folder saved the real cluster instead](rescue-backs-up-the-successor.md)
- [A folder that was rescued by the manual had the real nodes written off](rescued-folder-meets-cluster.md)
- [A second `recover` could begin the same era as the first](second-recovery-in-the-same-era.md)
- [Calls that waited on a shared connection were given up as stalled](shared-calls-time-out-in-line.md)
- [Two retained values share one key, and `recover` loses the second](two-retained-values-share-a-key.md)
- [After `recover`, an undone list of access keys passed for the newest](undone-table-passes-for-newest.md)

## Security

- [A sole founder took up a wrong certificate](certificate-waiver-took-wrong-files.md)
- [A forgotten half of the nodes shows its metrics to a revoked key](forgotten-half-serves-revoked-key.md)
- [A forgotten half showed its metrics to a revoked key](forgotten-half-takes-a-revoked-key.md)
- [`status` and `restore` said nothing of held access keys and policies](held-access-goes-unsaid.md)
- [A revocation got 504 after a reboot beside a long-dead node](long-dead-node-holds-up-revocations.md)
- [Replacing the authority made a new admin key unasked](new-authority-changes-admin-key.md)
- [A token in the place of its file's name was printed](pasted-token-is-printed.md)
- [A PEM file silently lost a certificate](pem-file-loses-a-certificate.md)
- [A revocation beside a range with no majority was never logged](revocation-never-logged.md)
- [A revoked key's puts applied after the revocation's 204](revoked-key-writes-beyond-a-cut.md)
- [A revoked key's write committed after the revocation's 204](revoked-write-commits-late.md)
- [A single node with TLS took up no renewed certificate](single-tls-node-kept-its-certificate.md)
- [A single node with TLS did not start after the upgrade](single-tls-node-would-not-start.md)
- [A slow clock revived a key that was revoked after a recovery](slow-clock-revives-a-revoked-key.md)
- [A token could give other bytes an object's ETag and checksum, and any date](token-forges-etag.md)
- [A token gave a value a false checksum](token-gives-a-value-a-false-checksum.md)
- [A token could read its bucket's lifecycle, with other users' prefixes](token-reads-lifecycle.md)
- [An expired access key read a document that was saved later](wait-outlasts-its-access-key.md)
- [A write-only token learns keys' names from a prefix delete](write-only-token-learns-a-name.md)

## Clients and commands

- [Some bad command lines exited with 1](bad-command-lines-exit-with-1.md)
- [The client denied writes that had applied, and repeated one](client-denies-an-applied-write.md)
- [The client gave up on an endpoint that served](client-gives-up-on-its-endpoint.md)
- [The client leaves a stopping node that would have finished its request](client-leaves-a-node-that-is-finishing.md)
- [The Rust client starved its oldest writes](client-starves-its-oldest-writes.md)
- [The client waited for minutes for a stopping node that hung](client-waits-for-a-stopping-node-that-hangs.md)
- [A proxy that compresses gave the TypeScript client wrong sizes and versions](compressing-proxy-misleads-typescript-client.md)
- [`cp -r` ignored signals while it waited for a lease](cp-ignores-signals-at-a-lease.md)
- [`cp -r` from the store stopped at one file that it had to refuse](cp-stops-at-a-refused-file.md)
- [A download changed who may read a file, and couldn't replace some files](download-changed-who-may-read.md)
- [A broken download said that all had come](download-ends-well-after-an-error.md)
- [A download failed at once if another process had a lease on its target](download-fails-on-a-leased-file.md)
- [A download went into a file that had taken its target's name](download-meets-a-successor.md)
- [A download overwrote a file that had been renamed meanwhile](download-refilled-a-moved-file.md)
- [`get KEY new/.` made a file `new`](download-to-absent-folder-makes-a-file.md)
- [A download undid a `chmod` that was made while it ran](download-undoes-chmod.md)
- [Downloads destroyed local files, and `cp -r` stopped at a closed folder](downloads-destroy-local-files.md)
- [A request or a command denied its earlier steps](earlier-steps-are-denied.md)
- [A save's edits were stored on a base that its client did not have](edits-to-a-wrong-base-are-stored.md)
- [Forked processes gave their writes the same idempotency keys](forked-clients-share-idempotency-keys.md)
- [Writes of forked S3 clients were acknowledged and dropped](forked-workers-writes-dropped.md)
- [A client whose machine was frozen applied a write twice](frozen-client-writes-twice.md)
- [A hang-up left a download's hidden file](hang-up-leaves-a-hidden-file.md)
- [A large put begins after its client has left](large-put-begins-after-its-client-has-left.md)
- [pyarrow's delete or copy applied twice after one broken connection](libcurl-resends-a-first-attempt.md)
- [pyarrow's empty put, and its delete through a proxy, still applied twice](libcurl-resends-that-went-unseen.md)
- [`mv -r --force` moved a new key over the one that had moved](mv-moves-a-new-key-over-the-moved-one.md)
- [A second `mv -r` moved a key again, over another](mv-run-again-moves-a-key-twice.md)
- [An old command joined a backup, and dropped kept versions](old-command-joins-and-drops-versions.md)
- [A Python program that used `AsyncClient` could abort as it ended](python-aborts-at-exit.md)
- [A Python program hung at a fork, or at its exit](python-hangs-at-a-fork-or-an-exit.md)
- [Python's put of a file stored a mix, or denied its write](python-put-of-a-changing-file.md)
- [Python set a rule for the whole store on an empty prefix](python-sets-a-rule-for-an-empty-prefix.md)
- [An S3 write begins seconds after its client has left](s3-write-begins-seconds-after-its-client-has-left.md)
- [`since=now` gave keys, and `watch` then ended](since-now-gives-keys.md)
- [`cp -r` of tiny values to a slow disk was broken off](slow-cp-of-tiny-values-broke-off.md)
- [A slow download was broken off, and a silent one outlasted its deadline](streams-miss-deadline-and-read-ahead.md)
- [The TypeScript client garbles a content type outside ASCII](typescript-garbles-a-content-type.md)
- [The TypeScript client acknowledged saves that lost their text](typescript-saves-lose-their-text.md)
- [`watch` ended when its first listing broke off](watch-ends-when-a-listing-breaks.md)
- [A write began after its client had left](write-begins-after-its-client-has-left.md)

## Versions, rules and expiry

- [`rule accept-clocks` expired keys early](accepting-the-clocks-expires-keys-early.md)
- [Kept versions of the key `BUCKET/` broke listings, and kept the bucket](bucket-s-own-key-breaks-version-listing.md)
- [Idle nodes wrote a checkpoint every few seconds](calendars-never-rest.md)
- [`can-stop` counted on nodes whose certificates had expired](can-stop-counts-expired-nodes.md)
- [The simulator demanded health of disks that were full of versions](check-asked-health-of-disks-full-of-versions.md)
- [A rule expired values from before it](clocks-decided-what-came-before-a-rule.md)
- [A condition beside a `version` saw no later save](condition-beside-a-version.md)
- [Just after `mirror --once`, a node listed a copied bucket without its versions](copied-bucket-is-listed-without-versions.md)
- [In a restore or a mirror, a rule still expired values from before it](copied-rule-expires-earlier-values.md)
- [A rule was copied without the versioning or the exemption that shielded some keys](copied-rule-without-its-shield.md)
- [A rule could be dated before values that nodes had only copied](copied-values-do-not-date-a-rule.md)
- [A copy has later rules and policies than keys](copy-has-later-rules-than-keys.md)
- [A full node never caught up on deletes that kept versions](copy-of-kept-versions-finds-no-room.md)
- [A cursor was refused beside `versions`](cursor-refuses-versions.md)
- [A delete marker named a rule of expiry at its source, and not at a standby](delete-marker-names-a-rule.md)
- [Deletes of an absent key used up its versions](deletes-of-an-absent-key-lock-it.md)
- [A destroyed version stayed once its tombstone had gone](destroyed-version-outlives-its-tombstone.md)
- [A version that the old source had destroyed returned when it followed the new one](destroyed-version-returns-at-a-failback.md)
- [A key that was being edited expired, if its put had given a date that was ahead](edit-after-a-date-ahead-expires-early.md)
- [An expired cross-signature degraded the status, and blocked renewal](expired-cross-signature-counts-as-own-end.md)
- [Expired access keys blocked new ones](expired-keys-blocked-new-ones.md)
- [A value expired at once, because the node that took it had a slow clock](expiry-from-a-slow-clock.md)
- [One value's attributes stopped every restore and mirror](expiry-pushes-attributes-past-their-limit.md)
- [A start with fast clocks kept all later versions until that date](fast-clocks-at-a-start-keep-later-versions.md)
- [A full node gave up values that moves had made kept versions, and `recover` lost them unnamed](full-node-trades-kept-versions-for-copies.md)
- [Beside a fuller node, deletes under a history rule get 507 at once](fuller-node-refuses-markers.md)
- [An import from SeaweedFS can't end once a folder's marker is deleted](import-keeps-a-deleted-folder-marker.md)
- [`import` left a rule that destroyed versions, or new puts](import-leaves-a-rule-that-nobody-set.md)
- [After a switch there and back, an inherited rule was the prefix's own](inherited-rule-becomes-a-prefix-s-own.md)
- [`--install-now` puts new keys under outdated rules and policies](install-now-keeps-outdated-rules.md)
- [Keys expired by a rule that had been replaced](keys-expire-by-a-replaced-rule.md)
- [A large null version lost its id at a mirror's target](large-null-version-loses-its-id.md)
- [A write that committed late shortened the life of the version that it replaced](late-commit-shortens-a-versions-life.md)
- [A leap of the clocks deleted keys early](leap-of-clocks-expires-keys.md)
- [A bucket's lifecycle named other users' folders](lifecycle-names-other-users-folders.md)
- [A lifecycle that no API showed deleted a new bucket's objects](lifecycle-outlives-its-bucket.md)
- [A malformed lifecycle was set as a harsher one](lifecycle-takes-part-of-a-number.md)
- [One bucket's CORS rule hung a node for all](long-cors-rule.md)
- [Delete markers took the room that an empty disk would need](markers-outgrow-an-empty-disk.md)
- [A merge of damaged copies lost a kept version](merge-loses-a-kept-version.md)
- [`null` passed to an older version, which a put then destroyed](null-passes-to-an-older-version.md)
- [A version beneath 32 others got 404 under an ETag that it had had](old-etag-of-a-deep-version-gets-404.md)
- [A put's expiry was dropped by a node of 0.4.0](old-node-ignores-an-expiry.md)
- [One key stopped its range's expiry](one-key-stops-expiry.md)
- [One rebooted machine made expiry late, and an accepted leap erased no version](one-reboot-delays-expiry.md)
- [An owner could replace an admin's history rule](owner-replaces-an-admin-s-history-rule.md)
- [An owner's copy could fill the cluster's table of rules](owner-s-copy-fills-the-rules.md)
- [One owner's lifecycles left no room for anyone's rules](owner-s-lifecycles-leave-no-room-for-rules.md)
- [A paged scan lost a large kept version](paged-scan-loses-a-large-kept-version.md)
- [Kept versions didn't count towards a part's size](parts-ignore-kept-versions.md)
- [A backup in parts had kept versions of different times](parts-miss-an-erased-version.md)
- [A promotion freezes an expiry that both sites have](promotion-freezes-an-expiry-that-both-sites-have.md)
- [A put through S3 named a version that was not kept, and its retry named another](put-names-another-version.md)
- [A put with its own date expired at once](put-with-a-date-expires-at-once.md)
- [A deleted bucket's lifecycle expired later keys](remade-bucket-meets-the-old-lifecycle.md)
- [A node that started with a wrong clock took expired keys](restarted-node-takes-expired-keys.md)
- [A retried change of a rule undid a later one](retried-rule-change-applies-twice.md)
- [A retried change of tags names no version](retried-tagging-names-no-version.md)
- [A retried delete or copy of the null version applied twice](retry-of-a-null-version.md)
- [The mirror's and the rules' routes missed the gate's rules](routes-missed-the-gates-rules.md)
- [A new rule was dated ahead after a corrected leap](rule-dated-ahead-after-a-leap.md)
- [A scan of versions listed a folder beyond its prefix](scan-of-versions-lists-a-folder-beyond-its-prefix.md)
- [Deleting an object's past versions destroyed the current one](several-null-versions.md)
- [A base that versions share was counted many times, or not at all](shared-bases-miscounted.md)
- [Short leaps of the clocks still expired keys early](short-leaps-expire-keys.md)
- [A slow copy named no version](slow-copy-has-no-version-id.md)
- [After a power cut of all, ranges waited for a member that had long been dead](suspended-member-holds-up-a-cold-start.md)
- [A suspension ended in a removal](suspension-ends-in-removal.md)
- [After a suspension, a rule destroyed a version](suspension-lets-a-rule-destroy-a-version.md)
- [Suspending a bucket's versioning turned off the history of a shorter prefix](suspension-turns-off-a-wider-rule.md)
- [Switches erase the rules of a site that has lost nothing](switches-erase-unconfirmed-rules.md)
- [A change of tags ends a version's earlier ETags](tags-end-a-version-s-etags.md)
- [A write that had got `too_many_versions` applied when it was repeated](too-many-versions-leaves-no-receipt.md)
- [Two of three machines rebooted, and expiry stayed late](two-reboots-make-expiry-late.md)
- [A rule that `recover` had revived deleted the keys in every copy](unconfirmed-rule-expires-keys-in-copies.md)
- [`recover` loses a moved large value if it has undone a rule](undone-rule-loses-a-moved-large-value.md)
- [An undone rule could pass for one that `recover` had kept](undone-rule-passes-for-kept.md)
- [A value that a rule spared expired once it was tagged or restored, if its date lay ahead](value-dated-ahead-expires-once-put-again.md)
- [A key was no longer mirrored after its newest version had been destroyed at both sites](version-destroyed-at-both-sites-stops-key.md)
- [A listing of versions skipped one that was there all the while](version-listing-skips-a-version.md)
- [A repeated change of a bucket's rules got 404](versioning-retry-gets-404.md)
- [Listings of versions had too much or too little beside a zero byte](versions-listed-by-where-they-are-stored.md)
- [A read-write key could end a bucket's versioning](writer-ends-versioning.md)
- [`ListObjectVersions` was wrong for `k` beside `k\0x`](zero-byte-key-confuses-version-listing.md)

## S3

- [An upload was aborted, and became an object too](abort-and-completion-both-succeed.md)
- [A JSON array passed for a bucket's policy](array-passes-for-policy.md)
- [boto3 took answers with a control character for 500](boto3-cannot-read-control-characters.md)
- [A keyed S3 call that its bucket had decided was judged anew](bucket-answers-were-not-kept.md)
- [A bucket's deletion ended the uploads of its successor](bucket-deletion-ends-new-uploads.md)
- [`CreateBucket` refused every region but `us-east-1`](bucket-in-another-region-is-refused.md)
- [A change of a bucket's policy stopped a chain of restores](changed-bucket-stops-increments.md)
- [DeleteObjects in aws-chunked framing got 411](chunked-xml-gets-411.md)
- [On slow links, a small upload's completion was answered after 13 s](completion-answers-late.md)
- [A repeated completion revived a deleted object](completion-applies-twice.md)
- [During an upgrade, the retry of an applied completion got 422](completion-by-old-node-gets-422.md)
- [After `recover`, a completion replaced a good value with one that couldn't be read](completion-names-lost-pieces.md)
- [A completion with other parts got 200, and a true repeat got 404](completions-and-their-repeats.md)
- [An empty bucket got `BucketNotEmpty`](create-makes-empty-bucket-seem-not-empty.md)
- [An upload became its object twice, if its completions differed](differing-completions-both-apply.md)
- [An empty bucket was called not empty](empty-bucket-is-called-not-empty.md)
- [A version that was brought back twice got 404 under the ETag in between](etag-between-two-undeletes.md)
- [An HTTP value's ETag claimed parts that it lacked](etag-claims-parts.md)
- [An import that left objects out unlocked its bucket](failed-import-unlocks-its-bucket.md)
- [A form could replace an object that it was not meant to](form-replaces-other-object.md)
- [`import` missed objects, and deleted some that it had copied](import-from-seaweedfs-misses-a-folder.md)
- [`import` called sound objects changed](import-leaves-out-sound-objects.md)
- [An imported ETag passed for an MD5 that it was not](imported-kms-object-fails-rclone.md)
- [A mirror with a prefix's key removed the target's empty bucket](narrow-key-removes-a-bucket.md)
- [s5cmd passed over an object that was written twice in a second](objects-dated-ahead.md)
- [An older C++ SDK's move lost its object](older-cpp-sdk-move-loses-object.md)
- [One unreadable object stopped an import for good](one-damaged-object-stops-import.md)
- [Two S3 puts with one idempotency key both applied, if only one had `If-Match`](one-key-two-conditions.md)
- [PATCH refused a small value that had come in parts](patch-refuses-small-multipart-object.md)
- [A presigned ListParts with MaxParts got 403](presigned-list-parts-refused.md)
- [A second completion's cleanup broke a read of the first](pruning-broke-a-read.md)
- [pyarrow could not copy an object whose copy took over 3 s](pyarrow-cannot-copy-large-object.md)
- [A put with `If-None-Match: "*"` overwrote the object](quoted-star-lost-its-guard.md)
- [`rclone sync --checksum` missed edits that kept the size](rclone-checksum-misses-edits.md)
- [rclone missed changes that kept the size](rclone-misses-changes-of-one-size.md)
- [rclone missed an edit once `CopyObject` had copied it](rclone-misses-edit-behind-a-copy.md)
- [rclone got the MD5 of a large value's earlier bytes](rclone-misses-rewrite-of-a-large-upload.md)
- [A keyed S3 write that was refused applied when it was repeated](refused-s3-write-applies-when-repeated.md)
- [`RenameObject` of `/report` moved `report`](rename-takes-another-object.md)
- [One S3 request with no secret took 1 GB](repeated-signed-header.md)
- [Four S3 answers were unlike Amazon's, or the manual's](s3-answers-unlike-amazons.md)
- [`GetObjectAttributes` refused a list in several lines](s3-attributes-in-several-lines.md)
- [S3's copy dropped the attributes that came through HTTP](s3-copy-drops-attributes.md)
- [S3 gave no checksum of a put that our client had sent as edits](s3-gives-no-checksum-of-a-save-sent-as-edits.md)
- [S3 ignored what a request said, and cut, garbled or emptied the object](s3-ignores-what-a-request-says.md)
- [A page of an S3 listing was no one point in time](s3-page-is-no-one-point.md)
- [S3 refused requests that ask for nothing, and one error had no message](s3-refused-requests-that-ask-for-nothing.md)
- [Retries of copies, parts and bucket changes undid later requests](s3-retries-undo-later-requests.md)
- [Slow puts of one large signed chunk kept 16 MiB each](signed-chunks-memory.md)
- [A node with a slow clock listed new objects as old](slow-node-lists-new-objects-as-old.md)
- [One slow clock got the JavaScript SDK 403, on sound nodes too](slow-node-misleads-sdks.md)
- [A stored tag with U+FFFF gave broken XML](stored-tag-breaks-xml.md)
- [One tag makes all of an object's tags unreadable](tag-makes-tags-unreadable.md)
- [A tenant could test the names of others' buckets](tenant-tests-names-of-buckets.md)
- [`Vary` shows strangers that a bucket exists](vary-shows-strangers-a-bucket.md)
- [Cleanup of a much-edited document, or emptying a bucket, stopped every node](walks-over-removed-rows.md)
- [S3's XML bodies took memory that was uncounted, or never given back](xml-bodies-memory.md)

## Clocks and dates

- [A write applied twice after a pause of a node that was ahead of the others](absence-without-a-leap.md)
- [A plain `rule accept-clocks` still expired keys early](accepted-outage-hides-slow-clocks.md)
- [A leap of one node's boot clock ended receipts early](clock-leap-ends-receipts.md)
- [A date condition held for an object that had changed](date-conditions-miss-a-write.md)
- [After a promotion, the date of a lost value passed for the one before it](date-passes-after-a-promotion.md)
- [A leader that was new, or had restarted, dated a put before the key's last value](dates-forgotten-by-a-new-leader.md)
- [A date condition missed a put that followed a delete](dates-miss-a-put-after-a-delete.md)
- [A deleted value's date in the future had all new objects dated ahead](deleted-date-moves-all-others.md)
- [A node that started with a fast clock failed other nodes' writes](fast-clock-at-a-start.md)
- [A fast clock hid a rollback from readers of changes](fast-clock-hides-a-rollback.md)
- [A fast clock keeps an upload for good](fast-clock-keeps-an-upload-for-good.md)
- [A node with a fast clock refused all of boto3's writes](fast-clock-refuses-keyed-writes.md)
- [The status is healthy while the clocks refuse puts](healthy-while-clocks-refuse-puts.md)
- [A range that `recover` merged forgot the dates of deleted values](merged-range-forgets-dates.md)
- [One wrong clock stopped expiry, ended points and dated objects ahead](most-clocks-were-any-readings.md)
- [An old date held after a restore, or after the clocks were set back by over 15 minutes](old-date-holds-after-a-long-step.md)
- [One date in the future had all new objects dated ahead](one-date-ahead-moves-all-others.md)
- [Under `--every`, a period's last value was dropped if its date was ahead](period-drops-a-value-dated-ahead.md)
- [A put that waited for room committed after one that was dated later](puts-commit-out-of-date-order.md)
- [A key's second save in a second was dated up to a second ahead](second-save-dated-ahead.md)
- [A slow clock leaves the TypeScript client's first write in doubt](slow-clock-leaves-a-first-write-in-doubt.md)
- [A predecessor's rank, or its uptime, had its successor written off](slow-clock-successor-written-off.md)
- [Keys expired early after slow clocks were set right in a second stop](slow-clocks-set-right-in-a-second-stop.md)
- [Given-up nodes whose clocks stood still served again](stopped-clocks.md)
- [Tied clocks left a retirement unconfirmed](tied-clocks-leave-a-retirement-unconfirmed.md)
- [A leader that knew only two clocks dated a value by the fast one](two-clocks-date-a-value-ahead.md)

## Retries

- [Two rounds of ageing met, and ended receipts early](ageing-rounds-meet.md)
- [An attempt that was held past its receipt applied again](attempt-held-past-its-receipt.md)
- [A conditional S3 write that a proxy sent again was refused, though it had applied](conditional-write-resent-by-proxy.md)
- [A keyed S3 write that a full store had refused applied when it was repeated](full-store-forgets-a-refusal.md)
- [A gateway's 408 was taken for the store's refusal](gateways-refusal-is-believed.md)
- [The status said HEALTHY while a recovered range refused keyed writes](healthy-while-repeats-are-refused.md)
- [An attempt that was held for minutes outlasted its receipt](held-attempt-outlasts-its-receipt.md)
- [A held retry of the Rust client applied again](held-retry-outlives-first-receipt.md)
- [A queued S3 attempt could outlive the caveat of lost receipts](late-attempt-outlives-caveat.md)
- [A large put past its `Oncekv-Timeout` was answered after 7 s](late-large-put-is-retried.md)
- [`recover` merged receipts into an index with no room for them](merged-receipts-ignore-room.md)
- [A nearly full node that began to lag was sent more than it could hold](node-s-room-is-spent-twice-as-it-begins-to-lag.md)
- [`DeleteObjects` judged an entry by another's ETag](one-key-twice-in-a-batch-of-deletes.md)
- [A first attempt that woke with its node applied after its own retry](overtaken-first-attempt-applies-again.md)
- [An idempotency key that ended with a space applied twice](padded-idempotency-key-applies-twice.md)
- [Behind a proxy that repeats writes, a client could call an applied write not applied](proxy-repeats-a-refused-write.md)
- [A proxy's resend of a first attempt undid a later put](proxy-resends-a-first-attempt.md)
- [Behind nginx, our own client's plain put applied twice](proxy-resends-a-plain-put.md)
- [A public link with a repeated parameter gets 400](public-link-with-a-repeated-parameter.md)
- [Puts that waited five minutes in an SDK's queue failed for good](queued-first-attempts-refused.md)
- [A batch that was built anew appended twice](rebuilt-batch-appends-twice.md)
- [A new leader could overlook the receipt of a refusal](receipt-read-overlooks-inherited-entry.md)
- [Under writes with idempotency keys, a follower never caught up](receipts-keep-follower-behind.md)
- [A refill left no room for a checkpoint](refill-spends-its-room-twice.md)
- [During an upgrade, a refused conditional write can be judged anew](refusal-by-old-node-judged-anew.md)
- [A stored key's write got 503 just after a cut had healed](refusal-just-after-a-cut.md)
- [A refused copy or completion applied when it was repeated](refused-copy-applies-when-repeated.md)
- [A repeat whose leader's answer was lost waited for 8 s, and got 504](repeat-hangs-after-a-lost-answer.md)
- [A repeat got 507 from a full cluster](repeat-on-a-full-cluster.md)
- [A repeat applied twice if every copy had lost its receipt](repeat-whose-receipt-all-lost.md)
- [The repeat of a batch with a large put got 507](repeated-batch-needs-room.md)
- [The resend of an applied put got 507](resend-on-a-full-cluster.md)
- [pyarrow's put applied twice if its `100 Continue` was lost](resent-put-that-heard-nothing.md)
- [A nearly full node that restarts is sent more than it can hold](restarted-node-s-room-is-spent-twice.md)
- [Retried batches of deletes took a node past its memory](retried-batch-fills-memory.md)
- [Retries of s5cmd and rclone apply twice](retries-without-an-id.md)
- [The retry of a refused S3 call could be refused in another way](retry-gets-another-refusal.md)
- [Another body with the same checksum passed for a repeat](same-checksum-other-body.md)
- [The repeat of a batch of deletes applied again if its body was slow](slow-batch-deletes-twice.md)
- [A slow repeat of an edit of a multipart value applied twice](slow-edit-of-pieces-applies-twice.md)
- [A retry with a slow body applied twice](slow-retry-applies-twice.md)
- [pyarrow's slow retry applied twice](slow-retry-with-a-shared-id-applies-twice.md)
- [The 429 for too many connections named no reason, and was not counted](unnamed-connection-refusal.md)
- [`verify` failed after an upgrade from before 0.4.0](verify-compares-old-receipts.md)

## Scans and changes

- [A scan that had begun was refused behind new ones](begun-scan-refused-behind-new-ones.md)
- [The simulator took a reply that a scan had held up for a false claim](claim-check-missed-a-scan-s-hold.md)
- [A copied page of long rows left no room for a checkpoint](copied-page-of-rows-outgrows-the-index.md)
- [In a crowd of scans, some lost their large values](crowded-scans-lose-large-values.md)
- [A cursor's page was broken off on every retry, and never got 410](cursor-broken-off-for-ever.md)
- [An open scan kept puts refused on a disk that was under half full](cursor-keeps-puts-refused.md)
- [A cut-off node served later pages of a scan](cut-off-node-pages-a-scan.md)
- [An empty first page hid a folder from pyarrow](empty-page-hides-a-folder.md)
- [A follower that had missed many versions held up its leader's loop](feed-searches-histories-in-one-turn.md)
- [A new range's first point got 410 if its leader changed just then](first-point-gone-after-a-hand-over.md)
- [The first point of a new cluster got 410](first-point-gone-at-once.md)
- [A full flash ended readers' points, though the drives were nearly empty](full-flash-ends-points.md)
- [`import` took a broken page for the end of the listing](import-takes-broken-listing-for-whole.md)
- [Scans that were left after their second page filled every node's memory](left-scans-filled-memory.md)
- [A listing behind many deleted objects never answered](listing-behind-deleted-keys-never-answers.md)
- [Other users' listings took away a scan's large values](listings-take-a-scans-values.md)
- [A long wait ended with a point that was gone](long-wait-ends-with-a-dead-point.md)
- [A proxy's maintenance page acknowledged writes](maintenance-page-acknowledges-writes.md)
- [A merge ends the point of a slow moment](merge-ends-the-point-of-a-slow-moment.md)
- [A long overload broke off scans that had begun](overload-broke-off-a-scan.md)
- [A point outlived a rollback that undid a batch across ranges](point-outlives-an-undone-batch.md)
- [Points outlived a rollback of all folders](point-survives-a-rollback.md)
- [Points outlived two more kinds of rollback](points-outlive-two-more-rollbacks.md)
- [A point got 410 just after a restart of all nodes](restart-of-all-ends-a-fresh-point.md)
- [A scan of a moved value kept its draft through the purge of its old folder](scan-keeps-a-moved-draft.md)
- [A scan of changes with a wait of 2 s took 17 s](scan-of-changes-outlasts-its-wait.md)
- [A scan of changes outlasted its wait](scan-outlasts-its-wait.md)
- [A scan with an empty end gave every key](scan-with-an-empty-end.md)
- [A scan lost its large values, and its cursor then gave broken answers for ever](scans-lost-large-values.md)
- [A second recovery from the same copies kept the points of the first](second-rollback-keeps-a-point.md)
- [A slow scan was broken off, or kept memory from others](slow-scans.md)
- [A node that was starting took every point for another cluster's](starting-node-refuses-points.md)
- [A point ended at the third stop of all nodes](third-stop-ends-a-point.md)
- [The TypeScript client's scans went beyond their span](typescript-scans-beyond-its-span.md)
- [A scan over many ranges ended its node](wide-scan-kills-its-node.md)

## Batches and moves

- [A prefix delete began after its client had given up, and took later saves](abandoned-prefix-delete.md)
- [A node freed a moved value, as another's move had replaced its record](another-value-s-move-replaces-the-record.md)
- [Batch deletes took gigabytes](batch-deletes-memory.md)
- [A large batch of edits fails beside a dead node](batch-of-edits-fails-beside-a-dead-node.md)
- [A batch of values with thousands of attributes held up its leader](batch-of-many-attributes-stalls-leader.md)
- [A batch of long keys could overrun the shortest journal](batch-overruns-short-journal.md)
- [A batch's keys stayed locked on a full index](batch-stays-locked-on-a-full-index.md)
- [Many renames of folders at once took a node past its memory](batches-of-moves-take-too-much-memory.md)
- [A stream of batches starved other writes, and slowed scans](batches-starve-other-writes.md)
- [A catch-up revived a moved key on one replica, and the replicas diverged](catch-up-revives-a-moved-key.md)
- [A copy dropped the last blobs of moved values](copy-drops-moved-value.md)
- [`recover` drops a moved value if the survivor is a deposed leader](deposed-survivor-drops-a-moved-value.md)
- [An idle disk wrote only 190 batches a second](empty-queue-spaces-batches.md)
- [A former member drops a moved value before it has the new name](former-member-drops-a-moved-value.md)
- [A full node dropped renamed values, and `recover` named none](full-node-drops-renamed-values.md)
- [A full node freed a moved value once it had the new name's row alone](full-node-frees-a-moved-value-for-its-bare-row.md)
- [A node freed a moved value, since a later put had taken a name that the value had passed through](later-put-hides-a-moved-value.md)
- [Two limits at once: long histories, and large batches on a full disk](limits-in-pairs.md)
- [A moved value lost its old name at the target too early](moved-value-loses-its-old-name-too-early.md)
- [A former member could not lend a value that had been moved](moved-value-on-a-former-member.md)
- [A key read and rewrote another prefix's notes](notes-of-another-prefix.md)
- [A backup in parts lost keys that were moved meanwhile](parts-lose-moved-keys.md)
- [A prefix delete dropped a bound that was given in its body](prefix-delete-ignores-its-body.md)
- [A prefix delete left keys that it had passed](prefix-delete-leaves-keys.md)
- [A prefix delete waited in the log for a dead node](prefix-delete-waits-in-the-log.md)
- [Prefix deletes that followed each other kept batches out](prefix-deletes-starve-batches.md)
- [A read of an often moved value broke off](read-of-an-often-moved-value-breaks.md)
- [A leader panicked when a round of ageing fell due beside a prefix delete](round-of-ageing-panics.md)
- [A save in a batch was stored whole](saves-in-a-batch-stored-whole.md)
- [A silent death kept a batch's other keys locked for up to 1.4 s](silent-death-keeps-batch-s-keys-locked.md)
- [A stalled disk ended the sweep of intents](stall-ends-sweep-of-intents.md)
- [A prefix delete beside a stalled leader got 504, though it had applied at once](stall-leaves-prefix-delete-in-doubt.md)
- [A node that had been away sent a prefix delete's step again](step-sent-again-after-an-absence.md)
- [After a power cut, a key had another key's deleted value](torn-batch-takes-dead-value.md)
- [`verify --prefix` passed a large value that was damaged on every node](verify-of-a-prefix-skips-pieces.md)
- [`verify --prefix` checked no node outside the prefix](verify-prefix-skips-nodes.md)

## Old and replaced disks

- [A reboot waited for a node that should have lost its vote](absence-miscounted.md)
- [A predecessor that counted as confirmed had its successor written off](confirmed-predecessor-ousts-successor.md)
- [A catch-up took the index past the node's capacity](copy-keeps-replaced-tables.md)
- [A crash while founding left three sound nodes unavailable for good](crash-while-founding.md)
- [A disk that had caught up was proved old at its next reboot](current-disk-proved-old.md)
- [A `forget` just after a stop stranded ranges](forget-strands-ranges.md)
- [A forgotten drive that was taken back used its files' names again](forgotten-drive-uses-names-again.md)
- [Nodes waited for a forgotten folder that came on beside them](forgotten-folder-met-again.md)
- [A forgotten node came back](forgotten-node-comes-back.md)
- [A founder founded a second cluster, or joined one that its settings didn't name](founder-in-wrong-cluster.md)
- [One wrong port at the first start blocked a new cluster](founder-that-cannot-be-called.md)
- [An idle node never stored how far it had heard its peers get](idle-node-forgets-what-it-heard.md)
- [An idle range forgot that its cluster had started with fast clocks](idle-range-forgets-a-fast-start.md)
- [A replaced disk logged that it had turned real members away](joiner-logged-a-false-alarm.md)
- [A joiner that could not be called at first was never let in](joiner-taken-for-forgotten.md)
- [A large value's earlier draft keeps its old name from a purge](large-draft-keeps-an-old-name.md)
- [During an upgrade, a late copy onto itself can apply again](late-copy-onto-itself-beside-old-node.md)
- [Before `finish-upgrade`, a lone copy went on serving, or linked with the real nodes](lone-copy-before-the-seal.md)
- [An old copy of a lone node served, though its settings named others](lone-copy-ignores-its-settings.md)
- [An old lone copy that can't be proved old stops the real nodes](lone-copy-in-doubt.md)
- [A leader with no majority piled up entries, and its range took minutes to recover](lone-leader-piles-up-entries.md)
- [A single node waits for a joiner that has been stopped](lone-node-waits-for-stopped-joiner.md)
- [A single node denied its last writes, if damage took them during a power cut](lone-nodes-last-writes.md)
- [A merge hid a rollback](merge-hides-a-rollback.md)
- [A second process under one name kept its lease past a change](namesake-keeps-its-lease.md)
- [Two namesakes kept a rebooted cluster down](namesakes-split-rebooted-nodes.md)
- [A new flash beside its old drives gave the cluster's puts 507](new-flash-beside-old-drives-refuses-puts.md)
- [An old disk from before `finish-upgrade` was turned away for good](old-disk-from-before-the-seal.md)
- [A node on an old disk was neither linked to nor turned away](old-disk-neither-linked-nor-ended.md)
- [A slightly old copy of a drive filled its node for good](old-drive-fills-its-node.md)
- [A very old copy of a full drive left no room for its repair](old-drive-leaves-no-room-for-its-repair.md)
- [An old copy of a single node displaced the cluster that grew from it](old-lone-disk-displaces-range.md)
- [An old wait took the guard off a key's next value](old-wait-unguards-a-move.md)
- [A parked replica waited for its trustee, even with no reboot](parked-waits-for-trustee.md)
- [A pod that returns to its old witness serves stale reads](pod-returns-to-its-old-witness.md)
- [A power cut just after `node forget` stopped the cluster](power-cut-after-a-forget.md)
- [Two predecessors let each other in, and ousted their successors](predecessors-accept-each-other.md)
- [Two old disks went on while the only node that knew better was away](proof-at-a-stranger-comes-too-late.md)
- [Two old disks lost writes, though a peer or a witness had the proof](proof-of-old-disks-gets-lost.md)
- [A range waited for a stalled disk that it was leaving, after another member's clean reboot](reboot-while-leaving-a-stalled-disk.md)
- [A replaced folder took its name back](replaced-folder-takes-name-back.md)
- [Two replaced machines served stale values beside their crashed successors](replaced-pair-returns.md)
- [A retired folder was left undecided, and its cluster waited for it](retired-folder-left-undecided.md)
- [A retired folder that was put back left its name empty](retired-folder-put-back.md)
- [After a long cut, all access keys got 503 though a majority had never stopped](returned-node-vouches-for-no-key.md)
- [A rolling reboot with slow clocks failed writes on the nodes that stayed up](slow-reboots-in-turn.md)
- [An old disk of a sole voter elected itself](sole-voter-on-old-disk.md)
- [The status advised a vouch that could not help](status-advises-a-useless-vouch.md)
- [`status --check` passed just after a drive was replaced](status-misses-a-replaced-drive.md)
- [After the upgrade, a successor that had lost its rank was still written off](successor-without-a-rank.md)
- [The check of tombstones read a replica that had been replaced](tombstone-check-reads-a-replaced-replica.md)
- [A range in doubt kept peers from hearing of a disk](two-old-disks-beside-a-waiting-range.md)
- [Two old disks lost writes, and nothing reported it](two-old-disks-lose-writes.md)
- [Two nodes that rebooted together waited for a third that had long been stopped](two-reboots-wait-for-a-long-stopped-third.md)
- [After a power cut, the members waited for a joiner that they could never call](uncallable-joiner-is-waited-for.md)
- [A successor that nobody could call, and its predecessor, threw each other out](unreachable-successor-flaps.md)
- [`cp` stored a file that never existed](upload-of-a-replaced-file.md)
- [A vouch left an absent trustee free to vouch for a copy](vouch-passes-over-a-trustee.md)
- [A vouch lost the writes that a bare mount point had taken](vouch-trusts-a-replaced-disk.md)

## Status and placement

- [The client and backups named range bounds that nodes refuse](bounds-that-no-query-can-name.md)
- [`can-stop` said YES while another node was stopping](can-stop-beside-a-stopping-node.md)
- [`can-stop` said yes beside an idle node whose disk had stalled](can-stop-misses-an-idle-stall.md)
- [`can-stop --zone` overlooks the moves that are under way into that zone](can-stop-overlooks-moves-into-a-zone.md)
- [`can-stop` said YES for a lagging node while another was leaving](can-stop-passes-a-lagging-node.md)
- [`verify` said that replicas disagree, while one was being salvaged](check-replayed-beside-lost-rows.md)
- [The status said `DEGRADED`, or "every key can be read", beside a value with no intact copy](degraded-with-unreadable-keys.md)
- [A drain waited for a link that it didn't need](drain-waits-for-a-link-it-does-not-need.md)
- [A drain with too little room was accepted, and never ended](drain-without-room.md)
- [A drained node got replicas again](drained-node-gets-replicas-again.md)
- [A drained node gets replicas again (open)](drained-node-gets-replicas.md)
- [A drive that was slow, or kept hanging, was never given up](dying-drive-counts-as-healthy.md)
- [Just after founding, `status` said that keys were unavailable](first-status-says-unavailable.md)
- [A full node kept a small range, whose puts got 507 for minutes](full-node-keeps-a-range-that-waits-to-merge.md)
- [The status was healthy as a node that was far behind got its votes back](healthy-as-votes-come-back.md)
- [The status said HEALTHY beside a dead replica](healthy-beside-dead-replica.md)
- [`status --check` passed while the loss of a zone would stop ranges](healthy-is-no-gate-for-a-zone.md)
- [A disk that hung on reads alone failed gets and saves for good, under HEALTHY](hung-reads-fail-gets-for-good.md)
- [A move that couldn't end made one zone vital](late-move-makes-one-zone-vital.md)
- [A late split left a replica that blocked another range's copy](late-split-leaves-a-replica.md)
- [While a lost drive was being repaired, no other member of its node's ranges could be drained or stopped](lost-drive-holds-up-all-drains.md)
- [A lost zone filled the other two](lost-zone-fills-the-others.md)
- [A merge of incomplete copies brought back deleted keys and destroyed versions](merge-brings-back-what-was-deleted.md)
- [A merge of the index under a snapshot took a node past its capacity](merge-doubles-index-under-a-snapshot.md)
- [`recover` merged copies into the node's reserves](merge-ignores-room.md)
- [A broken link during a merge left a range frozen](merge-leaves-range-frozen.md)
- [A merge dropped a lagging copy's value, or left it above newer versions](merge-misplaces-a-lagging-value.md)
- [A merge of incomplete copies lost a put that a follower's log had](merge-passes-over-other-logs.md)
- [A merge of incomplete copies undid puts that an intact row had](merge-refutes-a-right-guess.md)
- [Merges made skips that belonged to no stop](merges-multiply-skips.md)
- [A move kept its range from splitting, and need never end](moving-range-never-splits.md)
- [A preview of `recover` missed a range that the status took for a fresh split](preview-trusts-the-status.md)
- [A put that met a split sometimes waited for a tick](put-beside-a-split-waits-a-tick.md)
- [A put that met a split waited for a tick](put-waits-a-tick-at-a-split.md)
- [A merge of two ranges could end the refusal of repeats early](range-merge-shortens-caveat.md)
- [Draining Kubernetes' machines failed saves](ready-before-caught-up.md)
- [A repair kept choosing a node that the leader couldn't reach](repair-insists-on-unreachable-node.md)
- [`repair pause` didn't hold the rebuilding of an absent drive](repair-pause-misses-drives.md)
- [A repair paused whenever placement moved](repair-waits-anew.md)
- [Requests for a range with no leader kept a node from finding the next range](route-inquiry-starves.md)
- [The client followed routes into another cluster](routes-into-another-cluster.md)
- [A range stayed short of a member among drained nodes](short-range-among-drained-nodes.md)
- [Placement moved a small range back and forth for ever](slow-move-for-a-merge-is-undone.md)
- [Small values filled the flash, and `status` hid that](small-values-never-leave-the-flash.md)
- [Sorting ended every `verify` on a nearly full node](sorting-ends-every-verify.md)
- [A range that split during two starts on bare mount points never served again](split-names-empty-folders.md)
- [Reads led to a split that could not commit, and a restart then stopped them](split-waits-in-the-log.md)
- [Splits and merges put off the expiry of receipts](splits-put-off-ageing.md)
- [`status` said `HEALTHY` beside a dead node with replicas](status-healthy-beside-a-dead-node.md)
- [Only its log says that a node is set apart](status-hides-set-apart.md)
- [`status` misled in three kinds of trouble](status-misleads-in-trouble.md)
- [After a power cut, `status` showed no replicas on nodes that had some](status-shows-no-replicas-on-down-nodes.md)
- [Ranges split and merged for ever on unequal disks](unequal-limits-split-and-merge.md)
- [`verify` passed before its repairs were durable](verify-passes-before-repairs-are-durable.md)
- [`verify` passed beside a damaged node that had no replica](verify-skips-nodes-with-no-replica.md)

## Storage and space

- [On btrfs, overwrites filled a disk that was 60% full](btrfs-overwrites-fill-disk.md)
- [Copies and moves were accepted that no empty disk could hold](copies-outgrow-the-disk.md)
- [A key without room for its history stopped a whole copy](copy-stops-at-a-key-without-room-for-its-history.md)
- [One node's old or damaged flash gave the cluster's puts 507](damaged-flash-beside-drives-refuses-puts.md)
- [Damage to the index made a node panic at every start](damaged-index-crashes-node-at-every-start.md)
- [A leader went on proposing deletes while both followers' disks had stalled](deletes-pile-up-beside-stalled-disks.md)
- [A delta kept a base far larger than its compressed value](delta-keeps-large-base.md)
- [A whole save became a delta on a base whose drive was away](delta-on-a-base-whose-drive-is-away.md)
- [A drive with no free space was never cleaned](drive-without-free-space-is-never-cleaned.md)
- [An earlier copy of the journal went unseen](earlier-journal-goes-unseen.md)
- [Failed checkpoints overflowed the stack](failed-checkpoints-overflow-the-stack.md)
- [An old copy of a cluster's first disk served by itself](first-disk-serves-alone.md)
- [On full file systems, the status hid a key that could not be read](full-cluster-hides-unreadable-key.md)
- [On a full disk, a large value went from under its reader](full-disk-broke-large-reads.md)
- [A node that lacked one copy of its identity exited on a full file system](full-disk-lost-identity-exits.md)
- [Ranges refused reads when their leader died beside a node with a full journal](full-journal-beside-a-dead-leader.md)
- [A node whose bases filled its memory lost a quarter of its processor time](full-memory-costs-a-quarter.md)
- [A full node couldn't catch up on moves](full-node-cannot-catch-up-on-moves.md)
- [A full node dropped values that had moved out of keys which were put again](full-node-drops-rotated-values.md)
- [A full node gave up the originals of copies that it had missed, and `recover` lost them unnamed](full-node-trades-originals-for-copies.md)
- [After a clean stop of all nodes, replicas compared every key](full-stop-compares-every-key.md)
- [A node on a full XFS never started again](full-xfs-never-restarts.md)
- [A returning node's rows grew past its disk, and every put got 507](grown-rows-fill-the-disk.md)
- [A handover held up writes while an entry was read from the disk](handover-waits-for-a-read.md)
- [The index filled the disk, and the node never served or opened again](index-fills-the-disk.md)
- [`inspect` called a folder damaged that was only catching up](inspect-calls-a-copy-damaged.md)
- [A zeroed or cut journal went unseen](journal-damage-goes-unseen.md)
- [After a reboot, the loss of the log's last entries went unseen](journal-end-lost-unseen.md)
- [A range stayed unavailable, because its relay came in several messages](long-relay-is-judged-in-pieces.md)
- [A node that had lost its index's checkpoint refused its own drives](lost-checkpoint-disowns-drives.md)
- [`recover` broke large values that it didn't name, and `verify` said OK](lost-pieces-went-unseen.md)
- [Cleanup deleted the pieces of a value whose record `recover` had lost](lost-record-took-its-pieces.md)
- [After its capacity was lowered, a node kept its longer journal](lowered-capacity-keeps-journal.md)
- [Beside a full disk, each new leader resigned at once](new-leader-resigns-beside-a-full-disk.md)
- [A node's own rewrites of long rows left no room for a checkpoint](own-rewrites-fill-the-index.md)
- [Placement stood still on the disks that it had to relieve](placement-stands-still-on-slow-disks.md)
- [Space that was given back was not taken back under load](punched-space-not-taken-back.md)
- [Racing appends to a value that came in parts got 412, and a refused one applied when it was repeated](racing-edits-of-pieces-get-412.md)
- [A node counted the room of a drive that was away](room-of-an-away-drive-counts.md)
- [Rows took the room that an empty disk would need](rows-outgrow-an-empty-disk.md)
- [One lost table of the index kept a full node down for good](salvage-finds-no-room.md)
- [During a salvage no value moved to a drive, and puts failed](salvage-stops-moves-to-drives.md)
- [On saturated disks, saves waited for seconds, and failed](saturated-cluster-fails-saves.md)
- [Saved entries left no room for the checkpoint of their rows](saved-entries-leave-their-rows-no-room.md)
- [The scrub read a base once for each version, and never reached damage](scrub-rereads-a-base.md)
- [A second disk of the only host stayed empty](second-disk-stays-empty.md)
- [Copies of one object in parts stop a folder's move halfway](shared-pieces-stop-a-folder-s-move.md)
- [`rm -r`, renames or undeletes on a full disk stopped writes for good](short-commands-fill-the-disk.md)
- [On a small disk, slow downloads still shut out large requests](slow-downloads-on-a-small-disk.md)
- [A small disk among larger ones lacked values that were accepted](small-disk-overfills.md)
- [A stalled disk blocked the threads that read sockets, and what waited there applied late](stalled-disk-holds-writes.md)
- [After a stall, a node stays behind while saves take all of the disks](stalled-node-stays-behind-on-saturated-disks.md)
- [A node on a full file system waited at its start, beside an idle journal](start-on-a-full-disk-waits.md)
- [A node with a damaged index could not start on a full file system](start-with-kept-blocks-on-a-full-disk.md)
- [A node with a small capacity could not start on a full file system](start-with-the-shortest-journal.md)
- [Entries that waited to be applied took a checkpoint's room](unapplied-entries-fill-a-checkpoint.md)

## Replication, links and load

- [One bad sector made a node remove a cold file with intact values](bad-sector-removes-a-cold-file.md)
- [A hitch emptied a node, and balance filled it again](brief-strain-empties-a-node.md)
- [Broken links held up a move for good, and could stop its range](broken-links-hold-a-move.md)
- [A catch-up on a large rename took too much memory](catch-up-after-moves-memory.md)
- [A catch-up delayed its own pings, and never ended](catch-up-chokes-its-link.md)
- [The status overestimated a catch-up while new keys took all of the disks](catch-up-of-new-keys-is-overestimated.md)
- [Catch-up took over a gigabyte for values with many attributes](catch-up-pages-memory.md)
- [A catch-up wrote every moved row in one turn](catch-up-writes-all-moves-at-once.md)
- [A node that has just mended its index may pass for an old copy](caught-up-node-has-yet-to-store-its-epoch.md)
- [A move or a stand-in hid every other fault of its range](change-under-way-hides-a-fault.md)
- [Clients gave up on waits and uploads that were only slow](clients-give-up-on-slow-answers.md)
- [Puts waited for copying on a drive that had holes for them](copies-hold-up-refills.md)
- [Copies of a few ranges made all of a node's other replicas fall behind](copies-starve-sound-replicas.md)
- [A backup of a copied folder saved the original's keys](copy-backs-up-the-original.md)
- [An object that a copy through S3 brought back had the time of its first put](copy-inherits-the-time-of-a-put.md)
- [A busy range outran every copy of it](copy-outrun-by-the-log.md)
- [A copy that had caught up stopped, as if it had gone back again](copy-settles-with-too-low-a-number.md)
- [A copy's source in plain UTF-8 got no answer](copy-source-outside-ascii.md)
- [A copy waited 15 s for a leader whose disk had stalled](copy-waits-for-a-stalled-leader.md)
- [A copy waited 15 s for a source whose disk had stalled](copy-waits-for-a-stalled-source.md)
- [A copy from a busy node waited for each small chunk](copy-waits-for-each-chunk.md)
- [A fixed crowd gathered behind the busiest of many tenants](crowd-gathers-behind-the-busiest-tenant.md)
- [A crowd of connections got its 429 after 17 s, and `recover` took the node for dead](crowd-waits-in-turn.md)
- [A leader that was cut off kept its readers waiting](cut-off-leader-keeps-readers-waiting.md)
- [A node that had been cut off made expiry follow a leap](cut-off-node-brings-back-a-later-time.md)
- [A dead node ended deltas on the other two](dead-node-ends-deltas.md)
- [A leader that was cut off refuses a write as a copy's, after the copy has been unlocked](deposed-leader-refuses-writes-of-an-unlocked-copy.md)
- [A node refused a range's keys if each member had a broken link](each-member-has-a-broken-link.md)
- [Empty replicas made a majority](empty-majority.md)
- [`init --erase` wiped a running node's own drive while that was away](erase-takes-a-resting-drive.md)
- [`init --erase` wiped another running node's drive while that was away](erase-takes-another-nodes-resting-drive.md)
- [A copy that failed late got 200, and a move lost its object](failed-copy-gets-200.md)
- [Twenty stalled connections took nearly all of a node's seats](few-stalled-connections-take-all-seats.md)
- [A folder that was copied under a running node panicked at every start](folder-copied-while-running.md)
- [Under overload, answers came at the last moment](forwarded-puts-queue-on-slow-link.md)
- [A write that waited in a frozen node applied late, if the others worked on at an earlier time](frozen-ahead-of-the-others.md)
- [One client's gets all waited for one thread of each node](gets-crowd-one-connection.md)
- [One staged row could stop the restores of other prefixes for good](greatest-order-stops-other-prefixes-copies.md)
- [A range with three nodes' load waited 10 s for its move](hot-range-waits-for-its-move.md)
- [One header ended every node](huge-time-ends-nodes.md)
- [An idle cluster refused reads for lack of memory](idle-cluster-refuses-a-read.md)
- [A node that wrote no log never noticed that its disk had stalled](idle-node-misses-its-stall.md)
- [A keyed copy got 200 and was not made, after a put with its key](keyed-copy-taken-for-a-put.md)
- [A keyed copy with other metadata got 200 and was dropped](keyed-copy-with-other-metadata-dropped.md)
- [A node behind a wrong MTU kept its leaders](large-packets-lost.md)
- [One large read on a slow disk counted as a stall](large-read-counts-as-a-stall.md)
- [A leader with a damaged entry resigned before a successor could be elected](leader-gives-way-too-soon.md)
- [A leader whose drive was away refused puts that the others had room for](leader-without-its-drive-refuses-puts.md)
- [Leaderships went to and fro under a steady load](leaders-go-back-to-a-stalling-node.md)
- [In Node.js, a value with long attributes could be put, but never read](long-attributes-cannot-be-read.md)
- [One overlong bound stopped every replica, again at each start](long-bounds.md)
- [Two old disks passed over a node that had returned, and a dead stranger stopped every range](long-silent-node-is-passed-over.md)
- [A node that has lost its list of files starts slowly (open)](lost-list-of-files-takes-long.md)
- [With many ranges, `--overwrite` lists only some of the target's deletes](many-ranges-hide-a-drill-s-deletes.md)
- [A node with a value's last copy was called safe to erase](member-leaves-with-the-last-copy.md)
- [Lawful requests took a node to 2 GiB](memory-charged-by-the-wire.md)
- [Several crowds at once took a node past 512 MiB](mixed-crowd-memory.md)
- [One broken link stopped every wide scan, and the writes through its ends](one-broken-link.md)
- [Overloaded nodes keep their ranges for minutes (open at twice the target's rate)](overloaded-nodes-keep-their-ranges.md)
- [On slow links, the client takes a healthy node for silent](own-upload-makes-a-node-seem-silent.md)
- [Beside a dead node, a replica with no room to catch up stopped its range (reads fixed, deletes open)](partial-copy-and-a-dead-node.md)
- [A promotion called a copy whole, though `recover` had lost its plan](promotion-with-no-plan-claims-a-whole-copy.md)
- [A listing made an object unwritable](range-ends-just-after-a-key.md)
- [A range could miss a stop of all nodes](range-misses-a-stop.md)
- [A node passed `/readyz` while it was still catching up](readiness-passes-during-catch-up.md)
- [A former node had the cluster's only node written off](real-node-written-off.md)
- [A range stayed unavailable, because its best log couldn't be relayed](relay-meets-a-diverged-log.md)
- [A trustee released a replica though the third voter had never been away](release-beside-broken-link.md)
- [Two nodes of three refused reads, because the trustee had died before its release had left](release-comes-after-a-commit.md)
- [Saves got 504 when their leader died after both followers had restarted](restarted-followers-know-no-fate.md)
- [A restarted leader took no writes under a rule while the system range was down](restarted-leader-needs-the-system-range.md)
- [A node that restarted while placement was down refused every stored key](restarted-node-knows-no-majority.md)
- [A lost drive that came back whole filled its node for good](returned-drive-fills-its-node.md)
- [Several imports at once slowed all other tenants](several-imports-slow-light-tenants.md)
- [One shared connection could take all of a node's seats](shared-connection-takes-every-seat.md)
- [A leader's 504 took 8 s to reach the client](slow-504-from-a-sound-leader.md)
- [One slow bad sector took a drive away again and again](slow-bad-sector-is-never-repaired.md)
- [800 slow uploads shut a node for everyone](slow-clients-shut-a-node.md)
- [A follower behind a slow link never caught up, on a disk that its index half filled](slow-copy-is-cut-off-again-and-again.md)
- [Hundreds of slow downloads shut out other clients](slow-downloads-shut-out.md)
- [Past the limit, puts were proposed and ended in 504](slow-followers-leave-puts-in-doubt.md)
- [One slow disk holds saves, if it is a learner's](slow-learner-holds-saves.md)
- [Behind a slow link, a replica with a large value never caught up](slow-link-never-catches-up.md)
- [A slow name server kept a node out](slow-name-server.md)
- [A write that waited in a frozen node applied late, if another started with a slow clock](slow-start-revives-a-frozen-write.md)
- [A leader whose disk stalled during a move held saves for 2 s](stall-during-a-move-holds-saves.md)
- [The gets that met the start of a stall got 503](stall-fails-gets-under-way.md)
- [A leader whose disk stalled kept its ranges until the stall ended](stall-goes-unproven.md)
- [A disk that stalled still held some saves for the whole stall](stall-holds-saves-for-a-second.md)
- [Nodes that stopped together could miss their last checkpoints](stopping-nodes-keep-each-other-busy.md)
- [A node of another cluster had a single node written off](stranger-writes-off-single-node.md)
- [A short overload became an outage that did not end](surge-never-ends.md)
- [Three kinds of machine ended a node, and it didn't say why](unnamed-needs-of-a-machine.md)
- [A node that had not rebooted made expiry follow a leap](unrebooted-node-brings-back-a-later-time.md)
- [`cp -r` stored nothing through a slow uplink](uploads-on-a-slow-link.md)
- [A wait for changes outlasted its time on a node that was cut off](wait-outlasts-its-time-on-a-cut-off-node.md)
- [A client sent a busy leader's writes through other nodes](writes-go-round-a-busy-leader.md)

## Single requests

- [An applied write's error says "nothing changed, so try again"](applied-append-says-nothing-changed.md)
- [A write that had applied was called refused](applied-write-is-called-refused.md)
- [A delete ignored its body](delete-ignores-its-body.md)
- [A first load left puts in doubt, with no fault](first-load-leaves-puts-in-doubt.md)
- [A client's first write was called refused, though a proxy may have sent it twice](first-write-behind-a-silent-proxy.md)
- [A forwarded write begins after its timeout](forwarded-write-begins-after-its-timeout.md)
- [A get said that a value was unreadable, just as its only holder restarted](get-beside-a-restart-says-unreadable.md)
- [`get KEY /dev/stdout >> FILE` emptied the file](get-to-dev-stdout-empties-the-file.md)
- [An edit whose caller was gone held up its key](gone-edit-voids-its-round.md)
- [`import` dropped tags that no get had counted](import-drops-uncounted-tags.md)
- [A range waited for a dead node that had no vote](inquiry-keeps-a-stale-answer.md)
- [A reader's keep-alive kept a purged key's name](keep-alive-kept-a-name.md)
- [A large conditional put voided itself](large-conditional-put-voids-itself.md)
- [The loss of one drive stopped a cluster's puts](lost-drive-stops-puts.md)
- [With 100 million keys, answers seemed to take 29 s](many-keys-answer-late.md)
- [Overwrites alone got 507 for seconds at a time](overwrites-alone-get-507.md)
- [A part's HEAD got 200 where its GET got 206](part-head-lacks-206.md)
- [Two paused uploads blocked others' puts](paused-uploads-block-puts.md)
- [`oncekv put` fails on a slow pipe that never rests](put-of-a-steady-pipe-is-broken-off.md)
- [`put` stored a torn copy of a file that was written through mmap](put-stored-a-torn-mapped-file.md)
- [`put` stored a mix of two contents of a file](put-stores-a-mix-of-a-changed-file.md)
- [A read-write key changed what a version reads](read-write-key-rewrites-history.md)
- [A write that waited through a freeze of 10 to 15 s applied](short-freeze.md)
- [A side request's refusal failed a token's write](side-request-fails-a-write.md)
- [Writes got 504 if the peer that passed them on fell silent](silent-go-between.md)
- [A steady reader was closed as silent](steady-reader-taken-for-silent.md)
- [A stream that failed at its end, or was too long, was stored](stream-stored-despite-its-error.md)
- [`top` leaves out uploads in parts](top-misses-uploads-in-parts.md)
- [Long answers and refusals were in no budget](uncounted-answers.md)
- [An unknown `Oncekv-` header got 200](unknown-header-ignored.md)
- [An import that was not marked as bulk slowed other writes](unmarked-import-slows-others.md)
- [An upload in parts was taken for a form](upload-in-parts-is-taken-for-a-form.md)
- [A write that waited for a file handle applied however late](write-waits-in-backlog.md)

## Others

- [Each save from Chromium took two round trips](browser-asks-before-every-save.md)
- [Busy drives made intact values `unreadable`](busy-drives-make-values-unreadable.md)
- [Shared connections tunnelled through HAProxy](calls-tunnel-through-haproxy.md)
- [Shared connections tunnelled through nginx](calls-tunnel-through-nginx.md)
- [Clients hung on work that something else had to run](clients-hang-on-what-others-must-run.md)
- [A dead shared connection kept its calls past the timeout](dead-connection-outlasts-the-timeout.md)
- [One dead connection was never noticed](dead-connection.md)
- [Two equal values in a rotation passed for a swap](equal-values-unguard-a-move.md)
- [A form stored the text `${filename}`](form-keeps-filename-variable.md)
- [Saves through a proxy got 502, and those through CloudFront 403](gateways-meet-refusals.md)
- [The documented cutover of an import missed changed tags](import-cutover-misses-changed-tags.md)
- [One lagging member ended deltas, and whole saves kept it lagging](lagging-member-ends-deltas.md)
- [The check of long turns allowed too little for held inquiries](long-turn-check-missed-a-second-look-up.md)
- [Three omissions only warned](omissions-that-only-warned.md)
- [Parity mended 3% of a table only if that was one stretch](parity-short-of-three-percent.md)
- [A policy with Windows line ends came back as broken JSON](policy-comes-back-as-broken-json.md)
- [A promotion drops arrived changes without asking](promotion-drops-a-pass-unasked.md)
- [Public reads pushed refusals out of the audit log](public-reads-push-refusals-out-of-audit-log.md)
- [A read-only drive could not be removed](read-only-drive-cannot-be-removed.md)
- [The record of a move went while a member lacked it](record-of-a-move-goes-too-early.md)
- [A rolling restart fails transfers that take over 10 s](rolling-restart-fails-long-transfers.md)
- [`inspect --save-lost` left values out, and said nothing](save-lost-leaves-values-out.md)
- [A working majority was dropped on another history's word](two-histories.md)
- [`WRITTEN/SAVED` was in the thousands after a restart](written-per-saved-after-restart.md)
