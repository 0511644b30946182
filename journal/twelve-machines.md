# Twelve machines, at a tenth of the target

## The question for separate machines

[On 120 machines](where-the-time-goes.md) clients fell seconds behind while two fifths of all cores were idle. One machine doesn't show that: its nodes and clients share cores, lose no packet, and never differ.
Do shared connections, and then saves that travel as differences, end that backlog? What sets the p99 next, with all machines up and with a zone silent?
