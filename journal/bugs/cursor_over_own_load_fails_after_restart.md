# A cursor over its own load fails after a restart (no bug)

- **Reported:** `58000` from cursors over a transaction's own large loads, after nodes had restarted.
- **Tried:** three kinds of cursor over 400,000 rows, both loaded by their own transaction and committed earlier, while four of eight nodes were killed and restarted in turn.
- **Outcome:** those along the key gave every row, and their loads committed. The scan failed in both cases, as it had lost a worker after its first row. The manual lists that failure.
