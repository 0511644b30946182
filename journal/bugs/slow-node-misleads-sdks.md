# One slow clock got the JavaScript SDK 403, on sound nodes too

**How it showed.** A node's clock was six minutes slow. The SDK sets the time that it signs with by each answer's `Date`, and so signed six minutes in the past.
The rule against held attempts goes by most nodes' clocks, and refused those.

**Cause.** Three checks and the `Date` used two clocks. hyper dated answers, and `s3s` judged signatures and presigned URLs, by the node's own.

**Fix.** All go by most nodes' clocks, and `status` names the node. `s3s` can be told to allow any skew, but not to leave a presigned URL's expiry alone. So we now check those URLs ourselves.

**Rejected.** Answering 503 where the library finds a URL expired and we don't. It is no wrong answer, but a node that is 20 minutes fast would serve no short-lived URL.

**Tests.** `crates/s3/tests/wire/clocks.rs`, and `the_status_names_the_node_whose_time_of_day_is_wrong`.
