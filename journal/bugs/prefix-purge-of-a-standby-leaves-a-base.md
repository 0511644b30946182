# A prefix purge at a copy leaves a moved value whose old name was used again

**Found by** the round's second check of the operator's tools.

**How it showed.** A form was moved from `inbox/form` to `ada/form`, and a similar one took its old name. After the account was deleted, `purge --prefix ada/` said OK at a standby, and the first form was still in a file.
With `large`, a mirror's target kept a piece of it, after `ada/form` had been overwritten.

**Cause.** The copy sees an overwrite of `inbox/form`, and a restore stores that as a delta on the moved value. `list` (`node/src/purge/bases.rs`) drops a base outside the prefix only if it has moved or was `mirrored`, which a restored one is not.
And `install_key` (`node/src/replicas/staging.rs`) notes a move with no record only for a removal, so the purge leaves other keys' dead pieces.

**Fix.** A copy can't tell whose a base or a dead piece was. So in a range that has ever staged a row, the purge of any prefix drops every erased base. If the prefix lies in such a range, it also deletes the dead pieces of all large values.

**Rejected.** To mark each installed delta. Release 0.7.0 has marked none, and a client's save after a promotion builds on the same base. To purge all keys there: a cluster that was restored once would then end every reader's point at each purge, for good.

**Test.** `the_purge_of_a_copy_s_folder_erases_a_base_that_an_install_has_left_under_another_key`, and `the_purge_of_a_copy_s_folder_erases_the_pieces_of_a_value_that_was_moved_into_it`.

**Cost.** In such a range, each prefix purge stores again every value that has been saved as a delta since the last.
