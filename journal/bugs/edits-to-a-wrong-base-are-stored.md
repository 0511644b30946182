# A save's edits were stored on a base that its client did not have

**Found by** the round's opening review of weakened promises.

**How it showed.** From reading, and then in a story: a put that came as short edits joined its key's tail with its checksum unchecked. If the client's copy of the base was wrong, the key got a value that nobody had written.

**Cause.** The leader knew the base only by its version and its size. It doesn't read a value to add to a tail, and a tail hides the value's checksum.

**Fix.** A client also sends the checksum of its base, followed by the edits. A tail keeps the checksum that its last put has claimed. If the two fit, the edits join it unread. In any other case the leader makes the value, and compares its checksum.
[The options, and their numbers](../shorter-puts.md#checking-the-base).

**Cost.** Format 8 has three fields for it. The edits of a client of 0.7.0, and all edits before format 8, have the leader read the value.

**Tests.** `a_save_as_edits_to_a_wrong_copy_of_its_base_is_refused` and `saves_as_edits_to_the_right_base_join_a_tail_unread`. In the seeds, one such save in eight has a wrong copy.
