#pragma once

#include "fuse/session.h"
#include "runtime/real/thread_pool.h"
#include "vfs/kernel_channel.h"

namespace ridge {

// Replies through libfuse. A RequestHandle is a fuse_req_t.
class FuseChannel final : public KernelChannel {
 public:
  FuseChannel(FuseSession& session, ThreadPool& threads) : session_(session), threads_(threads) {}

  void set_interrupt_handler(RequestHandle request, InterruptHandler* handler) override;
  bool send_status(RequestHandle request, int error_number) override;
  bool send_attributes(RequestHandle request, const Attributes& attributes) override;
  bool send_leased_attributes(RequestHandle request, const Attributes& attributes,
                              TimePoint deadline) override;
  bool send_entry(RequestHandle request, const EntryReply& entry) override;
  bool send_leased_absence(RequestHandle request) override;
  bool send_opened_file(RequestHandle request, const FileInfo& info) override;
  bool send_created_file(RequestHandle request, const Attributes& attributes, const FileInfo& info) override;
  bool send_symlink_target(RequestHandle request, const std::string& target) override;
  bool send_written_size(RequestHandle request, size_t size) override;
  bool send_offset(RequestHandle request, uint64_t offset) override;
  bool send_lock(RequestHandle request, const FileLock& lock) override;
  bool send_space(RequestHandle request, const SpaceReport& report) override;
  bool send_xattr_size(RequestHandle request, size_t size) override;
  bool send_bytes(RequestHandle request, std::string_view bytes) override;
  void send_data(RequestHandle request, const ByteChain& data) override;
  Task<> send_data_from_helper(RequestHandle request, ByteChain data) override;
  void send_status_from_helper(RequestHandle request, int error_number) override;
  size_t encode_directory_entry(std::span<char> output, const std::string& name, InodeId inode_id,
                                FileType type, off_t next_offset) override;

 private:
  FuseSession& session_;
  ThreadPool& threads_;
};

}  // namespace ridge
