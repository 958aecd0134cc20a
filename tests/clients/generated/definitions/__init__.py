"""Random definitions, grants and statements by random roles. See docs/generated-tests.md."""
