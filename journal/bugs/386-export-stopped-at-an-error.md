# `journal export` stopped at the first file that it could not write

**Found by** an independent tester (a model), with a sparse file of 2^50 bytes, which hivefs allows and ext4 does not. The export wrote
none of the 20 later files, and no manifest.

**Cause.** The loop over the files returned the first error.

**Fix.** The error goes to stderr and into that file's entry of the manifest, the partly written file is removed, and the export
continues. The command exits with status 1 at its end. There is no cost.

**Test.** `test_a_file_that_cannot_be_written_costs_no_other` fails without the fix.
