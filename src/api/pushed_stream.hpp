#pragma once

#include "api/http.hpp"
#include "traces/input.hpp"

namespace holdup::api {

// Makes a response's stream of a function that writes the body to a sink. The function runs on a thread of its own,
// about so far ahead of the client, and two megabytes at most. Its sink throws once the client has gone.
Response::Stream pushed_stream(std::function<void(const traces::ByteSink&)> write, std::size_t ahead_bytes = SIZE_MAX);

}  // namespace holdup::api
