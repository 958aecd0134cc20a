"""What the generated tests are made of. docs/generated-tests.md says how to run them, and how a feature joins them."""
