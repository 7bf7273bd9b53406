"""The table's rows. A new one needs only an entry here, and perhaps a subclass of Incident or Upset."""

from dataclasses import dataclass, replace

import incidents
import upsets
from testbed import Setup

THREE = Setup(options=["--segment-bytes=600MB", "--incident-bytes=0"])
ZONED = replace(THREE, peers=6, zones="abcabc")
FIVE = Setup(peers=5, options=[*THREE.options, "--tolerate=2"])


@dataclass(frozen=True)
class Row:
    about: str
    incident: type[incidents.Incident] = incidents.Straggler
    upset: type[upsets.Upset] = upsets.Upset
    goal_s: float = 3
    setup: Setup = THREE
    watch_s: float = 11  # from the onset; the answer must stay right until then


def under_load(what: str, upset: type[upsets.Upset], peers: int) -> Row:
    setup = Setup(peers=peers, options=["--segment-bytes=4GB", "--incident-bytes=0"])
    return Row(
        f"a peer of {peers} is {what} at 70% load", incidents.StragglerInALargeJob, upset, setup=setup, watch_s=7
    )


ROWS = {
    "plain": Row("nothing else", goal_s=2),
    "finishing": Row("a process finishes", incidents.StragglerAsAProcessFinishes),
    "finished": Row("a process finished earlier", incidents.StragglerAfterAProcessFinished),
    "elastic": Row("the job is elastic, with no coordinator", incidents.ElasticStraggler),
    "frozen": Row("the culprit is frozen", incidents.Freeze),
    "killed": Row("the culprit is killed", incidents.Kill),
    "stalling": Row("another worker's telemetry stops for 5 s", incidents.StragglerAsTelemetryStalls),
    "late": Row("another worker's telemetry is always 5 s late", incidents.StragglerBesideLateTelemetry),
    "peer-killed": under_load("killed", upsets.PeerKilled, 3),
    "peer-paused": under_load("paused", upsets.PeerPaused, 3),
    "peer-slow": under_load("ten times slower", upsets.PeerSlowed, 3),
    "peer-killed-of-six": under_load("killed", upsets.PeerKilled, 6),
    "peer-paused-of-six": under_load("paused", upsets.PeerPaused, 6),
    "peer-slow-of-six": under_load("ten times slower", upsets.PeerSlowed, 6),
    "zone-lost": Row("a zone of three is lost", upset=upsets.ZoneLost, setup=ZONED),
    "two-of-five": Row("two peers of five are lost", upset=upsets.TwoPeersLost, setup=FIVE),
    "two-of-six": Row("two peers of six are lost", upset=upsets.TwoPeersLost, setup=replace(FIVE, peers=6)),
}
