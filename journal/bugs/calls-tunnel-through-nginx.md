# Shared connections tunnelled through nginx

**Found by** a check of [the fix for HAProxy](calls-tunnel-through-haproxy.md).

**How it showed.** nginx had its usual lines for WebSockets, and added no `X-Forwarded-For`. Our clients' calls then passed its rules unseen.

**Cause.** nginx opens a tunnel for any 101, if the request had `Upgrade`.

**Fix.** The 101 has `X-Accel-Redirect: /healthz`. nginx then drops it, and answers from that path. Our clients, those of 0.7.0 too, look only at the status, and go on with plain HTTP.

| Rejected | Why |
|---|---|
| A head that no parser of HTTP takes | It would stop any proxy. But by its manual nginx counts that as the server's failure, whatever its settings, and by default one takes a node out of a pool for 10 s |
| Agree only to the very bytes that our clients send | nginx sends the headers in the order and the spelling of its settings, which may be ours |

**Cost.** 28 bytes for each shared connection. nginx with `proxy_ignore_headers X-Accel-Redirect` still opens a tunnel, unless it adds `X-Forwarded-For`.

**Tests.** `a_node_agrees_to_share_in_a_way_that_no_proxy_passes_on`, seen to fail, and by hand with nginx 1.22. Of 200 puts it saw one before the fix and all after it, from this release's client and from that of 0.7.0.
