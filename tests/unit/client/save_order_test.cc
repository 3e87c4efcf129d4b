#include <fcntl.h>

#include "unit/client/client_fixture.h"

namespace ridge {
namespace {

class SaveOrder : public ClientFixture {
 public:
  // Writes a header, and then a record at the start of each further chunk.
  Task<> expect_one_commit(uint64_t record_count, uint64_t record_size) {
    CO_ASSERT_OK(co_await start());
    CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file({}, in_root("file"), O_WRONLY | O_CREAT));
    CO_ASSERT_OK(co_await file.write(0, to_chain("header")));
    for (uint64_t index = 1; index <= record_count; ++index)
      CO_ASSERT_OK(co_await file.write(index * kChunkSize, to_chain(make_random_data(record_size))));
    uint64_t size = 0;
    while (size == 0) {
      CO_ASSERT_ASSIGN(const InodeReply reply,
                       co_await other_client->get_namespace().get_inode({}, file.get_inode_id()));
      size = reply.attributes.size;
    }
    EXPECT_EQ(size, record_count * kChunkSize + record_size)
        << "the header was committed before its last record";
  }
};

SIMULATION_TEST_F(SaveOrder, HeaderIsCommittedWithTheCompleteChunkThatSealsIt) {
  co_await expect_one_commit(1, kChunkSize);
}

SIMULATION_TEST_F(SaveOrder, DISABLED_HeaderIsCommittedWithManyChunks) {
  co_await expect_one_commit(5000, 16);
}

}  // namespace
}  // namespace ridge
