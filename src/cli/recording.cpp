#include "cli/recording.hpp"

#include <fmt/core.h>

#include <filesystem>
#include <iostream>

#include "base/error.hpp"
#include "cli/progress.hpp"
#include "cli/terminal.hpp"
#include "imports/import.hpp"
#include "traces/bundle.hpp"
#include "traces/foreign_formats.hpp"
#include "traces/jsonl_reader.hpp"

namespace holdup::cli {

Recording::Recording(const std::string& path, traces::Pool& pool) try : pool_(pool) {
  if (std::error_code none; path != "-" && std::filesystem::is_directory(path, none)) {
    imported_ = imports::import_folder(path, pool);
    return;
  }
  input_.emplace(path);
  if (bundle() == nullptr) imported_ = imports::import_file(*input_, pool);
} catch (const Error& error) {
  throw Error(printable(error.what()));
}

traces::Input* Recording::bundle() {
  return !imported_ && input_->starts_with(traces::kBundleMagic) ? &*input_ : nullptr;
}

void Recording::warn() const {
  if (!imported_) return;
  for (const std::string& warning : imported_->summary.warnings) std::cerr << "holdup: " + printable(warning) + '\n';
}

traces::Trace Recording::read_trace() {
  if (imported_) return imported_->trace();
  const std::string_view format = traces::foreign_format(input_->name(), input_->peek(traces::kFormatHeadBytes));
  try {
    Progress progress;
    return traces::read_jsonl(*input_, pool_, [&] { progress.show("reading", input_->fraction_read()); });
  } catch (const Error& error) {
    if (format.empty()) throw Error(printable(error.what()));  // it may quote the file
    throw Error(
        printable(fmt::format("{} looks like {}. holdup reads its own traces and bundles, Spark event logs and "
                              "PyTorch profiler traces: see docs/reference/traces.md",
                              input_->name(), format)));
  }
}

}  // namespace holdup::cli
