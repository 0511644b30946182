# The TypeScript client acknowledged saves that lost their text

**Found by** calling it from plain JavaScript, before its release.

**Causes.** `new Uint8Array` takes anything, so a `Blob` or `undefined` was stored as no bytes. And `save` took its edits from the caller's own array: one that had been changed in place gave none.

**Fix.** Any other value throws. The client keeps its own copy of each base, and refuses a base that it didn't give.

**Test.** `what is no value, key or base is refused, and a base that is changed in place is saved`.
