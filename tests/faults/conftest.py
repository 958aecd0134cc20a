import os


def pytest_configure(config):
    # Linux shares the cores by session first. A worker's shared cluster must get as much as a script that runs apart.
    if "PYTEST_XDIST_WORKER" in os.environ:
        os.setsid()
    config.addinivalue_line("markers", "overload: fills the machine, and would starve other tests")
