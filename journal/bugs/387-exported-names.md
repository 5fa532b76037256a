# An export had a replaced version at the file's path

**Found by** two independent testers (models). After five saves by rename and an eviction, `job/scene` in `/lost+found` held an
earlier version, and the last one was `scene.inode-N`. After `link` and `unlink`, a file was exported only under the removed name.
A symlink and a FIFO lost their `chown` and `chmod`.

**Cause.** The export followed only the names that records add. All five versions therefore had one path, and the first to finish took
it. Attribute changes were applied together with the content, which only regular files have.

**Fix.** The export follows removals and replacements too, and prefers a name that remains. A file with no known remaining name always
gets `.inode-N`. Other types are created with their last attributes. There is no cost.

**What remains.** An inode stores one of its names. If the host removed that one and keeps another committed link, the export has the
removed name, with the suffix.

**Test.** Three cases of `ExportedNamesTest` fail without the fix.
