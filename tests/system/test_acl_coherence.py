"""The kernel's cached ACLs follow another host's change, also if the mode stays the same."""

import os
import time

import pytest

from harness.commands import run_command, wait_until
from harness.posix import USER_ID, open_descriptor, requires_root, run_as_user

pytestmark = requires_root

LEASE_SECONDS = 4  # After this, the change causes no revocation.


@pytest.mark.kernel
def test_a_removed_entry_grants_no_access_under_a_new_name(mounts):
    remote, local = mounts
    names = ("renamed", "linked", "listed", "open")
    (remote / "new").mkdir()
    for name in names:
        (remote / name).touch(0o600)
        run_command("setfacl", "-m", f"u:{USER_ID}:rw,u:4002:rw", remote / name)
        assert run_as_user(local, f"cat {name}")
    with open_descriptor(local / "open", os.O_RDONLY) as descriptor:
        os.getxattr(descriptor, "system.posix_acl_access")
        time.sleep(LEASE_SECONDS)
        run_command("setfacl", "-x", f"u:{USER_ID}", *(remote / name for name in names))
        (remote / "renamed").rename(remote / "final")
        os.link(remote / "linked", remote / "link")
        (remote / "listed").rename(remote / "new/file")
        assert not run_as_user(local, ": >> final")
        assert not run_as_user(local, ": >> link")
        assert os.listdir(local / "new") == ["file"]
        assert not run_as_user(local, ": >> new/file")
        expected = os.getxattr(remote / "open", "system.posix_acl_access")
        wait_until(lambda: os.getxattr(descriptor, "system.posix_acl_access") == expected)
