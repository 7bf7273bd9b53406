#include "analysis/draft.hpp"

#include "segment/vectors.hpp"

namespace holdup::analysis {

void Draft::fill(const segment::EventColumns& events, const segment::State& opening, std::size_t workers) {
  fields = events.fields;
  opens_busy = opening.activity == segment::Activity::run;
  const std::uint32_t first = opens_busy ? 2 : 1;  // that an event of this slice begins
  const Tag opening_wait = opening.activity == segment::Activity::lost ? Tag::gap : Tag::idle;
  sequence.fill(events, opens_busy ? Tag::run : opening_wait, first - 1, workers);

  const std::size_t count = first + sequence.size(Sequence::stretches);
  begins = begins_.take(count + 1);
  tickets = tickets_.take(count + 1);
  ops = ops_.take(count);
  records = records_.take(count);
  for (std::size_t stretch = 0; stretch < first; ++stretch) {
    begins[stretch] = 0;
    tickets[stretch] = ticket_of(stretch == 0 ? Tag::idle : Tag::run);
    ops[stretch] = opening.op;
    records[stretch] = opening.value;
  }
  sequence.pick(Sequence::stretches, sequence.offsets, begins.subspan(first));
  sequence.pick(Sequence::stretches, sequence.tickets, tickets.subspan(first));
  begins.back() = kSliceEnd;
  tickets.back() = ticket_of(Tag::nothing);
  fetch_fields(first);

  const Picked counts = pick(Sequence::counts);
  for (std::size_t i = 0; i < counts.tickets.size(); ++i) {
    std::uint64_t& sum = records[counts.stretches[i]];
    sum = bounded(sum) + bounded(fields.values[place_of(counts.tickets[i])]);
  }
}

void Draft::fetch_fields(std::size_t first) {
  const std::size_t count = size();
  const segment::Fields from = fields;
  const Ticket* const sources = tickets.data();
  std::uint64_t* const values = records.data();
  std::uint32_t* const labels = spare[0].take(count).data();
  labels[first - 1] = ops[first - 1];
#pragma GCC unroll 4
  for (std::size_t stretch = first; stretch < count; ++stretch) {
    const std::size_t place = place_of(sources[stretch]);
    labels[stretch] = from.labels[place];
    values[stretch] = from.values[place];
  }
  // A run that a receive begins has the wait's operator, and no records yet.
  segment::with_best_instructions([=, operators = ops.data()] {
    HOLDUP_INDEPENDENT_TURNS
    for (std::size_t stretch = first; stretch < count; ++stretch) {
      const bool woken = tag_of(sources[stretch]) == Tag::receive;
      const OpId own = labels[stretch], earlier = labels[stretch - 1];
      operators[stretch] = woken ? earlier : own;
      values[stretch] = woken ? 0 : values[stretch];
    }
  });
}

Draft::Picked Draft::pick(Sequence::Set set) {
  const auto of = [&](std::span<const std::uint32_t> column, Room<>& room) {
    return sequence.pick(set, column, room.take(sequence.size(set)));
  };
  return {of(sequence.tickets, spare[0]), of(sequence.offsets, spare[1]), of(sequence.numbers, spare[2])};
}

}  // namespace holdup::analysis
