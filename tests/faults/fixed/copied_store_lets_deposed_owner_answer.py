"""A store that is cut off is started a second time, on a copy of its disk. No deposed owner may go on answering."""

import os
import runpy
from pathlib import Path

os.environ["COPY"] = "1"
runpy.run_path(str(Path(__file__).with_name("replaced_store_lets_deposed_owner_answer.py")), run_name="__main__")
