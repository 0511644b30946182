"""A range's leader is cut off for six seconds, just as it takes a put. The others go on, and commit a move into that range,
and a batch that spans it. Then their two disks are lost, and the cut ends. The former leader still has the value.
`recover` must give it a name, and name the batch as torn. With `control` a follower is cut off. About three minutes.
"""

import json
import socket
import sys
import threading
import time
from contextlib import suppress

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import check, judge, require
from lib.lost_move import LostMove


class CutOff(LostMove):
    def __init__(self, leads):
        Fleet.__init__(self, 3, {"range.max_size": "1MiB"}, relays=True)
        self.fill((f"k{n:03}" for n in range(70)), 120_000)
        self.rest(), self.add(4)
        for _ in range(4):
            self.rest()
            system, ranges = self.system_nodes(), [it for it in self.routes() if (it[0] or "").startswith("k")]
            choices = [
                (sound[0], doomed[0], node)
                for sound in ranges
                for doomed in ranges
                for node in set(sound[2]) & set(system)
                if sound[2] != system and doomed[2] == system and (doomed[3] == node) == leads
            ]
            if choices:
                break
            self.command("node", "drain", "n4"), self.command("node", "undrain", "n4")
        require(choices, f"the set-up found no such ranges beside {system}: {ranges}")
        self.sound, self.doomed, self.survivor = choices[0]
        self.old, self.new = self.sound + "/draft", self.doomed + "/final"
        self.lost = [node for node in system if node != self.survivor]

    def cut_off(self, node):
        self.cuts = {frozenset((node, other)) for other in self.nodes}
        for _ in range(2):  # again, for a link that was being made
            for pair, link in list(self.links):
                with suppress(OSError):
                    pair in self.cuts and link.shutdown(socket.SHUT_RDWR)
            time.sleep(0.2)


@check
def main():
    fleet = CutOff(leads="control" not in sys.argv)
    pair, other, is_over = [fleet.sound + "/x", fleet.doomed + "/x"], fleet.lost[0], threading.Event()
    fleet.value = fleet.fill([fleet.old, *pair], 3000)[fleet.old]
    fleet.command("verify"), time.sleep(2)

    def keep_saving():
        put = lambda: fleet.call("PUT", kv(f"{fleet.doomed}/late{time.time():.1f}"), b"x", node=fleet.survivor)
        while not is_over.is_set():
            threading.Thread(target=put, daemon=True).start(), time.sleep(0.2)

    threading.Thread(target=keep_saving, daemon=True).start()
    fleet.cut_off(fleet.survivor), time.sleep(3)
    require(fleet.tool("mv", fleet.old, fleet.new, node=other)[0] == 0, "the move failed")
    deletes = "".join(json.dumps({"delete": key}) + "\n" for key in pair)
    require(fleet.call("POST", "/v1/batch", deletes, node=other).status == 200, "the batch failed")
    time.sleep(0.5), fleet.kill(*fleet.lost), fleet.erase(*fleet.lost), time.sleep(2)
    fleet.cuts = set()
    time.sleep(12), is_over.set(), time.sleep(8)

    status, said = fleet.tool("recover", "--accept-data-loss", fleet.code())
    require(status == 0, said)
    print(said)
    names, left = fleet.names(), [key for key in pair if fleet.ask("HEAD", kv(key)).status == 200]
    is_named = len(left) != 1 or any(f"{key}:" in said for key in pair)
    return judge(
        names and is_named,
        f"the moved value is under {names or 'no name'}; of the batch's two deleted keys, {left} are back, "
        + ("as it says" if is_named else "and it names neither"),
    )
