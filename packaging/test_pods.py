"""Runs the StatefulSet's pods in namespaces, with no container engine. It needs root, `unshare` and `ip`.

Each container is process 1, as the manifest's user, with its own network and /dev/shm, and a root that it can't write.
"""

import os
import re
import shutil
import signal
import subprocess
import sys
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

import kubernetes_validate
import pytest
import yaml

BINARY = os.environ.get("ONCEKV", Path(__file__).parents[1] / "target/debug/oncekv")
OBJECTS = list(yaml.safe_load_all(Path(__file__).with_name("statefulset.yaml").read_text()))
POD = OBJECTS[0]["spec"]["template"]["spec"]
USER = POD["securityContext"]["runAsUser"]
DOMAIN = f"{OBJECTS[0]['spec']['serviceName']}.docs.svc"
PODS = range(4)
# How each address begins, and what follows it for `ip address add`.
NETWORKS = {"ipv4": ("10.0.0.", "/24"), "ipv6": ("fd00::", "/64 nodad")}


def test_the_manifest_fits_the_schema():
    for it in OBJECTS:
        kubernetes_validate.validate(it, "1.33", strict=True)


@pytest.mark.parametrize("network", NETWORKS)
def test_pods_found_one_cluster_grow_and_restart(tmp_path, network):
    apart = ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]
    subprocess.run([*apart, sys.executable, __file__, network], cwd=tmp_path, check=True)


def shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


def lay_out(start, mask):
    shutil.copy(BINARY, "oncekv")
    Path("hosts").write_text("".join(f"{start}{pod + 2} oncekv-{pod}.{DOMAIN}\n" for pod in PODS))
    shell(f"""
        ./oncekv secrets secrets 'oncekv.docs.svc,*.{DOMAIN}'; chown -R {USER} secrets
        mount --bind hosts /etc/hosts; mount -t tmpfs none /run
        ip link add bridge type bridge; ip address add {start}1{mask} dev bridge; ip link set bridge up
    """)
    for pod in PODS:
        shell(f"""
            ip netns add pod{pod}; ip link add to{pod} type veth peer name eth0 netns pod{pod}
            ip link set to{pod} master bridge up
            ip -n pod{pod} address add {start}{pod + 2}{mask} dev eth0
            ip -n pod{pod} link set eth0 up; ip -n pod{pod} link set lo up
            mkdir root{pod} memory{pod}; mount -t tmpfs none memory{pod}; install -d -g {USER} -m 2775 data{pod}
        """)


def run(pod, container, before):
    fields = {"metadata.name": f"oncekv-{pod}", "metadata.namespace": "docs", "spec.nodeName": f"machine-{pod}"}
    env = {"PATH": os.environ["PATH"]}
    for it in container["env"]:
        text = it.get("value") or fields.get(it["valueFrom"]["fieldRef"]["fieldPath"], "")
        env[it["name"]] = re.sub(r"\$\((\w+)\)", lambda found: env[found[1]], text)
    volumes = {"data": f"data{pod}", "secrets": "secrets/oncekv.docs.svc", "witness": f"memory{pod}"}
    mounts = {it["mountPath"]: volumes[it["name"]] for it in container["volumeMounts"]}
    mounts |= {path: path for path in ("/usr", "/lib", "/lib64", "/etc", "/dev", "/proc") if Path(path).exists()}
    root = f"root{pod}"
    script = "".join(f"mkdir -p {root}{path}; mount --rbind {source} {root}{path}\n" for path, source in mounts.items())
    arguments = " ".join(container["args"]).replace("2000-01-01T00:00:00Z", f"{before:%Y-%m-%dT%H:%M:%SZ}")
    script += f"""
        mount -t tmpfs none {root}/dev/shm; ln -f oncekv {root}/
        exec chroot --userspec {USER}:{USER} {root} /oncekv {arguments}
    """
    apart = ["nsenter", f"--net=/run/netns/pod{pod}", "unshare", "--mount", "--pid", "--kill-child", "--mount-proc"]
    with open(f"log{pod}", "w") as log:
        return subprocess.Popen([*apart, "sh", "-ec", script], env=env, stdout=log, stderr=log)


def start(pod, before):
    assert run(pod, POD["initContainers"][0], before).wait() == 0, Path(f"log{pod}").read_text()
    return run(pod, POD["containers"][0], before)


def stop(container, how):
    os.kill(int(subprocess.check_output(["pgrep", "--parent", str(container.pid)])), how)
    return container.wait()


def command(pod, *arguments):
    access = ["--ca", "secrets/ca.crt", "--token-file", "secrets/admin.key"]
    line = ["./oncekv", *arguments, "--endpoint", f"https://oncekv-{pod}.{DOMAIN}:7400", *access]
    return subprocess.run(line, input="kept", text=True, capture_output=True, check=False).stdout


def until(holds):
    deadline = time.monotonic() + 180
    while not holds():
        assert time.monotonic() < deadline, Path("log0").read_text()
        time.sleep(0.2)


def main():
    lay_out(*NETWORKS[sys.argv[1]])
    soon, past = (datetime.now(UTC) + timedelta(hours=hours) for hours in (1, -1))
    pods = [start(pod, soon) for pod in range(3)]
    until(lambda: "HEALTHY" in command(0, "status"))
    command(0, "put", "note")

    # Without its witness, the killed node would wait for the stopped one.
    assert stop(pods[0], signal.SIGTERM) == 0
    stop(pods[1], signal.SIGKILL)
    pods[1] = start(1, soon)
    until(lambda: command(1, "get", "note") == "kept")

    pods[0] = start(0, past)
    pods.append(start(3, soon))
    until(lambda: re.search("HEALTHY.*oncekv-3", command(3, "status"), re.DOTALL))

    # Every volume is lost.
    for container in pods:
        stop(container, signal.SIGKILL)
    shell("rm -r data*/node")
    pods = [start(pod, past) for pod in range(3)]
    until(lambda: all("oncekv init" in Path(f"log{pod}").read_text() for pod in range(3)))
    assert "HEALTHY" not in command(0, "status")


if __name__ == "__main__":
    main()
