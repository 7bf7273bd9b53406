holdup_test(synth holdup_synth THREADED)
