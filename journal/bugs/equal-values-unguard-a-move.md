# Two equal values in a rotation passed for a swap

**Found by** the round's fourth check of the operator's tools.

**How it showed.** Three logs were rotated, of which the first and the last were empty. The mirror replaced the second before it had its new name.

**Cause.** A value is known by its bytes. So the last log seemed to wait for the first one's move, which closed a circle, and a circle loses its guards.

**Fix.** A key in such a circle goes on alone, once a move of its bytes has arrived. Of edited values, which have only a size, that is the key whose new value came first. Only what is still stuck then counts as a circle.

**Test.** `a_rotation_goes_in_its_order_though_every_other_value_has_one_size`.

**Left.** A rotation that replaces its oldest value still passes for a swap, if that equals the newest. With half of all values equal, a tenth were nameless for a moment. Under load, with many edited values of one size, 2 of 470 were still nameless for a moment, down from 13. We have not traced those. An exact answer needs each move's old name, which the source doesn't keep.

**Cost.** Each process remembers the arrivals of the last 20 s.
