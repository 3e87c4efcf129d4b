#include "client/growth_ledger.h"

#include "client/file_writer.h"

namespace ridge {
namespace {

constexpr Duration kFlushTimeout = 5s;

Task<> flush_before_timeout(std::shared_ptr<FileWriter> writer, GrowthLedger::Account& account) {
  if (!co_await with_timeout(kFlushTimeout, writer->flush())) account.unlink();
}

}  // namespace

void GrowthLedger::Account::set_byte_count(uint64_t byte_count) {
  if (byte_count > byte_count_)
    ledger_.added_bytes_ += byte_count - byte_count_;
  else
    ledger_.released_bytes_ += byte_count_ - byte_count;
  byte_count_ = byte_count;
  unlink();
  if (writer_ != nullptr && byte_count > 0) ledger_.buffer_accounts_.push_back(*this);
}

Task<> GrowthLedger::flush_files() {
  // A flush can change the list before it suspends.
  std::vector<Task<>> flushes;
  for (Account& account : buffer_accounts_)
    flushes.push_back(flush_before_timeout(account.writer_->shared_from_this(), account));
  TaskGroup tasks;
  for (Task<>& flush : flushes) tasks.spawn(std::move(flush));
  co_await tasks.join();
}

}  // namespace ridge
