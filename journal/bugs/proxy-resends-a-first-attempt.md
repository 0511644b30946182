# A proxy's resend of a first attempt undid a later put

**Found by** the round's opening check of what the manual and the journal admit.

**How it showed.** A proxy that added `X-Forwarded-For` sent a Java SDK's put twice, with another client's put in between.

**Cause.** Only the SDK for C++ was thought to resend. [We had argued](../limits.md) that a resend can't be told from a forked worker's call, but a 504 is right for both.

**Fix.** Any first attempt that comes through a proxy may be a resend.

**Cost.** One more receipt, and its sync, for each such write. Forked workers' identical calls within one second may get 504.

**Tests.** `a_proxy_s_own_resend_is_a_retry_whatever_the_sdk`.
