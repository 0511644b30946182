# Settings that the target refused blocked its promotion for good

**Found by** the round's check of the fixes to copies. Release 0.7.0 doesn't have it.

**How it showed.** A first copy had more lifecycle rules than its key might write at the target. `--promote --install-now` failed with that refusal, and so did every later `--promote`. The target took no writes, and showed no key.

**Cause.** `--install-now` makes the staged settings due without having tried them, and nothing went on until due settings were written.

**Fix.** In a promotion, or after `--install-now`, refused settings give way to their harmless part: no expiry, lifecycle or policy, and no limit on a history. If that is refused too, the target's own are made harmless, and keep every version if the source kept any. The plan notes it, and the promotion warns.

**Cost.** The operator must set the rules and policies again.

**Test.** `a_promotion_ends_with_harmless_settings_if_the_target_refuses_those_of_its_rows`.
