#pragma once

namespace ridge {

// Selects what a failed RIDGE_ASSERT on this thread does: abort the process, or throw std::logic_error. An
// exception that reaches a coroutine or a destructor ends the process too. The scope must not suspend.
class AssertionScope {
 public:
  explicit AssertionScope(bool should_throw);
  AssertionScope(const AssertionScope&) = delete;
  ~AssertionScope();

 private:
  bool previous_should_throw_;
};

}  // namespace ridge
