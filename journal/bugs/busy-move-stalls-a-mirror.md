# A busy move held up every key with the same bytes

**Found by** the round's fourth check of the operator's tools.

**How it showed.** A client saved an empty key by put and move, 200 times a second. Changes of other empty keys never reached the target, and the lag grew.

**Cause.** [The guard for moves](moved-value-loses-its-old-name-too-early.md) had brought this. Each outdated move handed its place to the next one of equal bytes, and the target never had the very version that a scan had seen.

**Fix.** A move has arrived once its key has those bytes, by their checksum. And none hands its place to a later one to the same key.
That only eased it, as a wait began anew whenever no move was left for a moment. Now it is remembered for 20 s.

**Test.** `a_key_that_is_saved_by_one_move_after_another_holds_up_no_other_for_long`.

**Cost.** None.
