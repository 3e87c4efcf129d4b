// The module ridgefs._native: a thin binding of ridge_cpp.h that never waits while it holds the GIL.

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <mutex>
#include <shared_mutex>

#include "ridge/ridge_cpp.h"

namespace py = pybind11;

namespace {

// Below this size, a copy costs less than releasing the GIL or tracking a buffer.
constexpr size_t kLargeBufferBytes = size_t{64} * 1024;
constexpr size_t kRequestsPerSubmit = 512;
constexpr std::chrono::milliseconds kSignalCheckInterval(100);

// The contiguous memory of a Python object. It needs the GIL to be created and destroyed.
class BufferView {
 public:
  BufferView(py::handle object, int flags) {
    if (PyObject_GetBuffer(object.ptr(), &view_, flags) != 0) throw py::error_already_set();
  }
  BufferView(const BufferView&) = delete;
  ~BufferView() { PyBuffer_Release(&view_); }

  char* data() const { return static_cast<char*>(view_.buf); }
  size_t size() const { return static_cast<size_t>(view_.len); }

 private:
  Py_buffer view_{};
};

// Views that the library has finished with. Its thread cannot take the GIL, so a later call destroys them.
class ReleasedViews {
 public:
  static void add_view(void* view) {
    const std::scoped_lock lock(get_state().mutex);
    get_state().views.emplace_back(static_cast<BufferView*>(view));
  }
  static void destroy_views() {
    std::vector<std::unique_ptr<BufferView>> views;
    const std::scoped_lock lock(get_state().mutex);
    views.swap(get_state().views);
  }
  // The parent's library thread may have held the mutex at the time of fork().
  static void reset_after_fork() { state = new State; }

 private:
  struct State {
    std::mutex mutex;
    std::vector<std::unique_ptr<BufferView>> views;
  };
  static State& get_state() { return *state; }

  // Never destroyed, because the library's thread may outlive the interpreter.
  static inline State* state = new State;
};

py::object make_os_error(int error_number, std::string_view message) {
  const auto text = py::reinterpret_steal<py::str>(
      PyUnicode_DecodeUTF8(message.data(), static_cast<Py_ssize_t>(message.size()), "backslashreplace"));
  return py::handle(PyExc_OSError)(error_number, text);
}

void raise_pending_signal() {
  if (PyErr_CheckSignals() != 0) throw py::error_already_set();
}

const char* get_c_string(py::handle bytes) {
  char* text = nullptr;
  // It raises ValueError for an embedded NUL.
  if (PyBytes_AsStringAndSize(bytes.ptr(), &text, nullptr) != 0) throw py::error_already_set();
  return text;
}

py::object copy_to_bytes(const ridgefs::Result& result) {
  py::object data = py::bytes(nullptr, result->data_size);
  char* destination = PyBytes_AS_STRING(data.ptr());
  std::optional<py::gil_scoped_release> release;
  if (result->data_size >= kLargeBufferBytes) release.emplace();
  result.copy_data(destination);
  release.reset();
  return data;
}

py::object convert_result(uint32_t operation, const ridgefs::Result& result) {
  if (result->error_number != 0) return make_os_error(result->error_number, result->error_message);
  if (operation == RIDGE_GET) return copy_to_bytes(result);
  if (operation == RIDGE_STAT) return py::cast(ridge_attributes(result->attributes));
  if (operation != RIDGE_LIST) return py::none();
  py::list entries;
  for (size_t index = 0; index < result->entry_count; ++index) {
    const ridge_entry& entry = result->entries[index];
    entries.append(py::make_tuple(py::bytes(entry.name), ridge_attributes(entry.attributes)));
  }
  return entries;
}

// Each element of `tuples` is a connection.Request.
void submit_requests(ridgefs::Queue& queue, const py::tuple& tuples, size_t first_index, size_t end_index) {
  std::vector<ridge_request> requests;
  std::vector<std::unique_ptr<BufferView>> views;
  for (size_t index = first_index; index < end_index; ++index) {
    const auto [operation, path, flags, offset, size, data, new_path] =
        tuples[index]
            .cast<std::tuple<uint32_t, py::bytes, uint32_t, uint64_t, uint64_t, py::object, py::bytes>>();
    const auto& view = views.emplace_back(std::make_unique<BufferView>(data, PyBUF_SIMPLE));
    requests.push_back({.operation = operation,
                        .flags = flags,
                        .path = get_c_string(path),
                        .new_path = get_c_string(new_path),
                        .offset = offset,
                        .size = operation == RIDGE_PUT ? view->size() : size,
                        .data = view->data(),
                        .user_data = reinterpret_cast<void*>(index)});
  }
  for (size_t index = 0; index < requests.size(); ++index) {
    if (views[index]->size() < kLargeBufferBytes) continue;
    requests[index].release_data = ReleasedViews::add_view;
    requests[index].release_context = views[index].release();
  }
  const py::gil_scoped_release release;
  queue.submit(requests);
}

// Returns one value for each request, in order. A failed request has an OSError as its value.
py::list execute_requests(ridgefs::Client& client, const py::tuple& requests) {
  std::vector<py::object> values(requests.size());
  ridgefs::Queue queue = client.create_queue();
  for (size_t submitted_count = 0, finished_count = 0; finished_count < values.size();) {
    const size_t end_index = std::min(submitted_count + kRequestsPerSubmit, values.size());
    submit_requests(queue, requests, std::exchange(submitted_count, end_index), end_index);
    std::vector<ridgefs::Result> results;
    {
      const py::gil_scoped_release release;
      const bool has_unsubmitted = submitted_count < values.size();
      results = queue.wait(kRequestsPerSubmit,
                           has_unsubmitted ? std::chrono::milliseconds(0) : kSignalCheckInterval);
    }
    for (ridgefs::Result& finished : results) {
      const ridgefs::Result result = std::move(finished);
      const auto index = reinterpret_cast<size_t>(result->user_data);
      values[index] = convert_result(requests[index].cast<py::tuple>()[0].cast<uint32_t>(), result);
    }
    finished_count += results.size();
    ReleasedViews::destroy_views();
    raise_pending_signal();
  }
  return py::cast(values);
}

// Lets one thread close a file while others use it.
class SharedFile {
 public:
  explicit SharedFile(ridgefs::File file) : file_(std::move(file)) {}

