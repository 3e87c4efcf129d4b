#pragma once

// Ownership and errors for CPython's stable ABI, with which one binary serves Python 3.11 and every later
// version.

#define Py_LIMITED_API 0x030b0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <memory>
#include <utility>

namespace python {

// Thrown while Python's error indicator is set.
struct PendingException {};

// An owned reference.
class Object {
 public:
  // Takes the result of a function that returns a new reference, or null with an exception set.
  explicit Object(PyObject* reference) : reference_(reference, Py_DecRef) {
    if (reference == nullptr) throw PendingException();
  }

  PyObject* get() const { return reference_.get(); }
  PyObject* release() { return reference_.release(); }

 private:
  std::unique_ptr<PyObject, decltype(&Py_DecRef)> reference_;
};

inline Object make_none() { return Object(Py_NewRef(Py_None)); }

// For a function that returns -1 with an exception set.
inline void check_status(int status) {
  if (status < 0) throw PendingException();
}

// `format` is that of PyArg_ParseTuple().
template <typename... Values>
void parse_tuple(PyObject* tuple, const char* format, Values&... values) {
  if (PyArg_ParseTuple(tuple, format, &values...) == 0) throw PendingException();
}

// During finalization, Python ends a daemon thread here with pthread_exit(). Its unwinding would run
// destructors that need the GIL, so the thread blocks instead, as it does from Python 3.14 on.
inline void acquire_gil(PyThreadState* state) {
  try {
    PyEval_RestoreThread(state);
  } catch (...) {
    while (true) ::pause();
  }
}

template <typename Function>
auto call_without_gil(Function function) {
  const std::unique_ptr<PyThreadState, decltype(&acquire_gil)> state(PyEval_SaveThread(), acquire_gil);
  return function();
}

// The contiguous memory of an object. It needs the GIL to be created and destroyed.
class BufferView {
 public:
  BufferView(PyObject* object, int flags) { check_status(PyObject_GetBuffer(object, &view_, flags)); }
  BufferView(const BufferView&) = delete;
  ~BufferView() { PyBuffer_Release(&view_); }

  char* data() const { return static_cast<char*>(view_.buf); }
  size_t size() const { return static_cast<size_t>(view_.len); }

 private:
  Py_buffer view_{};
};

// A Python class whose instances each own a T. Only C++ creates them.
template <typename T>
class Class {
 public:
  // `name` and `methods` must outlive the interpreter.
  static void add_to_module(PyObject* module, const char* name, PyMethodDef* methods) {
    PyType_Slot slots[] = {
        {Py_tp_dealloc, reinterpret_cast<void*>(destroy_instance)}, {Py_tp_methods, methods}, {}};
    PyType_Spec specification{name, sizeof(Instance), 0, Py_TPFLAGS_DISALLOW_INSTANTIATION, slots};
    type = reinterpret_cast<PyTypeObject*>(Object(PyType_FromSpec(&specification)).release());
    check_status(PyModule_AddType(module, type));
  }

  template <typename Argument>
  static Object create_instance(Argument argument) {
    Object object(PyType_GenericAlloc(type, 0));
    reinterpret_cast<Instance*>(object.get())->value = new T(std::move(argument));
    return object;
  }

  static T& get_value(PyObject* object) { return *reinterpret_cast<Instance*>(object)->value; }

 private:
  struct Instance {
    PyObject header;
    T* value;
  };

  static void destroy_instance(PyObject* object) {
    delete reinterpret_cast<Instance*>(object)->value;
    PyObject_Free(object);
    Py_DecRef(reinterpret_cast<PyObject*>(type));
  }

  static inline PyTypeObject* type = nullptr;
};

}  // namespace python
