holdup_module(segment holdup_base)
