# Small values filled the flash, and `status` hid that

**Found by** the round's opening check of the manual.

**How it showed.** With values of 1,000 bytes, puts got 507 at 31 MB, beside 2 GiB of empty drives. `status` said nothing, or advised more drives.

**Cause.** Values of up to 1 KiB lie in the index, which stays on flash.

**Fix.** They stay there: on a drive each would take 4 KiB and a seek, and its row would still need flash. The manual gives the limit, and `status` warns once the index takes a third of the flash.

**Wrong guess.** The warning first waited for the node to be full. But batches are refused earlier, while the drives' room still counts.

**Tests.** `the_status_says_that_small_values_fill_the_flash_and_advises_no_drives` and `drives_are_no_advice_for_a_flash_that_its_index_fills`.
