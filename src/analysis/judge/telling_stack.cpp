#include "analysis/judge/telling_stack.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kStacksTakenInAWindow = 32, kMostCallTrees = 12;
// Samples: that a culprit's tree and a usual one remember, and that the latter needs to be believed.
constexpr int kCulpritSamples = 48, kUsualSamples = 1024, kLeastUsualSamples = 8;

using Sampled = std::pair<std::string, const SampledStack*>;  // with its call path

// An even spread of the operator's stacks in the chosen workers.
template <class Chosen>
std::vector<Sampled> stacks_in(const Observation& seen, OpId op, Chosen chosen) {
  std::vector<const SampledStack*> all;
  for (const WorkerId id : seen.ids()) {
    if (!chosen(static_cast<int>(id))) continue;
    for (const SampledStack& stack : seen.workers[id].samples.stacks) {
      if (stack.op == op) all.push_back(&stack);
    }
  }
  std::vector<Sampled> taken(std::min(all.size(), kStacksTakenInAWindow));
  for (std::size_t i = 0; i < taken.size(); ++i) {
    const SampledStack* const stack = all[i * all.size() / taken.size()];
    taken[i] = {CallTree::path_of(stack->frames, seen.code), stack};
  }
  return taken;
}

bool is_about_code(const Finding& finding) {
  constexpr std::array kKinds{Trouble::slow_worker, Trouble::skew, Trouble::slow_operator, Trouble::slow_dependency};
  constexpr std::array kMachine{Cause::cpu_contention, Cause::cpu_quota, Cause::memory, Cause::paused,
                                Cause::garbage_collection};
  return std::ranges::count(kKinds, finding.culprit.kind) > 0 && std::ranges::count(kMachine, finding.cause) == 0;
}

bool is_of_stage(const Finding& finding) {
  return !finding.culprit.op.empty() && finding.culprit.kind != Trouble::skew;
}

// A stage that has always been so has no past to differ from.
bool has_always_been_so(const Finding& finding) {
  return is_of_stage(finding) && (finding.culprit.by_design || is_standing(finding));
}

// How many times longer than usual the culprit takes. Where nothing measures that, it is taken as twice.
Ratio times_longer(const Evidence& evidence) {
  const std::int64_t usual = evidence.like > 0 ? evidence.typical : evidence.past;
  const bool measured = usual > 0 && (evidence.in_thousandths() || evidence.measure == "work_percent");
  return measured ? std::clamp(ratio(evidence.value, usual), percent(110), 100 * kOne) : 2 * kOne;
}

const SampledStack& most_telling(std::vector<Sampled> stacks, const CallTree& own, const CallTree& usual,
                                 Ratio longer) {
  for (std::size_t end = CallTree::kFrameBytes;; end += CallTree::kFrameBytes) {
    const auto branch = [&](const Sampled& stack) { return std::string_view(stack.first).substr(0, end); };
    const auto accounts_for = [&](std::string_view taken) {
      const std::string path(taken);
      const auto share = path.size() < end ? &CallTree::share_at : &CallTree::share_under;
      return times((own.*share)(path), longer) - (usual.*share)(path);
    };
    std::set<std::string_view> branches;
    for (const Sampled& stack : stacks) branches.insert(branch(stack));
    const std::string best(*std::ranges::max_element(branches, {}, accounts_for));
    std::erase_if(stacks, [&](const Sampled& stack) { return branch(stack) != best; });
    if (stacks.size() == 1 || best.size() < end) return *stacks.front().second;
  }
}

TellingStack spell_out(const Observation& seen, const SampledStack& stack) {
  TellingStack told{.line = seen.code[stack.frames[stack.own_depth]]};
  auto frame = stack.frames.rbegin();
  if (stack.ends_in_remote) told.remote = seen.code[*frame++].substr(kRemoteFrame.size());
  for (; frame != stack.frames.rend(); ++frame) told.frames.push_back(seen.code[*frame]);
  return told;
}

}  // namespace

std::optional<TellingStack> find_telling_stack(const Case& now, const Finding& finding, CallTree& earlier) {
  const Observation& seen = now.seen;
  if (seen.code.empty() || !is_about_code(finding)) return std::nullopt;
  const auto op = std::ranges::lower_bound(seen.ops, finding.op);
  if (op == seen.ops.end() || *op != finding.op) return std::nullopt;
  const std::vector<Sampled> stacks = stacks_in(seen, op - seen.ops.begin(), [&](int id) {
    const bool is_piece = std::ranges::count(finding.pieces, PieceId(id, kNobody)) > 0;
    return id == finding.witness.first || (!finding.certain && (is_piece || is_of_stage(finding)));
  });
  if (stacks.empty()) return std::nullopt;
  // A run that does not return is where it was last seen.
  if (finding.certain) return spell_out(seen, *stacks.back().second);

  for (const auto& [path, stack] : stacks) earlier.add(path);
  const auto usual = now.before.samples.usual.find(finding.op);
  const bool compares = usual != now.before.samples.usual.end() && usual->second.samples() >= kLeastUsualSamples &&
                        !has_always_been_so(finding);
  const SampledStack& chosen =
      most_telling(stacks, earlier, compares ? usual->second : CallTree(), times_longer(finding.evidence));
  earlier.limit(kCulpritSamples);
  return spell_out(seen, chosen);
}

void learn_stacks(const Case& now, Verdict& verdict) {
  if (now.seen.code.empty()) return;
  std::set<int> suspects;
  std::set<std::string> suspect_stages;
  const auto suspect = [&](const Finding& finding) {
    if (has_always_been_so(finding) || finding.culprit.in_network()) return;
    if (is_of_stage(finding)) return void(suspect_stages.insert(finding.op));
    for (const PieceId& piece : finding.pieces) suspects.insert(piece.first);
  };
  std::ranges::for_each(verdict.findings, suspect);
  for (const Track& track : verdict.next.tracks) {
    if (track.evidence > 0 && !track.names.empty()) suspect(track.finding());
  }

  std::map<OpId, int> counts;
  for (const WorkerFacts& worker : now.seen.workers) {
    for (const SampledStack& stack : worker.samples.stacks) ++counts[stack.op];
  }
  std::vector<std::pair<int, OpId>> commonest;
  commonest.reserve(counts.size());
  for (const auto& [op, count] : counts) commonest.emplace_back(-count, op);
  keep_first(commonest, kMostCallTrees, std::less());

  std::map<std::string, CallTree> earlier = std::exchange(verdict.next.samples.usual, {});
  std::map<std::string, CallTree>& usual = verdict.next.samples.usual;
  for (const auto& [count, op] : commonest) {
    const std::string& name = now.seen.ops[op];
    usual.insert(earlier.extract(name));
    if (suspect_stages.contains(name)) continue;
    CallTree& tree = usual[name];
    for (const auto& [path, stack] : stacks_in(now.seen, op, [&](int id) { return !suspects.contains(id); }))
      tree.add(path);
    tree.limit(kUsualSamples);
  }
  while (usual.size() < kMostCallTrees && !earlier.empty()) {
    usual.insert(
        earlier.extract(std::ranges::max_element(earlier, {}, [](const auto& tree) { return tree.second.samples(); })));
  }
}

}  // namespace holdup::analysis
