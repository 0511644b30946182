# In Node.js, a value with long attributes could be put, but never read

**Found by** the round's opening check of clients.

**How it showed.** With 6,000 bytes of Japanese as an attribute, `get` and `head` threw `Unavailable`.

**Cause.** Escaped, attributes take up to 24 KiB of an answer's head, and Node.js takes 16.

**Fix.** After that error the client reads the key with a scan, which has them in its body. Escaping less would have changed what other clients get, and would not have been enough.

**Cost.** Such a read takes two requests.

**Test.** `a value whose attributes don't fit a head of Node.js can be read`.
