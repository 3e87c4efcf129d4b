#include "cli/copy/local_source.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include "layout/chunk.h"
#include "runtime/real/real_runtime.h"
#include "runtime/real/unique_descriptor.h"

namespace ridge {
namespace {

Task<> list_chunks_after_truncation() {
  const UniqueDescriptor file(::memfd_create("source", MFD_CLOEXEC));
  EXPECT_EQ(::pwrite(file.get(), "data", 4, 3 * kChunkSize), 4);
  ThreadPool threads(1);
  const auto source = open_local_source(fmt::format("/proc/self/fd/{}", file.get()), threads);
  EXPECT_TRUE(source.has_value());
  if (!source) co_return;
  EXPECT_EQ(::ftruncate(file.get(), kChunkSize), 0);
  const auto indexes = co_await source->file->list_data_chunks(10);
  EXPECT_TRUE(indexes.has_error_code(ErrorCode::kConflict));
}

TEST(LocalSource, TruncatedTailIsNotAHole) { RealRuntime().run(list_chunks_after_truncation()); }

}  // namespace
}  // namespace ridge
