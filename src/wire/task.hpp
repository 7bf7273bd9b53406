// Coroutines for protocol logic. Everything here belongs to one thread.
//
// Two rules: a coroutine takes by value whatever its caller does not keep alive; and an aggregate or a lambda is
// built in a named variable, never inside a co_await expression, where GCC 12 destroys its members twice.
#pragma once

#include <coroutine>
#include <exception>
#include <map>
#include <memory>
#include <optional>
#include <utility>

namespace holdup::wire {

namespace detail {

template <class T>
struct Result {
  std::optional<T> value;
  void return_value(T result) { value.emplace(std::move(result)); }
  T take() { return std::move(*value); }
};

template <>
struct Result<void> {
  void return_void() {}
  void take() {}
};

}  // namespace detail

// A coroutine that starts when it is awaited. Destroying it cancels it, and all that it awaits.
template <class T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : detail::Result<T> {
    std::coroutine_handle<> caller;
    std::exception_ptr error;

    struct ResumeCaller : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().caller;
      }
    };
    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    ResumeCaller final_suspend() noexcept { return {}; }
    void unhandled_exception() { error = std::current_exception(); }
  };

  Task(Task&& other) noexcept : frame_(std::exchange(other.frame_, nullptr)) {}
  ~Task() {
    if (frame_) frame_.destroy();
  }

  bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
    frame_.promise().caller = caller;
    return frame_;
  }
  T await_resume() {
    if (frame_.promise().error) std::rethrow_exception(frame_.promise().error);
    return frame_.promise().take();
  }

 private:
  explicit Task(std::coroutine_handle<promise_type> frame) : frame_(frame) {}
  std::coroutine_handle<promise_type> frame_;
};

// A value that a callback delivers to one waiting coroutine. Copies share it, and the first `set` wins. Setting it
// after the waiter was cancelled is harmless.
template <class T>
class Promise {
  struct State {
    std::optional<T> value;
    std::coroutine_handle<> waiter;
  };

 public:
  // Runs the waiter before it returns.
  void set(T value) const {
    if (state_->value) return;
    state_->value.emplace(std::move(value));
    if (const auto waiter = std::exchange(state_->waiter, nullptr)) waiter.resume();
  }

  class Awaiter {
   public:
    explicit Awaiter(std::shared_ptr<State> state) : state_(std::move(state)) {}
    ~Awaiter() { state_->waiter = nullptr; }
    bool await_ready() const { return state_->value.has_value(); }
    void await_suspend(std::coroutine_handle<> waiter) { state_->waiter = waiter; }
    T await_resume() { return std::move(*state_->value); }

   private:
    std::shared_ptr<State> state_;
  };
  Awaiter operator co_await() const { return Awaiter(state_); }

 private:
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// Owns background tasks, and cancels those that are left when it is destroyed: declare it after what they use. An
// exception that escapes a task ends the process.
class Scope {
 public:
  Scope() = default;
  Scope(const Scope&) = delete;
  ~Scope() {
    while (!roots_.empty()) roots_.rbegin()->second.destroy();
  }

  // Runs the task up to its first wait.
  void spawn(Task<> task) { run(std::move(task)); }
  std::size_t size() const { return roots_.size(); }

 private:
  struct Root {
    struct promise_type {
      Scope& scope;
      std::size_t id;

      promise_type(Scope& owner, Task<>& /*task*/) : scope(owner), id(owner.next_id_++) {
        scope.roots_[id] = std::coroutine_handle<promise_type>::from_promise(*this);
      }
      ~promise_type() { scope.roots_.erase(id); }
      Root get_return_object() { return {}; }
      std::suspend_never initial_suspend() { return {}; }
      std::suspend_never final_suspend() noexcept { return {}; }
      void return_void() {}
      void unhandled_exception() { std::terminate(); }
    };
  };
  // Not inline: GCC 12 puts an inline coroutine's parts in the wrong COMDAT group, and GNU ld then fails.
  Root run(Task<> task);

  std::map<std::size_t, std::coroutine_handle<>> roots_;
  std::size_t next_id_ = 0;
};

}  // namespace holdup::wire
