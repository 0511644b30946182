# DeleteObjects in aws-chunked framing got 411

**Found by** a lead from the checks of the clients.

**How it showed.** An XML body that came with `aws-chunked` and `Transfer-Encoding: chunked` was refused for want of a length.

**Cause.** The library that parses it reads only `Content-Length`, and such a body states only `x-amz-decoded-content-length`.

**Fix.** The library is given the decoded length. With a `Content-Length` such bodies already worked, and no 500 could be produced.

**Cost.** None.

**Test.** `an_xml_body_may_come_in_chunks` in `crates/s3/tests/wire/bodies.rs`.
