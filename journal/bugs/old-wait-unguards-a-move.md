# An old wait took the guard off a key's next value

**Found by** the round's fourth check of the operator's tools.

**How it showed.** A few values in a thousand had no name at a mirror's target for a moment, if logs rotated twice within a second, or if two mirror processes were restarted in turn.

**Cause.** A key waits only for the moves that were known when it began to wait. That time was kept by key, and outlived the wait if another process ended that. A key that was equal already could begin one too.

**Fix.** A wait belongs to one version at the target, and a key that has the source's version begins none.

**Test.** `a_key_s_next_value_waits_for_its_own_move_though_another_process_has_ended_the_last_wait`.

**Cost.** None.
