# A client's first write was called refused, though a proxy may have sent it twice

**Found by** a second reading of [what the last fix left](applied-write-is-called-refused.md).

**How it showed.** A proxy adds no header, and repeats a write. The first copy applies, and the second gets 507 or 401. The Rust or Python client said that nothing had changed.

**Cause.** The client knows such a proxy only by its failure to share a connection. It first tried that for its second request, and went on without the result. For values over 4 MiB it never tried.

**Fix.** After a refusal that speaks for one copy only, the client tries to share a connection at that address, unless it knows how that ends.

**Left.** A client with `plain_http` never tries. Nor does one behind a proxy that drops `Oncekv-Upgrade`, though the manual asks for our headers to be passed on. A try that gets no connection shows nothing.

**Cost.** One connection and three round trips, once for each address, and only after such a refusal.

**Test.** `a_refusal_of_the_very_first_write_leaves_it_in_doubt_only_behind_a_proxy`, seen to fail.
