# `journal export` labelled zeros as complete

**Found by** an independent tester (a model). Host 0 created a log, host 1 appended to it, and host 0 appended again and lost power. The
export had zeros for the second line, and the state `complete`.

**Cause.** A journal keeps committed records behind an uncommitted one. The export applied all records of a file in order, and
assumed that nothing had happened between them.

**Fix.** Each record has the generation of its ownership. A new generation discards what the export knew of the content, which is all
committed by then. The file becomes `partial`, with those ranges listed as missing. There is no cost.

**Test.** `test_another_hosts_append_is_a_missing_range` fails without the fix.
