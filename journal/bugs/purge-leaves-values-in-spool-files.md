# A purge left deleted values in slow downloads' temporary files

**Found by** a later check of the operator's tools. Release 0.3.0 has it too.

**How it showed.** 24 clients were slowly downloading 7 MiB each. The keys were deleted, and `purge` said OK. Up to ten open files with no
name, in the data folders, still had about 40 MiB of the values, for as long as the clients went on.

**The cause.** The gate's spool knew nothing of a purge.

**The fix.** Each file of the spool is encrypted with ChaCha20, under a random key that is only in memory. Memory was always beyond a
purge's reach. That covers uploads too, and the blocks that such a file gives back. The node's other temporary file, for a renewed
certificate, has no users' data.

**What was rejected.** Ending the downloads that are in the spool. It would break off those of live values, since the spool has a
connection's bytes and knows no keys. And an answer that was read before the purge can enter the spool after it.

**The cost.** One pass of the cipher each way, on the spool's own threads, and a copy for uploads. Transfers that stay in memory pay nothing.

**Test.** `a_file_shows_nothing_of_the_body_that_it_gives_back`, in `gate/spool.rs`.
