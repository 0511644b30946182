# A put with `If-None-Match: "*"` overwrote the object

**Found by** the last round of checks.

**How it showed.** A client that quoted the star got 200, and replaced what it meant to keep.

**Cause.** As HTTP has it, that is an ETag. No object has it, so the condition always held.

**Fix.** In both APIs it counts as `*`.

**Cost.** None.

**Tests.** `a_star_in_quotes_is_a_star` and `a_star_in_quotes_guards_a_value`.
