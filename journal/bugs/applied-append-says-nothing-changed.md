# An applied write's error says "nothing changed, so try again"

**Found by** the round's first check of clients.

**How it showed.** `put --append` was applied, its answer was lost, and then the range lost its majority. The command said "the outcome is unknown: …: no majority of the key's replicas can be reached; nothing changed, so try again". Whoever does so appends twice. Plain pauses and kills gave the same words for `mv -r`. The error's type is right.

**Cause.** `keep_trying` in `client/src/transport.rs` puts the last attempt's message into `OutcomeUnknown`, and a node's message speaks only for that attempt.

**Fix.** An unknown outcome quotes a refusal only up to its "nothing changed", in the Rust and TypeScript clients.

**Cost.** None.

**Test.** `an_unknown_outcome_quotes_a_later_refusal_s_cause_and_not_its_advice`.
