"""The rig of ../suspects, with the verdict last."""

import importlib
import os
import sys
from pathlib import Path

os.environ["VERBOSE"] = "1"
sys.path.append(str(Path(__file__).absolute().parent / ".." / "suspects"))
r = importlib.import_module("rig")
