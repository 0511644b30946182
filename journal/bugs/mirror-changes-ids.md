# A mirrored value had another id at the target

**How it showed.** An object from before its bucket's versioning was not found under `versionId=null` at the target. Nor was an undeleted one under its id.

**Cause.** The target's rule at the value's arrival decided its id.

**The fix.** The value brings its id, and the rule decides only what is kept. Treating a null version as S3 does, by destroying the former one, would have
emptied a history that only the target keeps. So the former one gets an id.
At first that let a read-write key destroy any version, by giving a value its id. Now only an owner gives an earlier id.

**Test.** `a_value_keeps_its_id_whatever_rule_the_target_has_when_it_arrives`.
