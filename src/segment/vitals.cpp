#include "segment/vitals.hpp"

#include <algorithm>

#include "segment/bytes.hpp"
#include "segment/names.hpp"

namespace holdup::segment {

void Vitals::add(const Vitals& later) {
  for (const auto& [name, member, is_level] : kSigns) {
    if (!(later.*member)) continue;
    const std::int64_t earlier = is_level ? 0 : (this->*member).value_or(0);
    this->*member = std::min(earlier + *(later.*member), kMaxSign);
  }
  if (!later.frame.empty()) frame = later.frame;
  samples.add(later.samples);
  for (const PlannedMark& mark : later.planned) add_mark(planned, mark);
  if (later.transfers.empty()) return;
  transfers.insert(transfers.end(), later.transfers.begin(), later.transfers.end());
  keep_worst(transfers);
}

Vitals one_sign(std::uint32_t number, std::uint64_t value) {
  Vitals vitals;
  if (number < kSigns.size()) vitals.*kSigns[number].member = std::min<std::uint64_t>(value, kMaxSign);
  return vitals;
}

void write_vitals(Writer& out, const Vitals& vitals) {
  out.text(vitals.frame);
  std::uint64_t available = 0;
  for (std::size_t i = 0; i < kSigns.size(); ++i)
    available |= std::uint64_t{(vitals.*kSigns[i].member).has_value()} << i;
  out.number(available);
  for (const SignField& field : kSigns) {
    if (const Sign& sign = vitals.*field.member) out.number(*sign);
  }
}

Vitals read_vitals(Reader& in) {
  Vitals vitals;
  vitals.frame = read_name(in);
  for (std::uint64_t available = in.number(); available != 0; available &= available - 1) {
    const std::size_t number = std::countr_zero(available);
    const std::uint64_t value = in.number(kMaxSign);
    if (number < kSigns.size()) vitals.*kSigns[number].member = value;
  }
  return vitals;
}

}  // namespace holdup::segment
