#include "fuse/transport/fuse_metrics.h"

#include <linux/fuse.h>

#include <algorithm>

namespace hivefs {
namespace {

// The last element stands for all higher opcodes.
using MetricsByOpcode = std::array<RequestMetrics*, FUSE_COPY_FILE_RANGE + 2>;

MetricsByOpcode RegisterFuseMetrics() {
  const std::map<fuse_opcode, std::string_view> names{{FUSE_LOOKUP, "lookup"},
                                                      {FUSE_GETATTR, "getattr"},
                                                      {FUSE_SETATTR, "setattr"},
                                                      {FUSE_READLINK, "readlink"},
                                                      {FUSE_SYMLINK, "symlink"},
                                                      {FUSE_MKNOD, "mknod"},
                                                      {FUSE_MKDIR, "mkdir"},
                                                      {FUSE_UNLINK, "unlink"},
                                                      {FUSE_RMDIR, "rmdir"},
                                                      {FUSE_RENAME, "rename"},
                                                      {FUSE_RENAME2, "rename"},
                                                      {FUSE_LINK, "link"},
                                                      {FUSE_OPEN, "open"},
                                                      {FUSE_READ, "read"},
                                                      {FUSE_WRITE, "write"},
                                                      {FUSE_STATFS, "statfs"},
                                                      {FUSE_RELEASE, "release"},
                                                      {FUSE_FSYNC, "fsync"},
                                                      {FUSE_SETXATTR, "setxattr"},
                                                      {FUSE_GETXATTR, "getxattr"},
                                                      {FUSE_LISTXATTR, "listxattr"},
                                                      {FUSE_REMOVEXATTR, "removexattr"},
                                                      {FUSE_FLUSH, "flush"},
                                                      {FUSE_OPENDIR, "opendir"},
                                                      {FUSE_READDIR, "readdir"},
                                                      {FUSE_READDIRPLUS, "readdir"},
                                                      {FUSE_RELEASEDIR, "releasedir"},
                                                      {FUSE_FSYNCDIR, "fsyncdir"},
                                                      {FUSE_GETLK, "getlk"},
                                                      {FUSE_SETLK, "setlk"},
                                                      {FUSE_SETLKW, "setlkw"},
                                                      {FUSE_CREATE, "create"},
                                                      {FUSE_FALLOCATE, "fallocate"},
                                                      {FUSE_LSEEK, "lseek"},
                                                      {FUSE_COPY_FILE_RANGE, "copy_file_range"}};
  MetricsByOpcode metrics{};
  metrics.fill(&RegisterRequestMetrics(RequestProtocol::kFuse, "other"));
  for (const auto& [opcode, name] : names) {
    metrics.at(opcode) = &RegisterRequestMetrics(RequestProtocol::kFuse, name);
  }
  return metrics;
}

}  // namespace

RequestMetrics& GetFuseMetrics(uint32_t opcode) {
  static const MetricsByOpcode metrics = RegisterFuseMetrics();
  return *metrics[std::min<size_t>(opcode, metrics.size() - 1)];
}

}  // namespace hivefs
