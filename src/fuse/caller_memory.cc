// Inspects the arguments that a system call has in its caller's memory.

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <fstream>
#include <map>

#include "base/units.h"
#include "fuse/isolated_thread.h"
#include "fuse/proc_inspector.h"
#include "fuse/system_call.h"
#include "layout/ranges.h"

namespace ridge {
namespace {

// The store into one page fails only if an invalidation falls into the microseconds of its copy.
constexpr int kMaxStoreAttemptCount = 1000;
// The submitter of an asynchronous transfer runs on. Any other caller sleeps microseconds after its request.
constexpr Duration kMaxCallerCpuTime = 20ms;
// The kernel splits a transfer after this many pages, or parts of pages.
constexpr uint64_t kRequestPageCount = 256;
// Of the largest submission queue of io_uring: 32,768 entries of 128 bytes.
constexpr uint64_t kMaxRingSize = 4 * kMiB;

// pwritev2 and io_submit of 32-bit x86 and Arm programs.
constexpr std::array<int64_t, 4> kWriteCallsOf32BitPrograms = {379, 248, 393, 246};

// Ranges of the caller's addresses, in the order of the bytes that they hold.
using AddressRanges = std::vector<ByteRange>;

struct TransferArguments {
  uint64_t offset = 0;
  uint64_t address = 0;
  uint64_t count = 0;  // Of bytes, or of `iovec` elements if `is_vectored`.
  bool is_vectored = false;
};

AppendFlag parse_append_flag(uint64_t flags) {
  constexpr uint64_t kNoAppendFlag = 0x20;  // RWF_NOAPPEND of Linux 6.9.
  if ((flags & RWF_APPEND) != 0) return AppendFlag::kAppend;
  return (flags & kNoAppendFlag) != 0 ? AppendFlag::kNoAppend : AppendFlag::kNone;
}

iovec to_iovec(ByteRange range) {
  return {reinterpret_cast<void*>(range.begin), range.size()};  // NOLINT(performance-no-int-to-ptr)
}

// The result ends before the first element that is not readable.
template <typename Element>
std::vector<Element> read_memory(pid_t thread_id, const AddressRanges& ranges) {
  std::vector<iovec> sources;
  uint64_t byte_count = 0;
  for (const ByteRange range : ranges) byte_count += sources.emplace_back(to_iovec(range)).iov_len;
  std::vector<Element> elements(byte_count / sizeof(Element));
  const iovec destination{elements.data(), byte_count};
  const Result<size_t> read_size = run_on_isolated_thread([&]() -> Result<size_t> {
    const ssize_t size = ::process_vm_readv(thread_id, &destination, 1, sources.data(), sources.size(), 0);
    return static_cast<size_t>(std::max<ssize_t>(size, 0));
  });
  elements.resize(read_size ? *read_size / sizeof(Element) : 0);
  return elements;
}

template <typename Element>
std::vector<Element> read_array(pid_t thread_id, uint64_t address, uint64_t element_count) {
  return read_memory<Element>(thread_id, {{address, address + element_count * sizeof(Element)}});
}

bool has_bytes(pid_t thread_id, const AddressRanges& ranges, const Bytes& data) {
  return !ranges.empty() &&
         std::ranges::equal(read_memory<char>(thread_id, ranges), std::string_view(data.data(), data.size()));
}

struct DescriptorMatcher {
  bool is_transfer_file(uint32_t descriptor) {
    const auto [entry, is_new] = inode_ids.try_emplace(descriptor);
    if (is_new) entry->second = read_descriptor_info(transfer.thread_id, descriptor).inode_id;
    return entry->second == transfer.inode_id;
  }

