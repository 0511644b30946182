# `--install-now` puts new keys under outdated rules and policies

**Found by** the round's second check of the operator's tools.

**How it showed.** A full target held up a mirror. The source lengthened an expiry and removed a bucket's public policy, and only then took a contract and a private
object. It was lost, and `--promote --install-now` was run to keep what had arrived. The target deleted the contract by the old rule, and served the object to anyone.
In a first copy, the promoted target had the objects, but no bucket, versioning or rule. The manual warns only of torn batches and moves.

**Cause.** `Rounds::end` (`copy/src/rounds.rs`) copies rules and buckets only when all parts are whole. `seal_as_it_is` (`copy/src/promote.rs`) installs later rows,
and so breaks the invariant that the target's rules are no older than its rows.

**Open.** `cases/install-now-keeps-outdated-rules.py` shows it, also with `first`.
