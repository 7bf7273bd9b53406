#pragma once

#include "api/http.hpp"

namespace holdup::api {

// `response` in gzip, if it is text and the request accepts that. Bundles and event streams are left as they are.
Response compressed(const Request& request, Response response);

}  // namespace holdup::api
