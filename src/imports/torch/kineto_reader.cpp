#include "imports/torch/kineto_reader.hpp"

#include <fmt/core.h>

#include <charconv>
#include <cmath>

#include "base/error.hpp"
#include "imports/json_value.hpp"
#include "imports/torch/activities.hpp"
#include "imports/torch/chrome_json.hpp"
#include "segment/names.hpp"
#include "traces/foreign_formats.hpp"
#include "traces/trace.hpp"

namespace holdup::imports::torch {
namespace {

constexpr Nanos kLongestProfile = 24 * (3600 * kSecond), kLatestStamp = 4'000'000'000 * kSecond;

// Without case and punctuation, as each library and version spells the same call in its own way.
std::string letters_of(std::string_view name) {
  std::string letters;
  for (const unsigned char byte : name) {
    if (std::isalpha(byte) != 0) letters += static_cast<char>(std::tolower(byte));
  }
  return letters;
}

Call call_named(std::string_view text, Span span) {
  using enum Call::Kind;
  static constexpr std::tuple<std::string_view, std::string_view, Call::Kind> kCalls[]{
      {"allreduce", "all_reduce", collective},
      {"allgather", "all_gather", collective},
      {"reducescatter", "reduce_scatter", collective},
      {"alltoall", "all_to_all", collective},
      {"barrier", "barrier", collective},
      {"broadcast", "broadcast", rooted},
      {"reduce", "reduce", rooted},
      {"gather", "gather", rooted},
      {"scatter", "scatter", rooted},
      {"sendrecv", "send and recv", exchange},
      {"coalesced", "send and recv", exchange},
      {"send", "send", send},
      {"recv", "recv", recv}};
  const std::string letters = letters_of(text);
  for (const auto& [part, name, kind] : kCalls) {
    if (letters.find(part) != letters.npos) return {span, kind, name};
  }
  return {span, collective, "collective"};
}

std::optional<Phase> phase_of(std::string_view name, bool is_annotation) {
  if (name.starts_with("autograd::engine")) return Phase::backward;
  if (name.starts_with("Optimizer.")) return Phase::optimizer;
  if (name.ends_with("DataParallel.forward")) return Phase::forward;
  if (name.starts_with("enumerate(DataLoader)") || (is_annotation && letters_of(name).find("dataload") != name.npos))
    return Phase::loader;
  return std::nullopt;
}

// Older versions give whole microseconds since the epoch, which a double would round once they are nanoseconds.
std::optional<Nanos> from_microseconds(const JsonValue& value, Nanos most) {
  const double number = value.as<double>().value_or(-1);
  if (number < 0 || number * kMicrosecond > static_cast<double>(most)) return std::nullopt;
  return static_cast<Nanos>(number) * kMicrosecond + std::llround((number - std::floor(number)) * kMicrosecond);
}

class KinetoReader {
 public:
  Profile read(Decompressor& bytes) {
    const std::string& path = profile_.path = bytes.name();
    std::string rest = split_chrome_trace(bytes, [&](std::string& text) { add(parse(text)); });
    const JsonValue metadata = parse(rest);
    if (extent_.length() <= 0) {
      throw Error(fmt::format("{} is {} with no operators or kernels of PyTorch's", path,
                              metadata["schemaVersion"] ? traces::kKinetoTrace : traces::kChromeTrace));
    }
    if (!metadata) throw Error(path + " is damaged: what surrounds its events is not JSON");
    if (extent_.length() > kLongestProfile) throw Error(path + " is damaged: its events are more than a day apart");
    if (asks_nccl_ && activities_.kernels.empty() && activities_.device_calls.empty()) {
      throw Error(path + " has NCCL calls but no GPU kernels, so it does not show who waited; " +
                  "profile with ProfilerActivity.CUDA too");
    }
    make_timeline(std::move(activities_), extent_, profile_);
    describe(metadata);
    return std::move(profile_);
  }

 private:
  JsonValue parse(std::string& text) {
    if (const JsonValue value = parse_json(parser_, text)) return value;
    mend_json(text);
    return parse_json(parser_, text);
  }

  void add(const JsonValue& event) {
    profile_.malformed_events += event ? 0 : 1;
    if (event["ph"].text() != "X") return;
    const std::optional<Nanos> start = from_microseconds(event["ts"], kLatestStamp),
                               length = from_microseconds(event["dur"], kLongestProfile);
    if (!start || !length) return;
    const Span span{*start, *start + *length};
    const std::string_view category = event["cat"].text(), name = event["name"].text();
    const auto is = [&](auto... names) { return ((category == names) || ...); };
    if (is("cpu_op", "user_annotation", "Operator")) {
      add_operator(event, name, span, is("user_annotation"));
    } else if (is("kernel", "gpu_memcpy", "gpu_memset", "Kernel", "Memcpy", "Memset")) {
      if (span.from == 0) return;  // CUPTI could not time it
      add_kernel(event, name, span);
    } else if (is("cuda_runtime", "cuda_driver", "Runtime")) {
      activities_.launches.push_back({event["args"]["correlation"].amount(INT64_MAX), span.from});
    } else if (const std::optional<Step> step = step_of(name, span); step && is("gpu_user_annotation")) {
      activities_.device_steps.push_back(*step);
    } else {
      return;
    }
    extent_ = {std::min(extent_.from, span.from), std::max(extent_.to, span.to)};
  }

