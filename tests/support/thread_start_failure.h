#pragma once

#include <pthread.h>

#include <cstddef>

namespace ridge {

// No thread can start while an instance exists, because its stack would exceed the address space.
class ThreadStartFailure {
 public:
  ThreadStartFailure() {
    ::pthread_getattr_default_np(&original_attributes_);
    pthread_attr_t attributes;
    ::pthread_attr_init(&attributes);
    ::pthread_attr_setstacksize(&attributes, size_t{1} << 60);
    ::pthread_setattr_default_np(&attributes);
    ::pthread_attr_destroy(&attributes);
  }
  ThreadStartFailure(const ThreadStartFailure&) = delete;
  ~ThreadStartFailure() {
    ::pthread_setattr_default_np(&original_attributes_);
    ::pthread_attr_destroy(&original_attributes_);
  }

 private:
  pthread_attr_t original_attributes_{};
};

}  // namespace ridge
