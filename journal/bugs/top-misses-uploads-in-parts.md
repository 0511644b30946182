# `top` leaves out uploads in parts

**Found by** the round's opening check of access.

**How it shows.** A folder that gets ten parts for each put to another is not listed as busy. The same bytes as plain puts are.

**Open.** The case of the same name shows it.
