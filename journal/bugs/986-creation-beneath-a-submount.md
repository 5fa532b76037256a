# `mkdir` and `link` acted beneath the submount of a moved directory

**Found by** a reviewing tester (a model), as a regression of [940](940-mkdir-of-a-moved-directory.md). Host 0 had a tmpfs on `source/d`, and host 1 moved that to `target/d`.
On host 0, `mkdir target/d/d` then created the directory beneath the tmpfs, and `link target/d/file d` linked a covered file.

**Cause.** The hint compared only the name, so the lookup of an earlier component with the new name got the temporary node too. That node is no mount point.

**Fix.** If either path of the call may traverse that entry, the lookup has no hint, as before 940.
The first attempt compared only the name. `test_mkdir_of_a_moved_directory_returns_eexist` then failed in 53 of 60 runs, because `mnt/0/target/0` repeats one by chance.
So an earlier component is now ruled out by its parent's name, if the path ends with the names of the lookup's parent and entry.

**Cost.** Such a call can again get `ESTALE` beside a local `rename`. A `link` reads a second path from `/proc`.

**What remained,** until [1060](1060-mounts-below-a-moved-directory.md). `/proc` does not show the components of a symlink's target; `test_mkdir_through_a_symlink_enters_a_moved_submount` is expected to fail.
We did not drop the hint for every caller whose namespace has a submount: that would bring the far more frequent error of 940 back to containers with nested volumes.

**Tests.** `test_mkdir_of_a_repeated_name_enters_a_moved_submount` and `test_link_to_a_repeated_name_enters_a_moved_submount` fail without the fix.
