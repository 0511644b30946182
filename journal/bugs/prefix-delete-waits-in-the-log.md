# A prefix delete waited in the log for a dead node

**Found by** a later check of the fixes to the core. It came with [reads beside a replica that has no room to catch up](partial-copy-and-a-dead-node.md).

**How it showed.** One node was dead, and another had no room to catch up. A prefix delete got 504, and reads went on showing its keys. They went when the dead node
returned, however late. If the leader restarted meanwhile, reads of the prefix got 503.

**Cause.** A step begins with a read, and that read's refusal was all that had kept the step from a log in which it could not commit. The check that replaced it was only
in the admission of single writes.

**Fix.** A step waits up to 2 s for a majority that takes entries, by the same rule, just before it is proposed. A repeat of a step that has applied still gets its answer.

The only other proposal that follows such a read is a purge's, which makes receipts anonymous. It blocks no read and may apply at any time, so it stays as it is.

**Cost.** None. The client still gets 504 rather than 429, as for any step that its leader refuses, since the node that it asked may have tried twice.

**Test.** `no_prefix_delete_is_proposed_beside_a_dead_node_and_one_with_no_room`.
