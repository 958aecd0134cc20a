# Tokens fell after a long leap and `accept-loss`

- **Found by** a model that reviewed the margin in [tokens_fall_after_accept_loss](tokens_fall_after_accept_loss.md).
- **Showed.** `leasegrid_clock` lifted an owner's clock by an hour. The owner granted a lease, and was lost with its log before a neighbour
  had asked for its time. Later tokens were lower.
- **Cause.** `accept-loss` goes on five minutes above the surviving clocks. That covers every leap but this one, which has no bound.
- **Fix.** A leap of over two minutes returns only once every live node has the new time. Three nodes would have to be lost during the call itself.
- **Cost.** A restore takes one more round trip, and fails with `58000` if a node is silent for 20 s and is not declared down.
- **Test.** `tests/faults/fixed/tokens_fall_after_a_long_leap.py`.
