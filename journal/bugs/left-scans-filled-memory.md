# Scans that were left after their second page filled every node's memory

**Found by** the round's opening check of the guards.

**How it showed.** 1,500 such scans a second took 641 MiB in two minutes, and wrote 300 MB, with no large value anywhere.

**Cause.** Each wrote a keep-alive. Every collector loaded them all, and rewrote each in each round, so past some rate they came faster than they went.

**Fix.** A node has permits for 64 keep-alives of new scans, and for 256 of scans that stay in use for over 4 s. A scan without one is
[still safe](scans-lost-large-values.md). Collectors store only every seventh count of a scan's keep-alive.

**A wrong guess.** The first plan gave none to pages without values. But `backup --since` lists keys, and asks for a few values much later. A first
draft also took any scan with a page after its first renewal for a lasting one, which is true of the whole crowd.

**Cost.** Among such a crowd, a brief scan gets 410 if one of its large values was replaced over 10 s before its page. A renewal now reads first.

**Test.** `a_crowd_of_left_scans_gets_few_keep_alives_and_takes_none_from_a_lasting_one`.
