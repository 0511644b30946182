# Failures that are open, and traced only in part

Seeds replay at 3ebc3205.

| What | Known |
|---|---|
| Seed 46820: a scan's last page has no point | It came 0.23 s after format 5 was required. A node that has yet to hear of that makes a plain scan, which would explain it |
