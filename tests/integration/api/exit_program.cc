// Uses the library while the process exits. Usage: exit_program put|global|cleanup PATH.

#include <openssl/crypto.h>

#include <optional>

#include "ridge/ridge_cpp.h"

namespace {

ridge_client* connected_client = nullptr;
std::optional<ridgefs::File> global_file;

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  const std::string_view mode = arguments[1];
  const std::string_view data = "contents";
  if (ridge_connect(nullptr, &connected_client) < 0) return 1;
  if (mode == "global") {
    ridge_file* file = nullptr;
    if (ridge_open(connected_client, arguments[2], O_WRONLY | O_CREAT, 0644, &file) < 0) return 1;
    global_file.emplace(file);
    ridge_disconnect(connected_client);
    return ridge_write(file, data.data(), data.size(), 0);
  }
  if (ridge_put(connected_client, arguments[2], data.data(), data.size()) < 0) return 1;
  if (mode == "put") return 0;
  OPENSSL_cleanup();
  return ridge_put(connected_client, arguments[2], "", 0) == -ENOTCONN ? 0 : 1;
}
