# `import` called sound objects changed

**Found by** the round's opening trial as a user.

**How it showed.** An empty object of SeaweedFS, and any gzipped one of a store that unpacks those, was left out of every run as "changed since it was listed".

**Cause.** The first is listed with no ETag. The second came unpacked, since the import sent no `Accept-Encoding`.

**Fix.** A version with no listed ETag goes by its get's. One that comes with another size is asked for again with `Accept-Encoding: gzip`. Sending that always would have other stores pack what they hold plain.

**Test.** `an_object_arrives_that_is_listed_with_no_etag_or_is_unpacked_at_first`, seen to fail.
