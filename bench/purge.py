"""The experiment behind journal/purge.md: erasing one account among many drafts that are being edited, and backing those up."""

import time

from changes import scan
from cluster import Cluster, Figures, Results


def timed(cluster: Cluster, *words: str) -> Figures:
    def written_bytes() -> int:
        return int(cluster.status()["nodes"][0]["metrics"]["disk"]["written_bytes_total"])

    before, began = written_bytes(), time.monotonic()
    cluster.command(*words)
    return {"seconds": round(time.monotonic() - began, 1), "written_MB": (written_bytes() - before) // 10**6}


def purge(cluster: Cluster) -> Results:
    cluster.start()
    cluster.bench("--prefix=a/ --size=100 --load=50MB --steady=0 --workers=256")
    cluster.bench(f"--prefix=b/ --workload=autosave --text={cluster.options.text} --load=2GB --steady=4GB")
    results: Results = {}
    for kind in ("none", "zstd"):
        path = cluster.dir / "backup.tar"
        figures = timed(cluster, "backup", "b/", str(path), f"--compress={kind}")
        results[f"backup_{kind}"] = {"seconds": figures["seconds"], "MB": path.stat().st_size // 10**6}
        path.unlink()
    keys = scan(cluster.options.port, "prefix=b/")[0]
    for name, key in [("first_account", keys[len(keys) // 3]), ("next_account", keys[len(keys) // 2])]:
        account = key.rsplit("/", 2)[0] + "/"
        deleted = cluster.command("rm", "-r", account).strip()
        results[name] = timed(cluster, "purge", f"--prefix={account}") | {"rm": deleted}
    return results | {name: timed(cluster, "purge") for name in ("all", "again")}
