# The client followed routes into another cluster

## Who found it

The round's opening check of the HTTP API, the Rust client and the data commands. The check of the operator's tools found it too.

## How it showed

`cp -r` through a tunnel, beside a local `oncekv dev` on the same ports, exited 0 with 95% of the files in the local cluster. A
long-lived client whose leader's old port had gone to another cluster read, wrote and deleted there.

## The cause

A route's URL was taken on trust, and no request or answer named a cluster.

## The fix

Every answer has `Oncekv-Cluster`. The client keeps the first id that it hears, which comes from an endpoint, and sends it with
every request. A node of another cluster answers 421 before it does anything, and one that is still starting answers 503. The
client counts such an address as unreachable, and ignores its routes and its answers to probes.

Nodes of 0.3.0 ignore the header. So a node that has not named our cluster in an answer since it last failed is first asked for
its id, through `/v1/routes`, and again whenever that word is a second old.

## Fixes that failed, and wrong guesses

The header alone would have left the tunnel open beside a local 0.3.0. Asking once on each new connection would be exact, but
needs two requests on one connection, which proxies don't promise. A node that is starting may not let the request wait, as it
does others: it doesn't yet know which cluster it will be in.

The first form of the fix doubted every answer without the header. So a restarting node's 503 made a plain put's outcome unknown.
`a_node_that_names_no_cluster_while_it_starts_leaves_no_doubt` shows that.

Two gaps are left, both with old releases. A node of 0.2.0 tells no id. And a 0.3.0 node of another cluster can take over the
address of a newer one while the client is idle; it then gets one request, whose answer the client doesn't believe.

## What it cost

48 bytes on each request and answer, and one round trip before the first use of a node. A client doesn't follow its endpoint to a
cluster that has been founded anew.

## Which test shows it

`a_route_into_another_cluster_is_not_followed` and `a_node_refuses_what_is_meant_for_another_cluster` in
`crates/cli/tests/cluster/transfers.rs`; `a_node_that_checks_no_cluster_is_asked_for_its_own` in
`crates/client/tests/attempts.rs`.
