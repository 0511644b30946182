# Beside a fuller node, deletes under a history rule get 507 at once

**Found by** a check of [the fix that charges markers](markers-outgrow-an-empty-disk.md), which brought it. It is open.

**How it shows.** One of three disks is full, and the others have 100 MB more. With versioning enabled, the first delete gets 507. With disks of 160 GiB, so do deletes of null versions under suspension.

**Causes.** A much fuller peer reports only its room for puts, so its leader allows no growth beyond that. And a delete looks for a null version only if the index lacks plenty of room, which a large disk's never does.
