# A backup in parts ends with a closing archive

**The problem.** Each part had its own point, so a [moved key could be in none](bugs/parts-lose-moved-keys.md): 38 of 200 in the case.
Only the last option below was built. The others were judged on paper.

| Option | Verdict |
|---|---|
| One scan's snapshot for all parts | The nodes would keep every overwritten value until the end, and one failure would end it all. Parts exist to avoid both |
| Save each part's changes again, until none has any | Never ends under load, and each round has many points again |
| Merge the changes into the parts | Needs no new format, but one machine would rewrite nearly the whole backup |
| One more archive, of all changes since the plan | Chosen |

**How it is read.** `Chain` takes the closing archive for one more backup of changes, so checks, restores and standbys have no logic of their own for it.
The exception is that a full backup deletes nothing at its target.

**What followed from it.**

- The next backup in parts can't use the closing archive's point, which is tied to the whole span. It asks for the changes since each part's own point, which include the closing archive's.
- So a value could be in a chain twice, as could one that changed between the plan and its part. `Repeats` leaves those out.
- Each part is read beside the closing archive's listing, which has every key where versions are kept. Reading that from its start each time would take parts times keys, so `listing::Index` makes a copy that can be read from any key.
- A lone part is one point already, and so are parts of which no key has changed. They get no closing archive.

**The cost.** What changes during a backup goes through one stream. A cluster that overwrites faster than that, and has no room for the old values, ends the scan.
The backup then fails and says so, and the same command tries only the closing archive again.
