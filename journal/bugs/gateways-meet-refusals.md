# Saves through a proxy got 502, and those through CloudFront 403

**Found by** a check of release 0.6.0 behind common gateways.

| How it showed | Cause | Fix |
|---|---|---|
| Editors saved through Caddy at about the interval of `limits.idle`. 208 of 1,000 saves got 502 | The node closed a resting connection after 60 s, and Caddy keeps one for 120 s. A put that meets the close can't be sent again | A connection that has been answered may rest for 65 minutes. That outlasts the default of each proxy that we know, of which Envoy's hour is the longest |
| S3 refused `X-Amz-Cf-Id`, also on presigned URLs | Each `x-amz-` header must be signed, and CloudFront adds its own afterwards | `x-amz-cf-` headers count as any foreign header. No operation reads one |

A connection that has never sent a request still closes after `limits.idle`.

**Cost.** More resting connections. Each has no buffers, and the oldest are closed when seats are short.

**Tests.** `a_connection_that_has_been_answered_outlasts_the_limit_on_silence` and `the_headers_that_a_content_network_adds_need_no_signature_and_are_not_stored`, seen to fail.
