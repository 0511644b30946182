# `top` leaves out uploads in parts

**Found by** the round's opening check of access.

**How it showed.** A folder that gets ten parts for each put to another is not listed as busy. The same bytes as plain puts are.

**Fix.** The samples took only clients' keys, and parts and pieces have others. Each part, and each large value's body, now counts as a write of its object.

**Tests.** `a_part_counts_under_its_object`.
