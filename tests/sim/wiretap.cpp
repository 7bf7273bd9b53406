#include "sim/wiretap.hpp"

#include <fmt/format.h>

#include "segment/envelope.hpp"
#include "wire/rpc.hpp"
#include "wire/source_protocol.hpp"

namespace holdup::sim {
namespace {

const char* name_of(wire::Statement::Kind kind) {
  return std::array{"hello", "watermark", "goodbye"}.at(static_cast<std::size_t>(kind));
}

}  // namespace

Wiretap::Wiretap(Stage& stage, Loop& loop, History& history, History::Process& process)
    : stage_(stage), history_(history), process_(process), network_(stage.fabric, loop, process.address) {}

void Wiretap::call(const wire::Address& to, wire::Frame request, Nanos timeout, Respond respond) {
  if (request.type == wire::Hello::kType) respond = watch_hello(request, std::move(respond));
  if (request.type == wire::Put::kType) respond = watch_put(to, request, std::move(respond));
  network_.call(to, std::move(request), timeout, std::move(respond));
}

Wiretap::Respond Wiretap::watch_hello(const wire::Frame& request, Respond respond) {
  const auto statement = unpack<wire::Statement>(segment::contents_of(request.blobs.at(0).view()));
  History::Word& word = note(statement, statement.deadline);
  return [this, &word, respond = std::move(respond)](wire::Frame frame) {
    const auto reply = wire::outcome_of<wire::Hello::Reply>(frame);
    if (reply && reply->status == wire::HelloStatus::filed) note_filed(word, reply->window);
    respond(std::move(frame));
  };
}

Wiretap::Respond Wiretap::watch_put(const wire::Address& to, const wire::Frame& request, Respond respond) {
  std::map<std::size_t, Watermark*> carried;  // by position
  for (std::size_t i = 0; i < request.blobs.size(); ++i) {
    const Blob& blob = request.blobs[i];
    const segment::Header header = segment::peek(blob.view());
    if (segment::is_envelope(header.key)) {
      Watermark& watermark = *(carried[i] = &watermarks_[{header.slice, header.key}]);
      if (watermark.word == nullptr)
        watermark.word = &note(unpack<wire::Statement>(segment::contents_of(blob.view())), window_of(header.slice));
      continue;
    }
    if (!registered_) throw Violation("promise 3: a segment was sent before any hello was acknowledged");
    const auto recorded = history_.segments.find({header.slice, header.key});
    if (recorded == history_.segments.end()) throw Violation("promise 1: a segment was made up");
    recorded->second.sent = blob;
  }
  if (carried.empty()) return respond;
  return [this, to, carried, respond = std::move(respond)](wire::Frame frame) {
    const auto reply = wire::outcome_of<wire::Put::Reply>(frame);
    for (const auto& [i, watermark] : carried) {
      if (!reply || reply->statuses.at(i) != wire::PutStatus::stored) continue;
      if (watermark->holders.insert(to).second &&
          std::ssize(watermark->holders) == stage_.quorums.lower_bound(watermark->word->to)->second)
        note_filed(*watermark->word, watermark->word->to);
    }
    respond(std::move(frame));
  };
}

History::Word& Wiretap::note(const wire::Statement& statement, WindowId last) {
  process_.sources.insert(statement.source);
  History::Word& word = process_.words.emplace_back(statement.kind, statement.window, last);
  word.sent = stage_.world.now();
  for (const wire::Life& life : statement.lives) word.workers.insert(life.worker);
  if (statement.kind != wire::Statement::Kind::watermark) {
    stage_.tell("  {} sends a {} as source {:x}, from window {}, lacking from {}", process_.address, name_of(word.kind),
                statement.source, Stage::since_start(word.from), Stage::since_start(statement.unacknowledged_from));
  }
  return word;
}

void Wiretap::note_filed(History::Word& word, WindowId window) {
  registered_ = true;
  word.filed = window;
  word.filed_at = stage_.world.now();
  stage_.tell("  {}'s {} of workers {} is filed under {}", process_.address, name_of(word.kind),
              fmt::join(word.workers, " "), Stage::since_start(window));
}

}  // namespace holdup::sim
