#include "fuse/reply_batch.h"

#include <sys/socket.h>
#include <unistd.h>

#include "runtime/real/unique_descriptor.h"
#include "support/simulation_test.h"

namespace ridge {
namespace {

using Replies = std::vector<std::string>;

// A socket that keeps the boundaries of writes stands for /dev/fuse.
struct ReplyBatching {
  ReplyBatching() {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    reader = UniqueDescriptor(descriptors[0]);
    writer = UniqueDescriptor(descriptors[1]);
  }

  Replies read_replies() const {
    Replies replies;
    std::array<char, 2 * ReplyBatch::kMaxReplySize> bytes{};
    for (ssize_t size = 0; (size = ::read(reader.get(), bytes.data(), bytes.size())) > 0;)
      replies.emplace_back(bytes.data(), size);
    return replies;
  }

  UniqueDescriptor reader;
  UniqueDescriptor writer;
};

bool offer_text(ReplyBatch& batch, std::string text) {
  const std::array<iovec, 2> vectors{{{text.data(), 1}, {text.data() + 1, text.size() - 1}}};
  return batch.offer_reply(vectors);
}

SIMULATION_TEST_F(ReplyBatching, WritesEachReplyOnceAfterThePass) {
  for (const bool is_io_uring_enabled : {true, false}) {
    ReplyBatch batch(writer.get(), is_io_uring_enabled);
    for (size_t reply_count = 1; reply_count <= 3 * ReplyBatch::kMaxReplyCount; ++reply_count) {
      Replies expected;
      while (expected.size() < reply_count) {
        expected.push_back(std::to_string(expected.size()) + std::string(reply_count, 'x'));
        EXPECT_TRUE(offer_text(batch, expected.back()));
      }
      if (reply_count <= ReplyBatch::kMaxReplyCount) EXPECT_EQ(read_replies(), Replies());
      co_await yield_now();
      EXPECT_EQ(read_replies(), expected);
    }
  }
}

SIMULATION_TEST_F(ReplyBatching, RefusesLargeReplies) {
  ReplyBatch batch(writer.get());
  const std::string largest_reply(ReplyBatch::kMaxReplySize, 'x');
  EXPECT_FALSE(offer_text(batch, largest_reply + "x"));
  EXPECT_TRUE(offer_text(batch, largest_reply));
  co_await yield_now();
  EXPECT_EQ(read_replies(), Replies{largest_reply});
}

SIMULATION_TEST_F(ReplyBatching, FlushAndDestructorWriteAtOnce) {
  {
    ReplyBatch batch(writer.get());
    for (const char* text : {"first", "second"}) offer_text(batch, text);
    batch.flush_replies();
    EXPECT_EQ(read_replies(), (Replies{"first", "second"}));
    for (const char* text : {"third", "fourth"}) offer_text(batch, text);
  }
  EXPECT_EQ(read_replies(), (Replies{"third", "fourth"}));
  co_return;
}

}  // namespace
}  // namespace ridge
