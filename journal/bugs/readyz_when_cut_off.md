# A node that was cut off called itself ready

- **Found by** a model that tested the operator's tools.
- **How it showed.** `/readyz` was 200 on a node that reached no other, and whose statements hung.
- **Cause.** It judged by the cached map, which stops changing then.
- **Fix.** `/readyz` also pings, and is 503 unless six of its group or three voters answer within a second.
- **Cost.** Eight pings for each request, and five more if those fail.
- **Test.** `tests/faults/fixed/readyz_when_cut_off.py`, and `nodes_know_when_they_are_cut_off` in
  `crates/control/tests/plane/voters.rs`.
