// The module ridgefs._binding: a thin binding of ridge_cpp.h that never waits while it holds the GIL.

// Python.h must precede the standard headers.
#include "stable_abi.h"
// A comment keeps the formatter from sorting the two groups.
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <mutex>
#include <shared_mutex>
#include <thread>

#include "ridge/ridge_cpp.h"

namespace python {
namespace {

// Below this size, a copy costs less than releasing the GIL or tracking a buffer.
constexpr size_t kLargeBufferBytes = size_t{64} * 1024;
constexpr size_t kRequestsPerSubmit = 512;
constexpr std::chrono::milliseconds kSignalCheckInterval(100);
// A batch keeps its unfinished requests below these bounds, where ridge_submit() does not block.
constexpr size_t kMaxUnfinishedRequestCount = 8192;
constexpr size_t kMaxUnfinishedBytes = size_t{112} << 20;

using SharedClient = std::shared_ptr<ridgefs::Client>;

// Runs `function` on a thread of its own, which finishes alone if a signal handler raises an exception. So
// `function` must change nothing that has a name.
template <typename Function>
auto call_interruptibly(Function function) {
  std::packaged_task<decltype(function())()> task(std::move(function));
  auto result = task.get_future();
  const pid_t process_id = ::getpid();
  std::thread(std::move(task)).detach();
  while (call_without_gil([&] { return result.wait_for(kSignalCheckInterval); }) !=
         std::future_status::ready) {
    check_status(PyErr_CheckSignals());
    if (::getpid() != process_id)
      throw ridgefs::Error(ENOTCONN, "the call was started before fork(); repeat it in this process");
  }
  return result.get();
}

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

PyTypeObject* attributes_type = nullptr;

Object make_os_error(int error_number, std::string_view message) {
  const Object text(
      PyUnicode_DecodeUTF8(message.data(), static_cast<Py_ssize_t>(message.size()), "backslashreplace"));
  return Object(PyObject_CallFunction(PyExc_OSError, "iO", error_number, text.get()));
}

Object allocate_bytes(size_t size) {
  return Object(PyBytes_FromStringAndSize(nullptr, static_cast<Py_ssize_t>(size)));
}

// Copies results into new bytes objects. The page faults of large ones cost more than receiving them does, so
// several threads share that work.
class ResultCopier {
 public:
  // The object is filled by finish_copies() at the latest, until which it and `result` must stay alive.
  Object start_copy(const ridgefs::Result& result) {
    Object data = allocate_bytes(result->data_size);
    if (result->data_size < kLargeBufferBytes) {
      result.copy_data(PyBytes_AsString(data.get()));
    } else {
      copies_.emplace_back(&result, PyBytes_AsString(data.get()));
      byte_count_ += result->data_size;
    }
    return data;
  }

  void finish_copies() {
    if (copies_.empty()) return;
    std::atomic<size_t> next_index = 0;
    const auto run_copies = [&] {
      for (size_t index = next_index++; index < copies_.size(); index = next_index++) {
        const auto [result, destination] = copies_[index];
        populate_pages(destination, (*result)->data_size);
        result->copy_data(destination);
      }
    };
    const size_t thread_count = std::min({kMaxThreadCount, copies_.size(), byte_count_ / kMinThreadBytes});
    call_without_gil([&] {
      std::vector<std::jthread> threads;
      while (threads.size() + 1 < thread_count) threads.emplace_back(run_copies);
      run_copies();
    });
  }

 private:
  static constexpr size_t kMaxThreadCount = 4;
  static constexpr size_t kHugePageSize = size_t{2} << 20;
  static constexpr size_t kMinThreadBytes = size_t{1} << 20;

  // One call replaces a fault for each page. If it fails, the faults happen as usual.
  static void populate_pages(char* data, size_t size) {
    const size_t page_offset = reinterpret_cast<uintptr_t>(data) % ::getpagesize();
    if (size >= kHugePageSize) ::madvise(data - page_offset, size + page_offset, MADV_HUGEPAGE);
    ::madvise(data - page_offset, size + page_offset, MADV_POPULATE_WRITE);
  }

