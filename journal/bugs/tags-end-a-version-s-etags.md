# A change of tags ends a version's earlier ETags

**Found by** the round's second check of clients.

**How it showed.** A version that had been brought back was tagged. `?version=` with the `ETag` that it had until then got 404, also once it had been brought back again. The manual says that it is found under each `ETag` that it has had. After three changes of tags, only a value's first and last `ETag` are found. So an application that notes an `ETag` in order to restore that draft later is told that it is gone. No bytes are lost.

**Cause.** `retag` in `s3/src/tags.rs` puts the value under a fresh version, which doesn't continue the old one as `Version::brought_back` does. `Selector::matches` in `types/src/versions.rs` then knows only that version and the first.

**Fix.** From format 8, a change of tags gives its value a version that continues the old ones, as bringing a version back does.

**Tests.** `a_version_is_found_under_each_etag_though_its_tags_have_changed`.
