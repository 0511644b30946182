# A node freed a moved value, since a later put had taken a name that the value had passed through

**Found by** `--missed-moves`: seed 1236 failed with `lost move`, and `recover` had named none of the value's keys.

**How it showed.** A value went from `b` to `f` and on to `c`, and `f` was put again. The survivor had the delete of `b`, and the new put of `f` from a copy that was cut short.

**Cause.** A later value under the new name counted as proof that the moved one was dead. Only the record of the second move says otherwise. A copy takes that after the items, and the node did not look at it even if it had it.

**Fix.** Unless the new name has the very version, the node follows its own records. If its replica there is incomplete, or has been recovered since, it keeps the value, and `recover` gives that its old name.
A value that was replaced in its last moments may so come back under its old name, which is reported.

**Test.** The seed, and `a_value_keeps_a_name_though_the_survivor_has_a_later_put_of_a_name_that_it_has_passed_through`.
