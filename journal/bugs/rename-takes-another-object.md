# `RenameObject` of `/report` moved `report`

**Found by.** The round's third check of clients and connectors.

**How it showed.** With the source `%2Freport` it got 200, and moved another object over the destination.

**Cause.** `source_name` decoded the header, and then dropped a leading slash.

**Fix.** It drops only a slash that was sent as one. It costs nothing.

**Test.** `an_encoded_slash_is_part_of_the_name_that_is_renamed`, seen to fail.