  std::vector<std::pair<const ridgefs::Result*, char*>> copies_;
  size_t byte_count_ = 0;
};

Object convert_attributes(const ridge_attributes& attributes) {
  Object result(PyStructSequence_New(attributes_type));
  PyStructSequence_SetItem(result.get(), 0,
                           Object(PyLong_FromLongLong(attributes.modification_time_ns)).release());
  Py_ssize_t index = 1;
  for (const uint64_t value :
       std::initializer_list<uint64_t>{attributes.inode, attributes.size, attributes.data_generation,
                                       attributes.mode, attributes.user_id, attributes.group_id})
    PyStructSequence_SetItem(result.get(), index++, Object(PyLong_FromUnsignedLongLong(value)).release());
  return result;
}

Object convert_result(uint32_t operation, const ridgefs::Result& result, ResultCopier& copier) {
  if (result->error_number != 0) return make_os_error(result->error_number, result->error_message);
  if (operation == RIDGE_GET)
    return Object(Py_BuildValue("OK", copier.start_copy(result).get(), result->attributes.size));
  if (operation == RIDGE_STAT) return convert_attributes(result->attributes);
  if (operation != RIDGE_LIST) return make_none();
  Object entries(PyList_New(0));
  for (size_t index = 0; index < result->entry_count; ++index) {
    const ridge_entry& entry = result->entries[index];
    check_status(PyList_Append(
        entries.get(),
        Object(Py_BuildValue("yO", entry.name, convert_attributes(entry.attributes).get())).get()));
  }
  return entries;
}

struct SubmittedRequests {
  std::vector<uint32_t> operations;
  std::vector<size_t> data_sizes;
  size_t unfinished_bytes = 0;
};

// Each element of `tuples` is a connection.Request. Submits the next ones before `end_index`, until
// kMaxUnfinishedBytes is reached.
void submit_requests(ridgefs::Queue& queue, PyObject* tuples, size_t end_index,
                     SubmittedRequests& submitted) {
  std::vector<ridge_request> requests;
  std::vector<std::unique_ptr<BufferView>> views;
  for (size_t index = submitted.operations.size();
       index < end_index && submitted.unfinished_bytes < kMaxUnfinishedBytes; ++index) {
    ridge_request& request = requests.emplace_back();
    PyObject* data = nullptr;
    parse_tuple(PyTuple_GetItem(tuples, static_cast<Py_ssize_t>(index)), "IyIKKOy", request.operation,
                request.path, request.flags, request.offset, request.size, data, request.new_path);
    const auto& view = views.emplace_back(std::make_unique<BufferView>(data, PyBUF_SIMPLE));
    if (request.operation == RIDGE_PUT) request.size = view->size();
    request.data = view->data();
    request.user_data = reinterpret_cast<void*>(index);
    // The library may use the data after the result, so a buffer that the caller can change is copied.
    if (view->size() >= kLargeBufferBytes && PyBytes_CheckExact(data) != 0)
      request.release_data = ReleasedViews::add_view;
    submitted.operations.push_back(request.operation);
    submitted.data_sizes.push_back(view->size());
    submitted.unfinished_bytes += view->size();
  }
  for (size_t index = 0; index < requests.size(); ++index) {
    if (requests[index].release_data != nullptr) requests[index].release_context = views[index].release();
  }
  call_without_gil([&] { queue.submit(requests); });
}

// Returns one value for each request, in order. A failed request has an OSError as its value, and a GET has
// its bytes and the size of the file.
Object execute_requests(PyObject* client, PyObject* arguments) {
  PyTypeObject& tuple_type = PyTuple_Type;
  PyObject* requests = nullptr;
  parse_tuple(arguments, "O!", tuple_type, requests);
  Object values(PyList_New(PyTuple_Size(requests)));
  const size_t request_count = PyTuple_Size(requests);
  SubmittedRequests submitted;
  const std::vector<uint32_t>& operations = submitted.operations;
  ridgefs::Queue queue = Class<SharedClient>::get_value(client)->create_queue();
  for (size_t finished_count = 0; finished_count < request_count;) {
    const size_t end_index = std::min(finished_count + kMaxUnfinishedRequestCount, request_count);
    submit_requests(queue, requests, std::min(operations.size() + kRequestsPerSubmit, end_index), submitted);
    const bool has_space = submitted.unfinished_bytes < kMaxUnfinishedBytes;
    const auto timeout =
        has_space && operations.size() < end_index ? std::chrono::milliseconds(0) : kSignalCheckInterval;
    const std::vector<ridgefs::Result> results =
        call_without_gil([&] { return queue.wait(has_space ? kRequestsPerSubmit : 1, timeout); });
    ResultCopier copier;
    for (const ridgefs::Result& result : results) {
      const auto index = reinterpret_cast<Py_ssize_t>(result->user_data);
      PyList_SetItem(values.get(), index, convert_result(operations[index], result, copier).release());
      submitted.unfinished_bytes -= submitted.data_sizes[index];
      ++finished_count;
    }
    copier.finish_copies();
    ReleasedViews::destroy_views();
    check_status(PyErr_CheckSignals());
  }
  return values;
}

// Lets one thread close a file while others use it.
class SharedFile {
 public:
  explicit SharedFile(ridgefs::File file) : file_(std::move(file)) {}

