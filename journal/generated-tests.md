# Generated tests

About half of the late bugs of 0.3.0 came from the fixes just before them, and no test combined cursors with leases.
[docs/generated-tests.md](../docs/generated-tests.md) describes the tests that answer this.
