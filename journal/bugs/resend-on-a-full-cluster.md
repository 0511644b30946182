# The resend of an applied put got 507

**Found by** the round's opening check of versions and retries.

**How it showed.** A put with `Oncekv-Attempt: first` was stored, and other puts filled the cluster. Its resend got 507, which says that nothing changed.

**Cause.** The leader refused it for room before it looked for its first attempt. The forwarder then looks for a receipt, but a brief key leaves none.

**Fix.** Before a write with a brief key is refused for room, the leader asks what it would have asked before proposing it.

**Cost.** None for a write that is admitted.

**Test.** `a_resend_gets_the_first_answer_on_a_full_cluster`, in the stories' `brief_keys.rs`.
