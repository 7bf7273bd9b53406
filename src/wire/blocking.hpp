// Lets an ordinary thread wait for a task that runs on a loop.
#pragma once

#include <future>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <variant>

#include "wire/loop.hpp"

namespace holdup::wire {
namespace detail {

// A failure crosses as text, so that the two threads never share an exception.
template <class T>
struct Ending {
  std::optional<std::conditional_t<std::is_void_v<T>, std::monostate, T>> value;
  std::string error;
};

template <class T>
Task<> deliver(Task<T> task, std::shared_ptr<std::promise<Ending<T>>> promise) {
  Ending<T> ending;
  try {
    if constexpr (std::is_void_v<T>) {
      co_await task;
      ending.value.emplace();
    } else {
      ending.value.emplace(co_await task);
    }
  } catch (const std::exception& error) {
    ending.error = error.what();
  }
  promise->set_value(std::move(ending));
}

}  // namespace detail

// Calls `begin` on the loop's thread, runs its task in `scope`, and returns the result or throws Error.
// Call it from another thread, and only while the loop runs.
template <class Begin>
auto run_blocking(Loop& loop, Scope& scope, Begin begin) {
  using T = decltype(begin().await_resume());
  const auto promise = std::make_shared<std::promise<detail::Ending<T>>>();
  auto future = promise->get_future();
  loop.post([&scope, begin, promise] { scope.spawn(detail::deliver(begin(), promise)); });
  detail::Ending<T> ending = future.get();
  if (!ending.value) throw Error(ending.error);
  if constexpr (!std::is_void_v<T>) return std::move(*ending.value);
}

}  // namespace holdup::wire
