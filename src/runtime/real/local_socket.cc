#include "runtime/real/local_socket.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <cerrno>

namespace ridge {
namespace {

constexpr int kListenBacklog = 16;

// `attach_socket` is bind() or connect().
Result<UniqueDescriptor> open_local_socket(const std::string& name,
                                           int (*attach_socket)(int, const sockaddr*, socklen_t)) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (name.size() > sizeof(address.sun_path)) return make_system_error(ENAMETOOLONG, "socket " + name);
  name.copy(address.sun_path + 1, name.size() - 1, 1);
  UniqueDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_valid() || attach_socket(socket.get(), reinterpret_cast<const sockaddr*>(&address),
                                          offsetof(sockaddr_un, sun_path) + name.size()) != 0) {
    const int error_number = errno;
    return make_system_error(error_number, "socket " + name);
  }
  return socket;
}

}  // namespace

Result<UniqueDescriptor> listen_on_local_socket(const std::string& name) {
  RIDGE_ASSIGN(UniqueDescriptor socket, open_local_socket(name, ::bind));
  if (::listen(socket.get(), kListenBacklog) != 0) return make_system_error(errno, "listen");
  return socket;
}

Result<UniqueDescriptor> connect_to_local_socket(const std::string& name) {
  return open_local_socket(name, ::connect);
}

Result<PeerCredentials> get_peer_credentials(const UniqueDescriptor& socket) {
  ucred peer{};
  socklen_t size = sizeof(peer);
  if (::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0)
    return make_system_error(errno, "SO_PEERCRED");
  // With too small a buffer, the call stores the required size.
  size = 0;
  ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERGROUPS, nullptr, &size);
  std::vector<uint32_t> group_ids(1 + size / sizeof(gid_t));
  group_ids.front() = peer.gid;
  if (::getsockopt(socket.get(), SOL_SOCKET, SO_PEERGROUPS, group_ids.data() + 1, &size) != 0)
    return make_system_error(errno, "SO_PEERGROUPS");
  return PeerCredentials{peer.uid, std::move(group_ids)};
}

}  // namespace ridge
