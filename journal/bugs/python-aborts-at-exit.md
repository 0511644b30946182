# A Python program that used `AsyncClient` could abort as it ended

**Found by** running the manual's example on a busy machine.

**How it showed.** The program printed all its answers, and then died with `Fatal Python error: PyGILState_Release` and SIGABRT.

**Cause.** One of our threads hands each answer to the event loop, and lets go of Python's lock while it wakes that loop. The program could run to its end meanwhile. Python then ended our thread in the middle of its Rust frames.

**Fix.** An exit handler waits for the callbacks that are running. Those of calls that were still under way are skipped.

**Rejected.** Skipping every later callback. An exit handler that runs after ours, and uses the client, would hang. Its calls are answered, so the race remains for them.

**Tests.** `test_a_program_exits_cleanly_while_another_thread_is_in_the_client`. Its case `callback` aborts without the fix.
