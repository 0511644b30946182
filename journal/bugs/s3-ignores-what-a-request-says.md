# S3 ignored what a request said, and cut, garbled or emptied the object

**Found by** the round's opening check of S3, and the check that followed up its leads.

**How it showed.** A put with `Range` replaced the whole object with two bytes, and such a delete took all of it. A body that only
`Content-Encoding` called `aws-chunked` was stored with its framing. A put with neither a length nor chunks got 200, and emptied the object.

**Cause.** `Range` was not among the headers that change a request's meaning. Only the payload's hash decided whether a body was framed. And
in HTTP/1.1 no length means no body, whatever follows.

**Fix.** They get 501, 400 and 411.

**Rejected.** Taking the framing off such a body: the coding may as well be stale metadata.

**Cost.** `curl -X PUT` with no data now needs `-H 'Content-Length: 0'` to make an empty object, as on Amazon.

**Tests.** Four more rows in `a_header_that_would_change_a_write_is_never_ignored`.
