#include "api/client_thread.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>

#include "client/process_identity.h"

namespace ridge {

ClientThread::ClientThread(uint64_t write_buffer_bytes)
    : process_id_(::getpid()),
      credentials_(get_process_credentials()),
      umask_(get_process_umask()),
      write_buffer_bytes_(write_buffer_bytes) {
  // The new thread inherits the mask, so the application's signal handlers never run on it.
  sigset_t all_signals;
  sigset_t previous_signals;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const absl::Cleanup restore_mask = [&] { ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr); };
  thread_ = std::thread([this] {
    ::pthread_setname_np(::pthread_self(), "ridge-client");
    runtime_.run(serve_calls());
  });
}

ClientThread::~ClientThread() {
  runtime_.post([this] { stop_requested_.set(); });
  thread_.join();
}

Result<std::shared_ptr<ClientThread>> ClientThread::connect(ClientOptions options) {
  std::shared_ptr<ClientThread> thread(new ClientThread(options.write_buffer_bytes));
  RIDGE_TRY(thread->run_task([&] { return thread->open_client(std::move(options)); }));
  return thread;
}

Task<Status> ClientThread::open_client(ClientOptions options) {
  RIDGE_CO_ASSIGN(client_, co_await Client::connect(std::move(options)));
  co_return {};
}

Task<> ClientThread::serve_calls() {
  co_await stop_requested_.wait();
  co_await tasks_.join();
  if (!client_) co_return;
  if (const Status status = co_await client_->close(); !status) spdlog::error("{}", status.error().message);
  client_.reset();
}

bool ClientThread::is_inherited() const { return ::getpid() != process_id_; }

}  // namespace ridge
