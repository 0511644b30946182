# A retried change of a rule undid a later one

**Found by** the round's opening check of access keys, input and the clients.

**How it showed.** `rule set --expire 5s` applied, and its answer was lost. Another admin set 30 days. The command tried again, and the keys that had been put under 30 days went.

**Cause.** `call_json` repeated every `PUT` and `DELETE`. HTTP calls those idempotent, but that holds only if nobody else writes in between.

**Fix.** A call is repeatable only if its method is safe, it has an idempotency key, or its caller says so, as a revocation does. Routes that keep no idempotency key now refuse one. Giving rules' routes one was considered. But release 0.5.0 ignores that header, so a client could not tell whether its first attempt had left a receipt.

**Cost.** Rules' changes, drains and the restore of registries end with an unknown outcome if their answer is lost.

**Tests.** `a_change_of_a_rule_in_doubt_is_not_repeated`, and `no_command_applies_twice_or_denies_a_change_whose_answer_was_lost_or_replaced`.
