# A tenant could test the names of others' buckets

**Found by** the round's second check of clients.

**How it showed.** A signed request with `Host: NAME.example` got 400 if any tenant had a bucket of that name, and was served otherwise.

**Cause.** The check for a host that may mean a bucket looked at all buckets.

**Fix.** It looks at those that the caller's key covers, or for a public object at those with a policy.

**Tests.** `a_tenant_learns_no_name_of_another_s_bucket_from_its_host`.
