# boto3 took answers with a control character for 500

**Found by** the round's third check of the clients and connectors.

**How it showed.** `DeleteObjects` of a name with U+0001 was applied, and reported as 500. One such upload failed `ListMultipartUploads` for its whole bucket.

**Cause.** We wrote `&#1;`, which XML 1.0 doesn't allow. Nor has it another way to write that character.

**Fix.** An answer to botocore leaves out such a `Key`. Any stand-in could be another object's name, and refusing such names would shut out those that exist. Other clients get what they did, since some parsers take it.

**Cost.** Such an upload is listed without its name, unless the caller gives `EncodingType`. Without that, a listing still fails if its prefix, a folder or a marker has such a character.

**Tests.** `test_boto3_can_read_the_answers_for_a_name_that_xml_cannot_hold`.