  template <typename Method, typename... Arguments>
  auto call_method(Method method, Arguments... arguments) {
    const py::gil_scoped_release release;
    const std::shared_lock lock(mutex_);
    return (file_.*method)(arguments...);
  }
  void close() {
    const py::gil_scoped_release release;
    const std::unique_lock lock(mutex_);
    file_.close();
  }

 private:
  std::shared_mutex mutex_;
  ridgefs::File file_;
};

void bind_file(py::module_& module) {
  using ridgefs::File;
  py::class_<SharedFile>(module, "File")
      .def("read_into",
           [](SharedFile& file, const py::object& buffer, uint64_t offset) {
             const BufferView view(buffer, PyBUF_WRITABLE);
             return file.call_method(&File::read, view.data(), view.size(), offset);
           })
      .def("read",
           [](SharedFile& file, size_t size, uint64_t offset) {
             const py::bytes data(nullptr, size);
             const size_t read_size =
                 file.call_method(&File::read, PyBytes_AS_STRING(data.ptr()), size, offset);
             return read_size == size ? data : py::bytes(PyBytes_AS_STRING(data.ptr()), read_size);
           })
      .def("write",
           [](SharedFile& file, const py::object& data, uint64_t offset) {
             const BufferView view(data, PyBUF_SIMPLE);
             file.call_method(&File::write, std::string_view(view.data(), view.size()), offset);
             return view.size();
           })
      .def("truncate", [](SharedFile& file, uint64_t size) { file.call_method(&File::truncate, size); })
      .def("get_size", [](SharedFile& file) { return file.call_method(&File::get_attributes).size; })
      .def("sync", [](SharedFile& file) { file.call_method(&File::sync); })
      .def("publish", [](SharedFile& file) { file.call_method(&File::publish); })
      .def("close", &SharedFile::close);
}

void bind_client(py::module_& module) {
  using ridgefs::Client;
  py::class_<Client>(module, "Client")
      .def(py::init([](const py::bytes& config_path, uint64_t unavailable_timeout_ms, bool uses_leases) {
        const ridge_options options{.config_path = get_c_string(config_path),
                                    .unavailable_timeout_ms = unavailable_timeout_ms,
                                    .disables_leases = uses_leases ? 0U : 1U};
        const py::gil_scoped_release release;
        return Client(options);
      }))
      .def("execute_requests", execute_requests)
      .def("open",
           [](Client& client, const py::bytes& path, int flags) {
             const std::string path_text = get_c_string(path);
             const py::gil_scoped_release release;
             return std::make_unique<SharedFile>(client.open(path_text, flags));
           })
      .def("open_unnamed", [](Client& client, const py::bytes& path) {
        const std::string path_text = get_c_string(path);
        const py::gil_scoped_release release;
        return std::make_unique<SharedFile>(client.open_unnamed(path_text));
      });
}

void translate_error(std::exception_ptr exception) {
  try {
    std::rethrow_exception(std::move(exception));
  } catch (const ridgefs::Error& error) {
    const py::object os_error = make_os_error(error.get_error_number(), error.what());
    PyErr_SetObject(py::type::handle_of(os_error).ptr(), os_error.ptr());
  }
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  py::register_local_exception_translator(translate_error);
  ::pthread_atfork(nullptr, nullptr, ReleasedViews::reset_after_fork);
  module.attr("VERSION") = ridge_get_version();
  const std::pair<const char*, int> constants[] = {
      {"PUT", RIDGE_PUT},
      {"GET", RIDGE_GET},
      {"STAT", RIDGE_STAT},
      {"LIST", RIDGE_LIST},
      {"MAKE_DIRECTORY", RIDGE_MAKE_DIRECTORY},
      {"REMOVE", RIDGE_REMOVE},
      {"REMOVE_DIRECTORY", RIDGE_REMOVE_DIRECTORY},
      {"RENAME", RIDGE_RENAME},
      {"EXCLUSIVE", RIDGE_EXCLUSIVE},
      {"CREATE_PARENTS", RIDGE_CREATE_PARENTS},
      {"NO_FOLLOW", RIDGE_NO_FOLLOW},
      {"RECURSIVE", RIDGE_RECURSIVE},
  };
  for (const auto& [name, value] : constants) module.attr(name) = value;

  py::class_<ridge_attributes>(module, "Attributes")
      .def_readonly("inode", &ridge_attributes::inode)
      .def_readonly("size", &ridge_attributes::size)
      .def_readonly("data_generation", &ridge_attributes::data_generation)
      .def_readonly("modification_time_ns", &ridge_attributes::modification_time_ns)
      .def_readonly("mode", &ridge_attributes::mode)
      .def_readonly("user_id", &ridge_attributes::user_id)
      .def_readonly("group_id", &ridge_attributes::group_id);
  bind_file(module);
  bind_client(module);
}
