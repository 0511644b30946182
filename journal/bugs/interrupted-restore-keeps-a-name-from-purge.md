# An interrupted restore keeps a deleted name through every purge

**Found by** the round's second check of the operator's tools.

**How it showed.** `restore --prefix users/ada/diagnosis.pdf --overwrite` was stopped with Ctrl-C. The account was deleted later, and a purge of all keys said OK. The name was still in the index.

**Cause.** A restore among other keys notes its turn under the internal key `restoring` (`http/src/copy/turns.rs`), with its prefix in the clear. Only an overlapping restore, a lock or 256 later turns remove one that was left, and a purge doesn't.

**Fix.** From format 8, a turn has only its prefix's length and a digest. A new turn can tell from those which older ones cover it, but not which it covers. So it stays in the list after its end, for as long as an older and longer one has not looked.
Digests of all of a prefix's beginnings would have been simpler, and would give the name away byte by byte. A purge that ends turns would fail running restores, and that of a prefix would leave the list's older values.

**Cost.** A turn that release 0.7.0 has left keeps its prefix until the next restore or lock in format 8.

**Test.** `a_turn_ends_just_when_a_later_one_shares_keys_with_it_and_no_prefix_is_stored`, against the old list as its model.
