#!/usr/bin/env python3
"""Builds the input of corpus_benchmark.py: VM images, toolchains and incompressible frames.

It needs root, mmdebstrap, qemu-img and loop devices, and uses this machine's Debian sources.
"""

import argparse
import contextlib
import os
import shutil
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import run_command

IMAGE_SIZE = "2G"
FRAME_SIZE = 8 << 20
# The packages of each role's first image, and those that its upgrade adds.
ROLE_PACKAGES = {
    "web": ("nginx-light,curl", "rsync"),
    "python": ("python3,python3-yaml", "python3-requests"),
    "build": ("make,git", "pkg-config"),
    "shell": ("vim-tiny,tmux", "jq"),
    "database": ("sqlite3,redis-tools", "postgresql-client"),
    "render": ("openexr,libtiff-tools", "netpbm"),
    "ruby": ("ruby", "wget"),
}
COMMON_PACKAGES = "systemd,openssh-client,ca-certificates"


def list_debian_sources(includes_updates: bool) -> list[str]:
    line_format = "deb $(REPO_URI) $(RELEASE) main"
    output = run_command("apt-get", "indextargets", "--format", line_format, "Origin: Debian")
    lines = sorted(set(output.decode().splitlines()))
    return [line for line in lines if includes_updates or "-" not in line.split()[2]]


def install_packages(root: Path, variant: str, packages: str) -> None:
    flags = ["--quiet", f"--variant={variant}", f"--include={packages}"]
    sources = list_debian_sources(includes_updates=False)
    run_command("mmdebstrap", *flags, sources[0].split()[2], root, *sources)


def create_image(image: Path, tree: Path, size: str = IMAGE_SIZE) -> None:
    run_command("/sbin/mke2fs", "-q", "-t", "ext4", "-b", 4096, "-d", tree, image, size)


def convert_to_qcow2(image: Path) -> None:
    run_command("qemu-img", "convert", "-fraw", "-Oqcow2", image, image.with_suffix(".qcow2"))


@contextlib.contextmanager
def mount_image(image: Path) -> Iterator[Path]:
    with tempfile.TemporaryDirectory() as root:
        run_command("mount", "-o", "loop", image, root)
        try:
            yield Path(root)
        finally:
            run_command("umount", root)


def build_role_images(output_directory: Path, role: str) -> None:
    """Builds a new raw image, and an upgraded copy both raw and as qcow2."""
    first_packages, added_package = ROLE_PACKAGES[role]
    packages = f"{COMMON_PACKAGES},{first_packages}"
    image = output_directory / f"{role}.raw"
    # mke2fs and the kernel allocate blocks differently, so the roles alternate between them.
    is_installed_in_place = list(ROLE_PACKAGES).index(role) % 2 == 1
    with tempfile.TemporaryDirectory() as tree:
        if not is_installed_in_place:
            install_packages(Path(tree), "minbase", packages)
        create_image(image, Path(tree))
    if is_installed_in_place:
        with mount_image(image) as root:
            install_packages(root, "minbase", packages)

    upgraded_image = output_directory / f"{role}-upgraded.raw"
    run_command("cp", "--sparse=always", image, upgraded_image)
    with mount_image(upgraded_image) as root:
        sources = list_debian_sources(includes_updates=True)
        (root / "etc/apt/sources.list").write_text("\n".join(sources) + "\n")
        apt_get = ["chroot", root, "env", "-u", "TMPDIR", "DEBIAN_FRONTEND=noninteractive"]
        apt_get += ["apt-get", "--yes", "--no-install-recommends"]
        for arguments in (["update"], ["upgrade"], ["install", added_package], ["clean"]):
            run_command(*apt_get, *arguments)
    convert_to_qcow2(upgraded_image)


def archive_tree(tree: Path) -> None:
    run_command("tar", "-C", tree, "-cf", f"{tree}.tar", ".")


def build_toolchain(output_directory: Path, package: str) -> None:
    """Builds a tree of `package` with all its dependencies, and a tar file of that tree."""
    install_packages(output_directory / package, "extract", package)
    shutil.rmtree(output_directory / package / "dev")  # diff cannot compare device files.
    archive_tree(output_directory / package)


def build_frame(output_directory: Path, index: int) -> None:
    (output_directory / f"frame-{index}").write_bytes(os.urandom(FRAME_SIZE))


def create_part_directories(corpus: Path) -> list[Path]:
    directories = [corpus / name for name in ("images", "toolchains", "frames")]
    for directory in directories:
        directory.mkdir(parents=True)
    return directories


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus", type=Path, help="the output directory")
    parser.add_argument(
        "--roles",
        nargs="*",
        choices=ROLE_PACKAGES,
        default=list(ROLE_PACKAGES)[:4],
        help="three images each",
    )
    parser.add_argument(
        "--toolchains",
        nargs="*",
        default=["g++-11", "g++-12", "clang-14", "clang-15"],
        metavar="PACKAGE",
    )
    parser.add_argument("--frames", type=int, default=64, help="count of 8 MiB files")
    arguments = parser.parse_args()
    images, toolchains, frames = create_part_directories(arguments.corpus)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        jobs = [executor.submit(build_role_images, images, role) for role in arguments.roles]
        for package in arguments.toolchains:
            jobs.append(executor.submit(build_toolchain, toolchains, package))
        jobs += [executor.submit(build_frame, frames, index) for index in range(arguments.frames)]
    for job in jobs:
        job.result()


if __name__ == "__main__":
    main()
