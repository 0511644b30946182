# Parity mended 3% of a table only if that was one stretch

**Found by** the round's opening check of storage and cleanup.

**How it showed.** With just under 3% of a table's sectors zeroed at even steps, a single node needed `recover`. So did 8 KiB at an odd offset
of a small table.

**Cause.** A table had a stripe for each 2 MiB, each with parity of 1/32. Scattered damage strikes some stripes harder than others. And 8 KiB
that aren't aligned touch 17 pages, where the least parity was 16.

**Fix.** From format 4 on, a table is one stripe, with at least 24 pages of parity. Then it doesn't matter which pages are lost. The manifest
says which kind a table is. Parity pages pass their checksums only as their own kind, so a salvage without a manifest can tell too.

**Rejected.** Tables of one old stripe, which needs no format: an index of 10 GB would keep 5,000 files open.

**Cost.** Encoding a table of 16 MiB takes that much more memory, in place of 2 MiB, and more time, which we have not measured. Old tables
keep their parity until they are merged; a purge merges them all.

**Tests.** `wide_stripes_restore_any_three_percent_of_the_pages_and_any_8_kib`, and
`from_format_4_on_any_three_percent_of_a_table_are_mended_even_without_a_manifest`.
