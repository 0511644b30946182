# Ctrl-C of a restore could print a panic of Tokio's

**Found by** a run of the new copies, once.

**Cause.** An interrupted command leaves its threads behind, and `main` shut the runtime down before it printed its error. A thread that came to a timer in between panicked.

**Fix.** The runtime is left running until the process exits.

**Test.** `an_interrupted_restore_says_only_that`, which holds the error up with a full pipe.
