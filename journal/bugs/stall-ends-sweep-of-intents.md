# A stalled disk ended the sweep of intents

One seed of 4,500 ended with an intent that stayed for good. Its key could then be neither read nor written.

Each leader looks for intents that a dead batch has left. That look gives up when the disk stalls, and the task passed the error on, and so ended. The node then swept nothing until its next start.

The task now skips that round. The story `a_leader_goes_on_asking_about_intents_after_its_disk_has_stalled` fails without that. It took eight stalls, since each moved the range to a leader whose task still ran.
