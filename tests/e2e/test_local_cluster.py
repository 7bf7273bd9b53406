"""The harness that the other tests rely on."""

import subprocess
import sys
from pathlib import Path

from local_cluster import PORTS_PER_PEER, kill_group

TAKE_PORTS = f"""
import local_cluster, sys
firsts = [local_cluster.free_ports({3 * PORTS_PER_PEER}) for _ in range(30)]
print(*(first + n for first in firsts for n in range({3 * PORTS_PER_PEER})), flush=True)
sys.stdin.read()
"""


def test_tests_that_run_side_by_side_never_get_the_same_port() -> None:
    command = [sys.executable, "-c", TAKE_PORTS]
    pipe = subprocess.PIPE
    takers = [subprocess.Popen(command, cwd=Path(__file__).parent, stdin=pipe, stdout=pipe) for _ in range(4)]
    ports = [port for taker in takers if taker.stdout for port in taker.stdout.readline().split()]
    for taker in takers:
        taker.communicate()
    assert len(set(ports)) == 4 * 30 * 3 * PORTS_PER_PEER


def test_a_group_that_has_taken_an_ended_leaders_id_is_not_killed() -> None:
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, start_new_session=True) as heir:
        ended = subprocess.Popen(["true"], start_new_session=True)
        ended.wait()
        ended.pid = heir.pid
        kill_group(ended)
    assert heir.returncode == 0
