# Concurrency model: coroutines on single-threaded loops

## Problem

The production code of hosts and nodes must run in a deterministic simulator, where a process can
lose power at any instant. It must also move several GB/s per process. Most protocol steps are
sequences of waits: a rename recalls an owner, revokes leases, and runs two-phase commit.

## Options

These were compared by reasoning; only the chosen one was built.

| Option | For | Against |
|---|---|---|
| Threads and blocking calls | Simplest code | No deterministic replay. A parked FUSE request costs a thread, and a host has a budget of 8. |
| I/O-free state machines everywhere | Easiest to test exhaustively | Each wait becomes a named state. A rename has about ten. |
| Callbacks | No compiler risk | A simulated crash must cancel every pending callback, so each needs a weak pointer. |
| Asio's `awaitable` | Packaged | Cancellation is cooperative and runs the victim's code, which a power loss must not. Its executor would have to be replaced in the simulator anyway. |
| Own `Task` and `Future`, about 500 lines | See below | One more thing to get right |

## Decision

`src/async` has lazy coroutines on an abstract `EventLoop`. **Cancellation is destruction**: a
timeout, the end of a leadership and a simulated crash all destroy coroutine frames, and nothing
else runs. That works because every I/O operation owns its buffers by reference count, and a
`Promise` only ever posts to the waiter's loop. The Raft core alone is an I/O-free state machine,
because there the number of interleavings matters more than the length of sequences.

A metadata leader shows the gain: all of its volatile state is one object, and losing leadership
destroys it. No handler checks the term after a wait.

The compiler is Debian's Clang 19. The error propagation macro is a statement expression with
`co_await` and `co_return` inside, which needs correct cleanups at suspension points inside an
expression; a test of that under AddressSanitizer passed on Clang 19. The same toolchain supplies
clang-tidy, libFuzzer and the sanitizers. GCC 12 was not tried.

## Cost

A coroutine lambda's captures and a coroutine's reference parameters can dangle. `TaskScope::Spawn`
keeps a lambda alive, and the sanitizer builds run the simulator to catch the rest.
