#include "fuse/reply_thread.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <future>

#include "runtime/real/unique_descriptor.h"

namespace ridge {
namespace {

constexpr int kReplyCount = 2000;

std::string make_reply(int index) { return std::to_string(index) + std::string(index % 100, 'x'); }

// Receives each reply in turn, and ignores copies of earlier ones, as the kernel does.
void receive_replies(int descriptor, std::promise<pid_t>& thread_id, std::atomic<int>& received_count) {
  thread_id.set_value(::gettid());
  std::array<char, 256> bytes{};
  for (ssize_t size = 0; (size = ::read(descriptor, bytes.data(), bytes.size())) > 0;) {
    const std::string reply(bytes.data(), size);
    const int index = std::stoi(reply);
    EXPECT_EQ(reply, make_reply(index));
    EXPECT_LE(index, received_count);
    if (index == received_count) ++received_count;
  }
}

TEST(ReplyThread, EachReplyIsWrittenWholeByTheTimeOfItsFlush) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_SEQPACKET, 0, descriptors.data()), 0);
  const UniqueDescriptor reader(descriptors[0]);
  std::promise<pid_t> thread_id;
  std::atomic<int> received_count = 0;
  std::thread caller([&] { receive_replies(reader.get(), thread_id, received_count); });
  const pid_t caller_id = thread_id.get_future().get();
  {
    const UniqueDescriptor writer(descriptors[1]);
    ReplyThread reply_thread(writer.get());
    for (int index = 0; index < kReplyCount; ++index) {
      std::string reply = make_reply(index);
      const std::array<iovec, 2> vectors{{{reply.data(), 1}, {reply.data() + 1, reply.size() - 1}}};
      if (!reply_thread.offer_reply(caller_id, vectors))
        EXPECT_EQ(::write(writer.get(), reply.data(), reply.size()), reply.size());
      // The flush races with the thread at varying times.
      const auto deadline = std::chrono::steady_clock::now() + std::chrono::microseconds(index % 20);
      while (std::chrono::steady_clock::now() < deadline) continue;
      reply_thread.flush_reply();
    }
  }
  caller.join();
  EXPECT_EQ(received_count, kReplyCount);
}

}  // namespace
}  // namespace ridge
