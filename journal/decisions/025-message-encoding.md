# A codec of our own instead of Protocol Buffers

## Problem

The starting design named FlatBuffers or Protocol Buffers. `base/codec.h` instead encodes plain C++
structs, in about 450 lines. That is plumbing which a library provides, so it needs a reason.

## Measurement

Protocol Buffers 3.21 with equivalent schemas; Clang 19, `-O2`, jemalloc; thread CPU time in µs, the
median of three runs that differ by under 4%. The inputs stay in the CPU cache, which favours copying.

| Message | Codec | Bytes | Encode | Decode |
|---|---|---|---|---|
| 64 extents | ours | 2,881 | 2.35 | 2.72 |
| | Protocol Buffers | 3,200 | 1.68 | 6.36 (6.05 with an arena) |
| Upload of 16 chunks of 64 KiB | ours | 1,049,234 | 0.96 | 0.81 |
| | Protocol Buffers | 1,049,312 | 37.7 | 37.2 |

FlatBuffers was not measured. It decodes without copying, but its builder copies the chunk bytes.

## Conclusion

For metadata the two are close, and ours encodes more slowly. For chunks, ours passes references where
Protocol Buffers copies twice: 0.07 CPU seconds per GB and hop, or 0.2 for the three hops of a new
byte. That is a modest gain. The larger one is that one struct serves as message, log entry and
in-memory state, with no generated types and no conversions, whose cost the table leaves out.

The price is evolution. Fields can only be appended, and a receiver refuses a field that it does not
know, so a release that adds one needs a new method name or wire version. No other language has a
decoder.
