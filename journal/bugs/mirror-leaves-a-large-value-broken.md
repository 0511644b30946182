# After `recover` at a mirror's target, a large value stays broken (open)

**Found by** reading the new copies. It has not been run.

**How it would show.** `recover` at the target loses some of a large value's pieces, and names the value. The mirror then compares the sites, and `--once` succeeds. The value still can't be read there, and a put of it gets 409.

**Cause.** A comparison goes by rows, and the key's row is whole: its pieces lie in other ranges.

**Until it is fixed,** put the value again at the source. A kept version can't be mended so.

**Test.** None. The runs of two sites have no large values beside a `recover`.