  template <typename Method, typename... Arguments>
  auto call_method(Method method, Arguments... arguments) {
    if (is_inherited()) return (file_.*method)(arguments...);
    return call_without_gil([&] {
      const std::shared_lock lock(mutex_);
      return (file_.*method)(arguments...);
    });
  }
  void close() {
    if (is_inherited()) return file_.close();
    call_without_gil([&] {
      const std::unique_lock lock(mutex_);
      file_.close();
    });
  }

 private:
  // A thread of the parent may have held `mutex_` at the time of fork(). The calls of an inherited file fail
  // without waiting, so they keep the GIL instead.
  bool is_inherited() const { return ::getpid() != process_id_; }

  const pid_t process_id_ = ::getpid();
  std::shared_mutex mutex_;
  ridgefs::File file_;
};

// The arguments of the functions below are in _binding.pyi.

using ridgefs::Client;
using ridgefs::File;

SharedFile& get_file(PyObject* object) { return Class<SharedFile>::get_value(object); }

Object read_into_buffer(PyObject* file, PyObject* arguments) {
  PyObject* buffer = nullptr;
  Py_ssize_t offset = 0;
  parse_tuple(arguments, "On", buffer, offset);
  const BufferView view(buffer, PyBUF_WRITABLE);
  return Object(PyLong_FromSize_t(get_file(file).call_method(&File::read, view.data(), view.size(), offset)));
}

Object read_bytes(PyObject* file, PyObject* arguments) {
  Py_ssize_t size = 0;
  Py_ssize_t offset = 0;
  parse_tuple(arguments, "nn", size, offset);
  const Object data = allocate_bytes(size);
  const size_t length = get_file(file).call_method(&File::read, PyBytes_AsString(data.get()), size, offset);
  // A slice of the whole is the object itself.
  return Object(PySequence_GetSlice(data.get(), 0, static_cast<Py_ssize_t>(length)));
}

Object write_buffer(PyObject* file, PyObject* arguments) {
  PyObject* data = nullptr;
  Py_ssize_t offset = 0;
  parse_tuple(arguments, "On", data, offset);
  const BufferView view(data, PyBUF_SIMPLE);
  get_file(file).call_method(&File::write, std::string_view(view.data(), view.size()), offset);
  return Object(PyLong_FromSize_t(view.size()));
}

// A memoryview cannot do this for all data that write_buffer() accepts, such as NumPy's datetime64.
Object get_buffer_size(PyObject* /*module*/, PyObject* arguments) {
  PyObject* data = nullptr;
  parse_tuple(arguments, "O", data);
  return Object(PyLong_FromSize_t(BufferView(data, PyBUF_SIMPLE).size()));
}

Object truncate_file(PyObject* file, PyObject* arguments) {
  Py_ssize_t size = 0;
  parse_tuple(arguments, "n", size);
  get_file(file).call_method(&File::truncate, size);
  return make_none();
}

Object get_file_attributes(PyObject* file, PyObject* /*arguments*/) {
  return convert_attributes(get_file(file).call_method(&File::get_attributes));
}

template <auto Method>
Object call_file_method(PyObject* file, PyObject* /*arguments*/) {
  get_file(file).call_method(Method);
  return make_none();
}

Object close_file(PyObject* file, PyObject* /*arguments*/) {
  get_file(file).close();
  return make_none();
}

Object connect_client(PyObject* /*module*/, PyObject* arguments) {
  ridge_options options{};
  parse_tuple(arguments, "yKKK", options.config_path, options.unavailable_timeout_ms, options.enables_leases,
              options.cache_bytes);
  return Class<SharedClient>::create_instance(
      call_interruptibly([options, path = std::string(options.config_path)]() mutable {
        options.config_path = path.c_str();
        return std::make_shared<Client>(options);
      }));
}

// A call that runs the signal handlers while it waits without the GIL.
struct InterruptibleCall {
  static int run_signal_handlers(void* context) {
    auto& call = *static_cast<InterruptibleCall*>(context);
    acquire_gil(call.thread_state);
    call.is_interrupted = PyErr_CheckSignals() < 0;
    PyEval_SaveThread();
    return static_cast<int>(call.is_interrupted);
  }

