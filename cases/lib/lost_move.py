"""Four nodes, of which one misses a move between two ranges before the new name's other two disks are lost."""

import json
import re
import time

from .cluster import kv
from .fleet import Fleet
from .harness import require, wait_for


def node_id(name):
    """Its CRC-64/NVME."""
    crc = ones = (1 << 64) - 1
    for byte in name.encode():
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x9A6C9329AC4BC9B5 * (crc & 1)
    return crc ^ ones


class LostMove(Fleet):
    """`value` is under `old`. The range of `new` and the system range lie on `survivor` and the two nodes `lost`. The
    range of `old` keeps a majority without those, and has the survivor too.
    """

    def __init__(self, size):
        super().__init__(3, {"range.max_size": "4MiB", "storage.capacity": "256MiB"})
        self.fill((f"k{n:03}" for n in range(100)), 400_000)
        self.value = self.fill(["a"], size)["a"]
        self.rest(), self.add(4)
        for _ in range(4):
            self.rest()
            system, ranges = self.system_nodes(), [it for it in self.routes() if (it[0] or "").startswith("k")]
            sound = next((it for it in ranges if it[2] != system), None)
            doomed = next((it for it in ranges if it[2] == system), None)
            if sound and doomed:
                break
            self.command("node", "drain", "n4"), self.command("node", "undrain", "n4")
        require(sound and doomed, f"the set-up found no such ranges beside {system}: {ranges}")
        self.old, self.new, self.doomed_start = sound[0] + "/draft", doomed[0] + "/final", doomed[0]
        self.survivor = min(set(sound[2]) & set(system))
        self.lost = [node for node in system if node != self.survivor]
        self.command("mv", "a", self.old), self.command("verify")

    def rest(self):
        """Waits until no range has moved or split for some seconds."""
        seen = []

        def rests():
            seen.append((self.healthy()["ranges_moving"], [it[:3] for it in self.routes()]))
            return seen[-60:] == [(0, seen[-1][1])] * 60

        wait_for("rest", rests, 120)

    def system_nodes(self):
        reply = self.ask("POST", "/v1/maintenance", json.dumps({"Routes": {"start": [], "end": [1]}}))
        ids = [member["node"] for member in json.loads(reply.body)["Routes"]["routes"][0]["range"]["members"]]
        return [node for node in self.nodes if node_id(f"n{node}") in ids]

    def lose_two_disks(self):
        """The survivor is down, and starts afterwards."""
        self.kill(*self.lost), self.erase(*self.lost), self.start(self.survivor)
        wait_for("the survivor", lambda: self.call("GET", "/v1/status", node=self.survivor).status == 200, 40)
        time.sleep(5)

    def code(self):
        """That of a preview, or None if there is nothing to recover."""
        status, said = self.tool("recover")
        require(status == 0, said)
        return (found := re.search(r"--accept-data-loss (\w+)", said)) and found[1]

    def recover(self):
        """Steps 2 and 3 of docs/recovery.md."""
        if code := self.code():
            status, said = self.tool("recover", "--accept-data-loss", code, timeout=500)
            print(f"recover exited {status}:\n{said}")

    def names(self):
        """Those under which the value can be read."""
        return [key for key in (self.old, self.new) if self.call("GET", kv(key), timeout=30).body == self.value]
