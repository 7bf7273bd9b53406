from scratch import tmp_path  # noqa: F401 (a fixture)
