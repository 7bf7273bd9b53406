// Answers a split slice's surveys, look-ups and audits by asking the holders of its parts.
//
// Invariant: it waits for other peers outside the Answerer's queue, and a job's next window never waits here for
// memory. A part's answer waits for no Canvasser, so peers cannot hold each other up in a circle.
#pragma once

#include "analysis/canvass.hpp"
#include "holder/layout.hpp"
#include "holder/slice_cache.hpp"

namespace holdup::holder {

class Canvasser {
 public:
  // `answer_here` puts a question to this peer's own Answerer.
  using AnswerHere = std::function<wire::Task<cluster::Ask::Reply>(cluster::Ask)>;
  Canvasser(cluster::Context& context, SliceCache& cache, AnswerHere answer_here)
      : context_(context), cache_(cache), answer_here_(std::move(answer_here)) {}

  // As from a Canvass, which can answer the question. Throws Error if some part cannot be had.
  wire::Task<std::optional<std::string>> answer(const cluster::Ask& request, std::shared_ptr<const Layout> layout);

 private:
  wire::Task<std::optional<std::string>> canvass(const cluster::Ask& request, std::shared_ptr<const Layout> layout);
  wire::Task<std::vector<std::string>> ask_parts(const cluster::Ask& request, const Layout& layout,
                                                 const analysis::Canvass& canvass);
  // If the peer fails or turns slow, this one fetches the part and answers for it.
  wire::Task<wire::Outcome<cluster::Ask::Reply>> ask_part(wire::Address peer, cluster::Ask request);

  cluster::Context& context_;
  SliceCache& cache_;
  AnswerHere answer_here_;
  // Of the slices being canvassed. It is shared with the calls under way, which the router cancels after this is gone.
  std::shared_ptr<std::size_t> segments_ = std::make_shared<std::size_t>();
};

}  // namespace holdup::holder
