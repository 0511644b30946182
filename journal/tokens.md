# Tokens

**Problem.** A cluster has 1,000 access keys, and a platform has 30 million users. So every autosave crossed the application's servers.

| Option | Verdict |
|---|---|
| More stored keys | Every node holds the table, and each change rewrites it |
| A JWT under a key of the cluster's | That key needs storing, spreading and rotating. S3 signs with a shared secret anyway, and shows its session token in every presigned URL |
| **The secret is an HMAC of the claims, under the access key's secret** | Chosen. One construction serves both APIs, and the part that URLs show proves nothing |

Checking a token begins with the usual look-up of its key. So revocation needed no new code: the lease, the permit on each write and the broken-off download all name the key.

- **Each use is held to the key again.** The key's holder could compute any token without the cluster. Claims that exceed the key fail as a wrong secret does, or a stranger who knew a key's id could probe its prefix.
- **Routes take no token unless the table says so.** Many handlers read `Grant::prefix` directly. For a token that is its first prefix, so one that is overlooked allows too little.
- **`write` without `read` needed more than a role.** An edit with a `Repr-Digest` tests a guess at any one byte, and a move can take a value to a public prefix. Both now ask for `read` too.
- **Shares go by all of a token's prefixes together.** By the first alone, every user with a common folder that sorts first would have been one tenant.

A token can't be revoked by itself. That would take a stored list, which is what this design avoids.

## In the random checks

The simulator once missed a token whose requests were not tied to its key. Only a write that is admitted before the revocation and ends after its 204 shows that, and a token seldom had one.
Now the key and its token each begin a slow upload as the revocation begins, through HTTP, S3 or a form. The same mistake, `token-outlives-its-key`, then failed 2 of the 23 seeds with front ends among the first 200.

`oncekv-faults` drew no tokens, forms or tags. A token that was looked up in a stale copy of the keys now gives 32 wrong answers in one run of `secure`.
A lost change of tags got past the first attempt, which gave tags a few steps of the one S3 client. With a client of their own, it gives 64.
