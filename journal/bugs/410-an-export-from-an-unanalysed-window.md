# 410: An export from an unanalysed window replayed differently

**Found by** a tester (a model), with `stalls/bundle_from_unanalysed_window_differs`.

**Cause.** A bundle took its horizon from its first window. An unanalysed window has none, though the windows after it look back past it. Only `given_up` windows were allowed for.

**Fix.** Whenever the first window's horizon is narrower than usual, for any reason, the bundle has what the later windows look back at. Pins share the code.

**Test.** `Export.FromAnUnanalysedWindowHasWhatLaterOnesLookBackAt` failed before the fix.
