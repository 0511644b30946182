# A range with three nodes' load waited 10 s for its move

**Found by** [the runs on 48 machines](../sudden-load.md#why-the-last-were-last), at 320,000 saves a second.

**How it showed.** One range got the load of 3.5 nodes a second into its move. It stayed whole for 10 s, its followers fell far behind, and four clients were late for the whole run.

**Cause.** A move gave way to a split at once from four nodes' load, and otherwise after 10 s. A lower limit had [given up good moves](../first-load.md#wrong-guesses), since the first second's figures are rough.

**Fix.** The harm is the excess over one node's load, times the time. A move is now given up once that comes to 5 s of one node's load: after 2 s at 3.5 nodes, and after 5 s at two. A rough first second can't add up to that.

**Cost.** A move of such a range that needs longer is thrown away, once. **This has run only in placement's model and on one machine.**

**Test.** `a_moving_range_that_gets_the_load_of_three_nodes_splits_at_once`, which was expected to fail.
