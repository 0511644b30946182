# After a switch of sites, running clients failed and advised a second promotion

**Found by** the round's opening check of the manual.

**How it showed.** A balancer was pointed at the second site. The TypeScript client then said `fetch failed`. The Python client kept to the first site, whose refusal advised `--promote`, which would have left two sites that take writes.

**Cause.** A client stays with the first cluster that answers it, and nothing said so. Node.js also hides the 421 with which another cluster refuses.

**Fix.** Both errors say to make a new client, and no refusal advises a promotion. The TypeScript client asks `/healthz` whose the address is.

**Rejected.** Following the address. It may as well lead to a test cluster, and the other site has no receipt of a write that is in doubt.

**Tests.** `a_client_whose_endpoint_leads_to_the_other_site_says_what_to_do`, in Rust and in TypeScript.
