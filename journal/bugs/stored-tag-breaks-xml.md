# A stored tag with U+FFFF gave broken XML

**Found by** the round's opening check of access.

**How it showed.** boto3's `GetObjectTagging` failed for an object whose tag had U+FFFF. S3 now refuses such a tag, but the HTTP API and release 0.7.0 store it.

**Cause.** XML can't have that character, even escaped.

**Fix.** The answer has U+FFFD in its place. The stored tag stays as it is.

**Tests.** `a_stored_tag_that_xml_cannot_have_is_shown_with_a_replacement`.
