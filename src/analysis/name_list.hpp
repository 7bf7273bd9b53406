#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/pack.hpp"
#include "segment/bytes.hpp"

namespace holdup::analysis {

// Names that lie and travel as one text. A large job's window has half a million.
class NameList {
 public:
  std::size_t size() const { return ends_.size(); }
  std::string_view operator[](std::size_t i) const {
    const std::size_t begin = i == 0 ? 0 : ends_[i - 1];
    return std::string_view(text_).substr(begin, ends_[i] - begin);
  }
  void reserve(std::size_t names) { ends_.reserve(names); }
  void push_back(std::string_view name) { ends_.push_back(text_.append(name).size()); }
  // Adds empty names, up to so many in all.
  void pad(std::size_t names) { ends_.resize(std::max(names, size()), text_.size()); }

  template <class Packer>
  void msgpack_pack(Packer& packer) const {
    segment::Writer lengths;
    for (std::uint32_t begin = 0; const std::uint32_t end : ends_) lengths.number(end - std::exchange(begin, end));
    packer.pack_array(2).pack(text_).pack(lengths.view());
  }
  void msgpack_unpack(const msgpack::object& object) {
    const auto [text, lengths] = object.as<std::pair<std::string_view, std::string_view>>();
    text_ = text;
    ends_.clear();
    ends_.reserve(lengths.size());
    std::uint32_t end = 0;
    for (segment::Reader in(lengths); in.left() > 0;) ends_.push_back(end += in.number(text_.size() - end));
  }

 private:
  std::string text_;
  std::vector<std::uint32_t> ends_;
};

}  // namespace holdup::analysis
