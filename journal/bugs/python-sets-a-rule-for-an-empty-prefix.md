# Python set a rule for the whole store on an empty prefix

**Found by** the round's third check of the clients and connectors.

**How it showed.** `set_rule("", expire="1h")` succeeded, though the command that it stands for refuses that.

**Cause.** The guard was only in the command.

**Fix.** `set_rule` and `remove_rule` need `all=True` beside an empty prefix. HTTP and the Rust client, on which the command and Python build, are as they were.

**Cost.** A program that meant every key must say so.

**Tests.** `test_wrong_input_names_its_cause` and `test_a_rule_for_all_keys_holds_until_it_is_removed`.
