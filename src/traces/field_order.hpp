// A writer that serialises a hash map puts each line's fields in another order. That makes thousands of shapes, among
// which no processor can guess, so such lines are first put in one order.
#pragma once

#include <string>
#include <string_view>

namespace holdup::traces {

// Copies whole lines into `room`, with the fields of each flat object in an order that depends on their keys. A line
// is valid JSON, and means the same, exactly if its copy is and does. kParserPadding bytes follow both texts.
std::string_view order_fields(std::string_view lines, std::string& room);

}  // namespace holdup::traces
