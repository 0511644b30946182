# A retired folder was left undecided, and its cluster waited for it

**How it showed.** In seed 146755 of `0ad432f7`, a retired folder came back while all nodes restarted. Every range waited to hear from that name, for ever. Nothing was lost.

**Cause.** The peers had stored the retirement, but not the successor. So they waited for placement to say whether the folder should take a new id, and placement waited for the folder.

**The fix.** After 15 s without an answer it is written off, with its data kept. An empty node under its name then ends the wait.

**Test.** `a_retired_folder_at_its_successor_s_address_needs_a_new_id`. That seed passes with this fix alone.
