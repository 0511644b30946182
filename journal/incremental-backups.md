# A backup of changes costs what changed

`backup --since` listed every key, and compared versions. With 100 changes among a million keys it took 10 to 14 s, and the full backup 11. `restore` refused it alone, and with
the chain rewrote 9,999 of 9,999 keys. Now each archive keeps its scan's [point](change-feed.md). That backup takes 0.06 s, and restoring it 0.13 s.

## When the point is gone

The whole listing had one virtue: the last backup was all that the next one needed. A purge ends points, and so does a week between two backups.

| Option | Why not, or why |
|---|---|
| Keep the whole listing, by merging the changes into the last one | It costs every key again, if only on the client |
| Ask for the whole chain | A nightly job would fail after each purge |
| Save every value again | 600 TB after each purge, where release 0.4.0 saved the changes |
| **Let the cluster stand in for the listing** | Chosen. Only deletes are forgotten: an item keeps its stamp. So `may_miss_deletes` still names every key that was put, and all others are in the chain |

The listing comes before that scan. The other way round, a key that was put between the two would pass for unchanged. The old comparison then runs as it did, so nothing was deleted.
Such an archive knows its deletes only as keys that it lacks. A chain can work them out. Alone, `restore` can't tell them from the standby's own keys, and so asks.

A point is tied to its span, so a backup in parts keeps the earlier one's parts. One whose changes exceed the part size is cut anew, or all new keys would end up in the last.

The point is in the summary, at an archive's end. Going through a million members to get there would cost as much as the listing did, so it is read from the file's last bytes.

## Restoring one alone

| Question | Chosen | Rejected |
|---|---|---|
| Whether the cluster has the backup before | It keeps a note of its last restore, for each prefix | Trusting the operator: a skipped day would go unseen. A user's key as the note would show in scans |
| Which values it may replace | Those whose date was given, as a restore's are, on the condition of their version | All: a standby that has taken over would lose its writes. Those unchanged since the note's point: one restore later, a write would be forgotten |

## What went wrong

- A backup in parts keeps its id if it is made anew from its plan. The whole listing had exposed that, and an old test showed that the new one didn't. A header now has the checksum of the backup before.
- A scan of changes may repeat a value, which the chain's audit then missed in the earlier archive.
- `modified_given` first came with every scan of attributes. Comparing a cluster with its restored copy then showed every key as different, so it has to be asked for.