  DirectTransfer transfer;
  std::map<uint32_t, InodeId> inode_ids;  // By descriptor.
};

// Returns those of the first IOV_MAX operations of an io_submit(2) that write to the transfer's file.
std::vector<iocb> read_submitted_writes(const DirectTransfer& transfer, const SystemCall& call) {
  AddressRanges ranges;
  const uint64_t count = std::min<uint64_t>(call.arguments[1], IOV_MAX);
  for (const uint64_t address : read_array<uint64_t>(transfer.thread_id, call.arguments[2], count))
    ranges.push_back({address, address + sizeof(iocb)});
  std::vector<iocb> operations = read_memory<iocb>(transfer.thread_id, ranges);
  DescriptorMatcher matcher{transfer};
  std::erase_if(operations, [&](const iocb& operation) {
    if (operation.aio_lio_opcode != IOCB_CMD_PWRITE && operation.aio_lio_opcode != IOCB_CMD_PWRITEV)
      return true;
    return !matcher.is_transfer_file(operation.aio_fildes);
  });
  return operations;
}

TransferArguments to_transfer_arguments(const iocb& operation) {
  return {static_cast<uint64_t>(operation.aio_offset), operation.aio_buf, operation.aio_nbytes,
          operation.aio_lio_opcode == IOCB_CMD_PWRITEV};
}

std::vector<iovec> read_segments(pid_t thread_id, const TransferArguments& arguments) {
  if (!arguments.is_vectored) return {to_iovec({arguments.address, arguments.address + arguments.count})};
  return read_array<iovec>(thread_id, arguments.address, std::min<uint64_t>(arguments.count, IOV_MAX));
}

// Returns the part of the call's buffer that belongs to `transfer`, or nothing if the call does not include
// it.
AddressRanges locate_transfer(const DirectTransfer& transfer, const TransferArguments& arguments) {
  if (transfer.offset < arguments.offset) return {};
  AddressRanges ranges;
  uint64_t skipped_size = transfer.offset - arguments.offset;
  uint64_t remaining_size = transfer.size;
  for (const iovec& segment : read_segments(transfer.thread_id, arguments)) {
    const uint64_t prefix_size = std::min(skipped_size, segment.iov_len);
    const uint64_t size = std::min(remaining_size, segment.iov_len - prefix_size);
    const uint64_t address = reinterpret_cast<uint64_t>(segment.iov_base) + prefix_size;
    if (size > 0) ranges.push_back({address, address + size});
    skipped_size -= prefix_size;
    remaining_size -= size;
  }
  return remaining_size == 0 ? ranges : AddressRanges();
}

// False if `data` cannot be a request of the append `arguments`. It then belongs to an earlier, asynchronous
// write of the thread. The kernel chooses the offset of an append, so only the bytes identify it.
bool is_part_of_append(const DirectTransfer& transfer, const Bytes& data, TransferArguments arguments) {
  const std::vector<iovec> segments = read_segments(transfer.thread_id, arguments);
  uint64_t total_size = 0;
  for (const iovec& segment : segments) total_size += segment.iov_len;
  if (total_size < transfer.size) return false;
  const uint64_t page_size = ::getpagesize();
  const bool may_have_three_requests = total_size / page_size + 2 * segments.size() > 2 * kRequestPageCount;
  const uint64_t min_middle_size = kRequestPageCount * (segments.size() == 1 ? page_size : 1);
  if (may_have_three_requests && transfer.size >= min_middle_size) return true;
  arguments.offset = 0;
  return std::ranges::any_of(std::array{uint64_t{0}, total_size - transfer.size}, [&](uint64_t position) {
    const AddressRanges ranges =
        locate_transfer({transfer.thread_id, transfer.inode_id, position, transfer.size}, arguments);
    return has_bytes(transfer.thread_id, ranges, data);
  });
}

AddressRanges find_read_buffer(const DirectTransfer& transfer, const SystemCall& call) {
  const DescriptorInfo descriptor =
      read_descriptor_info(transfer.thread_id, static_cast<uint32_t>(call.arguments[0]));
  // A file system that is stacked on this one may read into its own buffer.
  if (descriptor.inode_id != transfer.inode_id) return {};
  const bool uses_position =
      call.number == SYS_read || call.number == SYS_readv || call.arguments[3] == UINT64_MAX;
  return locate_transfer(transfer,
                         {uses_position ? descriptor.position : call.arguments[3], call.arguments[1],
                          call.arguments[2], call.number != SYS_read && call.number != SYS_pread64});
}

struct Mapping {
  ByteRange addresses;
  uint64_t offset = 0;
  InodeId inode_id{};
  bool is_io_uring = false;
};

// The format is that of proc_pid_maps(5).
std::vector<Mapping> read_writable_shared_mappings(pid_t thread_id) {
  std::vector<Mapping> mappings;
  std::ifstream maps(fmt::format("/proc/{}/maps", thread_id));
  for (std::string line; std::getline(maps, line);) {
    char* field = nullptr;
    const uint64_t begin = std::strtoull(line.c_str(), &field, 16);
    const uint64_t end = std::strtoull(field + 1, &field, 16);
    if (field[2] != 'w' || field[4] != 's') continue;
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    mappings.push_back({{begin, end},
                        std::strtoull(fields.at(2).c_str(), nullptr, 16),
                        InodeId{std::strtoull(fields.at(4).c_str(), nullptr, 10)},
                        fields.back() == "anon_inode:[io_uring]"});
  }
  return mappings;
}

// Returns the writable shared mappings of the files `inode_ids`.
RangeList list_shared_mappings(pid_t thread_id, const std::vector<InodeId>& inode_ids) {
  RangeList ranges;
  for (const Mapping& mapping : read_writable_shared_mappings(thread_id)) {
    if (std::ranges::count(inode_ids, mapping.inode_id) > 0) append_range(ranges, mapping.addresses);
  }
  return ranges;
}

// Returns the writes in the submission queues of the thread's process. An entry stays there after its
// submission and completion, until the program reuses it.
std::vector<io_uring_sqe> read_ring_writes(pid_t thread_id) {
  std::vector<io_uring_sqe> writes;
  for (const Mapping& mapping : read_writable_shared_mappings(thread_id)) {
    if (!mapping.is_io_uring || mapping.offset != IORING_OFF_SQES || mapping.addresses.size() > kMaxRingSize)
      continue;
    for (const io_uring_sqe& entry : read_memory<io_uring_sqe>(thread_id, {mapping.addresses})) {
      if (entry.opcode == IORING_OP_WRITE || entry.opcode == IORING_OP_WRITEV ||
          entry.opcode == IORING_OP_WRITE_FIXED)
        writes.push_back(entry);
    }
    if (writes.size() * sizeof(io_uring_sqe) >= kMaxRingSize) break;
  }
  return writes;
}

// If entries with different flags fit the request, the write keeps its offset.
AppendFlag find_ring_append_flag(const DirectTransfer& transfer, const Bytes& data,
                                 bool is_at_possible_size) {
  AppendFlag result = AppendFlag::kUnknown;
  DescriptorMatcher matcher{transfer};
  for (const io_uring_sqe& entry : read_ring_writes(transfer.thread_id)) {
    if ((entry.flags & IOSQE_FIXED_FILE) == 0 && !matcher.is_transfer_file(entry.fd)) continue;
    const TransferArguments arguments{entry.off, entry.addr, entry.len, entry.opcode == IORING_OP_WRITEV};
    const AppendFlag flag = parse_append_flag(entry.rw_flags);
    if (flag == AppendFlag::kAppend) {
      if (result != flag && is_at_possible_size && is_part_of_append(transfer, data, arguments))
        result = flag;
    } else if (entry.off == UINT64_MAX
                   ? is_part_of_append(transfer, data, arguments)
                   : has_bytes(transfer.thread_id, locate_transfer(transfer, arguments), data)) {
      return flag;
    }
  }
  return result;
}

// process_vm_writev(2) also pins the pages, so the bytes are in the file only if they can be read back. It
// copies only when all of them are read, so frequent invalidations defeat every attempt with many pages.
Status store_bytes(pid_t thread_id, uint64_t address, std::string_view bytes) {
  const uint64_t page_size = ::getpagesize();
  std::string stored_bytes(bytes.size(), '\0');
  uint64_t max_size = bytes.size() + page_size;
  for (int attempt_count = 0; attempt_count < kMaxStoreAttemptCount; ++attempt_count) {
    const std::string_view part = bytes.substr(0, max_size - address % page_size);
    const iovec remote = to_iovec({address, address + part.size()});
    const iovec source{const_cast<char*>(part.data()), part.size()};
    const iovec copy{stored_bytes.data(), part.size()};
    if (::process_vm_writev(thread_id, &source, 1, &remote, 1, 0) < 0) break;
    const ssize_t read_size = ::process_vm_readv(thread_id, &copy, 1, &remote, 1, 0);
    if (read_size < 0) break;
    const size_t equal_size =
        std::ranges::mismatch(part, std::string_view(stored_bytes.data(), read_size)).in1 - part.begin();
    address += equal_size;
    bytes.remove_prefix(equal_size);
    if (bytes.empty()) return {};
    if (equal_size > 0) attempt_count = 0;
    if (equal_size < part.size()) max_size = page_size;
  }
  return make_error(ErrorCode::kIo,
                    "cannot store {} bytes of a read into the shared mapping at address {:#x}", bytes.size(),
                    address);
}

Task<AppendFlag> find_append_flag(SystemCall call, DirectTransfer transfer, Bytes data,
                                  bool is_at_possible_size, ThreadPool& threads) {
  if (call.number == SYS_pwritev2) {
    if (const AppendFlag flag = parse_append_flag(call.arguments[5]); flag != AppendFlag::kAppend)
      co_return flag;
    const auto inspect_call = [transfer, data, call] {
      const auto descriptor = static_cast<uint32_t>(call.arguments[0]);
      return read_descriptor_info(transfer.thread_id, descriptor).inode_id == transfer.inode_id &&
             is_part_of_append(transfer, data, {0, call.arguments[1], call.arguments[2], true});
    };
    co_return co_await threads.run(inspect_call) ? AppendFlag::kAppend : AppendFlag::kUnknown;
  }
  if (call.number == SYS_io_uring_enter)
    co_return co_await threads.run(
        std::bind_front(find_ring_append_flag, transfer, data, is_at_possible_size));
  if ((call.number == kNoSystemCall && !call.is_running) ||
      std::ranges::count(kWriteCallsOf32BitPrograms, call.number) > 0)
    co_return AppendFlag::kUnknown;
  if (call.number != SYS_io_submit) co_return AppendFlag::kNone;
  const auto inspect_operations = [transfer, data, call] {
    AppendFlag result = AppendFlag::kUnknown;
    for (const iocb& operation : read_submitted_writes(transfer, call)) {
      const AppendFlag flag = parse_append_flag(operation.aio_rw_flags);
      if (flag == AppendFlag::kAppend) {
        if (result != flag && is_part_of_append(transfer, data, to_transfer_arguments(operation)))
          result = flag;
      } else if (!locate_transfer(transfer, to_transfer_arguments(operation)).empty()) {
        return flag;
      }
    }
    return result;
  };
  co_return co_await threads.run(inspect_operations);
}

template <typename Value>
Task<Value> return_after_execve(pid_t thread_id, Value value) {
  co_await wait_for_execve(thread_id);
  co_return value;
}

// Returns the result of `inspection`, or cancels it and returns `execve_result` if the thread is in
// execve(2). That call can wait for the inspected transfer, with a lock that the inspection needs.
template <typename Value>
Task<Value> inspect_until_execve(pid_t thread_id, Task<Value> inspection, Value execve_result) {
  std::optional<Value> result;
  Event finished;
  TaskGroup tasks;
  tasks.spawn(store_result(std::move(inspection), result, &finished));
  if (!result)
    tasks.spawn(store_result(return_after_execve(thread_id, std::move(execve_result)), result, &finished));
  co_await finished.wait();
  co_return std::move(*result);
}

// Returns the descriptor that `call` writes to, if it waits for its write requests.
std::optional<uint32_t> find_written_descriptor(const SystemCall& call) {
  constexpr auto kWriteCalls =
      std::to_array<int64_t>({SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2, SYS_sendfile});
  if (std::ranges::count(kWriteCalls, call.number) > 0) return call.arguments[0];
  if (call.number == SYS_splice || call.number == SYS_copy_file_range) return call.arguments[2];
  return std::nullopt;
}

}  // namespace

Task<WriteCall> ProcInspector::inspect_write_call(DirectTransfer transfer, Bytes data,
                                                  bool is_at_possible_size) {
  return inspect_until_execve(transfer.thread_id,
                              read_write_call(transfer, std::move(data), is_at_possible_size),
                              WriteCall{AppendFlag::kNone});
}

Task<bool> ProcInspector::is_asynchronous_write(DirectTransfer transfer) {
  return inspect_until_execve(transfer.thread_id, has_left_write_call(transfer), true);
}

Task<std::optional<size_t>> ProcInspector::count_descriptors(DirectTransfer transfer) {
  const std::optional<std::vector<InodeId>> inode_ids = co_await inspect_until_execve(
      transfer.thread_id, read_open_files(transfer.thread_id, /*is_writable_only=*/true),
      std::optional<std::vector<InodeId>>());
  if (!inode_ids) co_return std::nullopt;
  co_return std::ranges::count(*inode_ids, transfer.inode_id);
}

Task<std::optional<std::vector<InodeId>>> ProcInspector::list_open_files(pid_t thread_id) {
  return inspect_until_execve(thread_id, read_open_files(thread_id, /*is_writable_only=*/false),
                              std::optional<std::vector<InodeId>>());
}

Task<Status> ProcInspector::fill_mapped_buffer(DirectTransfer transfer, ByteChain data,
                                               std::vector<InodeId> inode_ids) {
  return inspect_until_execve(transfer.thread_id,
                              store_into_mappings(transfer, std::move(data), std::move(inode_ids)), Status());
}

Task<SystemCall> ProcInspector::read_transfer_call(pid_t thread_id) {
  return read_system_call(thread_id, transfer_call_reader_, kMaxCallerCpuTime);
}

Task<bool> ProcInspector::has_left_write_call(DirectTransfer transfer) {
  const SystemCall call = co_await read_transfer_call(transfer.thread_id);
  if (call.number == kNoSystemCall) co_return call.is_running;
  const std::optional<uint32_t> descriptor = find_written_descriptor(call);
  if (!descriptor) co_return true;
  const auto has_other_file = [transfer, descriptor] {
    return read_descriptor_info(transfer.thread_id, *descriptor).inode_id != transfer.inode_id;
  };
  co_return co_await memory_threads_.run(has_other_file);
}

Task<WriteCall> ProcInspector::read_write_call(DirectTransfer transfer, Bytes data,
                                               bool is_at_possible_size) {
  constexpr auto kVectoredCalls = std::to_array<int64_t>({SYS_writev, SYS_pwritev, SYS_pwritev2});
  const SystemCall call = co_await read_transfer_call(transfer.thread_id);
  WriteCall result{
      co_await find_append_flag(call, transfer, std::move(data), is_at_possible_size, memory_threads_)};
  const TransferArguments arguments{0, call.arguments[1], call.arguments[2], true};
  // Each segment has at most two partial pages.
  if (std::ranges::count(kVectoredCalls, call.number) == 0 || transfer.size < kRequestPageCount ||
      transfer.size / ::getpagesize() + 2 * arguments.count < kRequestPageCount)
    co_return result;
  const auto segments =
      co_await memory_threads_.run(std::bind_front(read_segments, transfer.thread_id, arguments));
  for (const iovec& segment : segments) result.split_size += segment.iov_len;
  co_return result;
}

Task<Status> ProcInspector::store_into_mappings(DirectTransfer transfer, ByteChain data,
                                                std::vector<InodeId> inode_ids) {
  constexpr auto kReadCalls =
      std::to_array<int64_t>({SYS_read, SYS_pread64, SYS_readv, SYS_preadv, SYS_preadv2});
  const SystemCall call = co_await read_transfer_call(transfer.thread_id);
  if (std::ranges::count(kReadCalls, call.number) == 0) co_return {};
  auto list_mappings = std::bind_front(list_shared_mappings, transfer.thread_id, std::move(inode_ids));
  const RangeList mappings = co_await memory_threads_.run(std::move(list_mappings));
  if (mappings.empty()) co_return {};
  auto fill_buffer = [transfer, call, mappings, bytes = data.to_string()]() -> Status {
    uint64_t position = 0;
    for (const ByteRange segment : find_read_buffer(transfer, call)) {
      for (const ByteRange range : intersect_ranges(mappings, {segment})) {
        const std::string_view part(bytes.data() + position + (range.begin - segment.begin), range.size());
        RIDGE_TRY(run_on_isolated_thread([&] { return store_bytes(transfer.thread_id, range.begin, part); }));
      }
      position += segment.size();
    }
    return {};
  };
  co_return co_await memory_threads_.run(std::move(fill_buffer));
}

}  // namespace ridge
