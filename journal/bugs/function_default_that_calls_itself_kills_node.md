# A parameter's default that called its own function ended the node

- **Found by** a model that tested rights and limits.
- **Showed:** any login overflowed the stack with three statements.
- **Cause:** defaults were bound with no count of depth.
- **Fix:** defaults and inlined bodies share a limit of 8 levels. A statement's defaults also have limits on their text and size, since they can
  double with each level. It fails with `54001`.
- **Cost:** a chain of over 8 defaults fails.
- **Test:** `function_default_that_calls_itself_kills_node.py`.
