# A drive with no free space was never cleaned

**Found by** the round's opening check of storage.

**How it showed.** A drive was 56% live. Its capacity was lowered, or another program took its last 5%. It gave nothing back, and the cluster took a sixth of its usual puts, with up to 177 answers of 507.

**Cause.** Only a copy of a file's survivors frees space, and survivors could only be appended.

**Fix.** While blobs can't be appended, each drive keeps a file to refill, and survivors go there too. A drive that is over its capacity has its files copied, whatever room the others have.
If no file can be refilled either, the dead space [counts as no room](damaged-flash-beside-drives-refuses-puts.md).

**Wrong guesses.** At first a drive kept a refill only while its free space was low, and less than 5% counted as free. That share takes in emptied files, which wait for a checkpoint.
And a copy could take away the file that the flash was refilling. Each time the mover dropped what it had read, and rested for a second: two runs of three had about 60 answers of 507.
A refill whenever a file's worth wasn't free raised the bytes written by even overwrites from 131% to 139%. Now what waits decides. Punching holes would need no other file, but [ages a drive badly](../drives.md#freeing-dead-space).

**Test.** `a_drive_with_no_free_space_frees_some_and_comes_within_a_lowered_capacity`.

**Left.** In 1 of 12 runs with values of up to 9 MiB, a drive whose capacity had been lowered stayed at 269 of 270 MiB, of which 60% was live, and puts got 507. It did not repeat, and has no test.
By reading, a blob that is larger than any file's holes seals one file after another.
