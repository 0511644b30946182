"""Trials of the slowest saves: see `bench/trial.py`. `site.py`, `load.py` and `tools.py` are what they share."""
