// Shell completion. The shells' scripts only call back into the program, so they never go out of date.
#include <map>

#include "base/parse.hpp"
#include "cli/cluster.hpp"
#include "cli/terminal.hpp"

namespace holdup::cli::completion_command {
namespace {

const std::map<std::string, std::string> kScripts{
    {"bash", R"sh(_holdup() {
  local line="${COMP_LINE:0:COMP_POINT}" words candidate
  read -ra words <<<"$line"
  [[ $line == *' ' ]] && words+=('')
  COMPREPLY=()
  while IFS= read -r candidate; do
    [[ $candidate == -* && $2 != -* ]] && continue
    [[ $candidate == "$2"* ]] && COMPREPLY+=("$(printf %q "$candidate")")
  done < <("$1" completion bash --after "${words[*]:1:${#words[@]}-2}" 2>/dev/null)
}
complete -o default -F _holdup holdup
)sh"},
    {"zsh", R"sh(#compdef holdup
_holdup() {
  compadd -- ${(f)"$($words[1] completion zsh --after "${words[2,CURRENT-1]}" 2>/dev/null)"} || _files
}
compdef _holdup holdup
)sh"},
    {"fish",
     R"sh(complete -c holdup -a '(holdup completion fish --after (string join " " -- "" (commandline -opc)[2..]) 2>/dev/null)'
)sh"},
};

std::vector<std::string> job_names(const std::vector<std::string_view>& words) {
  ClusterOptions options;
  CLI::App app;
  options.add_to(app);
  app.allow_extras();
  app.parse(std::vector<std::string>(words.rbegin(), words.rend()));
  const Json jobs = Cluster(options).jobs();
  std::vector<std::string> names;
  for (const Json& job : jobs.at("jobs")) names.push_back(job.at("job"));
  std::erase_if(names, [](const std::string& name) { return printable(name) != name; });
  return names;
}

// CLI11 shows an option's fixed choices in its type, as "TEXT:{a,b}".
std::vector<std::string> choices(const CLI::Option& option) {
  const std::string type = option.get_type_name();
  const std::size_t open = type.find('{'), close = type.find('}');
  if (open == type.npos) return {};
  const std::vector<std::string_view> listed = split(std::string_view(type).substr(open + 1, close - open - 1), ',');
  return {listed.begin(), listed.end()};
}

// What may follow `line`. Nothing means that the shell should offer files.
std::vector<std::string> candidates(const CLI::App& program, const std::string& line) {
  std::vector<std::string_view> words = split(line, ' ');
  std::erase(words, "");
  std::vector<std::string> found;
  if (words.empty()) {
    for (const Command* command : Command::all()) found.emplace_back(command->name);
    return found;
  }
  if (words.back() == "--job") return job_names(words);
  const CLI::App& command = *program.get_subcommand(std::string(words.front()));
  const CLI::Option* last =
      words.back().starts_with("--") ? command.get_option_no_throw(std::string(words.back())) : nullptr;
  if (last != nullptr && last->get_expected_max() > 0) return choices(*last);
  for (const CLI::Option* option : command.get_options()) {
    if (option->get_group().empty()) continue;  // hidden
    if (option->get_positional() && words.size() == 1) std::ranges::move(choices(*option), std::back_inserter(found));
    for (const std::string& name : option->get_lnames()) found.push_back("--" + name);
  }
  return found;
}

Command::Action setup(CLI::App& app) {
  const auto shell = std::make_shared<std::string>();
  const auto line = std::make_shared<std::string>();
  app.add_option("SHELL", *shell, "The shell")->required()->check(CLI::IsMember(kScripts));
  const CLI::Option* after = app.add_option("--after", *line, "List what may follow these words")->group("");
  app.footer(R"(Examples:
  source <(holdup completion bash)    # in ~/.bashrc
  source <(holdup completion zsh)     # in ~/.zshrc, after compinit
  holdup completion fish | source     # in config.fish)");
  return [&app, shell, line, after] {
    if (after->count() == 0) {
      print(kScripts.at(*shell));
    } else {
      for (const std::string& candidate : candidates(*app.get_parent(), *line)) print(candidate + '\n');
    }
    return 0;
  };
}

const Command command("completion", "Print a script that completes commands, options and jobs in a shell", setup);

}  // namespace
}  // namespace holdup::cli::completion_command
