# A standby lacked keys in silence once its rule was lengthened by hand

**Found by** the second check of backups and the mirror.

**How it showed.** It had expired 20 keys that its source kept, and each later restore succeeded.

**Cause.** Only the standby's present rules were compared with the backup's.

**Fix.** The note has digests of the rules that delete. If one is at neither site any more, the restore asks for the whole chain.

**Test.** `a_standby_asks_for_the_whole_chain_though_its_rule_was_lengthened_by_hand_too`.
