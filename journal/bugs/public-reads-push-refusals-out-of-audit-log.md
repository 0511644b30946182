# Public reads pushed refusals out of the audit log

**Found by** the round's opening check of access rights.

**How it showed.** With `log.audit = "all"`, 150 public reads and one 403 left 100 reads and no refusal. A parameter such as `x-id=%ff` also kept the destruction of a version out of the default log.

**Cause.** Every request with no access key drew on the refusals' allowance. And one parameter that could not be decoded hid all others.

**Fix.** Refusals have an allowance of their own, and reads have none at the level that asks for them. Each parameter is decoded by itself.

**Test.** `only_refusals_draw_on_the_allowance_of_refusals` and `a_parameter_that_cannot_be_read_does_not_hide_the_destruction_of_a_version`, seen to fail.
