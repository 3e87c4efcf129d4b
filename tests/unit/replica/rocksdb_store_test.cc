#include <absl/cleanup/cleanup.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include <filesystem>

#include "base/key_encoding.h"
#include "replica/store.h"
#include "replica/write_buffer.h"
#include "replica/write_list.h"
#include "runtime/real/real_runtime.h"
#include "unit/replica/store_model.h"

namespace ridge {
namespace {

class RocksDbStoreTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(directory_.data()), nullptr);
    reopen_store();
  }

  void TearDown() override {
    store_.reset();
    std::filesystem::remove_all(directory_);
  }

  void reopen_store() {
    store_.reset();
    auto store = open_rocksdb_store(directory_, {.buffer_bytes = 64 * kKiB});
    ASSERT_OK(store);
    store_ = std::move(*store);
  }

  // The keys share long prefixes and contain zero bytes, which the buffer's prefix comparison must handle.
  std::string draw_key() {
    constexpr std::array<size_t, 4> kPrefixSizes{1, 7, 14, 16};
    std::string key(kPrefixSizes.at(random_() % 4), '\0');
    for (uint64_t count = random_() % 5; count > 0; --count) key += "\0a\xff"[random_() % 3];
    return key;
  }

  Task<> write_randomly() {
    std::string key = draw_key();
    std::string value = draw_key();
    StoreWrite::Kind kind = StoreWrite::Kind::kPut;
    if (random_() % 500 == 0 && key < value) {
      kind = StoreWrite::Kind::kEraseRange;
      model_.erase(model_.lower_bound(key), model_.lower_bound(value));
    } else if (random_() % 2 == 0) {
      kind = StoreWrite::Kind::kErase;
      model_.erase(key);
    } else {
      value.resize(random_() % 200, 'v');
      model_[key] = value;
    }
    const StoreWrite write{kind, key, value};
    co_await write_to_store(*store_, {&write, 1});
  }

  Task<> compare_with_model() {
    std::unique_ptr<StoreSnapshot> snapshot;
    Model snapshot_model;
    for (int step = 1; step <= 20'000; ++step) {
      co_await write_randomly();
      const std::string key = draw_key();
      CO_ASSERT_EQ(store_->get(key), model_.contains(key) ? std::optional(model_.at(key)) : std::nullopt);
      if (const std::string end = draw_key(); key < end) {
        CO_ASSERT_TRUE(read_all(*store_->scan(key, end)) ==
                       Model(model_.lower_bound(key), model_.lower_bound(end)));
      }
      if (step % 2000 != 0) continue;
      if (snapshot) {
        CO_ASSERT_ASSIGN(const Model pairs, co_await read_snapshot(*snapshot));
        CO_ASSERT_TRUE(pairs == snapshot_model);
      }
      snapshot.reset();
      if (step % 4000 == 0) {
        CO_ASSERT_OK(co_await store_->flush());
        reopen_store();
      }
      snapshot = store_->take_snapshot(std::string(1, '\0'));
      snapshot_model = model_;
    }
  }

  Task<> write_numbered_batches(uint32_t first, uint32_t end) {
    for (uint32_t number = first; number < end; ++number) {
      const std::string keys[] = {make_key('a', number), make_key('b', number)};
      const StoreWrite batch[] = {{.key = keys[0], .value = keys[0]}, {.key = keys[1], .value = keys[1]}};
      co_await write_to_store(*store_, batch);
    }
  }

  std::string directory_ = testing::TempDir() + "ridge-store-XXXXXX";
  RealRuntime runtime_;
  std::mt19937_64 random_;
  std::unique_ptr<KeyValueStore> store_;
  Model model_;
};

TEST_F(RocksDbStoreTest, MatchesModel) { runtime_.run(compare_with_model()); }

TEST_F(RocksDbStoreTest, ReopensWithAPrefixOfWholeBatches) {
  runtime_.run(write_numbered_batches(0, 1000));
  ASSERT_OK(runtime_.run(store_->flush()));
  runtime_.run(write_numbered_batches(1000, 5000));
  reopen_store();
  const Model pairs = read_all(*store_->scan("a", "b"));
  ASSERT_GE(pairs.size(), 1000);
  EXPECT_EQ(pairs.rbegin()->first, make_key('a', static_cast<uint32_t>(pairs.size() - 1)));
  EXPECT_EQ(read_all(*store_->scan("b", "c")).size(), pairs.size());
}

