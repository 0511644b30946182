# A mirrored value had another id at the target

**How it showed.** An object from before its bucket's versioning was not found under `versionId=null` at the target. Nor was an undeleted one under its id.

**Cause.** The target's rule at the value's arrival decided its id.

**The fix.** The value brings its id, and the rule decides only what is kept. Treating a null version as S3 does, by destroying the former one, would have
emptied a history that only the target keeps. So the former one gets an id.
At first that let a read-write key destroy any version, by giving a value its id. Now only an owner gives an earlier id.

**Test.** `a_value_keeps_its_id_whatever_rule_the_target_has_when_it_arrives`.

**Cases.** A mirror's target now needs an owner's key. Five scripts gave it a read-write one, and so failed or tested nothing: `reverse-mirror-removes-own-rules`, `mirror-write-of-many-edits-hangs`, `mirror-requests-memory`,
`notes-of-another-prefix` and `mirror-changes-ids-of-restored-objects`. Each passes with an owner's key. The first then also expects `--once` to fail for the rules that it may not copy.
