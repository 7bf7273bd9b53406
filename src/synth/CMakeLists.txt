holdup_module(synth holdup_client)
