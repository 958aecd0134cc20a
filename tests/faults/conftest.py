def pytest_configure(config):
    config.addinivalue_line("markers", "overload: fills the machine, and would starve other tests")
