// The Python interpreter with the sanitizer's runtime, which the instrumented ridgefs module and libridge.so
// need.

#include <Python.h>

// The interpreter does not free its objects at exit.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming): LeakSanitizer's hook.
extern "C" int __lsan_is_turned_off() { return 1; }

int main(int argument_count, char** arguments) { return Py_BytesMain(argument_count, arguments); }
