#pragma once

#include <array>
#include <memory>
#include <string>

#include "async/task.h"
#include "base/buffer.h"
#include "base/status.h"
#include "base/units.h"

namespace hivefs {

enum class Role : uint8_t { kNode, kHost, kReadOnlyHost, kAdmin };

constexpr std::string_view GetRoleName(Role role) {
  constexpr std::array kNames = {"node", "host", "read-only-host", "admin"};
  return kNames.at(static_cast<size_t>(role));
}

// The subject of a pool credential.
struct Identity {
  Role role = Role::kHost;
  std::string name;
  Timestamp issue_time;  // The serial number: see io/credential_generation.h.

  bool IsHost() const { return role == Role::kHost || role == Role::kReadOnlyHost; }
  // A host's credentials are revoked together, whichever of the two host roles they have.
  std::string GetRevocationKey() const {
    return IsHost() ? name : std::string(GetRoleName(role)) + "/" + name;
  }
};

// A mutually authenticated, ordered byte stream that belongs to one loop. At most one Read and one
// Write run at a time; after either fails or is cancelled, the stream can only be destroyed.
class Stream {
 public:
  virtual ~Stream() = default;

  virtual const Identity& GetPeerIdentity() const = 0;
  // Reads from 1 to `capacity` bytes. The end of the stream is an error.
  virtual Task<Result<size_t>> Read(char* destination, size_t capacity) = 0;
  // A hint that the peer is sending enough bytes to fill the next Read, which may then wait briefly
  // for more of them and so save wakeups.
  virtual void ExpectFullRead() {}
  virtual Task<Status> Write(BufferList data) = 0;
};

// An accepted connection that belongs to no loop yet.
class PendingStream {
 public:
  virtual ~PendingStream() = default;

  virtual std::string GetPeerAddress() const = 0;
  // Authenticates the peer. The stream belongs to the calling loop.
  virtual Task<Result<std::unique_ptr<Stream>>> RunHandshake() = 0;
};

class Listener {
 public:
  virtual ~Listener() = default;

  virtual std::string GetAddress() const = 0;
  virtual Task<Result<std::unique_ptr<PendingStream>>> Accept() = 0;
};

// Connections under one credential, usable from any loop. An address is "host:port". A peer with no
// credential of this pool gives kPermissionDenied; an unreachable one, kUnavailable.
class Network {
 public:
  virtual ~Network() = default;

  virtual Result<std::unique_ptr<Listener>> Listen(std::string address) = 0;
  virtual Task<Result<std::unique_ptr<Stream>>> Connect(std::string address) = 0;
};

}  // namespace hivefs
