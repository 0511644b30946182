# A second `mv -r` moved a key again, over another

**Found by** the round's opening check of access keys, input and the clients.

**How it showed.** `mv -r app/app app` stopped halfway, and was run again with `--force`. The file `app/app/app` had become `app/app`, and now replaced `app`.

**Cause.** The command refused keys under `app/app/app/`, but not that key itself, whose new name is the folder's own key.

**Fix.** It refuses both.

**Cost.** One more scan for a move upwards.

**Tests.** `a_move_that_a_second_run_would_repeat_is_refused`.
