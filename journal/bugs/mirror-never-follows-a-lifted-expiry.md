# A mirror never followed a lifted expiry

**Who found it.** The round's third check of the operator's tools. It was a regression of the wait for harsher rules.

**How it showed.** One change lengthened the life of values and shortened that of versions. The target kept the old rule for good, and expired all 552 keys.

**Cause.** The change waited for a settled pass. No pass settled while the old rule expired keys that the source kept.

**Fix.** While a change waits, an old setting that deletes what the source keeps loses its limits of time. The keys are then copied again, and the change follows.

**Test.** `a_lifted_expiry_ends_at_the_target_though_the_rest_of_the_change_waits`.

**Cost.** Meanwhile the target has a rule that the source never had, which keeps more than either. It stays if the target takes over just then.
