# A batch of long keys could overrun the shortest journal

A header may take an eighth of the journal. A section's clauses were allowed just that, and the commit then added the spans of the other sections. On a disk with a journal of 2 MiB, a batch of some hundred
moves of the longest keys could so have failed an assertion on each replica.

The story `a_batch_whose_keys_fill_several_entries_is_still_atomic` passed at first, and failed once an unrelated change had moved the header to the journal's end. Clauses now take a sixteenth, and the spans a quarter of that.
