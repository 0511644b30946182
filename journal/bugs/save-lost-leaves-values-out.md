# `inspect --save-lost` left values out, and said nothing

**Found by** a later check of the manual against the product. Release 0.3.0 has it too.

**How it showed.** A single node with 2,000 values had a table of its index cut short, half zeroed or deleted. The command saved 0, 861 or 0 pieces and exited with 0.
After `recover`, 1,283, 422 or 2,000 values were neither served nor saved, and their blocks were free.

**Cause.** It saved only the blobs whose keys the list of extents still knew. That list lies in the same tables, so wider damage takes it too.

**Fix.** It also saves each stretch of the kept files that no row accounts for, and says how much that is. In all three cases, every lost value is then in the folder.

**What stays.** Those values have no keys and no bounds, as nothing on the disk has them. The operator has to know them by their bytes.

**Cost.** The folder also gets dead values and entries of the log, up to the size of the node's files.

**Test.** `it_can_be_copied_out_though_the_list_of_extents_is_lost_too` in the store's `salvage.rs`.
