# A single node with TLS took up no renewed certificate

**Found by** a later check of the fixes to names and folders. Release 0.3.0 had it too.

**How it showed.** The node had a certificate for its host's name, and its peer port on loopback. After a renewal it logged a warning, and kept the old one until it was restarted.

**The cause.** A new certificate had to be one under which peers could call the node, though the one in use was not.

**The fix.** If the settings name no other node, a new certificate need pass only those of the peers' two checks that the one in use passes. So a sole founder that others have joined is still held to both. It costs nothing.

**A fix that fell short.** At first only the check as a callee was waived. A later check of the clients found that a certificate for servers alone, or from another authority, was still not taken up.

The second try [waived too much](certificate-waiver-took-wrong-files.md).

**Test.** `a_single_node_takes_up_a_renewed_certificate_that_is_for_its_clients_alone`.
