# 125, 126 and 127: a hang-up, a firewall, and addresses that HTTPS could not reach

**Found by** the tester who followed up leads (125, known as bug 45), and the model that read holdup against the software that it uses (126, 127).

**125.** SIGHUP ended a peer with no log line. The kernel sends it to a process group that is orphaned while one of its processes is paused. A peer has nothing to reload, so it ignores the signal.
Test: `test_a_peer_outlives_a_hang_up`.

**126.** The manual opened the HTTPS port to readers only, but peers copy pins through it. The table of ports now says so.
`status` names a port that cannot be reached. Tests: the scenario `behind_the_documented_firewall`, which reads its rules from that table, and `Pinner.NamesAPortThatItCannotReach`.

**127.** No command or peer could reach the HTTPS port at an IPv6 address, or at a host with an underscore. cpp-httplib 0.11.4 parses only IPv6 addresses without letters, and always sends the host as
the TLS server name, where GnuTLS accepts only a proper DNS name. The URL is now parsed here, and the name is left out for such hosts. The library has no option for that, so a callback clears it as the handshake starts.
Its check of an IP address against the certificate reads an uninitialised variable, so OpenSSL now checks those too; that lead has no test of its own, as it depends on what is on the stack.
Test: `test_peers_work_at_any_address_that_they_accept`.

**Cost.** Closing a terminal no longer stops a peer that was started in it by hand.
