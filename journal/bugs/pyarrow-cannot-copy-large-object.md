# pyarrow could not copy an object whose copy took over 3 s

**Found by** the second check of the clients.

**How it showed.** Its move failed after three attempts, each ended for having had under a byte a second.

**Cause.** A copy sent nothing for 9.5 s, and then a space every 2 s.

**Fix.** For the C++ SDK the answer begins after 2 s. Spaces come four times a second.

**Rejected.** Beginning that early for all: more failures would lose their status.

**Cost.** None for other clients.

**Tests.** `a_copy_for_the_cpp_sdk_is_never_silent_for_long`.
