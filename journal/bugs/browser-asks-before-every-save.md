# Each save from Chromium took two round trips

**Found by** the round's opening review of the code.

**How it showed.** A put and 20 saves took 21 preflights.

**Cause.** With `cache: "no-store"`, or with `If-Match`, Chromium skips its cache of preflights.

**Fix.** Writes, which no cache keeps, use `force-cache`.

**Cost.** None.

**Tests.** `test_a_page_of_another_origin_asks_leave_once_for_all_its_saves`.