  static int number_in(std::string_view text) {
    int number = kUnknown;
    std::from_chars(text.begin(), text.end(), number);
    return std::max(number, kUnknown);
  }

  static std::optional<Step> step_of(std::string_view name, Span span) {
    constexpr std::string_view kMark = "ProfilerStep#";
    return name.starts_with(kMark) ? std::optional(Step{span, number_in(name.substr(kMark.size()))}) : std::nullopt;
  }

  void add_operator(const JsonValue& event, std::string_view name, Span span, bool is_annotation) {
    using enum Activities::Operator::Kind;
    if (profile_.pid == kUnknown) profile_.pid = event["pid"].id();
    if (name.starts_with("gloo:")) {
      activities_.host_calls.emplace_back(call_named(name, span)).lane = event["tid"].id();
      return;
    }
    if (const std::optional<Step> step = step_of(name, span)) activities_.steps.push_back(*step);
    if (name.starts_with("nccl:")) {
      asks_nccl_ = true;
      activities_.requests.push_back(call_named(name, span));
    } else if (name == "c10d::send" || name == "c10d::recv_") {
      // With record_shapes it has its arguments: the tensors, the group, and the peer's rank in that group.
      const std::vector<JsonValue> inputs = event["args"]["Concrete Inputs"].items();
      if (inputs.size() > 2)
        activities_.requests.emplace_back(call_named(name, span)).peer = number_in(inputs[2].text());
    }
    const std::optional<Phase> phase = phase_of(name, is_annotation);
    if (phase) activities_.phases.push_back({span, *phase});
    const bool is_work = name.starts_with("aten::") || phase == Phase::backward || phase == Phase::loader;
    activities_.operators.push_back({span, is_work ? computes : name.starts_with("c10d::") ? launches : scope});
  }

  void add_kernel(const JsonValue& event, std::string_view name, Span span) {
    const JsonValue arguments = event["args"];
    const std::int64_t launch = arguments["correlation"].amount(INT64_MAX);
    const std::string_view function = name.substr(0, name.find('('));
    const auto has = [&](std::string_view part) { return function.find(part) != function.npos; };
    if (!(has("nccl") || has("rccl") || has("msccl")) || !(has("Kernel") || has("kernel")))
      return activities_.kernels.push_back({span, launch});
    const std::string_view told = arguments["Collective name"].text(), group = arguments["Process Group Name"].text();
    Call call = call_named(told.empty() ? function : told, span);
    call.lane = arguments["stream"].id();
    if (!call.is_collective()) call.peer = arguments[call.kind == Call::Kind::send ? "Dst Rank" : "Src Rank"].id();
    if (!group.empty()) call.group = group_named(group);
    activities_.device_calls.emplace_back(call, launch);
  }

  int group_named(std::string_view name) {
    const auto [found, is_new] = group_numbers_.try_emplace(std::string(name), profile_.groups.size());
    if (is_new) profile_.groups.push_back({found->first});
    return found->second;
  }

  void describe(const JsonValue& metadata) {
    const JsonValue job = metadata["distributedInfo"];
    profile_.rank = job["rank"].id();
    profile_.world_size = job["world_size"].id();
    profile_.host = segment::clean_name(metadata["host_name"].text());
    for (const JsonValue& group : job["pg_config"].items()) {
      std::vector<int> ranks;
      for (const JsonValue& rank : group["ranks"].items()) ranks.push_back(rank.id());
      if (std::ssize(ranks) == profile_.world_size) ranks.clear();
      if (ranks.empty() || std::ranges::count(ranks, profile_.rank) > 0)
        profile_.groups[group_named(group["pg_name"].text())].ranks = std::move(ranks);
    }
    // Gloo's peer is a rank in a group that it does not name.
    const bool has_subgroups =
        std::ranges::any_of(profile_.groups, [](const ProcessGroup& group) { return !group.ranks.empty(); });
    Nanos base = metadata["baseTimeNanoseconds"].amount(kLatestStamp);
    if (extent_.from >= base) base = 0;  // a few versions give both a base and whole times
    if (base + extent_.from < traces::kEarliestTime) base = traces::kEarliestTime;
    const auto move = [&](Span& span) { span = {span.from + base, span.to + base}; };
    if (base > kLatestStamp - extent_.to) throw Error(profile_.path + " is damaged: its times are out of range");
    move(profile_.whole);
    std::ranges::for_each(profile_.steps, move);
    std::ranges::for_each(profile_.phases, move);
    std::ranges::for_each(profile_.device_idle, move);
    for (Call& call : profile_.calls) {
      move(call);
      move(call.idle);
      if (has_subgroups && !profile_.on_device) call.peer = kUnknown;
    }
  }

  simdjson::dom::parser parser_;
  Profile profile_;
  Activities activities_;
  Span extent_{kLatestStamp, 0};
  std::map<std::string, int> group_numbers_;
  bool asks_nccl_ = false;
};

}  // namespace

Profile read_kineto(Decompressor& bytes) { return KinetoReader().read(bytes); }

}  // namespace holdup::imports::torch
