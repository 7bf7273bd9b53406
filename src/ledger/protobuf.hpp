// Small Protocol Buffers messages, written and read by the numbers of their fields.
#pragma once

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <string>
#include <vector>

#include "base/error.hpp"

namespace holdup::ledger {

class ProtoWriter {
 public:
  ProtoWriter& number(int field, std::uint64_t value) {
    protozero::pbf_writer(bytes_).add_uint64(field, value);
    return *this;
  }
  // Also a string or a message.
  ProtoWriter& bytes(int field, std::string_view value) {
    protozero::pbf_writer(bytes_).add_bytes(field, value.data(), value.size());
    return *this;
  }
  operator std::string_view() const { return bytes_; }

 private:
  std::string bytes_;
};

// A field that is absent is zero or empty. It refers to its bytes, and throws Error if they are malformed.
class ProtoReader {
 public:
  explicit ProtoReader(std::string_view bytes = {}) : bytes_(bytes) {}

  std::string_view view() const { return bytes_; }
  std::uint64_t number(int field) const {
    std::uint64_t value = 0;
    visit(field, protozero::pbf_wire_type::varint, [&](protozero::pbf_reader& at) { value = at.get_uint64(); });
    return value;
  }
  std::vector<std::uint64_t> numbers(int field) const {  // that are repeated, and not packed
    std::vector<std::uint64_t> all;
    visit(field, protozero::pbf_wire_type::varint, [&](protozero::pbf_reader& at) { all.push_back(at.get_uint64()); });
    return all;
  }
  std::vector<ProtoReader> list(int field) const {
    std::vector<ProtoReader> all;
    visit(field, protozero::pbf_wire_type::length_delimited, [&](protozero::pbf_reader& at) {
      const protozero::data_view value = at.get_view();
      all.emplace_back(std::string_view(value.data(), value.size()));
    });
    return all;
  }
  ProtoReader operator[](int field) const {
    const std::vector<ProtoReader> all = list(field);
    return all.empty() ? ProtoReader() : all.back();
  }

 private:
  template <class Take>
  void visit(int field, protozero::pbf_wire_type type, Take take) const try {
    for (protozero::pbf_reader reader(bytes_.data(), bytes_.size()); reader.next(field, type);) take(reader);
  } catch (const protozero::exception& error) {
    throw Error(std::string("malformed protocol buffer: ") + error.what());
  }

  std::string_view bytes_;
};

}  // namespace holdup::ledger
