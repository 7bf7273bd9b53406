"""Addresses and times as people type them."""

from local_cluster import Cluster


def test_urls_and_dates_mean_what_they_seem_to(cluster: Cluster) -> None:
    first, second = (peer.url for peer in cluster.peers[:2])
    host, _, port = first.rpartition(":")
    cluster.start("synth", "--job=j", "--virtual", "--workers=2", "--rate=500")
    cluster.wait_for_report("j")
    outcomes = {
        "a space after the comma": cluster.run("status", f"--cluster={first}, {second}").returncode == 0,
        "a port past 65535": "is not a URL" in cluster.run("status", f"--cluster={host}:{int(port) + 65536}").stderr,
        "a date with no dashes": cluster.run("reports", "--to=20990101").returncode == 0,
        "a time of day with no colon": "is not a time" in cluster.run("reports", "--from=1723").stderr,
        "nanoseconds": "is not a time" in cluster.run("reports", f"--to={10**18}").stderr,
        "a unit as a word": cluster.run("reports", "--last=5 min").returncode == 0,
        "a unit as an argument": "at most 0.5 s" in cluster.run("objectives", "latency=500", "ms", "for=5s").stdout,
    }
    assert all(outcomes.values()), outcomes
