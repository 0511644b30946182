# `import` left a rule that destroyed versions, or new puts

**Found by** the round's opening check of copies.

**How it showed.** Under `rule set --all --for 30d`, four of five imported versions were destroyed a second after the import. A wider `--expire` that was removed between two imports came back on the bucket, and a new `--history` missed it.

**Cause.** The import read this cluster's settings and wrote them back, with what the prefix inherited at that moment. The lock kept that as the source's, and the unlock set it on the bucket wherever it differed from the present.

**Fix.** An import says that its source has no rules (`inherits_here`). Its lock then records none, and its unlock sets none. A node of 0.7.0 ignores that field, so the command needs format 8.

**Test.** `an_import_sets_no_rule_whatever_wider_ones_say_and_however_they_change`, seen to fail.
