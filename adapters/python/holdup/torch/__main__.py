"""Usage: torchrun ... -m holdup.torch {SCRIPT | -m MODULE} [ARGUMENT...]"""

import sys

from holdup.torch import _adapter, _script

if __name__ == "__main__":
    if not (script := _script.parse(sys.argv[1:])):
        print(__doc__, file=sys.stderr)
        sys.exit(2)
    _adapter.install(script.name, script.path)
    script.run()
