# An expired cross-signature degraded the status, and blocked renewal

**Found by** a check of release 0.6.0 against what has gone wrong elsewhere.

**How it showed.** `tls.cert` ended with a root that a former authority had signed, for a term that was over. Peers and OpenSSL accepted that chain. But `status` was `DEGRADED`,
`can-stop` said no, and a renewed certificate with that chain was refused.

**Cause.** A node took the earliest end of any certificate in the file for its own.

**Fix.** It asks the peers' own verifier at each of those ends, and takes the last at which the chain passes. For a certificate that only clients see, whose roots it can't know,
it goes by the first two: that is its own and its issuer's.

**Test.** `an_expired_certificate_in_a_chain_that_peers_do_not_need_ends_nothing_and_blocks_no_renewal`, seen to fail.
