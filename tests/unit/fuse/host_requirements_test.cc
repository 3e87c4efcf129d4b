#include "fuse/host_requirements.h"

#include <gtest/gtest.h>
#include <linux/fuse.h>

namespace ridge {
namespace {

TEST(HostRequirementsTest, RefusesAKernelWithAnOldProtocol) {
  EXPECT_TRUE(negotiate_fuse_flags(34, UINT64_MAX).has_error_code(ErrorCode::kUnsupported));
  EXPECT_TRUE(negotiate_fuse_flags(35, UINT64_MAX).has_value());
}

TEST(HostRequirementsTest, RefusesAKernelWithoutARequiredFlag) {
  for (const uint64_t flag : {FUSE_POSIX_LOCKS, FUSE_FLOCK_LOCKS, FUSE_ASYNC_DIO, FUSE_MAX_PAGES})
    EXPECT_TRUE(negotiate_fuse_flags(40, ~flag).has_error_code(ErrorCode::kUnsupported)) << flag;
}

TEST(HostRequirementsTest, RequestsOnlyOfferedFlags) {
  const Result<uint64_t> flags = negotiate_fuse_flags(37, UINT32_MAX);
  ASSERT_TRUE(flags.has_value());
  EXPECT_EQ(*flags >> 32, 0);
}

}  // namespace
}  // namespace ridge
