"""Each of two sites is the other's standby: `east/` is mirrored one way, and `west/` the other. Nobody writes. The
mirrors must come to rest, and leave the rules alone. `control` runs only one of them. It takes about 20 s.
"""

import json
import sys
import time

from lib.harness import check, judge
from lib.two_sites import Site


@check
def main():
    east, west = Site(), Site()
    for prefix, source, target in [("east/", east, west), ("west/", west, east)][: 1 if "control" in sys.argv else 2]:
        mirror = ("mirror", prefix, "--endpoint", source.url, "--to", target.url)
        source.must(*mirror, "--once")
        source.spawn("mirror.log", source.binary, *mirror)
    time.sleep(5)
    serials = set()
    for _ in range(100):
        serials.add(json.loads(west.ask("GET", "/v1/registries").body)["serial_floor"])
        time.sleep(0.1)
    return judge(len(serials) == 1, f"an idle site's rules were written {len(serials) - 1} times in ten seconds")
