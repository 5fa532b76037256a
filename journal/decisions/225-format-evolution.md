# Golden schemas and mixed versions

## Problem

With one field appended to a command and one node upgraded, both old nodes aborted at every restart: the
decoder refused the field, and Apply dereferenced the error. Swapping two fields of one type in a stored
struct decoded silently, and no test would have noticed.

## Detecting a change

| Option | Verdict |
|---|---|
| Golden bytes of a sample of each type | A sample that is filled by position misses a swap of equal types. One that is filled by name needs code for each of some 250 types, and nothing notices a missing type. |
| Parsing the headers | It must resolve aliases and find the encoded types by guessing. |
| The compiler describes each type that reaches the decoder | Chosen. It is complete by construction, also for types in anonymous namespaces. |

`base/schema.h` instantiates an uncalled function whose template arguments are pointers to the fields.
Clang prints their names in `__PRETTY_FUNCTION__`, and the test reads those strings from the program. The
file that decodes all metadata commands compiled in 8.2 s instead of 7.0 (one run, busy machine). Golden
bytes cover each primitive, and two archived pools cover keys and fixed headers.

The first version missed the variants that are decoded at the top level, which are the command lists and
so the most important ones. It also classed `ChunkIndexEntry` as only sent, because a reply contains it.

## Mixed versions

The encoding has no tags, so a decoder cannot skip a field of an unknown type.

| Option | Verdict |
|---|---|
| Tags, as in Protocol Buffers | A second codec, since the stored values of 0.1.0 must stay readable |
| A length before each struct of a message | Two modes, and the encoder must patch lengths around shared buffers |
| Later fields carry their own length (`Extension<T>`) | Chosen. Existing bytes do not change. |

Skipping is wrong for a log entry: the old replica would silently diverge. So it stops before the entry.
It also stops writing its log, as with a stalled disk. If it went on acknowledging, its log would grow
without limit, and it could win an election and then never serve.

An absent trailing extension is not encoded at all. Otherwise the rows of old and new replicas would
differ in their bytes, and the comparison of replicas would report them.

0.1.0 can do none of this, so the wire version is now 2, and the two refuse each other at the hello.
