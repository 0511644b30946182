"""Two sites have over 160 ranges with bounds of 1,000 bytes, so their points are cut short, as with some thousands of
ordinary ones. A mirror of sites that are equal must send nothing. `control` has short keys. It takes about 30 s.
"""

import json
import sys
import time

from lib.harness import check, judge, wait_for
from lib.two_sites import Site


@check
def main():
    east, west = (Site({"range.max_size": "1MiB", "storage.capacity": "1GiB"}) for _ in range(2))
    keys = ["k" * (1 if "control" in sys.argv else 1000) + f"{number:03}" for number in range(500)]
    mirror = ("--json", "mirror", "", "--to", west.url, "--once")
    east.fill(keys, 300_000)
    east.must(*mirror)
    wait_for("many ranges", lambda: min(len(site.routes()) for site in (east, west)) > 160, 90)
    time.sleep(3)
    notes = [key + "/note" for key in keys[::3]]
    for key in notes:
        east.put(key, b"a note")
        time.sleep(0.01)
    east.must(*mirror)
    count = json.loads(east.must(*mirror).splitlines()[-1])["keys"]
    return judge(count == 0, f"a mirror of equal sites sent {count} values again")
