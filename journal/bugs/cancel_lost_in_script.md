# cancel_lost_in_script

**Found by** a model that tested clients and connectors.

**How it showed.** A cancel of a message of short statements was lost, and the script committed.

**Cause.** Each statement cleared the flag, and few looked at it.

**Fix.** Only a new message clears it, and it is looked at between statements.

**Test.** `tests/faults/fixed/cancel_lost_in_script.py`.
