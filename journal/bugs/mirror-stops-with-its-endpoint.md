# A mirror stopped for good when the one node that it was told of died

**Found by** a test of the new copies, before their release.

**How it showed.** With one URL in `--endpoint` or `--to`, the mirror said "can't reach" while that node was down, though its cluster served.

**Cause.** A client learns of the other nodes from routes, and the new mirror never loaded any.

**Fix.** Each site's clients load the prefix's routes after their first answer.

**Test.** `a_mirror_outlives_the_one_node_that_it_was_told_of_at_each_site`.
