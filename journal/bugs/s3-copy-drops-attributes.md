# S3's copy dropped the attributes that came through HTTP

**Found by** the round's second check of the clients.

**How it showed.** A rename by a copy and a delete lost a document's `author`.

**Cause.** The copy kept only the attributes that S3 can show.

**Fix.** It keeps all but the derived ones, the store's own and the expiry.

**Cost.** A value whose attributes leave no room for S3's own 512 bytes is refused.

**Tests.** `a_copy_keeps_the_attributes_that_came_through_http`.
