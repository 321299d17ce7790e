"""python -m harbourline.ccxt MODULE [ARGUMENTS] runs a CCXT program with this exchange added."""

import runpy
import sys

from . import register

if len(sys.argv) < 2 or sys.argv[1].startswith("-"):
    sys.exit(__doc__)
register()
del sys.argv[0]
runpy.run_module(sys.argv[0], run_name="__main__", alter_sys=True)
