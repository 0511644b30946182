# A restore is one round of a copy

**Problem.** A restore wrote a key's versions again as puts, the oldest first, each with a header that gave its id. A standby also took clients' writes, and followed rules of its own.
So each site derived its own history, and a restore had to guess which of a standby's versions were its own, by ids, dates and bytes. Release 0.6.0 listed six wrong answers from that,
and each fix of the last ones had brought another. The guessing took 1,030 lines in six files, and the model of two sites needed a page of excuses.

## The lock

A copy's prefix has a record in the table of rules. That table already reaches every leader before a change is answered, outlasts an outage of the system range, and holds up writes if `recover` undoes it.

| Question | Choice | Why not the other |
|---|---|---|
| Where is a write refused? | Where its leader looks up its rule, after the look for a repeat | A front end's copy of the table may be a second old. And a repeat must get its first answer, or its client makes the write again at the other site |
| When has the lock taken hold? | Once each range has noted it, has then logged a fence, and has no intents left | A write may be proposed behind the note, before that is applied. A batch whose home is outside may have committed, and not yet have changed its keys |
| How do later rules get greater serials than copied values? | An offset that is added to the table's serial | Raising the table's serial would move it into another era. A floor that each new rule raises goes back with `recover`, and an offset doesn't have to rise |
| What of a rule that the prefix inherits at its source? | The lock carries it. It is set on the prefix at the unlock, if this site's wider rule differs | Set at once, it would stay as a rule of its own even where the sites agree. Its `for` must be dropped under a versioned bucket, which a test of all small tables shows |
| Who may lock, and copy rules? | An owner of the prefix | An admin key would have been new to every mirror of one account. An owner can destroy versions and set a lifecycle anyway |

## The restore

The whole chain is one round: stage what differs, seal, install. The seal's mark names the backup, so "is this still Monday's backup?" has one answer, which is written together with the rows.

- **The first design had one round for each archive.** That stores values which a later archive replaces. The listings already say which count.
- **A wrong guess: that a value without a serial needs a mark to tell it from one of an old archive.** A rule is dated after all the values that it spares, so going by dates is safe for both.
  But rules with serials must not come on top of rows without, or they would hold for none. So the mark says whether all rows have theirs, and the rules go by dates until a whole chain is restored.
- **Restored values keep their versions.** A test then counted five keys twice: a chain that goes on at the restored cluster saves them all again, with the same versions. Listings now say which values their archive has.
- **What would a standby lose?** Whatever no backup of the chain lists. Comparing with the last backup alone would name every value that the source has since replaced, and operators would learn to say yes.
  Release 0.6.0 gave restored values new versions, so those are known by their dates.
- **A plain restore locks an empty prefix too,** so that rules and serials are the source's. A client may write just before the lock, so the prefix is judged again after it.

Among other keys there is no lock. A key's rows are staged, and one entry installs them if the key still has none. Merging two histories has no right answer, and every rule that we had for it had a bug.
Changes alone no longer replace "what a restore stored" there, since that was the guess; they need `--overwrite`. With `--keep-existing`, the job that feeds a standby of release 0.6.0 would have succeeded, and skipped every changed value.

## What is left

- A killed restore among other keys leaves staged rows until the next restore into that prefix. They are at most one batch for each job, unless it is a chain with kept versions.
- A killed restore into an empty prefix begins again, as the next feed drops what was staged. Restoring by prefixes bounds that.
