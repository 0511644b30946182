# `recover` tore a batch that had ended, and named none of its keys

**Found by** reading, and shown on the real programs by the round's opening check of the operator's tools.

**How it showed.** A batch put a key in each of two ranges while a node was down. One range then lost its other disks. The batch was half applied, and a moved value had both names. No key was named.

**Cause.** Intents and the decision go as soon as a majority has the batch, and nothing else ties its keys together.

**Fix.** Each node notes a batch that ends in one of its ranges, with a key from each side, and drops the note once all members of the other range have its part. `recover` asks all survivors for the notes.
[The options](../strays.md#ended-batches) are in the journal.

**Cost.** A row on each node for each batch across ranges, which seldom lives until a checkpoint, and a call a second to each range that such batches have touched. It needs format 8.

**Tests.** `a_recovery_names_a_batch_that_had_ended_before_it_was_torn`, and `a_recovery_names_no_batch_that_only_a_lost_node_has_missed`.
