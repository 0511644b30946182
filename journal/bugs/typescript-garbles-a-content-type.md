# The TypeScript client garbles a content type outside ASCII

**Found by** the round's first check of clients.

**How it showed.** `text/plain; name="résumé"`, stored by a batch, came back from `get` as `rÃ©sumÃ©`, while a scan gave it right. A `put` with it got 400, and one with Japanese a `TypeError`.

**Cause.** `fetch` takes a header for Latin-1, and nodes for UTF-8. `put` and `read` in `typescript/src/client.ts` convert nothing.

**Fix.** The client converts that header in both directions. Its others are escaped already.

**Cost.** None.

**Test.** `a content type outside ASCII comes back as it was, after a put or a batch`.
