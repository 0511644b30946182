# A lost drive that came back whole filled its node for good

**Found by** a check of the promises from outside, before any release had drives.

**Cause.** All the drive's blobs were listed for repair. Repair read each from the drive, and wrote it anew. It goes in key order, so no old file was empty until the end. At 75% full, the room ran out first.

**Fix.** A listed blob that a drive gives intact is taken off the list where it lies.

**Test.** `a_lost_drive_that_returns_whole_has_no_value_written_anew`.
