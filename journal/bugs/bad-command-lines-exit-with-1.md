# Some bad command lines exited with 1

**Found by** the round's third check of the clients and connectors.

**How it showed.** `cp a b` and `rm ''` exited with 1, where the manual says 2.

**Cause.** They are checked after parsing, and failed as any error does.

**Fix.** Those checks, and their like in `mv` and `rule`, give the parser's kind of error. A value that a library refuses, such as a key that is too long, is still a failure.

**Cost.** With `--json`, those messages are now plain text, as for any bad command line.

**Tests.** `commands_say_what_is_wrong`.