TEST_F(RocksDbStoreTest, NewStoreLogsNoWarning) {
  const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(16);
  const absl::Cleanup restore_logger = [logger = spdlog::default_logger()] {
    spdlog::set_default_logger(logger);
  };
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("test", sink));
  store_.reset();
  std::filesystem::remove_all(directory_);
  reopen_store();
  runtime_.run(write_numbered_batches(0, 20'000));
  ASSERT_OK(runtime_.run(store_->flush()));
  store_.reset();
  EXPECT_EQ(sink->last_formatted(), std::vector<std::string>());
}

TEST_F(RocksDbStoreTest, RefusesSecondOpen) { EXPECT_ERROR(open_rocksdb_store(directory_), ErrorCode::kIo); }

TEST_F(RocksDbStoreTest, RepeatedReadSeesEachFlushedWrite) {
  for (const std::string_view value : {"first", "second"}) {
    const StoreWrite write{.key = "key", .value = value};
    runtime_.run(write_to_store(*store_, {&write, 1}));
    EXPECT_EQ(store_->get("key"), value);
    ASSERT_OK(runtime_.run(store_->flush()));
    for (int count = 0; count < 2; ++count) EXPECT_EQ(store_->get("key"), value);
  }
  const StoreWrite erasure{StoreWrite::Kind::kEraseRange, "k", "l"};
  runtime_.run(write_to_store(*store_, {&erasure, 1}));
  EXPECT_EQ(store_->get("key"), std::nullopt);
  ASSERT_OK(runtime_.run(store_->flush()));
  EXPECT_EQ(store_->get("key"), std::nullopt);
}

TEST_F(RocksDbStoreTest, OverwritesOfOneKeyReachATableWithoutAFlush) {
  const std::string value(kKiB, 'v');
  const StoreWrite write{.key = "key", .value = value};
  // The writes stall until the first of over three full buffers is a table.
  for (int count = 0; count < 2000; ++count) runtime_.run(write_to_store(*store_, {&write, 1}));
  reopen_store();
  EXPECT_EQ(store_->get("key"), value);
}

TEST(WriteBuffer, OverwritesTakeNoMemory) {
  const StoreWrite batch[] = {{.key = "key", .value = "long value"},
                              {.kind = StoreWrite::Kind::kErase, .key = "key"},
                              {.key = "key", .value = "short"}};
  WriteBuffer buffer;
  buffer.write(std::span(batch).first(1));
  const uint64_t size_bytes = buffer.get_size_bytes();
  buffer.write(batch);
  EXPECT_EQ(buffer.get_size_bytes(), size_bytes);
  EXPECT_EQ(buffer.find_record("key")->get_value(), "short");
}

std::string make_repetitive_list() {
  std::string list;
  for (uint32_t number = 0; number < 100; ++number)
    append_write(list, make_key('k', number), "the same long value");
  return list;
}

TEST(WriteList, CompressesOnlyIfThatSavesSpace) {
  const std::string list = make_repetitive_list();
  const Bytes data = compress_write_list(list);
  EXPECT_LT(data.size(), list.size() / 2);
  EXPECT_EQ(decompress_write_list(data)->view(), list);
  // A program of format version 5 must not take it for other writes.
  EXPECT_ERROR(visit_writes(data.view(), [](auto, auto) { ADD_FAILURE(); }), ErrorCode::kCorrupt);

  std::string random_value(4 * kKiB, 0);
  std::ranges::generate(random_value, std::mt19937());
  std::string random_list;
  append_write(random_list, "key", random_value);
  for (const std::string& plain_list : {random_list, std::string()}) {
    EXPECT_EQ(compress_write_list(plain_list).view(), plain_list);
    EXPECT_EQ(decompress_write_list(Bytes::copy_from(plain_list))->view(), plain_list);
  }
}

TEST(WriteList, ReportsTruncatedCompressedList) {
  const Bytes data = compress_write_list(make_repetitive_list());
  for (size_t size = sizeof(uint32_t); size < data.size(); ++size)
    EXPECT_ERROR(decompress_write_list(data.slice(0, size)), ErrorCode::kCorrupt);
}

TEST(WriteList, ReportsTruncatedList) {
  std::string list;
  append_write(list, "key", "value");
  for (size_t size = 1; size < list.size(); ++size) {
    EXPECT_ERROR(visit_writes(list.substr(0, size), [](auto, auto) {}), ErrorCode::kCorrupt);
  }
}

}  // namespace
}  // namespace ridge
