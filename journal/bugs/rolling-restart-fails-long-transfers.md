# A rolling restart fails transfers that take over 10 s

**Found by** the round's first check of clients.

**How it showed.** At 2 MB/s, `get` of 48 MiB and `cp -r` from the store failed in every rolling restart, and `put` of a file in most. A Python scan that was read for 24 s got `ScanBroken` when the node's 10 s ended. All knew three nodes. A put of a file, of 17 s in all, outlasted a kill of its node at 3 s, and failed at once after one at 12 s.

**Cause.** A node gives its requests 10 s. `Download::next_bytes` in `client/src/read.rs` and `download_folder` in `cli/src/data/copy.rs` never go on elsewhere. `keep_trying` in `client/src/transport.rs` counts `timeout` from the first byte, so an upload that has moved for 10 s gets no second attempt.

**Open.** `cases/rolling-restart-fails-long-transfers.py` shows it.
