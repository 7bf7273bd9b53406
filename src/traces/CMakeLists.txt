holdup_module(traces holdup_analysis)
