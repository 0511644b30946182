# The TypeScript client's scans went beyond their span

**Found by** the round's opening check of clients.

**How it showed.** `resume(page.cursor)` after the last page gave every key of the store, and `end: ""` the whole prefix.

**Cause.** It left out what was undefined, and a node takes an empty `end` for none. A batch's `ifVersion: null` was no condition in the same way.

**Fix.** Each throws a `TypeError`.

**Cost.** None.

**Tests.** In the table of situations: the rows about missing and empty arguments.
