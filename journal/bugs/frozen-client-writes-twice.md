# A client whose machine was frozen applied a write twice

**Found by** the round's opening check of clients.

**How it showed.** A write applied, and its answer was lost. The client stood still for 12 minutes with both of its clocks. Its retry then replaced a later value.

**Cause.** The node refused the old date, and told the time. The client took that for its own wrong clock, and dated the retry anew.

**Fix.** No attempt has a later date than one in doubt. If a node refuses that as too old, the outcome is unknown.
A browser sends a request again by itself, so there even a first attempt's refusal may follow a copy that applied. The TypeScript client therefore never dates a write later, and asks the time before its first, so that a wrong clock stops none.

**Cost.** One more request before a TypeScript client's first write. If its clocks stand still for five minutes between two writes, the second ends as unknown, once.

**Tests.** In the table of situations: the two rows about clocks that stand still, and those about a clock that differs.
