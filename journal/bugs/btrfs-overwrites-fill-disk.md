# On btrfs, overwrites filled a disk that was 60% full

**Found by** the round's opening check of what the product assumes of its surroundings.

**How it showed.** After 2,300 overwrites puts got 507 for good, with 316 MiB in files on 511 MiB.

**Cause.** A node counts on a write landing in the blocks that it has reserved, and on a punched hole giving them back. By its design btrfs
writes elsewhere, and keeps a whole extent while any part is in use. We did not trace it.

**Fix.** A new folder on btrfs, ZFS or bcachefs is refused. One that exists opens, with a warning. Only btrfs was tried; the others copy
on write too. An overlay hides the type of what lies under it.

**Rejected.** Turning off copies for the folder (`chattr +C`). Extents would still be freed only whole, and a snapshot turns copies on again.

**Cost.** `oncekv dev` needs its folder on another file system, too.

**Test.** `only_a_file_system_that_copies_on_write_is_refused`. Mounting one needs root.
