#include "runtime/real/resolver.h"

#include <netdb.h>

#include <array>

namespace ridge {
namespace {

constexpr size_t kMaxEntryCount = 16384;

}  // namespace

Result<std::vector<std::string>> resolve_host_blocking(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int status = ::getaddrinfo(host.c_str(), nullptr, &hints, &entries); status != 0)
    return make_error(ErrorCode::kUnreachable, "cannot resolve host '{}': {}", host, gai_strerror(status));
  std::vector<std::string> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    std::array<char, NI_MAXHOST> text{};
    if (::getnameinfo(entry->ai_addr, entry->ai_addrlen, text.data(), text.size(), nullptr, 0,
                      NI_NUMERICHOST) == 0)
      addresses.emplace_back(text.data());
  }
  ::freeaddrinfo(entries);
  if (addresses.empty()) return make_error(ErrorCode::kUnreachable, "host '{}' has no address", host);
  return addresses;
}

Task<Resolver::Addresses> Resolver::resolve_host(std::string host) {
  if (entries_.size() >= kMaxEntryCount) entries_.clear();
  const std::shared_ptr<Entry> entry = entries_.try_emplace(host, std::make_shared<Entry>()).first->second;
  // The query outlives a caller that is cancelled, so that a later one finds its result.
  if (!entry->query_start_time) tasks_.spawn(run_query(std::move(host), entry));
  co_await entry->query_finished.wait_until(
      entry->addresses ? entry->query_start_time.value_or(get_time()) + kRefreshTimeout : TimePoint::max());
  co_return entry->addresses;
}

Task<> Resolver::run_query(std::string host, std::shared_ptr<Entry> entry) {
  entry->query_start_time = get_time();
  Addresses addresses = co_await threads_.run(std::bind_front(query_, std::move(host)));
  if (addresses || !entry->addresses) entry->addresses = std::move(addresses);
  entry->query_start_time.reset();
  entry->query_finished.notify_all();
}

}  // namespace ridge
