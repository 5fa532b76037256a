"""Random changes of a tree, and a walk that records all of its state."""

import contextlib
import os
import shutil
import stat

INODE_MASK = (1 << 54) - 1


def walk_snapshot(root):
    """Returns the path of each (directory, name, inode), and the state of each inode."""
    links, states = {}, {}

    def visit(path, directory):
        full_path = root / path.lstrip("/")
        status = full_path.lstat()
        inode = status.st_ino & INODE_MASK
        links[directory, os.path.basename(path), inode] = path
        names = os.listxattr(full_path, follow_symlinks=False)
        states[inode] = {
            "content": stat.S_ISREG(status.st_mode) and full_path.read_bytes(),
            "mode": status.st_mode,
            "owner": (status.st_uid, status.st_gid),
            "times": (status.st_mtime_ns, status.st_atime_ns),
            "xattrs": {name: os.getxattr(full_path, name) for name in names},
        }
        if stat.S_ISDIR(status.st_mode):
            for name in os.listdir(full_path):
                visit(os.path.join(path, name), inode)

    visit("/", None)
    return links, states


def change_randomly(root, generator):
    """Each write has new bytes, so that a written file differs."""
    directories, files = [], []
    for directory, _, names in os.walk(root):
        directories.append(directory)
        files += [f"{directory}/{name}" for name in names]
    files = sorted(path for path in files if not os.path.islink(path))
    directory = generator.choice(sorted(directories))
    target = f"{generator.choice(sorted(directories))}/{generator.choice('abcdefgh')}"
    file = generator.choice(files or [target])

    def write_bytes(path, flags):
        with open(os.open(path, os.O_WRONLY | os.O_NOFOLLOW | flags), "wb") as output:
            output.write(generator.randbytes(generator.choice([16, 5000, 600_000])))

    def link_file():
        os.setxattr(file, "user.linked", b"")
        os.link(file, target)

    operations = [
        (5, lambda: os.mkdir(target)),
        (8, lambda: write_bytes(target, os.O_CREAT | os.O_TRUNC)),
        (3, lambda: write_bytes(file, generator.choice([0, os.O_APPEND]))),
        (1, lambda: os.symlink("absent", target)),
        (2, link_file),
        (3, lambda: os.rename(file, target)),
        (2, lambda: directory != str(root) and os.rename(directory, target)),
        (2, lambda: os.unlink(file)),
        (0.3, lambda: directory != str(root) and shutil.rmtree(directory)),
        (1, lambda: os.chmod(file, generator.choice([0o644, 0o600]))),
        (1, lambda: os.chown(generator.choice([file, directory]), generator.randrange(2), -1)),
        (1, lambda: os.utime(file, (generator.randrange(2), generator.randrange(2)))),
        (1, lambda: os.setxattr(file, "user.value", generator.choice([b"0", b"1"]))),
    ]
    weights, functions = zip(*operations)
    # Many targets exist already, or have the wrong type.
    with contextlib.suppress(OSError):
        generator.choices(functions, weights)[0]()
