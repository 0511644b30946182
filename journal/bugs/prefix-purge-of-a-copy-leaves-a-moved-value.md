# A prefix purge at a mirror's target leaves a moved value, and a scan still serves it

**Found by** the round's second check of the operator's tools.

**How it showed.** A file was moved from `inbox/` to `ada/`, and deleted. A listing of `inbox/` from before the move was open at the target. `purge --prefix ada/` said OK there, the value was still in a file, and the cursor served it.
A random run first showed this, probably with the cut of a killed mirror in place of the listing.

**Cause.** A copy gets a move as a delete and a put of another blob. So `Pins::keeping` (`storage/src/garbage/pins.rs`) sees no blob that has passed to another key, and spares a pin outside the prefix.

**Open.** `cases/prefix-purge-of-a-copy-leaves-a-moved-value.py` shows it.
