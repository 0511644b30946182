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
