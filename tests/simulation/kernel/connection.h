#pragma once

#include <deque>
#include <map>
#include <set>

#include "vfs/dispatcher.h"

namespace ridge::kernel {

// Each reply sets only the members that it has.
struct Reply {
  int error_number = 0;
  Attributes attributes;
  NodeId node_id = 0;
  bool is_permanent = false;
  FileInfo file;
  std::string bytes;
  Duration name_timeout{};  // With a `node_id` of zero, the name is absent.
  Duration attribute_timeout{};
};

// /dev/fuse: a queue from the kernel's process to the mount's.
class Connection final : public KernelChannel {
 public:
  using StartFunction = std::function<void(Dispatcher&, const KernelRequest&)>;

  // These three are for the kernel.
  Task<Reply> send_request(KernelRequest header, StartFunction start);
  void send_forget(NodeId node_id, uint64_t lookup_count);
  // SIGKILL. It interrupts the thread's present and later requests, which still wait for their replies.
  void kill_thread(pid_t thread_id);
  bool is_killed(pid_t thread_id) const { return killed_thread_ids_.contains(thread_id); }
  // For the mount. It never returns.
  Task<> serve_requests(Dispatcher& dispatcher);
  // It runs before a reply with leased attributes. If it returns true, it has paused the mount.
  std::function<bool()> pause_before_reply;

  void set_interrupt_handler(RequestHandle request, InterruptHandler* handler) override;
  bool send_status(RequestHandle request, int error_number) override {
    return finish_request(request, {error_number});
  }
  bool send_attributes(RequestHandle request, const Attributes& attributes) override {
    return finish_request(request, {.attributes = attributes});
  }
  bool send_entry(RequestHandle request, const EntryReply& entry) override {
    return finish_request(request, {.attributes = entry.attributes,
                                    .node_id = entry.node_id,
                                    .is_permanent = entry.is_permanent,
                                    .name_timeout = entry.is_name_leased ? kLeasedNameTimeout : 0s});
  }
  bool send_leased_attributes(RequestHandle request, const Attributes& attributes,
                              TimePoint deadline) override;
  bool send_leased_absence(RequestHandle request) override {
    return finish_request(request, {.name_timeout = kLeasedNameTimeout});
  }
  bool send_opened_file(RequestHandle request, const FileInfo& info) override {
    return finish_request(request, {.file = info});
  }
  bool send_created_file(RequestHandle request, const Attributes& attributes, const FileInfo& info) override {
    return finish_request(
        request, {.attributes = attributes, .node_id = to_integer(attributes.inode_id), .file = info});
  }
  bool send_written_size(RequestHandle request, size_t /*size*/) override {
    return finish_request(request, {});
  }
  void send_data(RequestHandle request, const ByteChain& data) override {
    finish_request(request, {.bytes = data.to_string()});
  }
  Task<> send_data_from_helper(RequestHandle request, ByteChain data) override {
    co_return send_data(request, data);
  }
  void send_status_from_helper(RequestHandle request, int error_number) override {
    send_status(request, error_number);
  }

  bool send_symlink_target(RequestHandle /*request*/, const std::string& /*target*/) override {
    reject_reply();
  }
  bool send_offset(RequestHandle /*request*/, uint64_t /*offset*/) override { reject_reply(); }
  bool send_lock(RequestHandle /*request*/, const FileLock& /*lock*/) override { reject_reply(); }
  bool send_space(RequestHandle /*request*/, const SpaceReport& /*report*/) override { reject_reply(); }
  bool send_xattr_size(RequestHandle /*request*/, size_t /*size*/) override { reject_reply(); }
  bool send_bytes(RequestHandle /*request*/, std::string_view /*bytes*/) override { reject_reply(); }
  size_t encode_directory_entry(std::span<char> /*output*/, const std::string& /*name*/, InodeId /*inode_id*/,
                                FileType /*type*/, off_t /*next_offset*/) override {
    reject_reply();
  }

 private:
  struct PendingRequest {
    pid_t thread_id = 0;
    Reply reply;
    Event finished;
    InterruptHandler* interrupt_handler = nullptr;
    bool is_interrupted = false;
  };

  [[noreturn]] static void reject_reply();
  void send_interrupt(std::shared_ptr<PendingRequest> request);
  bool finish_request(RequestHandle request, Reply reply);
  Task<> write_leased_attributes(RequestHandle request, Attributes attributes, TimePoint deadline,
                                 bool is_paused);

  std::deque<std::function<void(Dispatcher&)>> queue_;
  Condition request_queued_;
  std::map<RequestHandle, std::shared_ptr<PendingRequest>> pending_requests_;
  std::set<pid_t> killed_thread_ids_;
  TaskGroup* mount_tasks_ = nullptr;  // While serve_requests() runs.
};

}  // namespace ridge::kernel
