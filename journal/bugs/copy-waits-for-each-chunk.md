# A copy from a busy node waited for each small chunk

**Found by** the round's opening check of overload, on 48 machines.

**How it showed.** A sudden load got a sixth of its rate for 90 s, and 6,382 requests failed. The overloaded nodes kept their ranges: one copy had not ended after 85 s, while its range grew from 32 to 317 MB.

**Cause.** A copy asked for 128 KiB and waited, and a full loop answers in 100 to 200 ms. So the way out of an overload slowed down as that grew.

**Fix.** [A window](../copy-windows.md) of chunks for each peer, and values from whichever voter answers soonest.

**Cost.** Up to 16 MiB more on the receiver. Chunks may queue on a slow link for under a second.

**Test.** The stories in `late_sources.rs`, and `bench/trial.py late-source`.
