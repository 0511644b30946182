# A put that waited for room committed after one that was dated later

**Found by** a later check of the record of requests, by reading. A story then showed it.

**How it showed.** On a disk that was short of room, a large put waited, and a small put of its key passed it. The large one then replaced that
without the mark of a shared second, so the small one's `Last-Modified` held for it.

**Cause.** A put is dated before it queues, and keeps its place in line. But a value that fits in the index needs no room, and didn't wait behind those that do.

**Fix.** No put passes a waiting put of its own key.

**Cost.** Such a put can wait for up to 3 s, and get 429. Each put is looked up in a table that is empty unless others wait.

**Test.** The story `a_put_that_waits_for_room_is_not_passed_by_one_that_is_dated_later`.
