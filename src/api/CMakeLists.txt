holdup_module(api holdup_store holdup_traces)
