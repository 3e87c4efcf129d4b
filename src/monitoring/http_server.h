#pragma once

#include <functional>
#include <string>

#include "runtime/network.h"

namespace ridge {

struct HttpRequest {
  std::string path;
  std::string query;  // Still percent-encoded.

  // Returns the decoded value of the first parameter `name`, or an empty string.
  std::string get_parameter(std::string_view name) const;
};

struct HttpResponse {
  unsigned status = 200;
  const char* content_type = "text/plain; charset=utf-8";
  std::string body;
};

using HttpHandler = std::function<Task<HttpResponse>(const HttpRequest&)>;

// Answers one GET request on each connection, on the calling runtime, until it is cancelled. The number of
// connections, the size of a request and the time for each step are bounded. If the configured `listen_host`
// is a loopback address, it refuses requests for other DNS names than that and "localhost", so that a web
// site cannot reach it by pointing its own name at 127.0.0.1.
Task<> serve_http(Listener& listener, std::string listen_host, HttpHandler handler);

}  // namespace ridge
