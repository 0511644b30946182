# The TypeScript client garbles a content type outside ASCII

**Found by** the round's first check of clients.

**How it showed.** `text/plain; name="résumé"`, stored by a batch, came back from `get` as `rÃ©sumÃ©`, while a scan gave it right. A `put` with it got 400, and one with Japanese a `TypeError`.

**Cause.** `fetch` takes a header for Latin-1, and nodes for UTF-8. `put` and `read` in `typescript/src/client.ts` convert nothing.

**Open.** `cases/typescript-garbles-a-content-type.py` shows it.
