#include "async/task_scope.h"

namespace hivefs {
namespace {

using HandleList = std::list<std::coroutine_handle<>>;

// An eager coroutine that is an element of a HandleList for as long as its frame exists.
struct RootTask {
  struct promise_type {
    promise_type(HandleList& list, Task<>& /*task*/)
        : handles(list),
          position(
              list.insert(list.end(), std::coroutine_handle<promise_type>::from_promise(*this))) {}
    ~promise_type() { handles.erase(position); }

    RootTask get_return_object() { return {}; }
    std::suspend_never initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }

    HandleList& handles;
    HandleList::iterator position;
  };
};

RootTask StartRootTask(HandleList& /*handles*/, Task<> task) { co_await task; }

}  // namespace

void TaskScope::Spawn(Task<> task) { StartRootTask(*tasks_, std::move(task)); }

void TaskScope::CancelAll() {
  while (!tasks_->empty()) {
    const std::coroutine_handle<> handle = tasks_->back();
    handle.destroy();
  }
}

}  // namespace hivefs
