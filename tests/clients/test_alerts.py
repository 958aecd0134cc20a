"""The alert rules, which promtool tests. A cluster test checks that nodes export what they name."""

import subprocess
import sys
from pathlib import Path


def test_each_rule_fires_only_for_its_fault():
    promtool, cases = Path(sys.executable).with_name("promtool"), Path(__file__).parents[1] / "alerts.yml"
    subprocess.run([promtool, "test", "rules", cases], check=True)
