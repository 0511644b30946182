# A presigned ListParts with MaxParts got 403

**Found by** the checks of release 0.3.0 from outside.

**How it showed.** boto3 presigns with version 2 by default, and such a URL was refused once it had `max-parts`.

**Cause.** The check took every parameter for a signed one. Version 2 signs a fixed list, which lacks the two that page.

**Fix.** Those two are left out of the signed text.

**Rejected.** Checking against the whole fixed list: any other parameter should still fail the signature.

**Cost.** The URL's holder can page through that one upload's parts as it likes.

**Tests.** `test_a_presigned_url_allows_what_was_signed_and_no_more`.
