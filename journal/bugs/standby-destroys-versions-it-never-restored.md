# A restore destroyed versions that no backup of its chain had ever had

**Found by** the second check of backups and the mirror.

**How it showed.** A standby lost the history of keys that a client had put with `Oncekv-Modified`, or that `--into` had brought. So did a live cluster at its second `restore --overwrite`.

**Cause.** Any version with a given date counted as restored by this chain.

**Fix.** A restored version has an id that is not its own version, or is a null version without the mark of a client's put. A key that the backup lacks is spared under a longer prefix with a note. Notes have hashed names, so the cluster keeps their prefixes' lengths.

**The first fix had two gaps,** which a check of it found. A client's version that was brought back has another id too, so from format 6 it gets a mark. And a prefix's first restore wrote its note only at its end. The script for that held back the first write of the note, which now comes before any value, so it was changed to hold the last.

**Format 5 left no mark** on a version that was brought back. But its blob is still named by its id, which a restored one's never is, so a scan now goes by that too. A purge that rewrites the blob takes this sign away.
The test is `a_standby_spares_a_dated_version_that_a_client_has_put_and_brought_back_in_format_5`.

**A null version that a client dated in format 5** passes for restored. A restore in that format stored just the same item, and a backup doesn't say what its source once had. So the standby must spare both or neither.
It now spares and names such a version if a client's write has replaced it, and its note says that the prefix may have any. That holds after a restore in format 5, or if the prefix's first restore has found one, which costs that a listing.
So an upgraded standby may keep a restored version that its source has destroyed, if a client has written that key. A refusal would fail every later restore. The test is `a_standby_spares_a_null_version_that_a_client_has_dated_in_format_5`.

**The note needs no format.** A node of release 0.5.0 drops its new fields. Without `rules`, a restore takes the prefix to have such versions, and without `outgoing_rules` it asks for the whole chain.

**Test.** `a_standby_destroys_no_version_that_a_client_has_dated_or_another_restore_has_brought`.

**Since then,** [a restore is a copy](../restore-as-a-copy.md), and this code has gone. A standby loses a row that no backup has only once it has named that, and with `--overwrite --yes`: `a_standby_of_an_earlier_release_loses_what_its_clients_wrote_only_once_that_is_given_up`.
