# A sole founder took up a wrong certificate

**Found by** a later check of the fixes to names, folders and certificates. It came with [the fix for single nodes](single-tls-node-kept-its-certificate.md), and was never released.

**How it showed.** A single node took up a certificate that was not valid yet, or another authority's, and shut its clients out. A sole founder whose certificate had expired took another
authority's. `can-stop` then counted on it, though its peers refused it.

**The cause.** If the certificate in use failed either of the peers' checks, for any reason, both were waived for the next one.

**The fix.** Each check is waived by itself, and the certificate in use is judged at a time within its term. None is taken up before its term begins: the node looks again every two seconds.

**The cost.** A single node needs a restart to change from its own authority to a public one, as in 0.3.0. A node whose certificate has expired and also names the wrong host is refused at its start, where it waited.

**Tests.** `a_sole_founder_takes_no_other_authoritys_certificate_for_one_of_its_own`, and `a_single_node_takes_up_a_renewed_certificate_that_is_for_its_clients_alone`.
