# The compiler cache hits between checkouts

ccache hashes the precompiled header that an object uses, and that header contains its checkout's absolute paths
([227](227-build-time.md)). So a fresh clone, as in CI, compiled everything again.

| Option | Result |
|---|---|
| Build at one fixed path, through a bind mount | It works, but needs root. |
| `base_dir` alone | Not tried. The headers' bytes would still differ, and a cached header would name another checkout's files. |
| Never cache the header; give ccache a checksum of its inputs (`pch_external_checksum`), with `base_dir` and `-ffile-prefix-map` | Chosen. |

The first version still missed: ccache 4.7 does not make the path in `-Xclang -include -Xclang PATH` relative, so `cmake/run-compiler` does.
The hits come from ccache's preprocessor mode, because CMake's generated files contain absolute paths. A comment added to
`base/precompiled.h` changes the checksum, and causes misses as it should.
