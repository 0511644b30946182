# A fast clock keeps an upload for good (open)

**Found by** the round's check of the promises that no record had covered.

**How it shows.** One node of three has a clock that is a year fast, and a multipart upload is begun on it. The clock is put right. The upload and its parts outlast `s3.upload_lifetime` by that year, and listings date it a year ahead.

**The cause.** Signatures go by most nodes' clocks, so the node takes the call. But `create_multipart_upload` (`s3/src/multipart/mod.rs`) begins the id with the node's own time.
`drop_abandoned` (`s3/src/multipart/sweep.rs`) wants that time to be old, even after the upload has sat through a lifetime of sweeps.

**Open.** The case of the same name shows it.
