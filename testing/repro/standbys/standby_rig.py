"""The rig of ../suspects."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent))
from suspects import rig as r

__all__ = ["r"]
