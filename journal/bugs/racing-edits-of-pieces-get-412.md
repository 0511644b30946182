# Racing appends to a value that came in parts got 412, and a refused one applied when it was repeated

**Found by** the check of the fixes to requests, and the check of the fixes to the commands.

**How it showed.** Of 24 appends at once, with no condition, up to 15 got 429, and then 412 on each retry. An append that got 413 or 400 got
200 when it was repeated under its idempotency key after an overwrite.

**Cause.** [The fix for such values](patch-refuses-small-multipart-object.md) kept each of its 8 rounds conditional on a version, even once
the value was whole, so one racer won each. The last round's failed condition then passed for the client's answer. And what the front end
refused by itself had no receipt.

**Fix.** A round's receipt alone now says whether it decided the request. Unless the value is in pieces, the patch goes with the client's own
condition. A put that lost its race decides nothing, and a retry goes on to fresh rounds. The front end records a refusal with a put whose
condition can't hold, and whose body names the reason.

**Rejected.** More rounds: the first test had 6 racers, and any number would be passed. A request that stores a verdict needs a new format.

**Cost.** A keyed edit that is too large, or doesn't fit a value in pieces, takes one write for its refusal, as it did for its second try.

**Tests.** `racing_appends_to_a_value_that_came_in_parts_all_apply_once`, `a_refused_edit_of_a_value_that_came_in_parts_stays_refused`.
