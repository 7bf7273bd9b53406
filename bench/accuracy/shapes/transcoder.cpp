// A live video transcoder. A reader deals chunks to the encoders in turn, and a writer takes the results strictly in
// order, so one late chunk holds back many finished ones. Scenes make chunks easy or hard for seconds at a time, and
// the reader blocks when the writer's reorder buffer is full.
#include "../shapes.hpp"

namespace holdup::accuracy {
namespace {

constexpr Nanos kRound = 120 * kMillisecond;  // between the chunks of one encoder
constexpr std::uint32_t kReorderRounds = 4;
constexpr double kReaderBusy = 0.2, kEncoderBusy = 0.55, kWriterBusy = 0.35;
constexpr double kChunkBlocks = 3000;

Nanos captured(std::uint32_t chunk, WorkerId encoders) { return chunk * kRound / encoders; }

double scene_difficulty(Nanos time) {
  constexpr double kScenes[] = {1.0, 0.7, 1.3, 0.9, 1.2, 0.8, 1.1};
  return kScenes[time / (1900 * kMillisecond) % std::size(kScenes)];
}

Task<> deal_chunks(Worker& reader, WorkerId encoders, WorkerId writer) {
  for (std::uint32_t chunk = 0;; ++chunk) {
    co_await idle_until(reader, Op::source, captured(chunk, encoders));
    co_await reader.run(Op::source, 1, kReaderBusy * kRound / encoders);
    if (chunk >= kReorderRounds * encoders) co_await reader.await_grant(Op::source, writer);
    reader.send(chunk % encoders, 0, chunk);
  }
}

Task<> encode_chunks(Worker& worker, WorkerId encoders, WorkerId writer) {
  const Filter any;
  for (;;) {
    const std::uint32_t chunk = (co_await worker.take(Op::work, any))->tag;
    const double load = worker.key_share(worker.id()) * worker.random().jitter(0.1);
    const double cost = kEncoderBusy * kRound * load * scene_difficulty(captured(chunk, encoders));
    co_await worker.run(Op::work, static_cast<std::uint32_t>(kChunkBlocks * load), cost, 0.12);
    worker.send(writer, 0, chunk);
  }
}

Task<> write_in_order(Worker& writer, WorkerId encoders, WorkerId reader) {
  for (std::uint32_t chunk = 0;; ++chunk) {
    co_await gather(writer, 1, chunk, 0);
    co_await writer.run(Op::merge, 1, kWriterBusy * kRound / encoders);
    writer.grant(reader);
    writer.output(captured(chunk, encoders));
    writer.complete(writer.now());
  }
}

}  // namespace

Job transcoder(WorkerId size) {
  const WorkerId reader = size, writer = size + 1;
  Job job = alike(size, kRound, [=](Worker& worker) { return encode_chunks(worker, size, writer); });
  job.layout = uneven_hosts(size);
  job.add_apart([=](Worker& worker) { return deal_chunks(worker, size, writer); });
  job.hub = job.add_apart([=](Worker& worker) { return write_in_order(worker, size, reader); });
  job.staged = true;
  return job;
}

}  // namespace holdup::accuracy
