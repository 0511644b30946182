# Open finds

The round's third checks showed each of these on real processes, with a control that passed. None has a fix or a test yet.

