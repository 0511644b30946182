"""Clusters whose nodes have disks with a file system of one's choice."""

import shutil

from .harness import disks, require, run

MKFS = {"ext4": ["mkfs.ext4", "-q", "-m", "0"], "xfs": ["mkfs.xfs", "-q"], "btrfs": ["mkfs.btrfs", "-q"]}


def make_disk(folder, kind, mib, *options, sector=512):
    """The harness takes it down at the end."""
    require(shutil.which(MKFS[kind][0]), f"this check needs {MKFS[kind][0]}")
    folder.mkdir(parents=True, exist_ok=True)
    disks.append(folder)
    run("truncate", "-s", f"{mib}M", f"{folder}.img")
    device = (
        run("losetup", "--find", "--show", "--sector-size", sector, "--direct-io=on", f"{folder}.img").decode().strip()
    )
    run(*MKFS[kind], *options, device)
    run("mount", "-o", "noatime", device, folder)
