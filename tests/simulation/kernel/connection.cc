#include "simulation/kernel/connection.h"

#include <spdlog/spdlog.h>

namespace ridge::kernel {

Task<Reply> Connection::send_request(KernelRequest header, StartFunction start) {
  const auto request = std::make_shared<PendingRequest>();
  request->thread_id = header.thread_id;
  header.handle = request.get();
  pending_requests_[header.handle] = request;
  queue_.emplace_back(
      [header, start = std::move(start)](Dispatcher& dispatcher) { start(dispatcher, header); });
  request_queued_.notify_all();
  if (is_killed(header.thread_id)) send_interrupt(request);
  co_await request->finished.wait();
  spdlog::debug("reply to thread {} for node {}: errno {}, node {}, size {}, mode {:o}, {} bytes",
                header.thread_id, header.node_id, request->reply.error_number, request->reply.node_id,
                request->reply.attributes.size, request->reply.attributes.mode, request->reply.bytes.size());
  co_return std::move(request->reply);
}

void Connection::send_forget(NodeId node_id, uint64_t lookup_count) {
  queue_.emplace_back([=](Dispatcher& dispatcher) { dispatcher.forget_node(node_id, lookup_count); });
  request_queued_.notify_all();
}

void Connection::kill_thread(pid_t thread_id) {
  killed_thread_ids_.insert(thread_id);
  for (const auto& [handle, request] : pending_requests_) {
    if (request->thread_id == thread_id) send_interrupt(request);
  }
}

void Connection::send_interrupt(std::shared_ptr<PendingRequest> request) {
  queue_.emplace_back([request = std::move(request)](Dispatcher& /*dispatcher*/) {
    request->is_interrupted = true;
    if (request->interrupt_handler != nullptr) request->interrupt_handler->handle_interrupt();
  });
  request_queued_.notify_all();
}

void Connection::set_interrupt_handler(RequestHandle request, InterruptHandler* handler) {
  PendingRequest& pending = *pending_requests_.at(request);
  pending.interrupt_handler = handler;
  if (pending.is_interrupted && handler != nullptr) handler->handle_interrupt();
}

Task<> Connection::serve_requests(Dispatcher& dispatcher) {
  TaskGroup tasks;
  mount_tasks_ = &tasks;
  for (;; co_await request_queued_.wait()) {
    co_await sleep_for(get_random_duration(0us, 100us));
    for (; !queue_.empty(); queue_.pop_front()) queue_.front()(dispatcher);
  }
}

bool Connection::send_leased_attributes(RequestHandle request, const Attributes& attributes,
                                        TimePoint deadline) {
  set_interrupt_handler(request, nullptr);
  mount_tasks_->spawn(write_leased_attributes(request, attributes, deadline, pause_before_reply()));
  return true;
}

Task<> Connection::write_leased_attributes(RequestHandle request, Attributes attributes, TimePoint deadline,
                                           bool is_paused) {
  if (is_paused) co_await sleep_for(1ns);
  finish_request(request, {.attributes = attributes,
                           .attribute_timeout = get_time() < deadline ? kLeasedAttributeTimeout : 0s});
}

void Connection::reject_reply() {
  RIDGE_ASSERT(false, "the kernel model sends no request that has this reply");
  std::abort();
}

bool Connection::finish_request(RequestHandle request, Reply reply) {
  const auto entry = pending_requests_.extract(request);
  RIDGE_ASSERT(!entry.empty(), "a request has got two replies");
  entry.mapped()->interrupt_handler = nullptr;
  entry.mapped()->reply = std::move(reply);
  entry.mapped()->finished.set();
  return true;
}

}  // namespace ridge::kernel
