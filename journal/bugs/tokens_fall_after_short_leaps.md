# Tokens fell after several short leaps and `accept-loss`

- **Found by** a model that tested the margin in [tokens_fall_after_accept_loss](tokens_fall_after_accept_loss.md).
- **Showed.** `leasegrid_clock` lifted an owner's clock by 110 s seven times, while all but two of its neighbours were paused. It granted a lease, and was lost
  with all that had heard it. Tokens went on 246 s lower.
- **Cause.** A leap of under two minutes [was told to nobody](tokens_fall_after_a_long_leap.md). That was measured from the node's pace, which follows each leap if two neighbours answer.
- **Fix.** A short leap waits until six other nodes have the time that it starts from. So leaps cannot add up unheard: the margin has to cover one, and a takeover's minute.
- **What is left.** It is still a margin, since the ceiling is lost with the log.
- **Cost.** One round trip for such a leap.
- **Test.** `tests/faults/fixed/tokens_fall_after_short_leaps.py`. Before the fix it failed in two runs of three. In the third, `accept-loss` seems to have added its margin twice.
