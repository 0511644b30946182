# Shared connections tunnelled through HAProxy

**Found by** the round's opening check of clients.

**How it showed.** HAProxy, in `mode http`, denied deletes. A client's delete applied all the same.

**Cause.** A node knew a proxy only by its headers, and by default HAProxy adds none. It passes any upgrade on, and then sees no request.

**Fix.** A node agrees with a 101 that has no `Upgrade` and no `Connection`. Our clients, those of 0.7.0 too, look only at the status. HAProxy 2.6 answers 502, and the client goes on with plain HTTP.

**Rejected.** A first byte that is no HTTP, as HTTP/2 has. No proxy could pass that, but clients and nodes of 0.7.0 would have shared no connection with this release's.

**Cost.** Such a proxy logs a 502 for a busy client every 10 s, unless it adds `X-Forwarded-For`. A proxy that adds no header and also tunnels a bare 101 would still be passed. We knew of none, but [nginx is one](calls-tunnel-through-nginx.md).

**Tests.** `a_node_agrees_to_share_in_a_way_that_no_proxy_passes_on`, and by hand with HAProxy.
