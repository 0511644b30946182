# A delete ignored its body

**Found by** the round's third check of the clients and connectors.

**How it showed.** `curl -X DELETE -d version=OLD` deleted the current value.

**Cause.** Only `/v1/delete-prefix` looked at its body.

**Fix.** Both share `refuse_body`.

**Cost.** A client that sends a body other than `{}` gets 400.

**Tests.** `bad_requests_are_refused`.
