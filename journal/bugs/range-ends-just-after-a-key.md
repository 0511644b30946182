# A listing made an object unwritable

**Found by** the round's opening check of rules and versions, on 0.5.0.

**How it showed.** After many listings with `StartAfter`, an object in a versioned bucket took no put, delete or `rm -r`.

**Cause.** Such a listing scans from the key and a zero byte. The meter took that for a key, and a split by load cut there. The
key's history sorts after that bound, so `Replacement::plan` refused every write.

**Fix.** The meter counts such a scan for the key itself. From format 6 on, no leader proposes a bound that ends in a zero byte, and
placement merges across those that exist, whatever the sizes.

The report proposed to allow no zero byte anywhere in a bound. That was not taken: a program whose keys all begin with `app\0` would
have had all its ranges merged into one, which could never split. So a range can still end between two keys that go on from a third
with a zero byte, and that third key is then refused under a rule.

**Tests.** The stories `listings_that_start_after_a_key_leave_it_room_for_its_history` and
`an_upgrade_gives_a_key_that_its_range_ends_just_after_room_for_its_history`. Two stories that need such a bound now run in format 5.

**Cost.** After the upgrade, one range may be moved for each such bound.

**Why the rest stays open.** `k`'s history lies after all keys that begin with `k\0`, and must be in `k`'s range. So either those keys are never split, or `k` has no room. We weighed three ways, and built none:

| Option | Verdict |
|---|---|
| Prefer bounds with no zero byte | A split by size already takes the shortest bound in the middle fifth, and none parts a history that exists. What is left is a group of keys that is large or hot by itself, and must split |
| Merge across the bound when `k` is refused | It needs a new message to placement, and one put of `app` would merge all of `app\0…` into a range that can never split again |
| Keep a history just after its key | That is the fix, but it moves every kept version: a new format, with a conversion |
