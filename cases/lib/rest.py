"""What the checks of placement share."""

from lib.harness import wait_for


def rest(cluster):
    """Waits until the cluster is healthy, and no range has moved or split for some seconds."""
    seen = []
    wait_for(
        "rest",
        lambda: (
            seen.append((cluster.healthy()["ranges_moving"], cluster.routes())) or seen[-40:] == [(0, seen[-1][1])] * 40
        ),
        90,
    )
