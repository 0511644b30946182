# One tag makes all of an object's tags unreadable

**Found by** the round's first check of clients.

**How it showed.** A tag with U+FFFF was stored. `GetObjectTagging` then gave a body that is not XML, which boto3 reports as a 500.

**Cause.** `Tags::new` in `s3/src/tags.rs` refuses only control characters. XML can't hold U+FFFE or U+FFFF either, and `without_unreadable_keys` drops only keys.

**Fix.** A new tag with either is refused. One test of what XML can hold serves that and the listings. Stored tags read as before.

**Test.** `a_tag_that_xml_cannot_give_back_is_refused`, seen to fail.
