#include "client/namespace/deferred_creates.h"

namespace ridge {

void DeferredCreates::add_name(const Link& link, std::function<void()> expedite) {
  directories_[link.directory_id].emplace(link.name, std::move(expedite));
}

void DeferredCreates::remove_name(const Link& link) {
  const auto directory = directories_.find(link.directory_id);
  directory->second.erase(link.name);
  if (directory->second.empty()) directories_.erase(directory);
  name_removed_.notify_all();
}

bool DeferredCreates::has_name(InodeId directory_id, const std::string& name) const {
  const auto directory = directories_.find(directory_id);
  return directory != directories_.end() && directory->second.contains(name);
}

Task<> DeferredCreates::finish_name(InodeId directory_id, std::string name) {
  while (has_name(directory_id, name)) {
    directories_.at(directory_id).at(name)();
    co_await name_removed_.wait();
  }
}

Task<> DeferredCreates::finish_directory(InodeId directory_id) {
  while (has_directory(directory_id)) {
    for (const auto& [name, expedite] : directories_.at(directory_id)) expedite();
    co_await name_removed_.wait();
  }
}

}  // namespace ridge
