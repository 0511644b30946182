# A large put past its `Oncekv-Timeout` was answered after 7 s

**Cause.** The node refused each piece at once. But a piece sits out refusals for 7 s, and kept its memory meanwhile, just when the node was overloaded.

**Fix.** It stops once its caller has left, or its deadline has passed.

**Test.** `a_refusal_is_not_sat_out_beyond_the_callers_deadline`.
