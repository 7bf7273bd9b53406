// The real job's network: one TCP connection for each pair of neighbours.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/descriptor.hpp"
#include "base/units.hpp"

namespace holdup::synth {

// A card payment.
struct Record {
  std::uint32_t card = 0, merchant = 0;
  std::uint64_t features = 0;
};

inline constexpr std::size_t kFrameRecords = 32;
inline constexpr std::uint8_t kExchanges = 3;

struct Frame {
  enum class Kind : std::uint8_t {
    data,
    last_data,  // of its epoch on this link, and so the watermark
    credit,
    finished,  // nothing follows, and the job goes on
    stopped,   // nothing follows, and the job must stop
  };
  struct Header {
    std::uint32_t epoch = 0;
    std::uint16_t records = 0;
    Kind kind = Kind::data;
    std::uint8_t exchange = 0;
  };

  Header header;
  std::vector<Record> records;
};

// One worker's connections. Not thread-safe.
class Links {
 public:
  using Receiver = std::function<void(WorkerId from, Frame frame)>;

  // By worker, and empty where there is no connection.
  explicit Links(std::vector<Descriptor> sockets);

  // Credits keep the socket from filling. A broken connection shows in `lost`.
  void send(WorkerId to, Frame frame);
  // Waits up to `patience` for input, and hands over every whole frame. Throws Error if one is malformed.
  void poll(Nanos patience, const Receiver& receiver);
  // The first worker whose connection ended with no goodbye.
  std::optional<WorkerId> lost() const { return lost_; }
  // Says goodbye with a frame of this kind, and waits a little for the others, so that none of them loses input.
  void close(Frame::Kind farewell);

 private:
  struct Link {
    Descriptor socket;
    std::string unparsed;
    bool said_goodbye = false;
  };

  void read(WorkerId from, const Receiver& receiver);

  std::vector<Link> links_;
  std::size_t open_ = 0;
  std::optional<WorkerId> lost_;
  Descriptor epoll_;
};

}  // namespace holdup::synth
