# A listing behind many deleted objects never answered

**Found by** the round's opening check of versions, listings and readers, in release 0.5.0.

**How it showed.** Behind two million deleted objects of a versioned bucket, each try got 503.

**Cause.** A listing went on until it had an entry, since its token was the last entry's name.

**Fix.** From format 6, a node stops after four reads that found little, and says where. `ListObjectsV2` then gives an empty page with that place as its token.
The first `ListObjects` has only a name as its marker, and one within a folder would skip the folder. So for it the front end goes on by itself, in bounded calls.

**Cost.** Short or empty pages, one for each 40,000 deleted objects. A page of the first `ListObjects` still takes as long as its deleted objects do.

**Test.** `a_listing_amid_many_deleted_objects_gives_an_empty_page_and_goes_on`.
