# A prefix purge at a copy leaves a moved value whose old name was used again

**Found by** the round's second check of the operator's tools.

**How it showed.** A form was moved from `inbox/form` to `ada/form`, and a similar one took its old name. After the account was deleted, `purge --prefix ada/` said OK at a standby, and the first form was still in a file.
With `large`, a mirror's target kept a piece of it, after `ada/form` had been overwritten.

**Cause.** The copy sees an overwrite of `inbox/form`, and a restore stores that as a delta on the moved value. `list` (`node/src/purge/bases.rs`) drops a base outside the prefix only if it has moved or was `mirrored`, which a restored one is not.
And `install_key` (`node/src/replicas/staging.rs`) notes a move with no record only for a removal, so the purge leaves other keys' dead pieces.

**Open.** `cases/prefix-purge-of-a-standby-leaves-a-base.py` shows it.
