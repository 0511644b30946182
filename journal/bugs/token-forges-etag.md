# A token could give other bytes an object's ETag and checksum, and any date

**Found by** trying a token with each header of a put.

**Cause.** A token with `write` counted as a `read-write` key, which may send `Oncekv-Restore` and `Oncekv-Modified`. The store takes those on trust, and a token goes to any user. `If-Match` then passed for other bytes.

**Fix.** Such a put gets 403. `Oncekv-Restore` by itself is still taken, since `oncekv put` sends it with every large file.

**Test.** `a_token_gives_a_value_no_etag_checksum_or_date`.
