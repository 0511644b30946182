# `recover` named, but lost, a value that had returned to an earlier name

**Found by** moving 240 documents on three nodes. One node missed about 270 moves and caught up for 0.3 s, and the other two then lost their disks. That is beyond the fault model.

**How it showed.** In one run at 2bd0ed0c, one document had no name after `recover`, though the survivor had had its value. `recover` named its key. It had gone from `b/` to `d/`, back to `b/`, to `d/` again, and to `c/`, which had a history rule.

**Cause.** The survivor had retained the value at its first move. `recover` follows [the records](../records-of-moves.md) from there, and guarded against a circle by each move's two names.
So it stopped at the second move from `b/` to `d/`, which had arrived, and took the value to be safe. The history rule played no part.

**Fix.** The guard goes by the move's version, as that of the release already did.

**Test.** `a_value_keeps_a_name_though_it_has_returned_to_an_earlier_one_before_its_last_move`, seen to fail with the same report. The original script is gone, so that the run had this cause is inferred from its moves.

**The checks.** `--missed-moves` excused a loss on the node's own word that it lacked a value, and then only asked whether the document had been saved twice. It now reads the messages to that node:
one of the document's saves must have come without its value, before any move had followed it. A taken old name no longer excuses a value that could have had its new one.
Neither excuse had hidden this bug. The runs had hardly ever drawn the same move twice, and 1,407 of them missed it. They now repeat moves, and with the bug planted again, 6 of 249 failed.
