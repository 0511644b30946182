# A fast clock keeps an upload for good

**Found by** the round's check of the promises that no record had covered.

**How it shows.** One node of three has a clock that is a year fast, and a multipart upload is begun on it. The clock is put right. The upload and its parts outlast `s3.upload_lifetime` by that year, and listings date it a year ahead.

**The cause.** Signatures go by most nodes' clocks, so the node takes the call. But `create_multipart_upload` (`s3/src/multipart/mod.rs`) begins the id with the node's own time.
`drop_abandoned` (`s3/src/multipart/sweep.rs`) wants that time to be old, even after the upload has sat through a lifetime of sweeps.

**Fix.** Uploads and buckets are dated by most nodes' clocks, and so is the sweep. An upload that has sat through a lifetime of sweeps goes unless its date is within a lifetime of now, on either side.

**Test.** `an_upload_is_dated_by_most_clocks_and_goes_in_its_time_even_if_they_were_fast`.
