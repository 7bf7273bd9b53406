// In MessagePack a FlatMap is like any map.
#pragma once

#include <span>

#include "analysis/flat_map.hpp"
#include "base/pack.hpp"

template <class Key, class Value>
struct msgpack::adaptor::pack<holdup::analysis::FlatMap<Key, Value>> {
  template <class Packer>
  Packer& operator()(Packer& packer, const holdup::analysis::FlatMap<Key, Value>& map) const {
    packer.pack_map(map.size());
    for (const auto& [key, value] : map) packer.pack(key).pack(value);
    return packer;
  }
};

template <class Key, class Value>
struct msgpack::adaptor::convert<holdup::analysis::FlatMap<Key, Value>> {
  const msgpack::object& operator()(const msgpack::object& packed, holdup::analysis::FlatMap<Key, Value>& map) const {
    if (packed.type != msgpack::type::MAP) throw msgpack::type_error();
    map.clear();
    map.reserve(packed.via.map.size);
    for (const msgpack::object_kv& entry : std::span(packed.via.map.ptr, packed.via.map.size)) {
      const auto key = entry.key.as<Key>();
      if (!map.empty() && key <= map.rbegin()->first) throw msgpack::type_error();
      entry.val.convert(map.emplace_hint(map.end(), key, Value())->second);
    }
    return packed;
  }
};
