#include "fuse/fuse_capabilities.h"

#include <gtest/gtest.h>
#include <linux/fuse.h>

namespace hivefs {
namespace {

TEST(FuseCapabilitiesTest, RefusesAKernelThatCannotExpireAnEntry) {
  struct {
    fuse_in_header header{};
    fuse_init_in arguments{.flags = UINT32_MAX, .flags2 = UINT32_MAX};
  } message;
  const std::span bytes(reinterpret_cast<const char*>(&message), sizeof(message));
  EXPECT_TRUE(CheckKernelFeatures(bytes).ok());

  const size_t linux_5_size = sizeof(fuse_in_header) + offsetof(fuse_init_in, flags2);
  const Status status = CheckKernelFeatures(bytes.first(linux_5_size));
  EXPECT_NE(status.message().find("needs Linux"), std::string::npos);

  message.arguments.flags2 ^= FUSE_HAS_EXPIRE_ONLY >> 32;
  EXPECT_FALSE(CheckKernelFeatures(bytes).ok());
}

}  // namespace
}  // namespace hivefs
