#pragma once

#include <algorithm>
#include <stdexcept>
#include <vector>

namespace holdup {

// A map in one sorted array, for keys that mostly come in order. Adding one invalidates iterators and references.
template <class Key, class Value>
class FlatMap {
 public:
  using Item = std::pair<Key, Value>;

  auto begin() const { return items_.begin(); }
  auto end() const { return items_.end(); }
  std::size_t size() const { return items_.size(); }
  bool empty() const { return items_.empty(); }
  void reserve(std::size_t size) { items_.reserve(size); }

  auto find(const Key& key) const {
    const auto found = std::ranges::lower_bound(items_, key, {}, &Item::first);
    return found != end() && found->first == key ? found : end();
  }
  bool contains(const Key& key) const { return find(key) != end(); }
  const Value& at(const Key& key) const {
    const auto found = find(key);
    return found != end() ? found->second : throw std::out_of_range("FlatMap::at");
  }

  // It takes constant time for a key past all others, and linear time for any other that is new.
  Value& operator[](const Key& key) {
    if (items_.empty() || items_.back().first < key) return items_.emplace_back(key, Value{}).second;
    const auto place = std::ranges::lower_bound(items_, key, {}, &Item::first);
    return (place->first == key ? place : items_.emplace(place, key, Value{}))->second;
  }
  template <class Matches>
  void erase_if(Matches matches) {
    std::erase_if(items_, matches);
  }
  // The two must have no key in common.
  void merge(const FlatMap& other) {
    const auto added = items_.insert(end(), other.begin(), other.end());
    std::ranges::inplace_merge(items_, added, {}, &Item::first);
  }

 private:
  std::vector<Item> items_;
};

}  // namespace holdup