  PyThreadState* thread_state = PyThreadState_Get();
  bool is_interrupted = false;  // A handler has raised an exception.
};

Object open_file(PyObject* client, PyObject* arguments) {
  const char* path = nullptr;
  int flags = 0;
  parse_tuple(arguments, "yi", path, flags);
  InterruptibleCall call;
  std::optional<File> file = call_without_gil([&]() -> std::optional<File> {
    try {
      File opened = Class<SharedClient>::get_value(client)->open(
          path, flags, 0666, InterruptibleCall::run_signal_handlers, &call);
      if (!call.is_interrupted) return opened;
    } catch (const ridgefs::Error&) {
      if (!call.is_interrupted) throw;
    }
    return std::nullopt;
  });
  if (!file) throw PendingException();
  return Class<SharedFile>::create_instance(std::move(*file));
}

Object open_unnamed_file(PyObject* client, PyObject* arguments) {
  const char* path = nullptr;
  parse_tuple(arguments, "y", path);
  return Class<SharedFile>::create_instance(
      call_interruptibly([client = Class<SharedClient>::get_value(client), path = std::string(path)] {
        return client->open_unnamed(path);
      }));
}

// Converts the C++ exceptions of `Function` to Python's.
template <auto Function>
PyMethodDef make_method(const char* name) {
  const auto call_function = [](PyObject* self, PyObject* arguments) -> PyObject* {
    try {
      try {
        return Function(self, arguments).release();
      } catch (const ridgefs::Error& error) {
        const Object os_error = make_os_error(error.get_error_number(), error.what());
        PyErr_SetObject(PyExceptionInstance_Class(os_error.get()), os_error.get());
        return nullptr;
      }
    } catch (const std::bad_alloc&) {
      return PyErr_NoMemory();
    } catch (const std::system_error& error) {
      PyErr_SetString(PyExc_RuntimeError, error.what());  // A thread could not be started.
      return nullptr;
    } catch (const PendingException&) {
      return nullptr;
    }
  };
  return {name, call_function, METH_VARARGS, nullptr};
}

Object create_module() {
  static PyMethodDef functions[] = {
      make_method<connect_client>("connect"), make_method<get_buffer_size>("get_buffer_size"), {}};
  static PyMethodDef client_methods[] = {make_method<execute_requests>("execute_requests"),
                                         make_method<open_file>("open"),
                                         make_method<open_unnamed_file>("open_unnamed"),
                                         {}};
  static PyMethodDef file_methods[] = {make_method<read_into_buffer>("read_into"),
                                       make_method<read_bytes>("read"),
                                       make_method<write_buffer>("write"),
                                       make_method<truncate_file>("truncate"),
                                       make_method<get_file_attributes>("get_attributes"),
                                       make_method<call_file_method<&File::sync>>("sync"),
                                       make_method<call_file_method<&File::stop_reporting>>("stop_reporting"),
                                       make_method<call_file_method<&File::put_unnamed>>("put_unnamed"),
                                       make_method<close_file>("close"),
                                       {}};
  static PyStructSequence_Field fields[] = {{"modification_time_ns"},
                                            {"inode"},
                                            {"size"},
                                            {"data_generation"},
                                            {"mode"},
                                            {"user_id"},
                                            {"group_id"},
                                            {}};
  static PyStructSequence_Desc attributes{"ridgefs._binding.Attributes", nullptr, fields,
                                          std::size(fields) - 1};
  static PyModuleDef definition{PyModuleDef_HEAD_INIT, "ridgefs._binding", nullptr, -1, functions};

  Object module(PyModule_Create(&definition));
  Class<SharedClient>::add_to_module(module.get(), "ridgefs._binding.Client", client_methods);
  Class<SharedFile>::add_to_module(module.get(), "ridgefs._binding.File", file_methods);
  attributes_type = PyStructSequence_NewType(&attributes);
  if (attributes_type == nullptr) throw PendingException();
  check_status(PyModule_AddType(module.get(), attributes_type));
  check_status(PyModule_AddStringConstant(module.get(), "VERSION", ridge_get_version()));
  const std::pair<const char*, int> constants[] = {
      {"PUT", RIDGE_PUT},
      {"GET", RIDGE_GET},
      {"STAT", RIDGE_STAT},
      {"LIST", RIDGE_LIST},
      {"MAKE_DIRECTORY", RIDGE_MAKE_DIRECTORY},
      {"REMOVE", RIDGE_REMOVE},
      {"REMOVE_DIRECTORY", RIDGE_REMOVE_DIRECTORY},
      {"RENAME", RIDGE_RENAME},
      {"UPLOAD", RIDGE_UPLOAD},
      {"COPY", RIDGE_COPY},
      {"EXCLUSIVE", RIDGE_EXCLUSIVE},
      {"CREATE_PARENTS", RIDGE_CREATE_PARENTS},
      {"KEEP_REFERENT", RIDGE_KEEP_REFERENT},
      {"NO_FOLLOW", RIDGE_NO_FOLLOW},
      {"RECURSIVE", RIDGE_RECURSIVE},
  };
  for (const auto& [name, value] : constants)
    check_status(PyModule_AddIntConstant(module.get(), name, value));
  ::pthread_atfork(nullptr, nullptr, ReleasedViews::reset_after_fork);
  return module;
}

}  // namespace
}  // namespace python

// NOLINTNEXTLINE(readability-identifier-naming, bugprone-reserved-identifier): Python derives the name.
PyMODINIT_FUNC PyInit__binding() {
  try {
    return python::create_module().release();
  } catch (const python::PendingException&) {
    return nullptr;
  }
}
