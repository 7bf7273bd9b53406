"""scripts/simulate-mutants takes too long for CI, so nothing else says when a change leaves a mutant behind."""

import runpy

from local_cluster import ROOT


def test_each_mutant_changes_one_place_in_its_source() -> None:
    mutants = runpy.run_path(str(ROOT / "scripts/simulate-mutants"))["MUTANTS"]
    places = {mutant: (ROOT / "src" / mutant.source).read_text().count(mutant.text) for mutant in mutants}
    stale = [f"src/{mutant.source} has {count} of {mutant.text!r}" for mutant, count in places.items() if count != 1]
    assert mutants and not stale, "\n".join(["mend these in scripts/simulate-mutants:", *stale])
